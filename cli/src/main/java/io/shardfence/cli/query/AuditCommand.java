package io.shardfence.cli.query;

import com.google.protobuf.Message;
import io.shardfence.api.admin.AdminClient;
import io.shardfence.cli.support.ClusterCommand;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.Pages;
import io.shardfence.cli.support.Table;
import io.shardfence.cli.support.Text;
import io.shardfence.cli.support.Times;
import io.shardfence.httpapi.Json;
import io.shardfence.httpapi.ProtoTrees;
import io.shardfence.protocol.wire.AuditQuery;
import io.shardfence.protocol.wire.AuditRecord;
import io.shardfence.protocol.wire.AuditReply;
import io.shardfence.protocol.wire.Command;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

@CommandLine.Command(description = "List every command with its caller and outcome, oldest first.")
public final class AuditCommand extends ClusterCommand {
    @Option(names = "--since", paramLabel = "TIME", description = "Only from TIME on, such as 2027-01-10T14:00:00Z.")
    private @Nullable String since;

    @Option(names = "--until", paramLabel = "TIME", description = "Only before TIME.")
    private @Nullable String until;

    @Option(
            names = "--user",
            paramLabel = "NAME",
            description = "Only the commands and failed logins of this user or credential file.")
    private @Nullable String user;

    @Override
    protected int runCommand(AdminClient admin) {
        AuditQuery.Builder query = AuditQuery.newBuilder();
        if (since != null) {
            query.setSinceUs(Times.parseMicros("--since", since));
        }
        if (until != null) {
            query.setUntilUs(Times.parseMicros("--until", until));
        }
        if (user != null && user.isBlank()) {
            throw new IllegalArgumentException("--user must not be empty");
        } else if (user != null) {
            query.setUser(user);
        }
        AuditReply audit = Pages.readAllPages(
                        AuditReply.newBuilder(),
                        cursor -> admin.queryAudit(query.setCursor(cursor).build()))
                .build();
        printResult(audit, () -> describeAudit(audit));
        return ExitCodes.OK;
    }

    private static String describeAudit(AuditReply audit) {
        Table table = new Table("TIME", "ID", "CALLER", "OUTCOME", "COMMAND");
        for (AuditRecord entry : audit.getCommandsList()) {
            table.addRow(
                    Text.formatTime(entry.getTimeUs())
                            + (entry.hasClockTimeUs()
                                    ? " (clocks: " + Text.formatTime(entry.getClockTimeUs()) + ")"
                                    : ""),
                    entry.getCommand().getId(),
                    entry.getCommand().getCaller(),
                    ProtoTrees.formatEnum(entry.getOutcome().getStatus()),
                    describeArguments(entry.getCommand()));
        }
        return table.formatOr("No commands.");
    }

    private static String describeArguments(Command command) {
        return ProtoTrees.toTree(command).entrySet().stream()
                .filter(field -> field.getValue() instanceof Message)
                .map(field -> field.getKey() + " " + Json.formatText(omitUnsetFields(field.getValue())))
                .collect(Collectors.joining());
    }

    private static @Nullable Object omitUnsetFields(@Nullable Object arguments) {
        if (!(arguments instanceof Message message)) {
            return arguments;
        }
        Map<String, @Nullable Object> fields = ProtoTrees.toTree(message);
        fields.values().removeIf(value -> value == null || value.equals(""));
        fields.replaceAll((name, value) -> omitUnsetFields(value));
        return fields;
    }
}
