package io.shardfence.protocol.env;

import io.shardfence.protocol.wire.TableFile;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@link StoreSnapshot#exportTable}.
 *
 * @param table a temporary file of {@link TableFiles}, which the caller must delete; null if there were no rows
 * @param rowByteCount the length of the file's keys and values, before compression
 * @param nextKey the snapshot's key of the first row left out, or null if none is
 * @param failed there was no space, the file was damaged, or a row was rejected; nothing was exported, and the caller may retry later
 */
@SuppressWarnings("ArrayRecordComponent")
public record TableExport(@Nullable TableFile table, long rowByteCount, byte @Nullable [] nextKey, boolean failed) {
    public static final TableExport NO_ROWS = new TableExport(null, 0, null, false);
    public static final TableExport FAILED = new TableExport(null, 0, null, true);
}
