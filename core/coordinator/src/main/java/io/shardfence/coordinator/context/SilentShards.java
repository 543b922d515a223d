package io.shardfence.coordinator.context;

import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.Topology;
import java.util.List;
import java.util.stream.IntStream;

/** The shards that have never reported to this process, and so may hold commits that the coordinators have lost. */
public record SilentShards(LeaderContext context) {
    /** Returns those with an absent replica, ascending. An operator ends that state by starting its server, or by declaring it lost. */
    public IntStream streamAwaitedShards() {
        return IntStream.range(0, context.state().getTopology().getShardsCount())
                .filter(shard -> context.reports().getReport(shard).getReportNumber() == 0
                        && context.state().membership.getStatus(shard) != ShardStatus.SHARD_STATUS_FORMING
                        && !listAbsentReplicas(shard).isEmpty());
    }

    /** Returns the servers of {@code shard} that are unreachable, but may return. */
    public List<Integer> listAbsentReplicas(int shard) {
        Topology topology = context.state().getTopology();
        return Topologies.listReplicas(topology, shard).stream()
                .filter(node -> !context.liveness().isReachable(node)
                        && !topology.getLostNodesList().contains(node)
                        && context.state().membership.findNode(node) != null)
                .toList();
    }
}
