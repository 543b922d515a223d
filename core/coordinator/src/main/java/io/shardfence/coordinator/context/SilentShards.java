package io.shardfence.coordinator.context;

import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.ShardReport;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.Topology;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The shards that may hold commits which the leader of this term lacks. Only a report within the term rules that out, because a lagging
 * coordinator keeps the reports from before those commits. See correction.pml.
 */
public final class SilentShards {
    private final ClusterState state;
    private final BitSet reportedOrAbandonedShards = new BitSet();

    SilentShards(ClusterState state) {
        this.state = state;
    }

    /** The decision of an earlier history is no evidence against this one. */
    public void onReport(ShardReport report) {
        if (!reportedOrAbandonedShards.get(report.getShard())
                && (report.getHistoryNumber() < state.getTopology().getHistoryNumber()
                        || state.decisions.contains(report.getDecision()))) {
            reportedOrAbandonedShards.set(report.getShard());
        }
    }

    /** An operator has accepted that no replica of {@code shards} survives. The request repeats this for each new leader. */
    public void abandonShards(List<Integer> shards) {
        shards.stream()
                .filter(shard -> shard >= 0 && shard < state.getTopology().getShardsCount())
                .forEach(reportedOrAbandonedShards::set);
    }

    /** Returns those that may still report, ascending. */
    public IntStream streamAwaitedShards() {
        return IntStream.iterate(
                        reportedOrAbandonedShards.nextClearBit(0),
                        shard -> shard < state.getTopology().getShardsCount(),
                        shard -> reportedOrAbandonedShards.nextClearBit(shard + 1))
                .filter(shard -> state.membership.getStatus(shard) != ShardStatus.SHARD_STATUS_FORMING
                        && !listRemainingReplicas(shard).isEmpty());
    }

    /** Returns the servers of {@code shard} that are neither declared lost nor removed. */
    public List<Integer> listRemainingReplicas(int shard) {
        Topology topology = state.getTopology();
        return Topologies.listReplicas(topology, shard).stream()
                .filter(node -> !topology.getLostNodesList().contains(node) && state.membership.findNode(node) != null)
                .toList();
    }
}
