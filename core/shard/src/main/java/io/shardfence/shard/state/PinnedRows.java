package io.shardfence.shard.state;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.env.BackupWorkers.CutPage;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.CutPageRequest;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ScrubDigest;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A shard's rows and delete records as of its creation. Callbacks never run after {@link #close}. */
public final class PinnedRows implements AutoCloseable {
    private static final long MAX_SCANNED_PAGE_BYTES = 256 << 20;

    private final long byteCount;
    private final ChunkSpace space;
    private final RowFormat format;
    private final List<ChunkRange> chunks;
    private final RowSnapshot rows;
    private final StoreSnapshot deleteRecords;
    private final int maxDeleteVersion;
    private final int minDeleteVersion;

    public PinnedRows(ShardState state) {
        byteCount = state.getByteCount();
        space = state.getSpace();
        format = state.getRowFormat();
        chunks = state.ownership.getOwnedRanges();
        rows = state.openSnapshot(state.ownership.getOwnedExtents(0, Integer.MAX_VALUE));
        deleteRecords = state.store.openSnapshot(DeleteRecords.getTableRange());
        maxDeleteVersion = state.deleteRecords.getMaxVersion();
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

    /** Returns the {@code max_chunk_count} that bounds a page's duration on a replica that can skip no file. */
    public int getPageChunkCount() {
        long chunkCount = chunks.stream()
                .mapToLong(range -> range.getEnd() - range.getStart())
                .sum();
        return (int) Math.max(1, chunkCount * Math.min(1, MAX_SCANNED_PAGE_BYTES / (double) Math.max(1, byteCount)));
    }

    /** Passes on the page's rows and their digest. A deleted key is a row with an empty value. */
    public void readPage(CutPageRequest request, BiConsumer<CutPage, ScrubDigest> onPage) {
        readPage(request, true, onPage);
    }

    public void readDigest(CutPageRequest request, Consumer<ScrubDigest> onDigest) {
        readPage(request, false, (page, digest) -> onDigest.accept(digest));
    }

    @Override
    public void close() {
        rows.close();
        deleteRecords.close();
    }

    private void readPage(CutPageRequest request, boolean keepsRows, BiConsumer<CutPage, ScrubDigest> onPage) {
        if (request.getDeleteVersion() != 0) {
            readDeletedKeys(request, onPage);
            return;
        }
        CutPageScan scan = new CutPageScan(format, request, keepsRows);
        rows.scanCutPage(
                request,
                scan,
                next -> onPage.accept(
                        new CutPage(scan::getRows, scan.getScannedByteCount(), next),
                        createDigest(scan.getHash(), next)));
    }

    private void readDeletedKeys(CutPageRequest request, BiConsumer<CutPage, ScrubDigest> onPage) {
        RowCursor from = request.getFrom();
        int version = request.getDeleteVersion();
        byte[] firstKey = StoreKeys.encodeKey(StoreKeys.DELETE_RECORD, version, from.getPosition(), from.getKey());
        deleteRecords.readPage(
                DeleteRecords.listRanges(List.of(version), chunks, space, firstKey),
                Integer.MAX_VALUE,
                request.getMaxBytes(),
                page -> {
                    byte[] nextKey = page.nextKey();
                    RowCursor next = nextKey == null ? null : StoreKeys.decodeCursor(nextKey);
                    long keyBytes =
                            page.keys().stream().mapToLong(key -> key.length).sum();
                    onPage.accept(
                            new CutPage(
                                    () -> RowPage.decode(page, format::decodeUncheckedRow)
                                            .rows(),
                                    keyBytes,
                                    next),
                            createDigest(RowDigester.hashKeys(page), next));
                });
    }

    private static ScrubDigest createDigest(long hash, @Nullable RowCursor next) {
        ScrubDigest.Builder digest = ScrubDigest.newBuilder().setHash(hash);
        return (next == null ? digest : digest.setNext(next)).build();
    }
}
