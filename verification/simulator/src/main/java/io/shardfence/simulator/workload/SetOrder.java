package io.shardfence.simulator.workload;

import io.shardfence.simulator.cluster.SimulatedClient;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Lets the history checker verify that a client's SETs of one key take effect in order: a successful SET is recorded as
 * complete no later than any later successful one.
 */
final class SetOrder {
    private final LongSupplier clockNs;
    private final TreeMap<Integer, Target> pendingSets = new TreeMap<>();
    private final Map<Integer, Long> supersededTimesNs = new TreeMap<>();

    private record Target(SimulatedClient client, int key) {}

    SetOrder(LongSupplier clockNs) {
        this.clockNs = clockNs;
    }

    void onInvoke(SimulatedClient client, int key, int historyIndex) {
        pendingSets.put(historyIndex, new Target(client, key));
    }

    /** Returns the completion time to record for an operation of any kind. */
    long onComplete(int historyIndex, boolean succeeded) {
        Target target = pendingSets.remove(historyIndex);
        Long supersededTimeNs = supersededTimesNs.remove(historyIndex);
        if (succeeded && supersededTimeNs != null) {
            return supersededTimeNs;
        }
        pendingSets.headMap(historyIndex).forEach((earlierIndex, earlierTarget) -> {
            if (succeeded && earlierTarget.equals(target)) {
                supersededTimesNs.putIfAbsent(earlierIndex, clockNs.getAsLong());
            }
        });
        return clockNs.getAsLong();
    }
}
