package io.shardfence.coordinator.move;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.SilentShards;
import io.shardfence.protocol.wire.ShardReport;
import io.shardfence.protocol.wire.ShardStatus;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.function.IntConsumer;

/**
 * Defers the correction of a shard that {@code recover} has continued, until every shard has reported to this process. The coordinators
 * may have lost the same commit as that shard, and only the report of the move's other shard shows it.
 */
final class CorrectionGate {
    /**
     * It counts from when no silent shard has an absent replica, because an operator then has no way to end the wait. If such a shard shows
     * a rollback later, {@code ClaimMonitor} suspends the donor again.
     */
    private static final long MAX_DELAY_MS = 10_000;

    private final LeaderContext context;
    private final IntConsumer markChanged;
    private final IntLinkedOpenHashSet deferredShards = new IntLinkedOpenHashSet();
    private long deadlineMs = Long.MAX_VALUE;
    private int firstUnreportedShard;

    CorrectionGate(LeaderContext context, IntConsumer markChanged) {
        this.context = context;
        this.markChanged = markChanged;
    }

    /** Returns true if the doubt in {@code report} must stay unanswered. Its shard is then marked as changed once that ends. */
    boolean deferCorrection(ShardReport report) {
        if (report.getOwnershipDoubtId() == 0 || report.getDoubtIsCheck() || isOpen()) {
            return false;
        }
        deadlineMs = Math.min(deadlineMs, context.getNowMs() + MAX_DELAY_MS);
        deferredShards.add(report.getShard());
        return true;
    }

    void onTick() {
        if (!deferredShards.isEmpty()) {
            extendDeadline();
        }
        if (!deferredShards.isEmpty() && isOpen()) {
            deferredShards.forEach(markChanged);
            deferredShards.clear();
        }
    }

    private boolean isOpen() {
        int shardCount = context.state().getTopology().getShardsCount();
        while (firstUnreportedShard < shardCount && showsNoRollback(firstUnreportedShard)) {
            firstUnreportedShard++;
        }
        return firstUnreportedShard == shardCount || (context.getNowMs() >= deadlineMs && !extendDeadline());
    }

    /** Restarts the timeout and returns true if a silent shard has an absent replica. */
    private boolean extendDeadline() {
        boolean hasAwaitedShard =
                new SilentShards(context).streamAwaitedShards().findAny().isPresent();
        if (hasAwaitedShard) {
            deadlineMs = context.getNowMs() + MAX_DELAY_MS;
        }
        return hasAwaitedShard;
    }

    private boolean showsNoRollback(int shard) {
        ShardReport report = context.reports().getReport(shard);
        return context.state().membership.getStatus(shard) == ShardStatus.SHARD_STATUS_FORMING
                || (report.getReportNumber() > 0 && context.state().decisions.contains(report.getDecision()));
    }
}
