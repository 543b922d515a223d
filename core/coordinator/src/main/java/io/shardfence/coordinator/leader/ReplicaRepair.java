package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.state.CoordinatorProbe;
import io.shardfence.protocol.ReplicaPlacement;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.Topology;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Plans new replicas for those on dead or leaving servers, and evens out replicas and leaders. See journal/replica-repair.md. */
final class ReplicaRepair {
    /** Each new replica receives a whole shard, so this bounds the load on its server. */
    private static final int MAX_NEW_REPLICAS_PER_SERVER = 4;

    private static final Logger LOG = LoggerFactory.getLogger(ReplicaRepair.class);

    private final LeaderContext context;
    private @Nullable Inputs lastInputs;

    /** Everything that a plan depends on. Planning costs shards times servers, so it runs only when these change. */
    private record Inputs(
            long topologyVersion, Set<Integer> liveServers, Set<Integer> lostServers, List<Integer> ledShards) {}

    ReplicaRepair(LeaderContext context) {
        this.context = context;
    }

    /** Returns the shards whose placement should change now. */
    List<ShardInfo> planChanges() {
        Topology topology = context.state().getTopology();
        Inputs inputs = collectInputs(topology);
        if (inputs.equals(lastInputs)) {
            return List.of();
        }
        lastInputs = inputs;
        ReplicaPlacement placement = new ReplicaPlacement(topology.getNodesList(), topology.getShardsList());
        List<ShardInfo> shards =
                inputs.ledShards().stream().map(topology::getShards).toList();
        List<ShardInfo> changes = planEach(shards, shard -> replaceLostReplica(placement, shard, inputs));
        if (!changes.isEmpty()) {
            context.hitProbe(CoordinatorProbe.REPLICA_REPLACED);
            LOG.info(
                    "rebuilding replicas of {} shards: term={} lost_nodes={}",
                    changes.size(),
                    context.term(),
                    inputs.lostServers());
            return changes;
        }
        List<ShardInfo> healthy = shards.stream()
                .filter(shard -> !Topologies.isChangingReplicas(shard)
                        && inputs.liveServers().containsAll(shard.getReplicasList()))
                .toList();
        ReplicaPlacement.Candidates candidates = placement.selectCandidates(inputs.liveServers());
        changes = planEach(healthy, shard -> placement.rebalanceReplicas(shard.getTargetReplicasList(), candidates));
        return changes.isEmpty()
                ? planEach(healthy, shard -> placement.rebalanceLeader(shard.getTargetReplicasList()))
                : changes;
    }

    private Inputs collectInputs(Topology topology) {
        Set<Integer> liveServers = new LinkedHashSet<>();
        Set<Integer> lostServers = new LinkedHashSet<>();
        long timeoutMs = context.state().getSettings().getRepairTimeoutMs();
        for (NodeInfo node : topology.getNodesList()) {
            if (node.getRole() != NodeRole.NODE_ROLE_SERVER) {
                continue;
            }
            if (node.getLeaving() || context.liveness().getSilentMs(node.getId()) >= timeoutMs) {
                lostServers.add(node.getId());
            } else if (context.liveness().isAlive(node.getId())) {
                liveServers.add(node.getId());
            }
        }
        // The founders of a forming shard must agree on its members, and a shard without a leader cannot change them.
        List<Integer> ledShards = topology.getShardsList().stream()
                .filter(shard -> shard.getStatus() != ShardStatus.SHARD_STATUS_FORMING
                        && context.reports().getLeaderNode(shard.getId()) != 0)
                .map(ShardInfo::getId)
                .toList();
        return new Inputs(topology.getVersion(), liveServers, lostServers, ledShards);
    }

    private static Optional<List<Integer>> replaceLostReplica(
            ReplicaPlacement placement, ShardInfo shard, Inputs inputs) {
        List<Integer> replicas = shard.getTargetReplicasList();
        return replicas.stream()
                .filter(inputs.lostServers()::contains)
                .findFirst()
                .flatMap(lost -> placement.replaceReplica(replicas, lost, inputs.liveServers()));
    }

    /** Leaves out the changes that would give a server too many new replicas at once. A later plan makes them. */
    private List<ShardInfo> planEach(List<ShardInfo> shards, Function<ShardInfo, Optional<List<Integer>>> planner) {
        Int2IntLinkedOpenHashMap newReplicaCounts = new Int2IntLinkedOpenHashMap();
        context.state().getTopology().getShardsList().stream()
                .filter(shard -> Topologies.isChangingReplicas(shard)
                        && context.reports().getLeaderNode(shard.getId()) != 0)
                .forEach(shard -> newReplicaCounts.addTo(shard.getReplicas(shard.getReplicasCount() - 1), 1));
        List<ShardInfo> changes = new ArrayList<>();
        for (ShardInfo shard : shards) {
            planner.apply(shard).ifPresent(targets -> {
                List<Integer> added = targets.stream()
                        .filter(node -> !shard.getReplicasList().contains(node))
                        .toList();
                if (added.isEmpty() || newReplicaCounts.addTo(added.get(0), 1) < MAX_NEW_REPLICAS_PER_SERVER) {
                    changes.add(shard.toBuilder()
                            .addAllReplicas(added)
                            .clearTargetReplicas()
                            .addAllTargetReplicas(targets)
                            .build());
                }
            });
        }
        return changes;
    }
}
