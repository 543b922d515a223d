package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.wire.CopyBatch;
import io.shardfence.protocol.wire.CopyRequest;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.PrepareMove;
import io.shardfence.protocol.wire.Row;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The model's Copy and Prepare. */
public final class RecipientActions {
    private static final Logger LOG = LoggerFactory.getLogger(RecipientActions.class);

    private final ShardState state;

    public RecipientActions(ShardState state) {
        this.state = state;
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
     * Returns whether every part of {@code request} was accepted. {@code skipsTable} omits the rows of its table file,
     * for a replica that lacks the file and knows that a later entry drops the copy.
     */
    public boolean applyRequest(CopyRequest request, boolean skipsTable) {
        Copy copy = state.copies.findById(request.getCopyId());
        state.markCheckpointChanged();
        return copy != null
                && !copy.outgoing
                && (!request.hasBatch() || applyBatch(copy, request.getBatch(), skipsTable))
                && (!request.hasPrepare() || applyPrepare(copy, request.getPrepare()));
    }

    private static boolean acceptsBatch(Copy copy, CopyBatch batch) {
        return copy.state == CopyState.COPY_STATE_COPYING && batch.getFrom().equals(copy.cursor);
    }

    private boolean applyBatch(Copy copy, CopyBatch batch, boolean skipsTable) {
        if (!acceptsBatch(copy, batch)) {
            state.env.tracer().hitProbe(ShardProbe.BATCH_REFUSED);
            return false;
        }
        if (batch.hasChecksum() && batch.getChecksum() != BatchChecksum.computeChecksum(batch)) {
            copy.state = CopyState.COPY_STATE_MISMATCH;
            LOG.warn("shard={} copy={} got a batch with a wrong checksum, and will restart", state.shard, copy.getId());
            return false;
        }
        copy.cursor = batch.getTo();
        copy.batchCount++;
        if (batch.hasTable() && !skipsTable) {
            state.env.tracer().hitProbe(ShardProbe.TABLE_INGESTED);
            state.store.ingestTable(batch.getTable().getId());
        }
        copy.byteCount += batch.getTableRowByteCount();
        batch.getSamplesList().forEach(state.samples::importSample);
        for (Row row : batch.getRowsList()) {
            stageRow(copy, row.getKey(), row.getValue().toByteArray());
        }
        for (ByteString key : batch.getDeletedKeysList()) {
            stageRow(copy, key, null);
            state.deleteRecords.recordDelete(batch.getRowVersion(), RowAddress.locate(key, state.getSpace()));
        }
        batch.getDeleteRecordsList().forEach(record -> state.deleteRecords.importRecord(record.toByteArray()));
        return true;
    }

    private void stageRow(Copy copy, ByteString key, byte @Nullable [] value) {
        copy.byteCount += state.rows.writeRow(
                state.getStorageId(copy, copy.cursor.getUsesTables()), RowAddress.locate(key, state.getSpace()), value);
    }

    private boolean applyPrepare(Copy copy, PrepareMove prepare) {
        if (copy.getMoveId() != prepare.getMoveId()
                || !copy.cursor.getScanComplete()
                || !copy.cursor.getDeleteCursor().isEmpty()
                || copy.cursor.getChangeCount() != prepare.getFreezePosition()) {
            return false;
        }
        if (copy.state == CopyState.COPY_STATE_COPYING) {
            copy.state = CopyState.COPY_STATE_PREPARED;
            copy.prepare = prepare;
        }
        return copy.state == CopyState.COPY_STATE_PREPARED;
    }
}
