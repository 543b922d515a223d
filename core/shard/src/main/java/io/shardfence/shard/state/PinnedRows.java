package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.env.BackupWorkers.CutPage;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.CutPageRequest;
import io.shardfence.protocol.wire.PinnedRowsLayout;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ScrubDigest;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A shard's rows and delete records as of its creation. Callbacks never run after {@link #close}. */
public final class PinnedRows implements AutoCloseable {
    private static final long MAX_SCANNED_PAGE_BYTES = 256 << 20;

    private final PinnedRowsLayout layout;
    private final ChunkSpace space;
    private final RowFormat format;
    private final List<ChunkRange> chunks;
    private final RowSnapshot rows;
    private final StoreSnapshot deleteRecords;

    public PinnedRows(ShardState state) {
        this(
                state,
                describeLayout(state),
                state.store::openSnapshot,
                state.store.openSnapshot(DeleteRecords.getTableRange()));
    }

    /** Takes over the two checkpoints that {@link #saveCheckpoints} has left in an earlier process. */
    public static PinnedRows resumeCheckpoints(
            ShardState state, PinnedRowsLayout layout, StoreSnapshot rows, StoreSnapshot deleteRecords) {
        return new PinnedRows(state, layout, range -> rows, deleteRecords);
    }

    private PinnedRows(
            ShardState state,
            PinnedRowsLayout layout,
            Function<KeyRange, StoreSnapshot> openRows,
            StoreSnapshot deleteRecords) {
        this.layout = layout;
        this.deleteRecords = deleteRecords;
        space = new ChunkSpace(layout.getChunkCount());
        format = new RowFormat(layout.getRowVersioning(), layout.getChecksumMarkers());
        List<Extent> extents =
                layout.getExtentsList().stream().map(Extent::fromStored).toList();
        chunks = Ownership.mergeRanges(extents);
        rows = new RowSnapshot(openRows, space, format, extents, state::reportDamagedRow);
    }

    private static PinnedRowsLayout describeLayout(ShardState state) {
        return PinnedRowsLayout.newBuilder()
                .setByteCount(state.getByteCount())
                .setChunkCount(state.getSpace().chunkCount())
                .setRowVersioning(state.getRowFormat().getVersioning())
                .setChecksumMarkers(state.getRowFormat().getChecksumMarkers())
                .addAllExtents(state.ownership.getOwnedExtents(0, Integer.MAX_VALUE).stream()
                        .map(Extent::toStored)
                        .toList())
                .setMinDeleteVersion(state.deleteRecords.getMinVersion())
                .setMaxDeleteVersion(state.deleteRecords.getMaxVersion())
                .addAllDeleteVersions(state.deleteRecords.listVersions())
                .build();
    }

    public PinnedRowsLayout getLayout() {
        return layout;
    }

    /** See {@link StoreSnapshot#saveCheckpoint}. */
    public void saveCheckpoints(ByteString rowsLabel, ByteString deleteRecordsLabel) {
        rows.saveCheckpoint(rowsLabel);
        deleteRecords.saveCheckpoint(deleteRecordsLabel);
    }

    /** See {@link StoreSnapshot#isUnreadable}. */
    public boolean isUnreadable() {
        return rows.isUnreadable() || deleteRecords.isUnreadable();
    }

    public RowFormat getFormat() {
        return format;
    }

    public List<ChunkRange> getChunks() {
        return chunks;
    }

    /** Returns whether every delete from {@code rowVersion} on still has its record. */
    public boolean hasChangesFrom(int rowVersion) {
        return layout.getMinDeleteVersion() <= rowVersion && rowVersion <= format.getVersion();
    }

    /**
     * Includes the recent versions that have no record here, because another replica may have one. Each costs a confirmed page, so of the
     * older ones it has only those with records. Requires {@link #hasChangesFrom}.
     */
    public List<Integer> listDeleteVersions(int minVersion) {
        int firstRecentVersion = Math.max(minVersion, format.getVersion() + 1 - DeleteRecords.MAX_VERSION_COUNT);
        return Stream.concat(
                        layout.getDeleteVersionsList().stream()
                                .filter(version -> minVersion <= version && version < firstRecentVersion),
                        IntStream.rangeClosed(firstRecentVersion, layout.getMaxDeleteVersion())
                                .boxed())
                .toList();
    }

    /** Returns the {@code max_chunk_count} that bounds a page's duration on a replica that can skip no file. */
    public int getPageChunkCount() {
        long chunkCount = chunks.stream()
                .mapToLong(range -> range.getEnd() - range.getStart())
                .sum();
        return (int) Math.max(
                1, chunkCount * Math.min(1, MAX_SCANNED_PAGE_BYTES / (double) Math.max(1, layout.getByteCount())));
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
