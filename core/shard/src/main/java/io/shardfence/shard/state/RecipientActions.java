package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.env.KeyValueStore.FailureRecord;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.CopyBatch;
import io.shardfence.protocol.wire.CopyCursor;
import io.shardfence.protocol.wire.CopyGap;
import io.shardfence.protocol.wire.CopyRequest;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.PrepareMove;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.StagedCopy;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The protocol model's Copy and Prepare, and the steps of tables.pml that apply an entry. */
public final class RecipientActions {
    private static final Logger LOG = LoggerFactory.getLogger(RecipientActions.class);

    private final ShardState state;
    private final TableIngester ingester;
    private @Nullable StoreSnapshot openSnapshot;

    /** Where a replica has the rows of a batch's table file. */
    public enum TableRows {
        IN_FILE,
        /** An ingestion before a restart outlived the rest of its entry. */
        IN_STORE,
        MISSING
    }

    /** Ingests a file that the replica holds, as {@link KeyValueStore#ingestTable} does. */
    public interface TableIngester {
        void ingestTable(long tableId, FailureRecord failureRecord, Consumer<Boolean> onEnd);
    }

    public RecipientActions(ShardState state, TableIngester ingester) {
        this.state = state;
        this.ingester = ingester;
    }

    /** Returns whether {@code request} would ingest its table file if it were applied now. */
    public boolean needsTable(CopyRequest request) {
        Copy copy = state.copies.findById(request.getCopyId());
        return request.getBatch().hasTable()
                && copy != null
                && !copy.outgoing
                && acceptsBatch(copy, request.getBatch());
    }

    /**
     * Finds out whether the table file of {@code request}, for which {@link #needsTable} holds, is already ingested. An ingestion is
     * atomic, and nothing else writes to the batch's range before its entry is durable, so one row proves it.
     */
    public void locateTableRows(CopyRequest request, Consumer<TableRows> onResult) {
        Copy copy = Objects.requireNonNull(state.copies.findById(request.getCopyId()));
        KeyRange range = getStagedRange(
                copy, request.getBatch().getFrom(), request.getBatch().getTo());
        cancelRead();
        StoreSnapshot snapshot = state.store.openSnapshot(range);
        openSnapshot = snapshot;
        snapshot.readPage(List.of(range), 1, 1, page -> {
            cancelRead();
            onResult.accept(page.keys().isEmpty() ? TableRows.MISSING : TableRows.IN_STORE);
        });
    }

    /** Abandons {@link #locateTableRows}. */
    public void cancelRead() {
        if (openSnapshot != null) {
            openSnapshot.close();
            openSnapshot = null;
        }
    }

    /** Makes sure that a confirmed copy never commits, so that its gaps no longer matter. A prepared one may have committed. */
    public boolean applyFailure(long copyId) {
        Copy copy = state.copies.findById(copyId);
        if (copy == null || copy.state != CopyState.COPY_STATE_COPYING) {
            return false;
        }
        state.env.tracer().hitProbe(ShardProbe.CONFIRMED_COPY_FAILED);
        LOG.warn("shard={} copy={} will restart, because a replica lacks one of its table files", state.shard, copyId);
        copy.state = CopyState.COPY_STATE_MISMATCH;
        state.copies.removeGap(copyId);
        state.markCheckpointChanged();
        return true;
    }

    /** Deletes the staged rows from the reported gap onward, so that the donor sends them again. {@code index} is the entry's. */
    public boolean applyRewind(long index, StagedCopy staged) {
        Copy copy = state.copies.findById(staged.getCopyId());
        if (copy == null || !copy.isCurrent(staged) || copy.cursor.getScanComplete()) {
            return false;
        }
        state.env.tracer().hitProbe(ShardProbe.COPY_REWOUND);
        CopyGap gap = staged.getGap();
        LOG.info(
                "shard={} copy={} repeats {} bytes, because a replica missed a table file",
                state.shard,
                copy.getId(),
                copy.byteCount - gap.getByteCount());
        KeyRange range = getStagedRange(copy, gap.getCursor(), CopyCursor.getDefaultInstance());
        state.store.deleteRange(range.start(), range.end());
        int firstChunk =
                state.getSpace().getChunk(gap.getCursor().getScanCursor().getPosition());
        for (ChunkRange chunks : copy.ranges) {
            // A segment's samples are kept apart, and staging the same rows again does not change them.
            if (chunks.getEnd() > firstChunk && !Loads.isSegment(copy.getId())) {
                state.samples.clear(Math.max(firstChunk, chunks.getStart()), chunks.getEnd());
            }
        }
        copy.cursor = gap.getCursor().toBuilder().setRewindIndex(index).build();
        copy.byteCount = gap.getByteCount();
        state.copies.removeGapFrom(gap);
        state.markCheckpointChanged();
        return true;
    }

    /** Returns whether every part of {@code request}, the entry at {@code index}, was accepted. That never depends on {@code tableRows}. */
    public boolean applyRequest(long index, CopyRequest request, TableRows tableRows) {
        Copy copy = state.copies.findById(request.getCopyId());
        state.markCheckpointChanged();
        return copy != null
                && !copy.outgoing
                && (!request.hasBatch() || applyBatch(index, copy, request.getBatch(), tableRows))
                && (!request.hasPrepare() || applyPrepare(copy, request.getPrepare()));
    }

    private static boolean acceptsBatch(Copy copy, CopyBatch batch) {
        return copy.state == CopyState.COPY_STATE_COPYING && batch.getFrom().equals(copy.cursor);
    }

    private boolean applyBatch(long index, Copy copy, CopyBatch batch, TableRows tableRows) {
        if (!acceptsBatch(copy, batch)) {
            state.env.tracer().hitProbe(ShardProbe.BATCH_REFUSED);
            return false;
        }
        if (batch.hasChecksum() && batch.getChecksum() != BatchChecksum.computeChecksum(batch)) {
            copy.state = CopyState.COPY_STATE_MISMATCH;
            LOG.warn("shard={} copy={} got a batch with a wrong checksum, and will restart", state.shard, copy.getId());
            return false;
        }
        if (batch.hasTable()) {
            stageTable(index, copy, batch.getTable().getId(), tableRows);
        }
        state.mergeChecksumMarkers(batch.getChecksumMarkers());
        copy.cursor = batch.getTo();
        copy.batchCount++;
        copy.byteCount += batch.getTableRowByteCount();
        if (Loads.isSegment(copy.getId())) {
            state.loads.stageSamples(batch.getSamplesList());
        } else {
            batch.getSamplesList().forEach(state.samples::importSample);
        }
        for (Row row : batch.getRowsList()) {
            stageRow(copy, row.getKey(), row.getValue().toByteArray());
        }
        for (ByteString key : batch.getDeletedKeysList()) {
            stageRow(copy, key, null);
            state.deleteRecords.recordDelete(batch.getRowVersion(), RowAddress.locate(key, state.getSpace()));
            copy.deleteVersions.add(batch.getRowVersion());
        }
        state.deleteRecords.dropVersionsBelow(batch.getMinDeleteVersion());
        for (ByteString record : batch.getDeleteRecordsList()) {
            byte[] storeKey = record.toByteArray();
            state.deleteRecords.importRecord(storeKey);
            copy.deleteVersions.add(DeleteRecords.decodeVersion(storeKey));
        }
        return true;
    }

    private void stageTable(long index, Copy copy, long tableId, TableRows tableRows) {
        CopyGap gap = CopyGap.newBuilder()
                .setCopyId(copy.getId())
                .setIndex(index)
                .setCursor(copy.cursor)
                .setByteCount(copy.byteCount)
                .build();
        switch (tableRows) {
            case IN_FILE -> ingestTable(tableId, gap);
            case IN_STORE -> state.env.tracer().hitProbe(ShardProbe.REPLAY_FOUND_TABLE_ROWS);
            case MISSING -> {
                state.env.tracer().hitProbe(ShardProbe.TABLE_MISSED);
                state.copies.recordGap(gap);
            }
        }
    }

    /** A crash or a snapshot may precede the callback, so the store saves {@code gapOnFailure} atomically with the entry. */
    private void ingestTable(long tableId, CopyGap gapOnFailure) {
        state.env.tracer().hitProbe(ShardProbe.TABLE_INGESTED);
        FailureRecord record =
                new FailureRecord(StoreKeys.encodeFailedIngestion(gapOnFailure.getIndex()), gapOnFailure.toByteArray());
        ingester.ingestTable(tableId, record, succeeded -> {
            if (!succeeded) {
                state.env.tracer().hitProbe(ShardProbe.INGESTION_FAILED);
                state.recordFailedIngestion(gapOnFailure);
            }
        });
    }

    /** Returns the keys of a table scan between two cursors. A {@code to} without a scan cursor stands for the end. */
    private KeyRange getStagedRange(Copy copy, CopyCursor from, CopyCursor to) {
        long storageId = state.getStorageId(copy, true);
        KeyRange rest = StoreKeys.encodeRange(StoreKeys.ROW, storageId, from.getScanCursor(), -1);
        RowCursor end = to.getScanCursor();
        return to.hasScanCursor()
                ? new KeyRange(
                        rest.start(), StoreKeys.encodeKey(StoreKeys.ROW, storageId, end.getPosition(), end.getKey()))
                : rest;
    }

    private void stageRow(Copy copy, ByteString key, byte @Nullable [] value) {
        copy.byteCount += state.rows.writeRow(
                state.getStorageId(copy, copy.cursor.getUsesTables()), RowAddress.locate(key, state.getSpace()), value);
    }

    private boolean applyPrepare(Copy copy, PrepareMove prepare) {
        if (copy.getMoveId() != prepare.getMoveId()
                || !copy.cursor.getScanComplete()
                || !copy.cursor.getDeleteCursor().isEmpty()
                || copy.cursor.getChangeCount() != prepare.getFreezePosition()
                || copy.cursor.getChangeHash().getValue() != prepare.getCursorChangeHash()
                || !copy.cursor.getLastChange().equals(prepare.getLastChange())) {
            return false;
        }
        if (copy.state == CopyState.COPY_STATE_COPYING) {
            copy.state = CopyState.COPY_STATE_PREPARED;
            copy.prepare = prepare;
        }
        return copy.state == CopyState.COPY_STATE_PREPARED;
    }
}
