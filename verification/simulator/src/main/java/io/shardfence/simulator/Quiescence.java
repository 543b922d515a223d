package io.shardfence.simulator;

import com.google.protobuf.InvalidProtocolBufferException;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.ShardCheckpoint;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.shard.node.ShardView;
import io.shardfence.shard.state.ChunkMeasurement;
import io.shardfence.shard.state.ShardState;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.cluster.Timeline;
import io.shardfence.simulator.invariant.ChunkSets;
import io.shardfence.simulator.workload.KeySpace;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The state that a stopped cluster without jobs or writes must reach: no freeze, copy, dead row or replica change. */
public final class Quiescence {
    private static final byte[] KEY_LIMIT = {-1, -1, -1, -1};

    private final Simulation simulation;
    private final Topology topology;
    private final List<Integer> faultyNodes;

    private Quiescence(Simulation simulation, List<Integer> faultyNodes) {
        this.simulation = simulation;
        this.faultyNodes = faultyNodes;
        topology = simulation.getCluster().getTopology();
    }

    /** Describes the first part of the cluster that has not reached that state and needs none of {@code faultyNodes} for it. */
    public static Optional<String> findPendingWork(Simulation simulation, List<Integer> faultyNodes) {
        Quiescence check = new Quiescence(simulation, faultyNodes);
        return check.findReplicaChange()
                .or(check::findLeavingNode)
                .or(() -> simulation.getCluster().getMembers().stream()
                        .filter(node -> !faultyNodes.contains(node.getId()))
                        .flatMap(node -> check.findPendingNodeWork(node).map(text -> node + " " + text).stream())
                        .findFirst());
    }

    /** Returns whether every usable server is a target of {@code shard} already, and any change of it awaits a faulty one. */
    static boolean lacksSuccessor(Topology topology, ShardInfo shard, List<Integer> faultyNodes) {
        List<Integer> targets = shard.getTargetReplicasList();
        return targets.containsAll(listUsableServers(topology, faultyNodes))
                && (!Topologies.isChangingReplicas(shard) || !Collections.disjoint(targets, faultyNodes));
    }

    static List<Integer> listUsableServers(Topology topology, List<Integer> faultyNodes) {
        return topology.getNodesList().stream()
                .filter(node -> node.getRole() == NodeRole.NODE_ROLE_SERVER
                        && !node.getLeaving()
                        && !faultyNodes.contains(node.getId()))
                .map(NodeInfo::getId)
                .toList();
    }

    private Optional<String> findReplicaChange() {
        return topology.getShardsList().stream()
                .filter(shard -> Topologies.isChangingReplicas(shard) && !lacksSuccessor(topology, shard, faultyNodes))
                .map(shard -> "a shard is still changing its replicas: " + Timeline.formatMessage(shard))
                .findFirst();
    }

    private Optional<String> findLeavingNode() {
        return topology.getNodesList().stream()
                .filter(node -> node.getLeaving() && faultyNodes.isEmpty())
                .map(node -> "node " + node.getId() + " has not left")
                .findFirst();
    }

    private Optional<String> findPendingNodeWork(SimulatedNode node) {
        long rowCount = 0;
        boolean isChanging = false;
        for (ShardView view : node.getShardViews()) {
            ShardInfo shard = topology.getShards(view.shard());
            if (Topologies.isChangingReplicas(shard)) {
                isChanging = true;
                continue;
            }
            String pendingWork = describePendingWork(view.state());
            if (pendingWork != null) {
                return Optional.of("has a replica of shard " + view.shard() + " that " + pendingWork);
            }
            rowCount += KeySpace.countRows(view.state());
        }
        long storedCount = countStoredKeys(node)
                - node.getShardViews().stream()
                        .mapToLong(view -> view.state().countDeleteRecordsBlocking())
                        .sum();
        return isChanging || storedCount == rowCount
                ? Optional.empty()
                : Optional.of("stores " + storedCount + " records with a user's key, but serves " + rowCount + " rows");
    }

    private @Nullable String describePendingWork(ShardState state) {
        if (!state.getCopies().getAll().isEmpty()) {
            return "keeps the copies "
                    + state.getCopies().getAll().stream()
                            .map(copy -> copy.getId() + " " + copy.getState())
                            .toList();
        }
        if (state.isInitialized() && state.getSpace().chunkCount() != topology.getChunkCount()) {
            return "has not applied a split";
        }
        if (ChunkMeasurement.findNextChunk(state, 0) >= 0) {
            return "has not measured chunk " + ChunkMeasurement.findNextChunk(state, 0);
        }
        RoaringBitmap difference = RoaringBitmap.xor(
                ChunkSets.fromRanges(state.getOwnership().getOwnedRanges()),
                simulation.getCommittedState().getChunks(state.getShard()));
        return difference.isEmpty() ? null : "disagrees with the map on the chunks " + difference;
    }

    /** Counts rows, staged rows and change records alike, without knowledge of the store's layout. */
    private static long countStoredKeys(SimulatedNode node) {
        long[] count = {0};
        node.getStateStore().scan(new byte[0], KEY_LIMIT, (key, value) -> {
            count[0] += KeySpace.containsKey(key) || containsKeyOutsideScrub(value) ? 1 : 0;
            return true;
        });
        return count[0];
    }

    /** A scrub that has paused within a tag keeps the next key in its shard's checkpoint, which is stored later than it changes. */
    private static boolean containsKeyOutsideScrub(byte[] value) {
        if (!KeySpace.containsKey(value)) {
            return false;
        }
        try {
            return KeySpace.containsKey(ShardCheckpoint.parseFrom(value).toBuilder()
                    .clearScrub()
                    .build()
                    .toByteArray());
        } catch (InvalidProtocolBufferException e) {
            return true;
        }
    }
}
