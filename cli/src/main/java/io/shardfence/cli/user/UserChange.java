package io.shardfence.cli.user;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.cli.query.ClusterNodes;
import io.shardfence.cli.support.ChangeCommand;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.Users;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.RemoveUserCommand;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A command that changes the users. It returns once the nodes have the change, so that the next login meets it. */
abstract class UserChange extends ChangeCommand {
    private static final Duration NODE_TIMEOUT = Duration.ofSeconds(2);
    private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

    static void checkName(String name) {
        if (!Users.isValidName(name)) {
            throw new IllegalArgumentException("NAME must have " + Users.NAME_SYNTAX);
        }
    }

    final int submitRemoval(AdminClient admin, String name) {
        checkName(name);
        Command.Builder command = Command.newBuilder()
                .setRemoveUser(RemoveUserCommand.newBuilder().setName(name));
        return reportReply(
                submitChange(admin, "remove-user", command),
                () -> Users.isFileUser(name)
                        ? "Retired " + name + ", and closed its connections."
                        : "Removed user " + name + ", and closed its connections.");
    }

    final CommandReply submitChange(AdminClient admin, String idPrefix, Command.Builder command) {
        CommandReply reply = submitCommand(admin, idPrefix, command);
        if (reply.getOutcome().hasTopologyVersion()) {
            AdminClient nodeAdmin = admin.withTimeout(NODE_TIMEOUT);
            long version = reply.getOutcome().getTopologyVersion();
            List<String> behindNames = NodeCalls.callNodes(
                            ClusterNodes.listNodes(nodeAdmin, getClusterFile()),
                            node -> awaitVersion(nodeAdmin, node, version) ? "" : node.name())
                    .stream()
                    .filter(behindName -> !behindName.isEmpty())
                    .toList();
            if (!behindNames.isEmpty()) {
                printNotice(
                        "warning: these nodes have not confirmed the change, and keep the earlier users until they reach the coordinators: "
                                + String.join(", ", behindNames));
            }
            return reply.toBuilder()
                    .clearUnconfirmedNodes()
                    .addAllUnconfirmedNodes(behindNames)
                    .build();
        }
        return reply;
    }

    private static boolean awaitVersion(AdminClient admin, NodeEntry node, long version) {
        long deadlineNs = System.nanoTime() + NODE_TIMEOUT.toNanos();
        do {
            try {
                if (admin.getNode(node).getTopologyVersion() >= version) {
                    return true;
                }
            } catch (AdminException e) {
                if (!isRejection(e)) {
                    return false;
                } else if (hasEndedOwnCredential(admin)) {
                    return true;
                }
                // The node does not know the caller yet, so its users are outdated.
            }
            LockSupport.parkNanos(POLL_INTERVAL_NS);
        } while (System.nanoTime() - deadlineNs < 0);
        return false;
    }

    private static boolean hasEndedOwnCredential(AdminClient admin) {
        try {
            admin.getTopology();
            return false;
        } catch (AdminException e) {
            return isRejection(e);
        }
    }

    private static boolean isRejection(AdminException failure) {
        return failure.getOutcome().getStatus() == OutcomeStatus.OUTCOME_STATUS_REJECTED;
    }
}
