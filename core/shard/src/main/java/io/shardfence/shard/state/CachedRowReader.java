package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.env.ReadPermit.CachedRow;
import org.jspecify.annotations.Nullable;

/** Reads a shard's cached rows on any thread, in the row format that the shard had at this object's creation. */
public final class CachedRowReader {
    private static final CachedRow ABSENT_ROW = new CachedRow(false, ByteString.EMPTY);

    private final KeyValueStore store;
    private final RowFormat format;

    CachedRowReader(KeyValueStore store, RowFormat format) {
        this.store = store;
        this.format = format;
    }

    /** Returns null if the row is not cached, or is damaged, which an ordinary read then reports. */
    public @Nullable CachedRow readRow(long storageId, long position, ByteString key) {
        byte[] rowKey = StoreKeys.encodeKey(StoreKeys.ROW, storageId, position, key);
        byte[] stored = store.readCached(rowKey);
        if (stored == null) {
            return ABSENT_ROW;
        }
        return KeyValueStore.isOmitted(stored) || !format.isIntact(rowKey, stored)
                ? null
                : new CachedRow(true, UnsafeByteOperations.unsafeWrap(stored, 0, format.getValueLength(stored)));
    }
}
