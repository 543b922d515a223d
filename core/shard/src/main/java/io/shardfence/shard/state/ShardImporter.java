package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.ShardCheckpoint;
import io.shardfence.protocol.wire.StoredSession;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes the tables of a shard for the migration from data directory format 2. The extents must be imported first. */
public final class ShardImporter {
    private final int shard;
    private final KeyValueStore store;
    private final ShardCheckpoint checkpoint;
    private final ChunkSpace space;
    private final Copies copies = new Copies();
    private @Nullable Ownership ownership;
    private long unsavedRowBytes;

    /** {@code checkpoint} has format 2. */
    public ShardImporter(int shard, KeyValueStore store, ShardCheckpoint checkpoint) {
        this.shard = shard;
        this.store = store;
        this.checkpoint = checkpoint;
        space = new ChunkSpace(Math.max(1, checkpoint.getFence().getChunkCount()));
        checkpoint.getCopiesList().forEach(stored -> copies.add(new Copy(shard, stored)));
    }

    public void importExtent(int start, byte[] storedOwnership) {
        store.put(StoreKeys.encodeIndex(StoreKeys.EXTENT, start), storedOwnership);
    }

    public void importSessionFloor(long session, byte[] floor) {
        store.put(StoreKeys.encodeSession(StoreKeys.SESSION_FLOOR, session), floor);
    }

    /** The changes of a copy must come in ascending order. */
    public void importChange(long copyId, long changeIndex, ByteString key) {
        Copy copy = Objects.requireNonNull(copies.findById(copyId), "a change record has no copy");
        RowAddress row = RowAddress.locate(key, space);
        Extent extent = Objects.requireNonNull(getOwnership().findOwnedExtent(row.chunk()));
        byte[] value = store.get(StoreKeys.encodeRow(extent.storageId(), row));
        new ChangedKeys(store).recordChange(copy, row, changeIndex, value);
    }

    /**
     * Samples the owned and staged rows. It saves whole chunks and calls {@code onPage} after about each {@code pageBytes}
     * of rows, and skips the chunks that an earlier call has saved.
     */
    public void sampleRows(long pageBytes, Runnable onPage) {
        ChunkSamples samples = new ChunkSamples(store);
        for (Extent extent : listExtents()) {
            int start = extent.end();
            while (start > extent.start() && !samples.hasSamples(start - 1, start)) {
                start--;
            }
            while (start < extent.end()) {
                start = samplePage(samples, extent.withRange(start, extent.end()), pageBytes);
                if (unsavedRowBytes >= pageBytes) {
                    unsavedRowBytes = 0;
                    samples.saveChanges();
                    onPage.run();
                }
            }
        }
        samples.saveChanges();
    }

    public void importCheckpoint() {
        long lastUse = 0;
        for (StoredSession session : checkpoint.getSessionsList()) {
            store.put(
                    StoreKeys.encodeSession(StoreKeys.SESSION, session.getSession()),
                    session.toBuilder().setLastUse(++lastUse).build().toByteArray());
        }
        store.put(
                StoreKeys.CHECKPOINT,
                ShardCheckpoint.newBuilder()
                        .setFence(checkpoint.getFence())
                        .addAllCopies(checkpoint.getCopiesList())
                        .setEvictionBound(checkpoint.getEvictionBound())
                        .setMapVersion(checkpoint.getMapVersion())
                        .build()
                        .toByteArray());
    }

    private List<Extent> listExtents() {
        List<Extent> extents = getOwnership().getOwnedExtents(0, Integer.MAX_VALUE);
        for (Copy copy : copies.getAll()) {
            if (!copy.outgoing && copy.state != CopyState.COPY_STATE_APPLIED) {
                long storageId = ShardRules.DEFAULT.getStorageId(copy.getId());
                for (ChunkRange range : copy.ranges) {
                    extents.add(new Extent(range.getStart(), range.getEnd(), shard, storageId, 0));
                }
            }
        }
        return extents;
    }

    /** Returns the first chunk that is not sampled. */
    private int samplePage(ChunkSamples samples, Extent extent, long pageBytes) {
        int[] end = {extent.end()};
        KeyRange rows = StoreKeys.encodeRows(extent, space);
        store.scan(rows.start(), rows.end(), (key, value) -> {
            int chunk = space.getChunk(StoreKeys.decodeCursor(key).getPosition());
            if (unsavedRowBytes >= pageBytes && !samples.hasSamples(chunk, chunk + 1)) {
                end[0] = chunk;
                return false;
            }
            samples.recordRow(chunk, key, value);
            unsavedRowBytes += key.length + value.length;
            return true;
        });
        return end[0];
    }

    private Ownership getOwnership() {
        if (ownership == null) {
            ownership = new Ownership(shard, store);
        }
        return ownership;
    }
}
