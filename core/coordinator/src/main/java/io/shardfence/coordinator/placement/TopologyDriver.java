package io.shardfence.coordinator.placement;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.OperationRates;
import io.shardfence.coordinator.context.Proposer;
import io.shardfence.coordinator.context.ServerStates;
import io.shardfence.coordinator.state.Membership;
import io.shardfence.protocol.NodeAddresses;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.GroupHealth;
import io.shardfence.protocol.wire.NodeAddress;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.ServerHeartbeat;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.protocol.wire.UpdateTopology;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Activates formed shards, starts, pauses, cancels and completes replica moves, removes the nodes that have left, and records changed addresses. */
public final class TopologyDriver {
    private static final long MIN_INTERVAL_MS = 100;
    /** A run visits every shard, and each server stores each version whole, so a large cluster changes its topology less often. */
    private static final long SHARDS_PER_INTERVAL_MS = 10;

    private final LeaderContext context;
    private final Proposer proposer;
    private final ReplicaRepair repair;
    private final OperationRates rates;
    private final Topology configuredTopology;
    private long nextRunMs = Long.MIN_VALUE;
    private boolean proposed;

    public TopologyDriver(
            LeaderContext context,
            Proposer proposer,
            ReplicaRepair repair,
            OperationRates rates,
            Topology configuredTopology) {
        this.configuredTopology = configuredTopology;
        this.context = context;
        this.proposer = proposer;
        this.repair = repair;
        this.rates = rates;
    }

    public void onTick() {
        // A state that has logged a rollback refuses every update, which would then be proposed again at each run.
        if (proposed || context.getNowMs() < nextRunMs || context.state().isRolledBack()) {
            return;
        }
        Topology topology = context.state().getTopology();
        nextRunMs = context.getNowMs() + Math.max(MIN_INTERVAL_MS, topology.getShardsCount() / SHARDS_PER_INTERVAL_MS);
        UpdateTopology.Builder update = UpdateTopology.newBuilder()
                .setExpectedVersion(topology.getVersion())
                .setExpectsNoHold(!context.state().holds.isHeld());
        ServerStates servers = ServerStates.classifyServers(context, topology);
        ReplicaMoveSupervisor supervisor = new ReplicaMoveSupervisor(context, servers);
        for (ShardInfo shard : topology.getShardsList()) {
            Optional<ShardInfo> revised = Membership.isTransitional(shard)
                    ? completeChange(shard).or(() -> supervisor.reviseMove(shard))
                    : Optional.empty();
            (revised.isPresent() ? revised : rates.updateLeaderWeight(shard)).ifPresent(update::addShards);
        }
        List<NodeInfo> leftNodes = topology.getNodesList().stream()
                .filter(node -> hasLeft(topology, node, servers))
                .toList();
        Set<String> leftNames =
                leftNodes.stream().map(NodeInfo::getName).collect(Collectors.toCollection(TreeSet::new));
        // A job commits in one step, so that an abort keeps all of its servers or none.
        leftNodes.stream()
                .filter(node -> context.state().jobs.listRemovals(node.getName()).stream()
                        .allMatch(job -> leftNames.containsAll(job.listRemovedServers())))
                .forEach(node -> update.addRemovedNodes(node.getId()));
        // Once the group has a second voter, another coordinator may lead, to which an added one need not send
        // heartbeats.
        topology.getUnstartedCoordinatorsList().stream()
                .filter(node -> context.liveness().isAlive(node)
                        || context.replica().getVoters().size() > 1)
                .forEach(update::addStartedCoordinators);
        update.addAllNodeAddresses(listChangedAddresses(topology));
        update.addAllDiskSizes(repair.planDiskSizes());
        if (isEmpty(update)) {
            update.addAllShards(repair.planChanges());
            nextRunMs = repair.isPlanning() && isEmpty(update) ? context.getNowMs() : nextRunMs;
        }
        if (!isEmpty(update)) {
            proposed = true;
            Runnable releaseSpace = repair.reserveSpace(update.getShardsList());
            proposer.submitAction(
                    CoordinatorAction.newBuilder()
                            .setUpdateTopology(update)
                            .addAllSilentServers(update.getRemovedNodesList().stream()
                                    .filter(servers.lost()::contains)
                                    .toList()),
                    result -> {
                        proposed = false;
                        releaseSpace.run();
                    });
        }
    }

    /**
     * The node's cluster file and the leader's must agree. The node's alone may be that of a clone, and the leader's alone may be
     * outdated, or name a proxy.
     */
    private List<NodeAddress> listChangedAddresses(Topology topology) {
        if (Topologies.getClusterVersion(topology) < VersionRange.VERSION_9) {
            return List.of();
        }
        return topology.getNodesList().stream()
                .map(node -> context.liveness().getRecentHeartbeat(node.getId()))
                .filter(ServerHeartbeat::hasChangedAddress)
                .map(ServerHeartbeat::getChangedAddress)
                .filter(address -> NodeAddresses.findChangedAddress(address.getNode(), configuredTopology, topology)
                        .equals(Optional.of(address)))
                .toList();
    }

    private static boolean isEmpty(UpdateTopology.Builder update) {
        return update.getShardsCount()
                        + update.getRemovedNodesCount()
                        + update.getDiskSizesCount()
                        + update.getNodeAddressesCount()
                        + update.getStartedCoordinatorsCount()
                == 0;
    }

    private Optional<ShardInfo> completeChange(ShardInfo shard) {
        int id = shard.getId();
        if (shard.getStatus() == ShardStatus.SHARD_STATUS_FORMING && hasFormed(shard)) {
            return Optional.of(shard.toBuilder()
                    .setStatus(ShardStatus.SHARD_STATUS_ACTIVE)
                    .clearReplacedFounder()
                    .build());
        }
        if (Topologies.isChangingReplicas(shard)
                && context.reports().getConvergedVersion(id)
                        >= context.state().membership.getPlacementVersion(id)
                && shard.getTargetReplicasList().containsAll(context.reports().getConvergedVoters(id))) {
            return Optional.of(shard.toBuilder()
                    .clearRebalancing()
                    .clearChangePaused()
                    .clearCancelsChange()
                    .clearReplicas()
                    .addAllReplicas(shard.getTargetReplicasList())
                    .build());
        }
        return Optional.empty();
    }

    /**
     * A replica that has not recovered looks like an old or empty disk, so the next fault would be the shard's second. A lost founder
     * is therefore replaced first. A shard that has acted on decisions which the log lacks logs a rollback with its next report.
     */
    private boolean hasFormed(ShardInfo shard) {
        int id = shard.getId();
        return !Topologies.isChangingReplicas(shard)
                && context.reports().getLeaderNode(id) != 0
                && context.state()
                        .decisions
                        .contains(context.reports().getReport(id).getDecision())
                && shard.getReplicasList().stream()
                        .map(node -> context.liveness().getMemberHealth(id, node))
                        .allMatch(member -> member.getVoter() && member.getRecovered());
    }

    private boolean hasLeft(Topology topology, NodeInfo node, ServerStates servers) {
        if (!node.getLeaving()) {
            return false;
        }
        return node.getRole() == NodeRole.NODE_ROLE_COORDINATOR
                ? context.replica().hasTargetMembers()
                : servers.needsReplacement(node.getId())
                        && context.state()
                                .nodes
                                .canCommitRemoval(node, servers.lost().contains(node.getId()))
                        && topology.getShardsList().stream()
                                .noneMatch(shard ->
                                        shard.getReplicasList().contains(node.getId()) || isCommitWitness(shard, node));
    }

    /** A removed server may be shut down at once, but beside a dead replica the shard needs an old witness to replace it. */
    private boolean isCommitWitness(ShardInfo shard, NodeInfo node) {
        GroupHealth health = context.liveness().findGroupHealth(shard.getId());
        return health != null && health.getCommitWitnessesList().contains(node.getId());
    }
}
