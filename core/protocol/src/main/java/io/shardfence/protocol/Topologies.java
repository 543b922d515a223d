package io.shardfence.protocol;

import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.CoordinatorHeartbeat;
import io.shardfence.protocol.wire.DiskSize;
import io.shardfence.protocol.wire.LegacyPlacement;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.PlannedReplicaMove;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.Topology;
import it.unimi.dsi.fastutil.ints.Int2DoubleLinkedOpenHashMap;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** The rules of a topology that several modules apply. Node id 0 means none. */
public final class Topologies {
    private Topologies() {}

    /** Returns 0 for the topology of a cluster file. Those of data directory 5 or earlier store no id. */
    public static long getHistoryId(Topology topology) {
        return topology.getVersion() > 0 && topology.getHistoryId() == 0
                ? Histories.LEGACY_ID
                : topology.getHistoryId();
    }

    public static int getClusterVersion(Topology topology) {
        return VersionRange.decodeVersion(topology.getClusterVersion());
    }

    /**
     * Returns whether the sender of {@code request} already has {@code topology}, so that the reply can omit it. Every router asks while a
     * shard has no leader. A version alone repeats after a rollback, and old topologies have no id.
     */
    public static boolean isKnown(AdminRequest request, Topology topology) {
        return topology.getLeadershipId() != 0
                && topology.getLeadershipId() == request.getKnownTopologyLeadershipId()
                && topology.getVersion() == request.getKnownTopologyVersion();
    }

    public static boolean hasFormedShard(Topology topology) {
        return topology.getShardsList().stream()
                .anyMatch(shard -> shard.getStatus() != ShardStatus.SHARD_STATUS_FORMING);
    }

    /** Returns whether the topology of {@code heartbeat} is later than {@code known}, and undoes none of its placement. */
    public static boolean canReplace(CoordinatorHeartbeat heartbeat, Topology known) {
        Topology offered = heartbeat.getTopology();
        if (offered.getHistoryNumber() != known.getHistoryNumber()) {
            return offered.getHistoryNumber() > known.getHistoryNumber() && offered.getVersion() > known.getVersion();
        }
        return offered.getVersion() > known.getVersion()
                && !isLostPlacement(getLegacyPlacement(known), offered)
                && (offered.getPlacementDecision().equals(known.getPlacementDecision())
                        || Decisions.includes(heartbeat.getDecisionsList(), known.getPlacementDecision()));
    }

    /** Returns that of the last version of data directory 5 or earlier in the history of {@code topology}, or the default. */
    public static LegacyPlacement getLegacyPlacement(Topology topology) {
        return topology.getLeadershipId() != 0 || topology.getVersion() == 0
                ? topology.getLegacyPlacement()
                : LegacyPlacement.newBuilder()
                        .setVersion(topology.getVersion())
                        .setHash(hashPlacement(topology))
                        .build();
    }

    /** Returns whether {@code placement} differs from the legacy placement of {@code current}, and is not older. */
    public static boolean isLostPlacement(LegacyPlacement placement, Topology current) {
        return isLostPlacement(placement, getLegacyPlacement(current));
    }

    public static boolean isLostPlacement(LegacyPlacement placement, LegacyPlacement last) {
        return placement.getVersion() > 0
                && placement.getVersion() >= last.getVersion()
                && placement.getHash() != last.getHash();
    }

    /** Includes coordinators that are leaving, because they may still lead. It scans all nodes, so no message handler may call it. */
    public static List<Integer> listCoordinators(Topology topology) {
        return topology.getNodesList().stream()
                .filter(node -> node.getRole() == NodeRole.NODE_ROLE_COORDINATOR)
                .map(NodeInfo::getId)
                .toList();
    }

    /** Returns the coordinators that may be members of their group. */
    public static List<Integer> listStartedCoordinators(Topology topology) {
        return listCoordinators(topology).stream()
                .filter(node -> !topology.getUnstartedCoordinatorsList().contains(node))
                .toList();
    }

    /** Returns no node if {@code shard} is newer than {@code topology}. */
    public static List<Integer> listReplicas(Topology topology, int shard) {
        return shard < topology.getShardsCount() ? topology.getShards(shard).getReplicasList() : List.of();
    }

    public static ShardInfo.Builder createFormingShard(int id, List<Integer> replicas) {
        return ShardInfo.newBuilder()
                .setId(id)
                .setStatus(ShardStatus.SHARD_STATUS_FORMING)
                .addAllReplicas(replicas)
                .addAllTargetReplicas(replicas);
    }

    /** Doubles the chunk count, and the bounds of the initial chunks with it. */
    public static void splitChunks(Topology.Builder topology) {
        topology.setChunkCount(2 * topology.getChunkCount()).setSplitCount(topology.getSplitCount() + 1);
        topology.getShardsBuilderList()
                .forEach(shard -> shard.setInitialChunks(ChunkSpace.scaleRange(shard.getInitialChunks(), 2)));
    }

    /** The join ids also name the nodes that have left, unless those were founders. */
    public static int getMaxNodeId(Topology topology) {
        return Stream.concat(
                        topology.getNodesList().stream().map(NodeInfo::getId),
                        topology.getJoinIdsMap().keySet().stream())
                .reduce(0, Math::max);
    }

    /** During a change the replicas are the targets and the nodes that they replace. */
    public static boolean isChangingReplicas(ShardInfo shard) {
        return shard.getReplicasCount() != shard.getTargetReplicasCount();
    }

    /** Returns the members from before the change in progress. New replicas are appended to them. */
    public static List<Integer> getPreviousReplicas(ShardInfo shard) {
        return shard.getReplicasList().subList(0, shard.getTargetReplicasCount());
    }

    /** Returns the number of shards that are forming, or whose members change without a pause. */
    public static int countChangingShards(Topology topology) {
        return (int) topology.getShardsList().stream()
                .filter(shard -> shard.getStatus() == ShardStatus.SHARD_STATUS_FORMING
                        || (isChangingReplicas(shard) && !shard.getChangePaused()))
                .count();
    }

    /** Returns the shards whose new replica on {@code node} must fetch nothing at present. */
    public static Set<Integer> listPausedRebuilds(Topology topology, int node) {
        return topology.getShardsList().stream()
                .filter(shard ->
                        shard.getChangePaused() && !getPreviousReplicas(shard).contains(node))
                .map(ShardInfo::getId)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    public static List<Integer> listReplacedReplicas(ShardInfo shard) {
        return getPreviousReplicas(shard).stream()
                .filter(node -> !shard.getTargetReplicasList().contains(node))
                .toList();
    }

    /** Returns the target replicas as they will be after the shard's planned move, if it has one. */
    public static List<Integer> getPlannedReplicas(ShardInfo shard) {
        PlannedReplicaMove move = shard.getPlannedMove();
        return shard.hasPlannedMove()
                ? substituteReplica(shard.getTargetReplicasList(), move.getFromNode(), move.getToNode())
                : shard.getTargetReplicasList();
    }

    /** {@code toNode} comes last, because it cannot lead until it has caught up. */
    public static List<Integer> substituteReplica(List<Integer> replicas, int fromNode, int toNode) {
        return Stream.concat(replicas.stream().filter(node -> node != fromNode), Stream.of(toNode))
                .toList();
    }

    /** Returns a zone or host without which a group has no quorum. {@code domains} has that of each member. */
    public static Optional<String> findCriticalDomain(List<String> domains) {
        for (String domain : domains) {
            if (2 * Collections.frequency(domains, domain) >= domains.size()) {
                return Optional.of(domain);
            }
        }
        return Optional.empty();
    }

    /** Returns the replica that leads {@code shard} when nothing has failed. */
    public static int getPreferredLeader(ShardInfo shard) {
        return shard.getTargetReplicasCount() > 0
                ? shard.getTargetReplicas(0)
                : getNextNode(shard.getReplicasList(), -1, node -> true);
    }

    /** Returns the first usable node after {@code index}, which may be -1, or the very next if none is usable. */
    public static int getNextNode(List<Integer> nodes, int index, IntPredicate isUsable) {
        for (int offset = 1; offset <= nodes.size(); offset++) {
            int candidate = nodes.get((index + offset) % nodes.size());
            if (isUsable.test(candidate)) {
                return candidate;
            }
        }
        return nodes.isEmpty() ? 0 : nodes.get((index + 1) % nodes.size());
    }

    /** Returns a function from a server's id to the size of its disk, relative to the mean of the recorded sizes. */
    public static IntToDoubleFunction getDiskWeights(Topology topology) {
        double meanBytes = topology.getDiskSizesList().stream()
                .mapToLong(DiskSize::getByteCount)
                .average()
                .orElse(1);
        Int2DoubleLinkedOpenHashMap weights = new Int2DoubleLinkedOpenHashMap();
        weights.defaultReturnValue(1);
        topology.getDiskSizesList()
                .forEach(size -> weights.put(size.getNode(), (double) size.getByteCount() / meanBytes));
        return weights;
    }

    /** Returns whether both have the same nodes, the same replicas of each shard and the same chunk count. */
    public static boolean haveSamePlacement(Topology first, Topology second) {
        return first.getVersion() == second.getVersion()
                || (first.getChunkCount() == second.getChunkCount()
                        && first.getShardsCount() == second.getShardsCount()
                        && listNodeIds(first).equals(listNodeIds(second))
                        && first.getLostNodesList().equals(second.getLostNodesList())
                        && first.getUnstartedCoordinatorsList().equals(second.getUnstartedCoordinatorsList())
                        && IntStream.range(0, first.getShardsCount())
                                .allMatch(shard -> haveSameReplicas(first.getShards(shard), second.getShards(shard))));
    }

    /** An unchanged shard is the same instance in both topologies, so {@code equals} answers at once for nearly all. */
    private static boolean haveSameReplicas(ShardInfo first, ShardInfo second) {
        return first.equals(second) || listReplicaSets(first).equals(listReplicaSets(second));
    }

    /** Returns a hash of what {@link #haveSamePlacement} compares, which is the same in every process. */
    private static long hashPlacement(Topology topology) {
        CRC32C checksum = new CRC32C();
        checksum.update((topology.getChunkCount() + " " + listNodeSets(topology)).getBytes(StandardCharsets.US_ASCII));
        return checksum.getValue();
    }

    private static List<List<Integer>> listNodeSets(Topology topology) {
        return Stream.concat(
                        Stream.of(listNodeIds(topology)),
                        topology.getShardsList().stream().flatMap(shard -> listReplicaSets(shard).stream()))
                .toList();
    }

    private static List<Integer> listNodeIds(Topology topology) {
        return topology.getNodesList().stream().map(NodeInfo::getId).sorted().toList();
    }

    private static List<List<Integer>> listReplicaSets(ShardInfo shard) {
        return Stream.of(shard.getReplicasList(), shard.getTargetReplicasList())
                .map(nodes -> nodes.stream().sorted().toList())
                .toList();
    }
}
