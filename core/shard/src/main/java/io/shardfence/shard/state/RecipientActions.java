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

    /** Returns whether every part of {@code request} was accepted. */
    public boolean applyRequest(CopyRequest request) {
        Copy copy = state.copies.findById(request.getCopyId());
        return copy != null
                && !copy.outgoing
                && (!request.hasBatch() || applyBatch(copy, request.getBatch()))
                && (!request.hasPrepare() || applyPrepare(copy, request.getPrepare()));
    }

    private boolean applyBatch(Copy copy, CopyBatch batch) {
        if (copy.state != CopyState.COPY_STATE_COPYING || !batch.getFrom().equals(copy.cursor)) {
            state.env.tracer().hitProbe(ShardProbe.BATCH_REFUSED);
            return false;
        }
        for (Row row : batch.getRowsList()) {
            stageRow(copy, row.getKey(), row.getValue().toByteArray());
        }
        for (ByteString key : batch.getDeletedKeysList()) {
            stageRow(copy, key, null);
        }
        copy.cursor = batch.getTo();
        copy.batchCount++;
        return true;
    }

    private void stageRow(Copy copy, ByteString key, byte @Nullable [] value) {
        long storageId = state.rules.getStorageId(copy.getId());
        RowAddress row = RowAddress.locate(key, state.getSpace());
        // The scan delivers each key once, so only a change can replace a staged row.
        byte[] oldValue = copy.cursor.getScanComplete() ? state.rows.get(storageId, row) : null;
        copy.byteCount += state.rows.replace(storageId, row, oldValue, value);
    }

    private boolean applyPrepare(Copy copy, PrepareMove prepare) {
        if (copy.getMoveId() != prepare.getMoveId()
                || !copy.cursor.getScanComplete()
                || copy.cursor.getChangeCount() != prepare.getFreezePosition()) {
            return false;
        }
        if (copy.state == CopyState.COPY_STATE_COPYING) {
            long checksum = state.computeChecksum(copy);
            if (checksum == prepare.getChecksum()) {
                copy.state = CopyState.COPY_STATE_PREPARED;
                copy.prepare = prepare;
            } else {
                copy.state = CopyState.COPY_STATE_MISMATCH;
                LOG.warn(
                        "shard={} move={} has checksum {}, but its donor has {}; the copy will restart",
                        state.shard,
                        copy.getMoveId(),
                        checksum,
                        prepare.getChecksum());
            }
        }
        return copy.state == CopyState.COPY_STATE_PREPARED;
    }
}
