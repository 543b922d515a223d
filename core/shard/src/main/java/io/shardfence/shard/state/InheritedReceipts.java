package io.shardfence.shard.state;

import io.shardfence.protocol.wire.Directive;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;

/**
 * A leadership that has seen a shard's receipt may have committed the move, and a rollback of the coordinators may have lost that
 * entry. So the abort of another leadership ends the receipt only once the move's other shard has logged that abort too. See
 * journal/decisions/inherited-receipts.md.
 */
final class InheritedReceipts {
    private InheritedReceipts() {}

    /** Marks the copies whose receipt outlives {@code directive}, and returns whether there is one. Must precede the raising of the fence. */
    static boolean markKeptReceipts(ShardState state, Directive directive) {
        if (!directive.getKeepsInheritedReceipts()) {
            return false;
        }
        boolean isNewLeadership =
                directive.getLeadershipId() != state.getFence().getLeadershipId();
        var listedMoveIds = new LongLinkedOpenHashSet(directive.getCopiesCount());
        directive.getCopiesList().forEach(listed -> listedMoveIds.add(listed.getMoveId()));
        var confirmedMoveIds = new LongLinkedOpenHashSet(directive.getConfirmedAbortsList());
        boolean keepsReceipts = false;
        for (Copy copy : state.copies.getAll()) {
            if (isNewLeadership && copy.hasReceipt()) {
                copy.inheritedMoveId = copy.getMoveId();
            }
            copy.awaitsAbortConfirmation = copy.hasReceipt()
                    && copy.inheritedMoveId == copy.getMoveId()
                    && !listedMoveIds.contains(copy.getMoveId())
                    && !confirmedMoveIds.contains(copy.getMoveId());
            keepsReceipts |= copy.awaitsAbortConfirmation;
        }
        if (keepsReceipts) {
            state.env.tracer().hitProbe(ShardProbe.RECEIPT_OUTLIVES_ABORT);
        }
        return keepsReceipts;
    }
}
