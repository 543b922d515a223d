package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.Proposer;
import io.shardfence.coordinator.context.ShardRanges;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.PositionSet;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.CopyRecord;
import io.shardfence.protocol.wire.LossAcceptance;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Logs the end of a {@code repair accept-loss} that the shards have applied. A shard that reports its ranges again has lost entries, and
 * perhaps the import among them, so it needs a new command. An end that comes too early only keeps a range refused.
 */
final class LossAcceptanceFinisher {
    private final LeaderContext context;
    private final Proposer proposer;

    /** The time of the acceptance whose ranges no shard has reported since {@link #awaitedMoveIds} was taken, or 0. */
    private long appliedAcceptanceTimeUs;
    /** A move that was prepared before its donor applied the acceptance carries the ranges to its recipient. */
    private Set<Long> awaitedMoveIds = Set.of();

    private boolean isProposing;

    LossAcceptanceFinisher(LeaderContext context, Proposer proposer) {
        this.context = context;
        this.proposer = proposer;
    }

    void onTick() {
        LossAcceptance acceptance = context.state().lossAcceptances.getLatest();
        if (acceptance.getTimeUs() == 0 || isProposing || !isAppliedByAllShards(acceptance)) {
            appliedAcceptanceTimeUs = 0;
            return;
        }
        PositionSet accepted = new PositionSet(acceptance.getPositionsList());
        Set<Long> moveIds = context.state().getCopies().stream()
                .filter(copy -> overlapsCopy(accepted, copy))
                .map(CopyRecord::getMoveId)
                .filter(moveId -> moveId != 0)
                .collect(Collectors.toCollection(TreeSet::new));
        if (appliedAcceptanceTimeUs != acceptance.getTimeUs()) {
            appliedAcceptanceTimeUs = acceptance.getTimeUs();
            awaitedMoveIds = moveIds;
        }
        if (awaitedMoveIds.stream().noneMatch(moveIds::contains)) {
            isProposing = true;
            proposer.submitAction(
                    CoordinatorAction.newBuilder()
                            .setRecordTime(true)
                            .setFinishedAcceptanceTimeUs(acceptance.getTimeUs()),
                    result -> isProposing = false);
        }
    }

    /** A coordinator that has just started has no reports, which shows nothing. An unrelated shard may be down for long. */
    private boolean isAppliedByAllShards(LossAcceptance acceptance) {
        PositionSet accepted = new PositionSet(acceptance.getPositionsList());
        return IntStream.range(0, context.state().getTopology().getShardsCount())
                        .allMatch(shard -> context.reports().getReport(shard).getRaftTerm() != 0
                                || !ownsAnyPosition(shard, accepted))
                && new ShardRanges(context).findIncompleteRange(accepted).isEmpty();
    }

    private boolean overlapsCopy(PositionSet positions, CopyRecord copy) {
        ChunkSpace space = context.state().map.getSpace();
        return IntStream.range(0, copy.getBoundsCount() / 2)
                .anyMatch(index -> positions.overlapsRange(
                        space.getFirstPosition(copy.getBounds(2 * index)),
                        space.getLastPosition(copy.getBounds(2 * index + 1) - 1)));
    }

    private boolean ownsAnyPosition(int shard, PositionSet positions) {
        ChunkSpace space = context.state().map.getSpace();
        List<Long> bounds = positions.bounds();
        return IntStream.range(0, bounds.size() / 2)
                .mapToObj(index -> ChunkSpace.createRange(
                        space.getChunk(bounds.get(2 * index)), space.getChunk(bounds.get(2 * index + 1)) + 1))
                .anyMatch(range -> context.state().map.ownsAnyChunk(shard, range));
    }
}
