package io.shardfence.simulator.invariant;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.CopyDirective;
import io.shardfence.protocol.wire.CopyRecord;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.MovePhase;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.shard.state.Access;
import io.shardfence.shard.state.Copy;
import io.shardfence.shard.state.ShardState;
import io.shardfence.simulator.cluster.ClusterObserver;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.cluster.Timeline;
import io.shardfence.simulator.cluster.Violation;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Checks the newest state of each shard against the {@link CommittedState}, which must observe each action first. */
public final class ShardInvariants implements ClusterObserver {
    private final CommittedState committed;
    private final Set<Long> damagedCopies;
    /** The copies that are in state MISMATCH because of a gap, not of a checksum. */
    private final Set<Long> failedCopies = new TreeSet<>();

    private final Map<Integer, NewestState> shards = new TreeMap<>();

    /** {@code position} is the freeze position of a frozen or prepared copy. */
    private record CopyStatus(long moveId, CopyState state, long position) {}

    private static final class NewestState {
        private final LongOpenHashSet endedCopies = new LongOpenHashSet();
        private Map<Long, CopyStatus> copies = new TreeMap<>();
        private @Nullable RoaringBitmap ownedChunks;
    }

    public ShardInvariants(CommittedState committed, Set<Long> damagedCopies) {
        this.damagedCopies = damagedCopies;
        this.committed = committed;
    }

    @Override
    public void onShardEntry(SimulatedNode node, ShardState state, ShardEntry entry, boolean accepted) {
        NewestState newest = getNewestState(state.getShard());
        if (accepted && entry.hasFailedCopyId()) {
            failedCopies.add(entry.getFailedCopyId());
        }
        Map<Long, CopyStatus> copies = new TreeMap<>();
        for (Copy copy : state.getCopies().getAll()) {
            long position =
                    copy.isOutgoing() ? copy.getChangeCount() : copy.getCursor().getChangeCount();
            copies.put(copy.getId(), new CopyStatus(copy.getMoveId(), copy.getState(), position));
            if (copy.getState() == CopyState.COPY_STATE_MISMATCH
                    && !damagedCopies.contains(copy.getId())
                    && !failedCopies.contains(copy.getId())) {
                throw new Violation(
                        "ExactCopy",
                        "the checksum of copy " + copy.getId() + " on shard " + state.getShard()
                                + " differs from its donor's");
            }
            if (newest.endedCopies.contains(copy.getId())) {
                throw new Violation(
                        "NoOrphanedCopy",
                        "shard " + state.getShard() + " began copy " + copy.getId() + " after it had ended");
            }
        }
        newest.copies.forEach((copyId, before) -> {
            checkReceipt(state.getShard(), before, copies.get(copyId));
            if (!copies.containsKey(copyId)) {
                newest.endedCopies.add((long) copyId);
            }
        });
        newest.copies = copies;
        if (entry.hasDirective() && state.isInitialized()) {
            newest.ownedChunks = ChunkSets.fromRanges(new ChunkSpace(committed.getChunkCount())
                    .refineRanges(
                            state.getOwnership().getOwnedRanges(),
                            state.getSpace().chunkCount()));
            checkServedChunks(state, newest.ownedChunks);
            if (accepted) {
                checkListedCopies(state, entry.getDirective(), copies);
            }
            checkStoppedOwnership(state.getShard(), newest);
        }
    }

    @Override
    public void onCoordinatorAction(SimulatedNode node, long term, CoordinatorAction action, boolean accepted) {
        action.getEffects().getCommittedMovesList().forEach(this::checkCommit);
        if (action.hasSplit() && accepted) {
            for (NewestState newest : shards.values()) {
                newest.ownedChunks = newest.ownedChunks == null ? null : ChunkSets.scaleChunks(newest.ownedChunks, 2);
            }
        }
        if (action.getEffects().getOutcomesCount() > 0) {
            shards.forEach(this::checkStoppedOwnership);
        }
    }

    /** A receipt stays true until its move is aborted, or until the shard applies the commit. */
    private void checkReceipt(int shard, CopyStatus before, @Nullable CopyStatus after) {
        boolean isReceipt =
                before.state() == CopyState.COPY_STATE_FROZEN || before.state() == CopyState.COPY_STATE_PREPARED;
        if (!isReceipt || before.equals(after)) {
            return;
        }
        boolean isSameMove = after != null && after.moveId() == before.moveId();
        boolean isApplied = after != null && isSameMove && after.state() == CopyState.COPY_STATE_APPLIED;
        boolean isCommitted = committed.isCommitted(before.moveId());
        if (isCommitted ? !isApplied : isSameMove || committed.isUndecided(before.moveId())) {
            throw new Violation(
                    "ReceiptsStayTrue",
                    "on shard " + shard + ", " + before + " became " + after
                            + (isCommitted ? " after the commit" : " without a decision"));
        }
    }

    /** The product only logs a directive that contradicts the shard's state, and lets the move stall. */
    private static void checkListedCopies(ShardState state, Directive directive, Map<Long, CopyStatus> copies) {
        boolean defersNewCopies = state.getCopies().getAll().stream().anyMatch(Copy::awaitsAbortConfirmation);
        for (CopyDirective listed : directive.getCopiesList()) {
            CopyStatus status = copies.get(listed.getCopyId());
            boolean isApplied = listed.getPhase() == MovePhase.MOVE_PHASE_COMMITTED
                    ? status != null && status.state() == CopyState.COPY_STATE_APPLIED
                    : status != null || defersNewCopies;
            if (!isApplied) {
                throw new Violation(
                        "DirectivesApply",
                        "shard " + state.getShard() + " has " + status + " after " + Timeline.formatMessage(listed));
            }
        }
    }

    private void checkServedChunks(ShardState state, RoaringBitmap ownedChunks) {
        int factor = committed.getChunkCount() / state.getSpace().chunkCount();
        RoaringBitmap.andNot(ownedChunks, committed.getChunks(state.getShard())).forEach((int chunk) -> {
            if (state.getAccess(chunk / factor) == Access.SERVE) {
                throw new Violation(
                        "SingleOwner",
                        "shard " + state.getShard() + " serves chunk " + chunk + ", which the map gives to another");
            }
        });
    }

    private void checkStoppedOwnership(int shard, NewestState newest) {
        if (!committed.getAcknowledgedStops().isEmpty()
                && newest.ownedChunks != null
                && !newest.ownedChunks.equals(committed.getChunks(shard))) {
            throw new Violation(
                    "SnapshotsAreComplete",
                    "during the stops " + committed.getAcknowledgedStops() + ", shard " + shard
                            + " and the map disagree on the chunks "
                            + RoaringBitmap.xor(newest.ownedChunks, committed.getChunks(shard)));
        }
    }

    private void checkCommit(CopyRecord move) {
        CopyStatus donor = getNewestState(move.getDonor()).copies.get(move.getCopyId());
        CopyStatus recipient = getNewestState(move.getRecipient()).copies.get(move.getCopyId());
        long position = donor == null ? 0 : donor.position();
        if (!new CopyStatus(move.getMoveId(), CopyState.COPY_STATE_FROZEN, position).equals(donor)
                || !new CopyStatus(move.getMoveId(), CopyState.COPY_STATE_PREPARED, position).equals(recipient)) {
            throw new Violation(
                    "NoLostWrite",
                    "move " + move.getMoveId() + " committed with the donor at " + donor + " and the recipient at "
                            + recipient);
        }
    }

    private NewestState getNewestState(int shard) {
        return shards.computeIfAbsent(shard, unused -> new NewestState());
    }
}
