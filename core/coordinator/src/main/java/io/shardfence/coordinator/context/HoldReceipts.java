package io.shardfence.coordinator.context;

import io.shardfence.coordinator.state.ClusterState;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** When this coordinator received each hold. It spans terms, so that a new leader knows a hold's age without a wall clock. */
public final class HoldReceipts {
    private final Map<String, Long> timesMsByStopId = new LinkedHashMap<>();

    /** Must run after each action, and after a checkpoint is loaded. {@code receiptTimeMs} is when this node had that already. */
    public void recordHolds(ClusterState state, LongSupplier receiptTimeMs) {
        timesMsByStopId.keySet().removeIf(stopId -> !state.holds.hasHold(stopId));
        state.getHolds()
                .forEach(
                        hold -> timesMsByStopId.computeIfAbsent(hold.getStopId(), stopId -> receiptTimeMs.getAsLong()));
    }

    /** Returns a lower bound of the hold's age at the monotonic time {@code nowMs}. */
    public long getMinAgeMs(String stopId, long nowMs) {
        return nowMs - timesMsByStopId.getOrDefault(stopId, nowMs);
    }
}
