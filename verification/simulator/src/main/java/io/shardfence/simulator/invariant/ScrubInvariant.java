package io.shardfence.simulator.invariant;

import io.shardfence.protocol.Disputes;
import io.shardfence.protocol.wire.ScrubProgress;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.shard.state.ShardState;
import io.shardfence.simulator.cluster.ClusterObserver;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.cluster.Timeline;
import io.shardfence.simulator.cluster.Violation;
import java.util.function.BooleanSupplier;

/** No random fault changes a row under a valid checksum, so replicas that differ are a defect unless a bit has been flipped. */
public final class ScrubInvariant implements ClusterObserver {
    private final BooleanSupplier hasFlippedBits;

    public ScrubInvariant(BooleanSupplier hasFlippedBits) {
        this.hasFlippedBits = hasFlippedBits;
    }

    @Override
    public void onShardEntry(SimulatedNode node, ShardState state, ShardEntry entry, boolean accepted) {
        ScrubProgress progress = state.getScrub();
        boolean hasDiffered = progress.getOutvotedCount() + progress.getDisputesCount() > 0;
        if (progress.getCopyMismatchCount() > 0
                || progress.getDisputesList().stream().anyMatch(Disputes::blocksReads)
                || (hasDiffered && !hasFlippedBits.getAsBoolean())) {
            throw new Violation(
                    "ReplicasAgree",
                    "the scrub of shard " + state.getShard() + " logged " + Timeline.formatMessage(entry));
        }
    }
}
