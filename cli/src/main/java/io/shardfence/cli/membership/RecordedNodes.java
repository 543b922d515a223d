package io.shardfence.cli.membership;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.OutcomeStatus;
import org.jspecify.annotations.Nullable;

/** Reads the defaults that an earlier attempt of a command chose, from a cluster file that may have changed since. */
final class RecordedNodes {
    private RecordedNodes() {}

    /** Returns null unless {@code commandId} is recorded, and asked to add a node. */
    static @Nullable NodeInfo findAddedNode(AdminClient admin, String commandId) {
        if (!isRecorded(admin, commandId)) {
            return null;
        }
        return admin.findCommand(commandId)
                .filter(command -> command.getChangeNode().hasNode())
                .map(command -> command.getChangeNode().getNode())
                .orElse(null);
    }

    private static boolean isRecorded(AdminClient admin, String commandId) {
        try {
            return admin.getOutcome(commandId).hasOutcome();
        } catch (AdminException e) {
            if (e.getOutcome().getStatus() != OutcomeStatus.OUTCOME_STATUS_NOT_FOUND) {
                throw e;
            }
            return false;
        }
    }
}
