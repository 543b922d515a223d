package io.shardfence.shard.state;

import io.shardfence.protocol.PositionSet;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.CopyDirective;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.MovePhase;
import io.shardfence.protocol.wire.PrepareMove;
import io.shardfence.protocol.wire.StoredCopy;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The model's ApplyDirective, with ApplyCommit and Freeze: one atomic step that makes the shard match a complete list. */
public final class DirectiveActions {
    private static final Logger LOG = LoggerFactory.getLogger(DirectiveActions.class);

    private final ShardState state;
    private final DeletionBatch deletions;

    public DirectiveActions(ShardState state) {
        this.state = state;
        deletions = new DeletionBatch(state);
    }

    /** Returns false if the term fence refuses the directive, which changes nothing, or if the directive begins an ownership check. */
    public boolean applyDirective(Directive directive) {
        if (!isAccepted(state, directive) || OwnershipRepair.beginCheckIfContradicted(state, directive)) {
            return false;
        }
        boolean endsDoubt = state.doubtsOwnership();
        applyAcceptedDirective(directive);
        if (endsDoubt) {
            state.incompleteRanges.recordLoss(PositionSet.EMPTY);
        }
        state.incompleteRanges.applyAcceptance(directive.getLossAcceptance());
        return true;
    }

    private void applyAcceptedDirective(Directive directive) {
        boolean isCorrection = OwnershipRepair.isCorrection(state, directive);
        ChunkRange initial = directive.getInitialChunks();
        if (!state.isInitialized() && initial.getStart() < initial.getEnd()) {
            state.ownership.assign(
                    new Extent(initial.getStart(), initial.getEnd(), state.shard, state.rules.getStorageId(0), 0));
        }
        if (isCorrection) {
            applyCorrection(directive);
            return;
        }
        // A kept receipt holds its chunks under their present indexes, so new copies and a split wait for a later list.
        boolean keepsReceipts = InheritedReceipts.markKeptReceipts(state, directive);
        int chunkCount = keepsReceipts ? state.getFence().getChunkCount() : directive.getChunkCount();
        state.raiseFence(directive, chunkCount);
        // Commits and drops come first: a new copy in the same list may involve the chunks that they free.
        for (CopyDirective listed : directive.getCopiesList()) {
            if (listed.getPhase() == MovePhase.MOVE_PHASE_COMMITTED) {
                applyCommit(listed);
            }
        }
        state.adoptChecksumMarker(directive);
        dropAbsentCopies(directive);
        deletions.deleteMerged();
        state.splitChunks(chunkCount);
        updateOpenCopies(directive, keepsReceipts);
    }

    private void updateOpenCopies(Directive directive, boolean keepsReceipts) {
        for (CopyDirective listed : directive.getCopiesList()) {
            Copy known = state.copies.findById(listed.getCopyId());
            boolean isDeferred = known == null ? keepsReceipts : known.awaitsAbortConfirmation;
            if (listed.getPhase() != MovePhase.MOVE_PHASE_COMMITTED && !isDeferred) {
                updateCopy(listed);
            }
        }
    }

    static boolean isAccepted(ShardState state, Directive directive) {
        // Only a coordinator that has lost a split lists fewer chunks.
        return state.rules.isAboveFence(directive, state.getFence())
                && directive.getChunkCount() >= state.getFence().getChunkCount()
                && (!state.doubtsOwnership()
                        || directive.getOwnershipCorrection().getDoubtId()
                                == state.getFence().getOwnershipDoubtId());
    }

    /** As any directive, but the map decides where the receipts contradict it, or are missing. */
    private void applyCorrection(Directive received) {
        boolean keepsReceipts = markReceiptsKeptByCorrection(received);
        // As in any directive, a kept receipt defers the split.
        Directive directive = keepsReceipts
                ? OwnershipRepair.omitSplit(received, state.getSpace().chunkCount())
                : received;
        state.raiseFence(directive, directive.getChunkCount());
        OwnershipRepair repair = new OwnershipRepair(state, directive);
        for (Copy copy : new ArrayList<>(state.copies.getAll())) {
            if (repair.shouldCommit(copy)) {
                repair.recordCommit(copy);
                commitCopy(
                        copy,
                        copy.directive.toBuilder()
                                .setMapVersion(
                                        directive.getOwnershipCorrection().getMapVersion())
                                .build());
            }
        }
        for (CopyDirective listed : directive.getCopiesList()) {
            Copy known = state.copies.findById(listed.getCopyId());
            if (listed.getPhase() == MovePhase.MOVE_PHASE_COMMITTED) {
                if (known != null) {
                    dropCopy(known);
                }
                // Its report lets the coordinator close the move.
                state.copies.add(new Copy(
                        state.shard,
                        StoredCopy.newBuilder()
                                .setDirective(listed)
                                .setState(CopyState.COPY_STATE_APPLIED)
                                .build()));
            }
        }
        dropAbsentCopies(directive);
        state.splitChunks(directive.getChunkCount());
        repair.alignOwnership(this::discardRows);
        deletions.deleteSeparately();
        state.adoptChecksumMarker(directive);
        updateOpenCopies(directive, keepsReceipts);
    }

    /** As {@link InheritedReceipts#markKeptReceipts}. The map may be of coordinators that have lost the commit of such a move. */
    private boolean markReceiptsKeptByCorrection(Directive directive) {
        boolean mayKeepReceipts = InheritedReceipts.markKeptReceipts(state, directive)
                && !OwnershipRepair.provesLostSplit(directive, state.getSpace().chunkCount());
        OwnershipRepair repair = new OwnershipRepair(state, directive);
        boolean keepsReceipts = false;
        for (Copy copy : state.copies.getAll()) {
            copy.awaitsAbortConfirmation &= mayKeepReceipts && repair.isUncommittedInMap(copy);
            keepsReceipts |= copy.awaitsAbortConfirmation;
        }
        return keepsReceipts;
    }

    private void applyCommit(CopyDirective listed) {
        Copy copy = state.copies.findById(listed.getCopyId());
        if (copy != null && copy.state == CopyState.COPY_STATE_APPLIED) {
            return;
        }
        if (copy == null
                || copy.getMoveId() != listed.getMoveId()
                || copy.state != (copy.outgoing ? CopyState.COPY_STATE_FROZEN : CopyState.COPY_STATE_PREPARED)) {
            // Withholding the receipt keeps every stop retryable, and leaves the server's other shards running.
            LOG.error(
                    "shard={} move={} is committed, but the shard holds no receipt for it",
                    state.shard,
                    listed.getMoveId());
            return;
        }
        commitCopy(copy, listed);
    }

    private void commitCopy(Copy copy, CopyDirective listed) {
        long hintMoveId = state.getClusterVersion() >= VersionRange.VERSION_9 ? listed.getMoveId() : 0;
        long storageId = copy.outgoing ? hintMoveId : state.getStorageId(copy, copy.cursor.getUsesTables());
        for (ChunkRange range : copy.ranges) {
            long byteCount = state.samples.sumBytes(range.getStart(), range.getEnd());
            state.addByteCount(copy.outgoing ? -byteCount : byteCount);
            if (copy.outgoing) {
                state.ownership
                        .getOwnedExtents(range.getStart(), range.getEnd())
                        .forEach(this::discardRows);
            }
            state.ownership.assign(new Extent(
                    range.getStart(), range.getEnd(), listed.getRecipient(), storageId, listed.getMapVersion()));
        }
        if (copy.prepare.getWriteRecordsCount() > 0) {
            state.env.tracer().hitProbe(ShardProbe.WRITE_RECORD_TRAVELLED);
        }
        if (copy.prepare.getWriteRecordsList().stream().anyMatch(record -> record.getExtraChunkCount() > 0)) {
            state.env.tracer().hitProbe(ShardProbe.SPLIT_WRITE_RECORD_TRAVELLED);
        }
        state.mergeRowVersioning(copy.prepare.getRowVersioning());
        if (!copy.outgoing && copy.firstRowVersion < state.getRowFormat().getVersion()) {
            // The donor may have reached each later version first.
            state.unmarkVersionsAbove(copy.firstRowVersion);
        }
        state.deleteRecords.dropVersionsBelow(copy.prepare.getMinDeleteVersion());
        if (copy.outgoing) {
            state.incompleteRanges.removeChunks(copy.ranges);
        } else {
            state.incompleteRanges.importPositions(copy.prepare);
        }
        state.writeRecords.importRecords(copy.prepare);
        state.writeRecords.enforceLimits();
        state.commitCount++;
        state.mapVersion = Math.max(state.mapVersion, listed.getMapVersion());
        endCopy(copy);
        copy.directive = listed;
        copy.prepare = PrepareMove.getDefaultInstance();
        copy.state = CopyState.COPY_STATE_APPLIED;
    }

    private void dropAbsentCopies(Directive directive) {
        var listedIds = new LongLinkedOpenHashSet(directive.getCopiesCount());
        directive.getCopiesList().forEach(listed -> listedIds.add(listed.getCopyId()));
        for (Copy copy : new ArrayList<>(state.copies.getAll())) {
            if (!listedIds.contains(copy.getId()) && !copy.awaitsAbortConfirmation) {
                dropCopy(copy);
            }
        }
    }

    private void dropCopy(Copy copy) {
        state.copies.remove(copy);
        if (copy.state == CopyState.COPY_STATE_APPLIED) {
            return;
        }
        if (copy.isFrozen()) {
            state.env.tracer().hitProbe(ShardProbe.FREEZE_ENDED_BY_ABSENCE);
        }
        if (!copy.outgoing) {
            discardStagedRows(copy);
        }
        endCopy(copy);
    }

    private void updateCopy(CopyDirective listed) {
        Copy known = state.copies.findById(listed.getCopyId());
        Copy copy = known != null ? known : beginCopy(listed);
        if (copy == null) {
            return;
        }
        state.changeHashes.saveHash(copy);
        if (copy.getMoveId() != listed.getMoveId() && copy.state != CopyState.COPY_STATE_MISMATCH) {
            // Freeze and Prepare belong to one move id. For the same id the phase only advances.
            copy.state = CopyState.COPY_STATE_COPYING;
            copy.prepare = PrepareMove.getDefaultInstance();
        }
        copy.directive = listed;
        if (copy.isFrozen() && listed.getPhase() == MovePhase.MOVE_PHASE_COPY) {
            state.env.tracer().hitProbe(ShardProbe.FREEZE_OUTLIVES_COORDINATOR_TERM);
        }
        if (listed.getPhase() == MovePhase.MOVE_PHASE_FREEZE
                && copy.outgoing
                && copy.state == CopyState.COPY_STATE_COPYING) {
            copy.state = CopyState.COPY_STATE_FROZEN;
            copy.freezeTimeMs = state.env.scheduler().getNowMs();
        }
    }

    private @Nullable Copy beginCopy(CopyDirective listed) {
        Copy copy = new Copy(
                state.shard,
                StoredCopy.newBuilder()
                        .setDirective(listed)
                        .setFirstRowVersion(state.getRowFormat().getVersion())
                        .build());
        if (copy.ranges.isEmpty() || !copy.ranges.stream().allMatch(range -> matchesOwnership(copy, range))) {
            LOG.error("shard={} copy={} has ranges that contradict the shard's ownership", state.shard, copy.getId());
            return null;
        }
        if (copy.outgoing) {
            copy.lastChange = state.history.getCurrentEntry();
            copy.firstIndex = copy.lastChange.getIndex();
            copy.ranges.forEach(range -> copy.byteCount += state.samples.sumBytes(range.getStart(), range.getEnd()));
        }
        state.copies.add(copy);
        return copy;
    }

    private boolean matchesOwnership(Copy copy, ChunkRange range) {
        return copy.outgoing
                ? state.ownership.findOwnedEnd(range.getStart(), range.getEnd()) == range.getEnd()
                : state.ownership
                        .getOwnedExtents(range.getStart(), range.getEnd())
                        .isEmpty();
    }

    private void endCopy(Copy copy) {
        state.copies.releaseChunks(copy);
        state.changedKeys.deleteChanges(copy, deletions);
        state.changeRing.deleteChanges(copy, deletions);
        state.changeHashes.deleteHashes(copy, deletions);
        copy.releaseRecentChanges();
    }

    private void discardRows(Extent extent) {
        deletions.addRows(extent);
        state.samples.clear(extent.start(), extent.end());
    }

    private void discardStagedRows(Copy copy) {
        if (copy.batchCount == 0) {
            return;
        }
        deletions.addId(StoreKeys.ROW, state.getStorageId(copy, copy.cursor.getUsesTables()));
        copy.ranges.forEach(range -> state.samples.clear(range.getStart(), range.getEnd()));
        // After a rollback of the donor, a later copy may bring an older row with the key of one of these records.
        // A copy of data directory 5, whose cursor names no change, did not store their versions.
        state.deleteRecords.discardRecords(
                copy.cursor.hasLastChange() ? copy.deleteVersions : state.deleteRecords.listVersions(), copy.ranges);
    }
}
