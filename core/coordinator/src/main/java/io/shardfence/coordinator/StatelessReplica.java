package io.shardfence.coordinator;

import io.shardfence.coordinator.leader.Leader;
import io.shardfence.coordinator.request.LocalReplica;
import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.raft.Replica;
import org.jspecify.annotations.Nullable;

/** A coordinator that awaits a Raft snapshot, and so can only forward requests to the leader. */
final class StatelessReplica implements LocalReplica {
    private final Replica replica;

    StatelessReplica(Replica replica) {
        this.replica = replica;
    }

    @Override
    public Replica getReplica() {
        return replica;
    }

    @Override
    public @Nullable ClusterState getState() {
        return null;
    }

    @Override
    public @Nullable Leader getLeader() {
        return null;
    }
}
