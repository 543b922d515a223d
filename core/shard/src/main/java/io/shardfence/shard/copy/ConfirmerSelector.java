package io.shardfence.shard.copy;

import io.shardfence.protocol.wire.MemberHealth;
import io.shardfence.protocol.wire.ReplicaState;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** Selects the replica that confirms an exporter's rows. One that was rebuilt from the exporter would confirm its faults too. Among equals, the one that would end soonest confirms. */
final class ConfirmerSelector {
    /** A clean pass of the scrub changes the origins, and a node that was silent may answer again. */
    private static final long MEMORY_MS = ExporterSelector.RETRY_INTERVAL_MS;

    /** The members that have their rows, and apply entries now or soon. */
    private static final Set<ReplicaState> LIVE_STATES = EnumSet.of(
            ReplicaState.REPLICA_STATE_USABLE,
            ReplicaState.REPLICA_STATE_LAGGING,
            ReplicaState.REPLICA_STATE_DISK_FULL,
            ReplicaState.REPLICA_STATE_SHUTTING_DOWN);

    /** Of the confirmations of table files. */
    final ReaderCosts costs;

    private final int leaderNode;
    private final LongSupplier clockMs;
    private final Map<Integer, Origin> origins = new TreeMap<>();
    private final Map<Integer, Long> failureTimesMs = new TreeMap<>();

    private record Origin(int node, long timeMs) {}

    ConfirmerSelector(int leaderNode, LongSupplier clockMs) {
        this.leaderNode = leaderNode;
        this.clockMs = clockMs;
        costs = new ReaderCosts(leaderNode, clockMs);
    }

    static boolean isLive(MemberHealth member) {
        return LIVE_STATES.contains(member.getState());
    }

    /** Returns 0 if {@code exporterNode} has the only live replica. */
    int selectNode(int exporterNode, List<MemberHealth> members) {
        return members.stream()
                .filter(member ->
                        member.getNode() != exporterNode && (member.getNode() == leaderNode || isLive(member)))
                .min(Comparator.comparing(
                                (MemberHealth member) -> member.getState() != ReplicaState.REPLICA_STATE_USABLE)
                        .thenComparing(member -> haveSameOrigin(exporterNode, member.getNode()))
                        .thenComparing(member -> getRecentFailureTimeMs(member.getNode()))
                        .thenComparingDouble(member -> costs.getCost(member.getNode())))
                .map(MemberHealth::getNode)
                .orElse(0);
    }

    /** Returns whether the two are known to be copies of one replica. */
    boolean haveSameOrigin(int node, int otherNode) {
        return findOrigin(node) != 0 && findOrigin(node) == findOrigin(otherNode);
    }

    boolean hasFailedRecently(int node) {
        return getRecentFailureTimeMs(node) != Long.MIN_VALUE;
    }

    void recordOrigin(int node, int originNode) {
        origins.put(node, new Origin(originNode, clockMs.getAsLong()));
    }

    void recordFailure(int node) {
        failureTimesMs.put(node, clockMs.getAsLong());
    }

    private int findOrigin(int node) {
        Origin origin = origins.get(node);
        return origin != null && isRecent(origin.timeMs()) ? origin.node() : 0;
    }

    private long getRecentFailureTimeMs(int node) {
        Long timeMs = failureTimesMs.get(node);
        return timeMs != null && isRecent(timeMs) ? timeMs : Long.MIN_VALUE;
    }

    private boolean isRecent(long timeMs) {
        return clockMs.getAsLong() - timeMs < MEMORY_MS;
    }
}
