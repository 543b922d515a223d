package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.CopyBatch;
import io.shardfence.protocol.wire.CopyCursor;
import io.shardfence.protocol.wire.PrepareMove;
import io.shardfence.protocol.wire.RowCursor;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Builds the messages of an outgoing copy from the donor's applied state. Any replica could, so a new leader resumes. */
public final class CopySource {
    private static final int MAX_CHANGES_PER_BATCH = 4096;

    /** Each costs a seek in every sorted run of the store, on the logic thread. */
    private static final int MAX_EXTENTS_PER_BATCH = 32;

    private static final int BATCH_BYTES_PER_EXTENT = 1 << 10;

    private final ShardState state;
    private final Copy copy;

    public CopySource(ShardState state, Copy copy) {
        this.state = state;
        this.copy = copy;
    }

    /** Returns whether a recipient at {@code cursor} holds everything that this replica has applied. */
    public boolean isComplete(CopyCursor cursor) {
        return cursor.getScanComplete() && cursor.getChangeCount() == copy.changeCount;
    }

    /** A replica that has applied fewer changes than the recipient holds is stale, and would send it older values. */
    public boolean isBehind(CopyCursor cursor) {
        return copy.changeCount < cursor.getChangeCount();
    }

    public CopyBatch buildBatch(CopyCursor from, int maxBytes) {
        CopyBatch.Builder batch = CopyBatch.newBuilder().setFrom(from);
        return (from.getScanComplete() ? addChanges(batch, from, maxBytes) : addScannedRows(batch, from, maxBytes))
                .build();
    }

    public PrepareMove buildPrepare() {
        PrepareMove.Builder prepare = PrepareMove.newBuilder()
                .setMoveId(copy.getMoveId())
                .setFreezePosition(copy.changeCount)
                .setChecksum(state.computeChecksum(copy));
        state.writeRecords.exportRecords(chunk -> copy.equals(state.copies.findByChunk(chunk)), prepare);
        return prepare.build();
    }

    private CopyBatch.Builder addScannedRows(CopyBatch.Builder batch, CopyCursor from, int maxBytes) {
        int firstChunk = state.getSpace().getChunk(from.getScanCursor().getPosition());
        int maxExtentCount = Math.max(1, Math.min(MAX_EXTENTS_PER_BATCH, maxBytes / BATCH_BYTES_PER_EXTENT));
        List<Extent> extents = new ArrayList<>();
        for (ChunkRange range : copy.ranges) {
            if (range.getEnd() > firstChunk && extents.size() <= maxExtentCount) {
                extents.addAll(state.getOccupiedExtents(Math.max(firstChunk, range.getStart()), range.getEnd()));
            }
        }
        int extentCount = Math.min(extents.size(), maxExtentCount);
        RowPage page =
                state.readPage(extents.subList(0, extentCount), from.getScanCursor(), Integer.MAX_VALUE, maxBytes);
        // The scan itself sees every change that precedes its first batch.
        CopyCursor.Builder to =
                CopyCursor.newBuilder().setChangeCount(from.hasScanCursor() ? from.getChangeCount() : copy.changeCount);
        RowCursor next = page.next();
        if (next == null && extentCount < extents.size()) {
            next = RowCursor.newBuilder()
                    .setPosition(state.getSpace()
                            .getFirstPosition(extents.get(extentCount).start()))
                    .build();
        }
        return batch.addAllRows(page.rows()).setTo(next == null ? to.setScanComplete(true) : to.setScanCursor(next));
    }

    /** Sends the present value of each changed key. If that is newer than the batch's last change, a later batch repeats it. */
    private CopyBatch.Builder addChanges(CopyBatch.Builder batch, CopyCursor from, int maxBytes) {
        state.env.tracer().hitProbe(ShardProbe.CHANGES_COPIED);
        Set<ByteString> keys = new LinkedHashSet<>();
        long changeIndex = from.getChangeCount();
        long endIndex = Math.min(copy.changeCount, changeIndex + MAX_CHANGES_PER_BATCH);
        for (int byteCount = 0; changeIndex < endIndex && byteCount < maxBytes; changeIndex++) {
            ByteString key = UnsafeByteOperations.unsafeWrap(
                    Objects.requireNonNull(state.store.get(StoreKeys.encodeChange(copy.getId(), changeIndex))));
            if (keys.add(key)) {
                byte[] value = state.readRow(RowAddress.locate(key, state.getSpace()));
                if (value == null) {
                    batch.addDeletedKeys(key);
                } else {
                    batch.addRows(RowPage.createRow(key, value));
                }
                byteCount += key.size() + (value == null ? 0 : value.length);
            }
        }
        return batch.setTo(from.toBuilder().setChangeCount(changeIndex));
    }
}
