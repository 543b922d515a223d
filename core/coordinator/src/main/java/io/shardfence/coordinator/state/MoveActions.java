package io.shardfence.coordinator.state;

import io.shardfence.protocol.wire.AbortMove;
import io.shardfence.protocol.wire.CloseMove;
import io.shardfence.protocol.wire.CommitMove;
import io.shardfence.protocol.wire.CoordinatorCheckpoint;
import io.shardfence.protocol.wire.DropCopy;
import io.shardfence.protocol.wire.MarkCaughtUp;
import io.shardfence.protocol.wire.OpenMove;
import io.shardfence.protocol.wire.Receipt;
import io.shardfence.protocol.wire.RecordStall;
import io.shardfence.protocol.wire.ShardStatus;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The model's OpenMove, CommitMove, AbortMove, DropCopy and CloseMove. An action whose guard fails changes nothing. */
final class MoveActions {
    private final ClusterState state;
    private final StateContext context;
    private final CopyTable copies;
    private long lastMoveId;
    private long movesCommitted;
    private long chunksMoved;
    private long bytesMoved;

    MoveActions(ClusterState state, StateContext context, CopyTable copies, CoordinatorCheckpoint checkpoint) {
        this.state = state;
        this.context = context;
        this.copies = copies;
        lastMoveId = checkpoint.getLastMoveId();
        movesCommitted = checkpoint.getMovesCommitted();
        chunksMoved = checkpoint.hasChunksMoved() ? checkpoint.getChunksMoved() : movesCommitted;
        bytesMoved = checkpoint.getBytesMoved();
    }

    void saveCheckpoint(CoordinatorCheckpoint.Builder checkpoint) {
        checkpoint
                .setLastMoveId(lastMoveId)
                .setMovesCommitted(movesCommitted)
                .setChunksMoved(chunksMoved)
                .setBytesMoved(bytesMoved);
    }

    long getMovesCommitted() {
        return movesCommitted;
    }

    long getChunksMoved() {
        return chunksMoved;
    }

    long getBytesMoved() {
        return bytesMoved;
    }

    boolean openMove(OpenMove open) {
        if (!state.canOpenMoves(open.getJob())) {
            return false;
        }
        Copy copy = open.getCopyId() == 0 ? createSingleCopy(open) : findExistingCopy(open);
        if (copy == null) {
            return false;
        }
        context.hitProbeIf(copy.started && copy.isReshard(), CoordinatorProbe.JOB_COPY_RESUMED);
        context.hitProbeIf(copy.isKept(), CoordinatorProbe.KEPT_COPY_RESUMED);
        copies.update(copy, () -> {
            copy.started = true;
            copy.moveId = ++lastMoveId;
            copy.openTerm = context.term;
            copy.openTimeUs = context.timeUs;
            copy.stalledMs = 0;
            copy.frozenMs = 0;
        });
        context.traceEffect(effects -> effects.addOpenedMoves(copy.toRecord()));
        return true;
    }

    boolean commitMove(CommitMove commit) {
        Copy copy = copies.findOpenMove(commit.getMoveId());
        if (copy == null || copy.isReshard() || !canCommit(copy, commit)) {
            context.tracer.hitProbe(CoordinatorProbe.COMMIT_REFUSED);
            return false;
        }
        transferOwnership(List.of(copy), List.of(commit));
        state.jobActions.recordDrainProgress(copy);
        return true;
    }

    boolean canCommit(Copy copy, CommitMove commit) {
        Receipt donor = commit.getDonorReceipt();
        Receipt recipient = commit.getRecipientReceipt();
        return !(state.holds.isHeld() && context.isCoveredByStop(copy))
                && context.rules.isCurrentReceipt(donor.getTerm(), context.term)
                && context.rules.isCurrentReceipt(recipient.getTerm(), context.term)
                && context.rules.isSameFreeze(donor, recipient);
    }

    /** Commits {@code moves}, whose receipts are the corresponding {@code commits}, as one map version. */
    void transferOwnership(List<Copy> moves, List<CommitMove> commits) {
        long mapVersion = state.map.incrementVersion();
        state.map.transferChunks(moves);
        for (int index = 0; index < moves.size(); index++) {
            Copy copy = moves.get(index);
            long byteCount = commits.get(index).getByteCount();
            copies.update(copy, () -> {
                copy.mapVersion = mapVersion;
                copy.byteCount = byteCount;
            });
            chunksMoved += copy.getChunkCount();
            bytesMoved += byteCount;
            context.hitProbeIf(context.isInherited(copy), CoordinatorProbe.INHERITED_MOVE_COMMITTED);
            context.traceEffect(effects -> effects.addCommittedMoves(copy.toRecord()));
        }
        movesCommitted += moves.size();
        state.history.append(mapVersion, context.timeUs, state.getTopology().getSplitCount(), moves);
        state.arrivals.recordMoves(state.getTopology(), moves);
        state.timeline.addCommits(moves.size());
    }

    boolean abortMove(AbortMove abort) {
        Copy copy = copies.findOpenMove(abort.getMoveId());
        if (copy == null) {
            return false;
        }
        endOpenMove(copy);
        if (copy.isKept()) {
            dropKeptCopy(copy);
        } else if (copy.isReshard() && abort.getDropsCopy()) {
            replaceCopy(copy);
        }
        return true;
    }

    /** Gives up the progress of every copy that has no move. A reshard's copies start again under new ids. */
    void restartCopies() {
        for (Copy copy : List.copyOf(copies.getAll())) {
            if (copy.isKept()) {
                dropKeptCopy(copy);
            } else if (copy.isReshard() && copy.started && copy.moveId == 0) {
                replaceCopy(copy);
            }
        }
    }

    private void replaceCopy(Copy copy) {
        copies.remove(copy);
        copies.add(copy.createReplacement(copies.allocateCopyId()));
    }

    boolean dropCopy(DropCopy drop) {
        Copy copy = copies.findCopy(drop.getCopyId());
        if (copy == null || !copy.isKept()) {
            return false;
        }
        dropKeptCopy(copy);
        return true;
    }

    /** As {@link #abortMovesKeepingCopies}, but then drops the kept copies that match {@code filter}. */
    int abortMoves(Predicate<Copy> filter) {
        int abortedCount = abortMovesKeepingCopies(filter);
        copies.getKeptCopies().stream().filter(filter).toList().forEach(this::dropKeptCopy);
        return abortedCount;
    }

    /** Aborts the undecided moves that match {@code filter}, and returns their number. */
    int abortMovesKeepingCopies(Predicate<Copy> filter) {
        List<Copy> moves = copies.selectOpenMoves(filter);
        moves.forEach(this::endOpenMove);
        return moves.size();
    }

    boolean closeMove(CloseMove close) {
        Copy copy = copies.findCommittedMove(close.getMoveId());
        if (copy == null || !context.rules.canCloseMove(close.getDonorApplied(), close.getRecipientApplied())) {
            return false;
        }
        copies.remove(copy);
        state.holds.onMoveClosed(close.getMoveId());
        return true;
    }

    boolean markCaughtUp(MarkCaughtUp mark) {
        Copy copy = copies.findOpenMove(mark.getMoveId());
        if (copy == null || !copy.isReshard()) {
            return false;
        }
        copies.update(copy, () -> {
            copy.scanned = true;
            copy.byteCount = mark.getByteCount();
        });
        return true;
    }

    boolean recordStall(RecordStall stall) {
        Copy copy = copies.findOpenMove(stall.getMoveId());
        if (copy == null) {
            return false;
        }
        if (stall.getFrozen()) {
            copy.frozenMs += stall.getElapsedMs();
        } else if (stall.getBatchCount() > copy.stallBatchCount) {
            copy.stallBatchCount = stall.getBatchCount();
            copy.stalledMs = stall.getElapsedMs();
        } else {
            copy.stalledMs += stall.getElapsedMs();
        }
        return true;
    }

    private void endOpenMove(Copy copy) {
        context.traceEffect(effects -> effects.addAbortedMoveIds(copy.moveId));
        if (copy.isReshard()) {
            copies.update(copy, () -> copy.moveId = 0);
        } else if (copy.keepsCopy) {
            copies.update(copy, () -> {
                copy.moveId = 0;
                copy.keptTimeUs = context.timeUs;
            });
        } else {
            copies.remove(copy);
        }
    }

    private void dropKeptCopy(Copy copy) {
        context.traceEffect(effects -> effects.addDroppedCopyIds(copy.getId()));
        copies.remove(copy);
    }

    private @Nullable Copy createSingleCopy(OpenMove open) {
        if (open.hasChunkCount() && open.getChunkCount() != state.getTopology().getChunkCount()) {
            context.tracer.hitProbe(CoordinatorProbe.MOVE_PROPOSED_BEFORE_SPLIT);
            return null;
        }
        int start = open.getChunk();
        int end = start + 1 + open.getExtraChunkCount();
        ActiveJob job = state.jobs.findActive(open.getJob());
        ShardStatus donorStatus = job == null ? ShardStatus.SHARD_STATUS_ACTIVE : ShardStatus.SHARD_STATUS_DRAINING;
        boolean allowed = hasFreeSlot()
                && (job == null || (job.isDrain() && job.getShard() == open.getDonor()))
                && open.getDonor() != open.getRecipient()
                && state.membership.getStatus(open.getDonor()) == donorStatus
                && state.membership.getStatus(open.getRecipient()) == ShardStatus.SHARD_STATUS_ACTIVE
                && IntStream.range(start, end)
                        .allMatch(chunk -> state.map.getOwner(chunk) == open.getDonor()
                                && !copies.isChunkHeld(chunk, open.getDonor()))
                && state.jobs.findReservation(start, end) == null;
        if (!allowed) {
            return null;
        }
        Copy copy = new Copy(
                copies.allocateCopyId(),
                open.getDonor(),
                open.getRecipient(),
                new int[] {start, end},
                open.getJob(),
                false);
        copy.byteCount = open.getByteCount();
        copy.keepsCopy = open.getKeepsCopy();
        context.hitProbeIf(copy.getChunkCount() > 1, CoordinatorProbe.MOVE_COVERS_RUN);
        copies.add(copy);
        return copy;
    }

    private @Nullable Copy findExistingCopy(OpenMove open) {
        Copy copy = copies.findCopy(open.getCopyId());
        boolean allowed = copy != null
                && copy.moveId == 0
                && copy.getJob().equals(open.getJob())
                && (copy.scanned || hasFreeSlot())
                && (copy.started || !copies.isArriving(copy.getDonor(), copy.getStartChunk(), copy.getEndChunk()));
        return allowed ? copy : null;
    }

    private boolean hasFreeSlot() {
        return copies.getSlotCount() < state.getSettings().getMaxConcurrentMoves();
    }
}
