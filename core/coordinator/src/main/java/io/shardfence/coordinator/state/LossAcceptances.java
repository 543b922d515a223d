package io.shardfence.coordinator.state;

import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.PositionSet;
import io.shardfence.protocol.wire.AcceptLossCommand;
import io.shardfence.protocol.wire.CoordinatorCheckpoint;
import io.shardfence.protocol.wire.LossAcceptance;
import io.shardfence.protocol.wire.Outcome;

/** The latest {@code repair accept-loss}. Until it is finished, the directives carry it to each shard that reports an incomplete range. */
public final class LossAcceptances {
    private final StateContext context;
    private LossAcceptance latest;

    LossAcceptances(StateContext context, CoordinatorCheckpoint checkpoint) {
        this.context = context;
        latest = checkpoint.getLossAcceptance();
    }

    /** {@code command} must be valid. */
    public static PositionSet parseRanges(AcceptLossCommand command) {
        return PositionSet.createUnion(command.getRangesList().stream()
                .map(text -> PositionRange.parse(text).orElseThrow())
                .filter(range -> range.getFirstPosition().compareTo(range.getLastPosition()) <= 0)
                .map(range -> PositionSet.createRange(
                        range.getFirstPosition().longValue(),
                        range.getLastPosition().longValue()))
                .toList());
    }

    public LossAcceptance getLatest() {
        return latest;
    }

    void saveCheckpoint(CoordinatorCheckpoint.Builder checkpoint) {
        if (latest.getTimeUs() != 0) {
            checkpoint.setLossAcceptance(latest);
        }
    }

    void markFinished(long acceptanceTimeUs) {
        if (latest.getTimeUs() == acceptanceTimeUs) {
            latest = LossAcceptance.getDefaultInstance();
        }
    }

    Outcome acceptLoss(AcceptLossCommand command) {
        latest = LossAcceptance.newBuilder()
                .addAllPositions(parseRanges(command).bounds())
                .setTimeUs(context.timeUs)
                .build();
        return Outcomes.createOk().build();
    }
}
