package io.shardfence.coordinator.context;

import io.shardfence.coordinator.state.HoldActions;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.raft.Replica;
import java.util.LinkedHashMap;
import java.util.Map;

/** When this coordinator's log received each hold. It spans terms, so that a new leader knows a hold's age without a wall clock. */
public final class HoldReceipts {
    private final Map<String, Long> timesMsByStopId = new LinkedHashMap<>();

    /** Must run after each action of the entry at {@code index}. */
    public void onActionApplied(HoldActions holds, CoordinatorAction action, Replica replica, long index) {
        timesMsByStopId.keySet().removeIf(stopId -> !holds.hasHold(stopId));
        if (action.hasStop() && holds.hasHold(action.getStop().getId())) {
            timesMsByStopId.putIfAbsent(action.getStop().getId(), replica.getReceiptTimeMs(index));
        }
    }

    /** Returns a lower bound of the hold's age at the monotonic time {@code nowMs}, which is 0 for a hold from a checkpoint. */
    long getMinAgeMs(String stopId, long nowMs) {
        return nowMs - timesMsByStopId.getOrDefault(stopId, nowMs);
    }
}
