package io.shardfence.cli.user;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.cli.query.ClusterNodes;
import io.shardfence.cli.support.ClusterCommand;
import io.shardfence.cli.support.CommandGroup;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.Table;
import io.shardfence.cli.support.Text;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.NodeMessages;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Users;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.ReloadCredentialsReply;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Parameters;

@CommandLine.Command(
        description = "Make the nodes read their credential files again, or retire one.",
        subcommands = {CredentialsCommand.ReloadCredentials.class, CredentialsCommand.RetireFile.class})
public final class CredentialsCommand extends CommandGroup {
    @CommandLine.Command(name = "reload", description = "Make every node read its certificates and tokens again.")
    static final class ReloadCredentials extends ClusterCommand {
        private static final Duration DEFAULT_NODE_TIMEOUT = Duration.ofSeconds(10);

        /** {@code reply} is null unless {@code outcome} is OK. */
        private record NodeResult(
                String node, Outcome outcome, @Nullable ReloadCredentialsReply reply) {}

        @Override
        protected int runCommand(AdminClient admin) {
            if (getClusterFile().getCredentials() == null) {
                throw new IllegalArgumentException(
                        "this cluster has no credentials_directory, so there is nothing to reload");
            }
            AdminClient nodeAdmin = hasTimeoutOption() ? admin : admin.withTimeout(DEFAULT_NODE_TIMEOUT);
            List<NodeResult> results = NodeCalls.callNodes(
                    ClusterNodes.listNodes(nodeAdmin, getClusterFile()), node -> reloadNode(nodeAdmin, node));
            List<NodeResult> failures =
                    results.stream().filter(result -> result.reply() == null).toList();
            if (!failures.isEmpty()) {
                String reason = (results.size() - failures.size()) + " of " + results.size() + " nodes have reloaded. "
                        + NodeMessages.joinMessages(failures.stream()
                                .map(failure -> failure.node() + ": "
                                        + failure.outcome().getReason())
                                .toList());
                boolean isRefused = failures.stream()
                        .anyMatch(failure -> failure.outcome().getStatus() != OutcomeStatus.OUTCOME_STATUS_RETRYABLE);
                throw new AdminException(
                        isRefused ? Outcomes.createRejected(reason) : Outcomes.createRetryable(reason));
            }
            List<ReloadCredentialsReply> replies = results.stream()
                    .map(result -> Objects.requireNonNull(result.reply()))
                    .toList();
            printResult(Map.of("nodes", replies), () -> describeReplies(replies));
            return ExitCodes.OK;
        }

        private static NodeResult reloadNode(AdminClient admin, NodeEntry node) {
            try {
                return new NodeResult(node.name(), Outcomes.createOk().build(), admin.reloadCredentials(node));
            } catch (AdminException e) {
                return new NodeResult(node.name(), e.getOutcome(), null);
            }
        }

        private static String describeReplies(List<ReloadCredentialsReply> replies) {
            Table table = new Table("NODE", "CERTIFICATE EXPIRES", "CAS");
            replies.forEach(reply -> table.addRow(
                    reply.getNode(), Text.formatTime(reply.getCertificateExpiryTimeUs()), reply.getAuthorityCount()));
            return "Reloaded " + Text.formatCount(replies.size(), "node") + ".\n" + table;
        }
    }

    @CommandLine.Command(name = "retire", description = "Make every node refuse a shared credential file, for good.")
    static final class RetireFile extends UserChange {
        @Parameters(paramLabel = "FILE", description = "client.key, operator.token, read-only.token or resp.password.")
        private String name;

        @Override
        protected int runCommand(AdminClient admin) {
            if (!Users.isFileUser(name)) {
                throw new IllegalArgumentException(
                        "FILE must be client.key, operator.token, read-only.token or resp.password, but is '" + name
                                + "'");
            }
            return submitRemoval(admin, name);
        }
    }
}
