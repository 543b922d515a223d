package io.shardfence.coordinator.query;

import io.shardfence.coordinator.context.QueryTask;
import io.shardfence.protocol.Users;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AuditQuery;
import io.shardfence.protocol.wire.AuditRecord;
import io.shardfence.protocol.wire.Command;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns a page of stored audit records into the reply to {@code query}. */
record AuditFilter(AuditQuery query, QueryTask pageTask) implements QueryTask {
    @Override
    public AdminReply.@Nullable Builder runStep() {
        AdminReply.Builder page = pageTask.runStep();
        if (page == null || !page.hasAudit()) {
            return page;
        }
        List<AuditRecord> records = page.getAudit().getCommandsList().stream()
                .map(AuditFilter::describeRecord)
                .filter(record -> matchesTime(record) && matchesUser(record))
                .toList();
        page.getAuditBuilder().clearCommands().addAllCommands(records);
        return page;
    }

    private boolean matchesTime(AuditRecord record) {
        long timeUs = record.hasClockTimeUs() ? record.getClockTimeUs() : record.getTimeUs();
        return timeUs >= query.getSinceUs() && (!query.hasUntilUs() || timeUs < query.getUntilUs());
    }

    private boolean matchesUser(AuditRecord record) {
        return query.getUser().isEmpty()
                || query.getUser().equals(record.getUser())
                || record.getCommand().getFailedLogins().getFailedLoginsList().stream()
                        .anyMatch(login -> login.getUser().equals(query.getUser()));
    }

    private static AuditRecord describeRecord(AuditRecord record) {
        Command command = record.getCommand();
        AuditRecord.Builder described = record.toBuilder();
        if (command.hasAddUser()) {
            described.getCommandBuilder().getAddUserBuilder().clearPasswordSha256();
        } else if (command.hasRotateUser()) {
            described.getCommandBuilder().getRotateUserBuilder().clearPasswordSha256();
        }
        if (command.getCaller().contains("@")) {
            described.setUser(Users.getCallerName(command.getCaller()));
        }
        return described.build();
    }
}
