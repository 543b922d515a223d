package io.shardfence.protocol.env;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A key range of a store at one instant. Every range passed to it must lie within that range, and is read in the order
 * given. No callback runs within its call, and pending callbacks may run in any order.
 */
public interface StoreSnapshot extends AutoCloseable {
    /**
     * Keys that differ within this many bytes never share a table file below level 0. A replica has only a few such prefixes.
     * All its copies by table files share one, and each new copy lies at its end, where no existing file reaches.
     */
    int TABLE_PREFIX_BYTES = 6;

    /** Ends the page once it has {@code maxRowCount} rows, or keys and values of {@code maxBytes} or more. */
    default void readPage(List<KeyRange> ranges, int maxRowCount, int maxBytes, Consumer<StorePage> onPage) {
        readPage(ranges, maxRowCount, maxBytes, onPage, page -> {});
    }

    /** If the read meets a damaged block, {@code onDamage} gets the rows before it, and {@code onPage} never runs. */
    void readPage(
            List<KeyRange> ranges,
            int maxRowCount,
            int maxBytes,
            Consumer<StorePage> onPage,
            Consumer<StorePage> onDamage);

    /** As {@link #readPage}, from the highest key of {@code range} downwards. */
    void readReversePage(KeyRange range, int maxRowCount, int maxBytes, Consumer<StorePage> onPage);

    /**
     * Visits a part of a long scan: it reads ahead, bypasses the cache, and runs at a low priority under the pacer. {@code
     * onEnd} gets the key that {@code visitor} refused, or null if it took all, and never runs if a block is damaged.
     *
     * <p>If {@code minVersion} is positive, rows of earlier {@link KeyValueStore#markVersion versions} may be left out, and their
     * overwritten or deleted values may appear instead. The visitor must ignore all rows of those versions.
     */
    void scanRows(List<KeyRange> ranges, int minVersion, BulkVisitor visitor, Consumer<byte @Nullable []> onEnd);

    /** As {@link #scanRows} of all versions, for a visitor that only compares the rows. The store may read them in a cheaper way. */
    default void checkRows(List<KeyRange> ranges, BulkVisitor visitor, Consumer<byte @Nullable []> onEnd) {
        scanRows(ranges, 0, visitor, onEnd);
    }

    /** As {@link #readPage}, by {@link #scanRows}. */
    default void readBulkPage(List<KeyRange> ranges, int maxBytes, Consumer<StorePage> onPage) {
        List<byte[]> keys = new ArrayList<>();
        List<byte[]> values = new ArrayList<>();
        long[] byteCount = {0};
        BulkVisitor collector = (key, keyOffset, value) -> {
            if (byteCount[0] >= maxBytes) {
                return false;
            }
            byte[] valueCopy = new byte[value.limit()];
            value.get(0, valueCopy);
            byteCount[0] += key.length + valueCopy.length;
            keys.add(Arrays.copyOfRange(key, keyOffset, key.length));
            values.add(valueCopy);
            return true;
        };
        scanRows(ranges, 0, collector, nextKey -> onPage.accept(new StorePage(keys, values, nextKey)));
    }

    /**
     * Writes rows to a table file for {@link KeyValueStore#ingestTable}. Each key loses its first {@code
     * strippedByteCount} bytes and gains {@code newPrefix}, and the results must ascend. The file ends once its keys and
     * values have {@code maxBytes} or more. From 1/64 of that, it also ends where the first {@link #TABLE_PREFIX_BYTES}
     * of the new keys change. {@code check} gets each row of the file under its new key, and the export fails if it rejects one.
     */
    void exportTable(
            List<KeyRange> ranges,
            int strippedByteCount,
            byte[] newPrefix,
            long maxBytes,
            RowCheck check,
            Consumer<TableExport> onExport);

    default void exportTable(
            List<KeyRange> ranges,
            int strippedByteCount,
            byte[] newPrefix,
            long maxBytes,
            Consumer<TableExport> onExport) {
        exportTable(ranges, strippedByteCount, newPrefix, maxBytes, RowCheck.NONE, onExport);
    }

    /** Passes {@code check} the rows that {@link #exportTable} would, and gives the same result without writing a file. */
    void checkTableRows(
            List<KeyRange> ranges,
            int strippedByteCount,
            byte[] newPrefix,
            long maxBytes,
            RowCheck check,
            Consumer<TableExport> onEnd);

    /**
     * Makes this a {@link StateStore#openCheckpoint checkpoint} for later processes, soon and at the cost of one flush. The store may
     * decline for lack of space. It is called at most once, after the batch in which the snapshot was opened has been committed.
     */
    void saveCheckpoint(ByteString label);

    /** Returns whether this is an earlier process's checkpoint that the store has deleted or failed to read. Its callbacks may then never run. */
    boolean isUnreadable();

    /** Returns null unless this is a {@link StateStore#openCheckpoint checkpoint}. */
    default @Nullable StoreFiles getFiles() {
        return null;
    }

    /** The callbacks of pending calls never run, and their files are deleted. */
    @Override
    void close();

    /** Returns the key that {@link #exportTable} writes for {@code key}. */
    static byte[] replacePrefix(byte[] key, int strippedByteCount, byte[] newPrefix) {
        byte[] newKey = Arrays.copyOf(newPrefix, newPrefix.length + key.length - strippedByteCount);
        System.arraycopy(key, strippedByteCount, newKey, newPrefix.length, key.length - strippedByteCount);
        return newKey;
    }

    /** Returns whether an export that holds {@code byteCount} bytes, up to {@code lastKey}, ends before {@code nextKey}. */
    static boolean isExportComplete(long byteCount, long maxBytes, byte[] lastKey, byte[] nextKey) {
        return byteCount >= maxBytes || (byteCount >= maxBytes / 64 && !haveSameTablePrefix(lastKey, nextKey));
    }

    static boolean haveSameTablePrefix(byte[] key, byte[] otherKey) {
        int index = Arrays.mismatch(key, otherKey);
        return index < 0 || index >= TABLE_PREFIX_BYTES;
    }
}
