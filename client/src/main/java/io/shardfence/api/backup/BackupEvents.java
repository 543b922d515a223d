package io.shardfence.api.backup;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.BackupEvent;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.KnownRepository;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeQuery;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.RecordBackupCommand;

/** Records the steps of a backup in the coordinator's log. */
public final class BackupEvents {
    private BackupEvents() {}

    /** {@code cutTimeUs} is 0 except for FINISH. After COMMIT an ABANDON is an id conflict, and the reverse. */
    public static Outcome recordEvent(AdminClient admin, String backupId, BackupEvent event, long cutTimeUs) {
        return sendEvent(
                admin,
                RecordBackupCommand.newBuilder()
                        .setBackup(backupId)
                        .setEvent(event)
                        .setTimeUs(cutTimeUs));
    }

    /** Records BEGIN, and that the cluster uses {@code repository}. */
    public static Outcome recordBegin(AdminClient admin, String backupId, KnownRepository repository) {
        return sendEvent(
                admin,
                RecordBackupCommand.newBuilder()
                        .setBackup(backupId)
                        .setEvent(BackupEvent.BACKUP_EVENT_BEGIN)
                        .setRepository(repository));
    }

    /** Returns whether this cluster has recorded the beginning of the backup. */
    public static boolean isBegun(AdminClient admin, String backupId) {
        OutcomeQuery.Builder query =
                OutcomeQuery.newBuilder().setId(getCommandId(backupId, BackupEvent.BACKUP_EVENT_BEGIN));
        Outcome outcome = Outcomes.getOutcome(
                admin.sendRequest(AdminRequest.newBuilder().setOutcome(query).build()));
        if (outcome.getStatus() == OutcomeStatus.OUTCOME_STATUS_NOT_FOUND) {
            return false;
        }
        Failures.requireOk(outcome);
        return true;
    }

    private static Outcome sendEvent(AdminClient admin, RecordBackupCommand.Builder event) {
        return admin.executeCommand(Command.newBuilder()
                        .setId(getCommandId(event.getBackup(), event.getEvent()))
                        .setRecordBackup(event)
                        .build())
                .getOutcome();
    }

    private static String getCommandId(String backupId, BackupEvent event) {
        return backupId
                + switch (event) {
                    case BACKUP_EVENT_BEGIN -> "-begin";
                    case BACKUP_EVENT_FINISH -> "-finish";
                    default -> "-decision";
                };
    }
}
