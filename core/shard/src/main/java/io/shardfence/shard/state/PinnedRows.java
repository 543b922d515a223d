package io.shardfence.shard.state;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.env.BackupWorkers.CutPage;
import io.shardfence.protocol.env.StorePage;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.CutPageRequest;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ScrubDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** A shard's rows and delete records as of its creation. Callbacks never run after {@link #close}. */
public final class PinnedRows implements AutoCloseable {
    private final ChunkSpace space;
    private final RowFormat format;
    private final List<ChunkRange> chunks;
    private final RowSnapshot rows;
    private final StoreSnapshot deleteRecords;
    private final int maxDeleteVersion;
    private final int minDeleteVersion;

    public PinnedRows(ShardState state) {
        space = state.getSpace();
        format = state.getRowFormat();
        chunks = state.ownership.getOwnedRanges();
        rows = state.openSnapshot(state.ownership.getOwnedExtents(0, Integer.MAX_VALUE));
        deleteRecords = state.store.openSnapshot(DeleteRecords.getTableRange());
        maxDeleteVersion = state.deleteRecords.listVersions().stream().reduce(format.getVersion(), Math::max);
        minDeleteVersion = state.deleteRecords.getMinVersion();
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

    /** Includes the versions that have no record here, because another replica may have one. Requires {@link #hasChangesFrom}. */
    public List<Integer> listDeleteVersions(int minVersion) {
        return IntStream.rangeClosed(minVersion, maxDeleteVersion).boxed().toList();
    }

    /** Passes on the scanned rows of {@code minVersion} or later, and the digest of all. A deleted key is a row with an empty value. */
    public void readPage(CutPageRequest request, int minVersion, BiConsumer<CutPage, ScrubDigest> onPage) {
        RowCursor from = request.getFrom();
        int version = request.getDeleteVersion();
        if (version == 0) {
            rows.readCheckedPage(
                    from,
                    request.getMaxBytes(),
                    (page, hash) -> onPage.accept(createPage(page, minVersion), createDigest(page, hash)));
            return;
        }
        byte[] firstKey = StoreKeys.encodeKey(StoreKeys.DELETE_RECORD, version, from.getPosition(), from.getKey());
        deleteRecords.readPage(
                DeleteRecords.listRanges(List.of(version), chunks, space, firstKey),
                Integer.MAX_VALUE,
                request.getMaxBytes(),
                page -> onPage.accept(createPage(page, 0), createDigest(page, RowDigester.hashKeys(page))));
    }

    @Override
    public void close() {
        rows.close();
        deleteRecords.close();
    }

    private static ScrubDigest createDigest(StorePage page, long hash) {
        ScrubDigest.Builder digest = ScrubDigest.newBuilder().setHash(hash);
        byte[] nextKey = page.nextKey();
        return (nextKey == null ? digest : digest.setNext(StoreKeys.decodeCursor(nextKey))).build();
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
