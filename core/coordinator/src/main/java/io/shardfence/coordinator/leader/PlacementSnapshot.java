package io.shardfence.coordinator.leader;

import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.Topology;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * All that a plan of replicas reads. It shares no mutable state with the leader, so the plan is computed on another thread.
 *
 * @param space belongs to the plan, which reserves room in it
 * @param forcedServers may leave even if that puts a shard's majority in one zone or host
 */
record PlacementSnapshot(
        Topology topology, ServerStates servers, DiskSpace space, Set<Integer> forcedServers, long totalRowBytes) {
    static PlacementSnapshot takeSnapshot(
            LeaderContext context,
            Topology topology,
            ServerStates servers,
            DiskSpace space,
            Predicate<NodeInfo> isForced) {
        return new PlacementSnapshot(
                topology,
                servers,
                space,
                topology.getNodesList().stream()
                        .filter(NodeInfo::getLeaving)
                        .filter(isForced)
                        .map(NodeInfo::getId)
                        .collect(Collectors.toCollection(TreeSet::new)),
                IntStream.range(0, topology.getShardsCount())
                        .mapToLong(shard -> context.reports().getReport(shard).getByteCount())
                        .sum());
    }
}
