package io.shardfence.storage.rocks.view;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.storage.rocks.database.StateDatabase;
import io.shardfence.storage.rocks.overlay.SortedOverlay;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;

/** Finds the ranges whose rows are few enough to delete one by one. */
public final class SmallRanges {
    private static final int MAX_SKIPPED_KEY_COUNT = 2_048;
    private static final ByteBuffer EMPTY_BUFFER = ByteBuffer.allocateDirect(0);

    private SmallRanges() {}

    /** Returns all keys of {@code range} under {@code overlay}, or null if its rows exceed a limit or cannot be read. */
    public static @Nullable List<byte[]> listFewKeys(
            StateDatabase database, KeyRange range, SortedOverlay overlay, int maxRowCount, long maxBytes) {
        ReadOptions options = new ReadOptions().setMaxSkippableInternalKeys(MAX_SKIPPED_KEY_COUNT);
        try (RowCursor cursor = new RowCursor(database.rocks, options, range, overlay)) {
            List<byte[]> keys = new ArrayList<>();
            long byteCount = 0;
            for (byte[] key = cursor.advance(); key != null; key = cursor.advance()) {
                keys.add(key);
                byteCount += key.length + cursor.copyValue(EMPTY_BUFFER);
                if (keys.size() > maxRowCount || byteCount > maxBytes) {
                    return null;
                }
            }
            return keys;
        } catch (RocksDBException e) {
            // Too many tombstones, or damage that deleting the range removes.
            return null;
        }
    }
}
