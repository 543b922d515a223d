package io.shardfence.simulator.invariant;

import io.shardfence.protocol.wire.ScrubProgress;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.shard.state.ShardState;
import io.shardfence.simulator.cluster.ClusterObserver;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.cluster.Timeline;
import io.shardfence.simulator.cluster.Violation;

/** No random fault changes a row silently, so replicas that the scrub finds different are a defect. */
public final class ScrubInvariant implements ClusterObserver {
    @Override
    public void onShardEntry(SimulatedNode node, ShardState state, ShardEntry entry, boolean accepted) {
        ScrubProgress progress = state.getScrub();
        if (progress.getOutvotedCount() + progress.getConflictCount() + progress.getCompletedConflictCount() > 0) {
            throw new Violation(
                    "ReplicasAgree",
                    "the scrub of shard " + state.getShard() + " logged " + Timeline.formatMessage(entry));
        }
    }
}
