package io.shardfence.protocol.env;

import io.shardfence.protocol.wire.TableFile;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The store's own table files behind a {@link StoreSnapshot}, which another store can ingest without decoding their rows. No
 * callback runs within its call, or after the snapshot is closed. See journal/decisions/store-files.md.
 */
public interface StoreFiles {
    /** Returns ascending keys that divide the snapshot's range into parts, each with at most one file for {@link #exportFiles}. */
    void listSplitKeys(Consumer<List<byte[]>> onKeys);

    /**
     * Exports the rows of {@code range}, or returns null if only {@link StoreSnapshot#exportTable} can. {@code check} gets only the
     * rows of {@link Export#changes}.
     */
    void exportFiles(KeyRange range, RowCheck check, Consumer<@Nullable Export> onExport);

    /**
     * Two temporary files of {@link TableFiles}, which the caller must delete.
     *
     * @param base one of the store's files, whose block checksums were right. Any of its rows may be outdated or deleted.
     * @param changes the puts and deletes that make the range current, for {@link KeyValueStore#ingestTable}; null if there are none
     * @param rowByteCount the length of the keys and values in both files
     */
    record Export(TableFile base, @Nullable TableFile changes, long rowByteCount) {}
}
