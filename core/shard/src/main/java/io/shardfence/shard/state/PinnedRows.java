package io.shardfence.shard.state;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.env.BackupWorkers.CutPage;
import io.shardfence.protocol.env.StorePage;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A shard's rows and delete records as of its creation. Callbacks never run after {@link #close}. */
public final class PinnedRows implements AutoCloseable {
    private final ChunkSpace space;
    private final RowFormat format;
    private final List<ChunkRange> chunks;
    private final RowSnapshot rows;
    private final StoreSnapshot deleteRecords;
    private final List<Integer> deleteVersions;
    private final int minDeleteVersion;

    public PinnedRows(ShardState state) {
        space = state.getSpace();
        format = state.getRowFormat();
        chunks = state.ownership.getOwnedRanges();
        rows = state.openSnapshot(state.ownership.getOwnedExtents(0, Integer.MAX_VALUE));
        deleteRecords = state.store.openSnapshot(DeleteRecords.getTableRange());
        deleteVersions = state.deleteRecords.listVersions();
        minDeleteVersion = state.deleteRecords.getMinVersion();
    }

    public RowSnapshot getRows() {
        return rows;
    }

    public RowFormat getFormat() {
        return format;
    }

    public List<ChunkRange> getChunks() {
        return chunks;
    }

    /** Returns whether every delete from {@code rowVersion} on still has its record. */
    public boolean hasChangesFrom(int rowVersion) {
        return minDeleteVersion <= rowVersion && rowVersion <= format.getVersion();
    }

    public List<Integer> listDeleteVersions(int minVersion) {
        return deleteVersions.stream().filter(version -> version >= minVersion).toList();
    }

    /** Scans {@code maxBytes} of rows, and returns those of {@code minVersion} or later. */
    public void readRows(int minVersion, RowCursor from, int maxBytes, Consumer<CutPage> onPage) {
        rows.readCheckedPage(from, maxBytes, page -> onPage.accept(createPage(page, minVersion)));
    }

    /** Returns the keys as rows with empty values. */
    public void readDeletedKeys(int version, RowCursor from, int maxBytes, Consumer<CutPage> onPage) {
        byte[] firstKey = StoreKeys.encodeKey(StoreKeys.DELETE_RECORD, version, from.getPosition(), from.getKey());
        deleteRecords.readPage(
                DeleteRecords.listRanges(List.of(version), chunks, space, firstKey),
                Integer.MAX_VALUE,
                maxBytes,
                page -> onPage.accept(createPage(page, 0)));
    }

    @Override
    public void close() {
        rows.close();
        deleteRecords.close();
    }

    private CutPage createPage(StorePage page, int minVersion) {
        long byteCount = 0;
        for (int index = 0; index < page.keys().size(); index++) {
            byteCount += page.keys().get(index).length + page.values().get(index).length;
        }
        byte[] nextKey = page.nextKey();
        return new CutPage(
                () -> decodeRows(page, minVersion),
                byteCount,
                nextKey == null ? null : StoreKeys.decodeCursor(nextKey));
    }

    private List<Row> decodeRows(StorePage page, int minVersion) {
        List<Row> decoded = new ArrayList<>();
        for (int index = 0; index < page.keys().size(); index++) {
            byte[] value = page.values().get(index);
            if (format.decodeVersion(value) >= minVersion) {
                decoded.add(format.decodeUncheckedRow(
                        StoreKeys.decodeKey(page.keys().get(index)), value));
            }
        }
        return decoded;
    }
}
