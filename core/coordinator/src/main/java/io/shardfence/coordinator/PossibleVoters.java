package io.shardfence.coordinator;

import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.coordinator.state.Membership;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.Topology;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The coordinators that may have become voters since this disk was written: those of its state, and later ones that others name. */
final class PossibleVoters {
    private final Supplier<@Nullable ClusterState> appliedState;
    private final Set<Integer> namedNodes;

    PossibleVoters(Topology clusterFile, Supplier<@Nullable ClusterState> appliedState) {
        this.appliedState = appliedState;
        namedNodes = new TreeSet<>(Membership.getMembers(clusterFile, NodeRole.NODE_ROLE_COORDINATOR));
    }

    /** Returns whether {@code coordinator} is new, and joined after the applied state. */
    boolean addNode(int coordinator) {
        ClusterState state = appliedState.get();
        return (state == null || !state.membership.wasAssigned(coordinator)) && namedNodes.add(coordinator);
    }

    Set<Integer> listNodes() {
        Set<Integer> nodes = new TreeSet<>(namedNodes);
        ClusterState state = appliedState.get();
        if (state != null) {
            nodes.removeIf(state.membership::wasAssigned);
            nodes.addAll(Membership.getMembers(state.getTopology(), NodeRole.NODE_ROLE_COORDINATOR));
        }
        return nodes;
    }
}
