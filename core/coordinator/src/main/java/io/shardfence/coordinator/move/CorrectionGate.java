package io.shardfence.coordinator.move;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.protocol.wire.ShardReport;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.function.IntConsumer;

/**
 * Defers the correction of a shard that {@code recover} has continued, until every shard has reported or an operator has given it up. The
 * coordinators may have lost the same commit as that shard, and only the report of the move's other shard shows it. A timeout would
 * let the donor serve outdated rows.
 */
final class CorrectionGate {
    private final LeaderContext context;
    private final IntConsumer markChanged;
    private final IntLinkedOpenHashSet deferredShards = new IntLinkedOpenHashSet();

    CorrectionGate(LeaderContext context, IntConsumer markChanged) {
        this.context = context;
        this.markChanged = markChanged;
    }

    /** Returns true if the doubt in {@code report} must stay unanswered. Its shard is then marked as changed once that ends. */
    boolean deferCorrection(ShardReport report) {
        if (report.getOwnershipDoubtId() == 0 || report.getDoubtIsCheck() || isOpen()) {
            return false;
        }
        deferredShards.add(report.getShard());
        return true;
    }

    void onTick() {
        if (!deferredShards.isEmpty() && isOpen()) {
            deferredShards.forEach(markChanged);
            deferredShards.clear();
        }
    }

    private boolean isOpen() {
        return context.silentShards().streamAwaitedShards().findAny().isEmpty();
    }
}
