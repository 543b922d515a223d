package io.shardfence.coordinator.request;

import io.shardfence.coordinator.leader.Leader;
import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.raft.Replica;
import org.jspecify.annotations.Nullable;

/** This process's replica of the coordinator group, as the router sees it. */
public interface LocalReplica {
    Replica getReplica();

    /** Returns null until the first log entry is applied. */
    @Nullable
    ClusterState getState();

    /** Returns null unless this replica leads and is ready to serve. */
    @Nullable
    Leader getLeader();
}
