package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.protocol.RowChecksums;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.shard.state.RecentChanges.Change;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * For each outgoing copy, the keys written since it began, with the index, size and checksum of each one's last change. A key has one
 * record however often it is written, so catching up costs at most the size of the copy's chunks.
 */
final class ChangedKeys {
    private static final int RECORD_BYTES = Long.BYTES + 2 * Integer.BYTES;

    private final KeyValueStore store;

    ChangedKeys(KeyValueStore store) {
        this.store = store;
    }

    static Change decodeChange(byte[] storeKey, byte[] value) {
        ByteBuffer record = ByteBuffer.wrap(value);
        return new Change(
                StoreKeys.decodeKey(storeKey),
                record.getLong(),
                record.getInt(),
                record.hasRemaining() ? record.getInt() : null);
    }

    static byte[] encodeKey(Copy copy, RowAddress row) {
        return StoreKeys.encodeKey(StoreKeys.CHANGED_KEY, copy.getId(), row.position(), row.key());
    }

    /** Identifies the stored {@code value} of a row, where null means no row. */
    static int computeChecksum(RowAddress row, byte @Nullable [] value) {
        return value == null
                ? ~RowChecksums.computeChecksum(row.position(), row.key(), ByteString.EMPTY)
                : RowChecksums.computeChecksum(row.position(), row.key(), UnsafeByteOperations.unsafeWrap(value));
    }

    static KeyRange getRange(Copy copy, RowCursor from) {
        return StoreKeys.encodeRange(StoreKeys.CHANGED_KEY, copy.getId(), from, -1);
    }

    /** {@code value} is the stored one, or null for a delete. */
    Change recordChange(Copy copy, RowAddress row, long changeIndex, byte @Nullable [] value) {
        byte[] storeKey = encodeKey(copy, row);
        int rowBytes = ChunkSamples.getRowBytes(row.key().size(), value == null ? 0 : value.length);
        int checksum = computeChecksum(row, value);
        store.put(
                storeKey,
                ByteBuffer.allocate(RECORD_BYTES)
                        .putLong(changeIndex)
                        .putInt(rowBytes)
                        .putInt(checksum)
                        .array());
        // The row's own key is a view that retains its whole log entry.
        Change change = new Change(StoreKeys.decodeKey(storeKey), changeIndex, rowBytes, checksum);
        if (copy.changeSample == null) {
            copy.changeSample = new ChangeSample(changeIndex);
        }
        copy.changeSample.addChange(storeKey, value);
        if (copy.recentChanges != null) {
            copy.recentChanges.addChange(change);
        }
        return change;
    }

    void deleteChanges(Copy copy, DeletionBatch deletions) {
        if (copy.changeCount > 0) {
            deletions.addId(StoreKeys.CHANGED_KEY, copy.getId());
        }
    }
}
