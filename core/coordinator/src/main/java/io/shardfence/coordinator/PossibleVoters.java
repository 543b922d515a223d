package io.shardfence.coordinator;

import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.coordinator.state.Membership;
import io.shardfence.protocol.Groups;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.raft.GrowthEvidence;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The coordinators that may have become voters since this disk was written: those of its state, and later ones that others
 * name. The servers are the witnesses. See journal/bugs/core-3.md.
 */
final class PossibleVoters implements GrowthEvidence {
    /** Of so many servers, one may have missed the announcement and one may have an old disk. */
    private static final int MAX_WITNESS_COUNT = 3;

    /** From this replica count on, the cluster works beside a dead server, which therefore must not block a promotion. */
    private static final int FAULT_TOLERANT_REPLICA_COUNT = 3;

    private final Supplier<@Nullable ClusterState> appliedState;
    private final Supplier<Topology> topology;
    private final BooleanSupplier areDecisionsWitnessed;
    private final Set<Integer> namedNodes;
    /** The coordinators that have started, whatever the applied state says. */
    private final Set<Integer> startedNodes = new TreeSet<>();
    /** By server, from its last heartbeat since this start. */
    private final Map<Integer, List<Integer>> savedCoordinators = new TreeMap<>();

    PossibleVoters(
            Topology clusterFile,
            Supplier<Topology> topology,
            Supplier<@Nullable ClusterState> appliedState,
            BooleanSupplier areDecisionsWitnessed) {
        this.areDecisionsWitnessed = areDecisionsWitnessed;
        this.topology = topology;
        this.appliedState = appliedState;
        namedNodes = new TreeSet<>(Membership.getMembers(clusterFile, NodeRole.NODE_ROLE_COORDINATOR));
    }

    /** Returns whether {@code coordinator} is new, and joined after the applied state. */
    boolean addNode(int coordinator) {
        ClusterState state = appliedState.get();
        return (state == null || !state.membership.wasAssigned(coordinator)) && namedNodes.add(coordinator);
    }

    /** As {@link #addNode}, for a {@code coordinator} that some topology lists as started, or that has a log. */
    boolean addStartedNode(int coordinator) {
        boolean isNewlyStarted = startedNodes.add(coordinator) && isUnstarted(coordinator);
        return addNode(coordinator) || isNewlyStarted;
    }

    @Override
    public boolean isUnstarted(int coordinator) {
        return topology.get().getUnstartedCoordinatorsList().contains(coordinator);
    }

    void recordWitness(int server, List<Integer> coordinators) {
        savedCoordinators.put(server, coordinators);
    }

    @Override
    public List<Integer> listMissingWitnesses() {
        List<Integer> servers = listServers();
        int requiredCount = servers.size() < FAULT_TOLERANT_REPLICA_COUNT
                ? 1
                : Math.min(MAX_WITNESS_COUNT, Groups.getQuorumSize(servers.size()));
        return servers.stream()
                .filter(server -> !savedCoordinators.containsKey(server))
                .limit(Math.max(0, requiredCount - savedCoordinators.size()))
                .toList();
    }

    @Override
    public boolean isAnnounced(int learner) {
        boolean toleratesDeadServer = topology.get().getShardsList().stream()
                .allMatch(shard -> shard.getTargetReplicasCount() >= FAULT_TOLERANT_REPLICA_COUNT);
        long unawareCount = listServers().stream()
                .filter(server ->
                        !savedCoordinators.getOrDefault(server, List.of()).contains(learner))
                .count();
        return unawareCount <= (toleratesDeadServer ? 1 : 0) && areDecisionsWitnessed.getAsBoolean();
    }

    @Override
    public Set<Integer> listPossibleVoters() {
        Set<Integer> nodes = new TreeSet<>(namedNodes);
        ClusterState state = appliedState.get();
        if (state != null) {
            nodes.removeIf(state.membership::wasAssigned);
            nodes.addAll(Membership.getMembers(state.getTopology(), NodeRole.NODE_ROLE_COORDINATOR));
            nodes.removeIf(node -> isUnstarted(node) && !startedNodes.contains(node));
            state.getTopology().getLostNodesList().forEach(nodes::remove);
        }
        return nodes;
    }

    private List<Integer> listServers() {
        return topology.get().getNodesList().stream()
                .filter(node -> node.getRole() == NodeRole.NODE_ROLE_SERVER)
                .map(NodeInfo::getId)
                .filter(server -> !topology.get().getLostNodesList().contains(server))
                .toList();
    }
}
