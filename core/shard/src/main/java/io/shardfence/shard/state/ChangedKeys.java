package io.shardfence.shard.state;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.shard.state.RecentChanges.Change;
import java.nio.ByteBuffer;

/**
 * For each outgoing copy, the keys written since it began, with the index and size of each one's last change. A key has one
 * record however often it is written, so catching up costs at most the size of the copy's chunks.
 */
final class ChangedKeys {
    private static final int RECORD_BYTES = Long.BYTES + Integer.BYTES;

    private final KeyValueStore store;

    ChangedKeys(KeyValueStore store) {
        this.store = store;
    }

    static Change decodeChange(byte[] storeKey, byte[] value) {
        ByteBuffer record = ByteBuffer.wrap(value);
        return new Change(StoreKeys.decodeKey(storeKey), record.getLong(), record.getInt());
    }

    static KeyRange getRange(Copy copy, RowCursor from) {
        return StoreKeys.encodeRange(StoreKeys.CHANGED_KEY, copy.getId(), from, -1);
    }

    void recordChange(Copy copy, RowAddress row, long changeIndex, int rowBytes) {
        byte[] storeKey = StoreKeys.encodeKey(StoreKeys.CHANGED_KEY, copy.getId(), row.position(), row.key());
        store.put(
                storeKey,
                ByteBuffer.allocate(RECORD_BYTES)
                        .putLong(changeIndex)
                        .putInt(rowBytes)
                        .array());
        if (copy.recentChanges != null) {
            // The row's own key is a view that retains its whole log entry.
            copy.recentChanges.addChange(new Change(StoreKeys.decodeKey(storeKey), changeIndex, rowBytes));
        }
    }

    void deleteChanges(Copy copy) {
        if (copy.changeCount > 0) {
            KeyRange range = getRange(copy, RowCursor.getDefaultInstance());
            store.deleteRange(range.start(), range.end());
        }
    }
}
