package io.shardfence.simulator.cluster;

import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.shard.state.ShardState;

/** Watches the nodes from within their steps. To act on the cluster, it schedules an event. */
public interface ClusterObserver {
    /** Called once for each action, when the first coordinator applies it. */
    default void onCoordinatorAction(SimulatedNode node, long term, CoordinatorAction action, boolean accepted) {}

    /** Called once for each entry, when the first replica applies it. {@code state} is that replica's. */
    default void onShardEntry(SimulatedNode node, ShardState state, ShardEntry entry, boolean accepted) {}

    /** Called when a node first sends an append in a term of a group. */
    default void onElection(SimulatedNode node, int group, long term) {}
}
