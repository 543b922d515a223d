package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.RowCheck;
import io.shardfence.protocol.env.StorePage;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.env.TableExport;
import io.shardfence.protocol.wire.CutPageRequest;
import io.shardfence.protocol.wire.ExportStep;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ScanKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The rows of some ascending extents at one instant. Callbacks never run after {@link #close}. */
public final class RowSnapshot implements AutoCloseable {
    private static final String DAMAGE_CAUSE = "a scan, backup or snapshot";

    private final ChunkSpace space;
    private final RowFormat format;
    private final List<Extent> extents;
    private final StoreSnapshot snapshot;
    private final Consumer<String> damageListener;

    RowSnapshot(
            Function<KeyRange, StoreSnapshot> openSnapshot,
            ChunkSpace space,
            RowFormat format,
            List<Extent> extents,
            Consumer<String> damageListener) {
        this.format = format;
        this.damageListener = damageListener;
        this.space = space;
        this.extents = extents;
        List<KeyRange> ranges = listRanges(RowCursor.getDefaultInstance());
        byte[] none = {StoreKeys.ROW};
        snapshot = openSnapshot.apply(new KeyRange(
                ranges.stream()
                        .map(KeyRange::start)
                        .min(Arrays::compareUnsigned)
                        .orElse(none),
                ranges.stream().map(KeyRange::end).max(Arrays::compareUnsigned).orElse(none)));
    }

    /** See {@link StoreSnapshot#saveCheckpoint}. */
    void saveCheckpoint(ByteString label) {
        snapshot.saveCheckpoint(label);
    }

    boolean isUnreadable() {
        return snapshot.isUnreadable();
    }

    /** Reads from {@code from} until either limit is reached, with {@link #checkRows}. The callback never runs within the call. */
    public void readPage(RowCursor from, int maxRowCount, int maxBytes, Consumer<RowPage> onPage) {
        snapshot.readPage(listRanges(from), maxRowCount, maxBytes, checkRows(onPage));
    }

    /** As {@link #readPage}, for the rows of {@code keys}, which lie at {@code position} in the snapshot's only extent. */
    public void readKeys(long position, Collection<ByteString> keys, int maxBytes, Consumer<RowPage> onPage) {
        List<KeyRange> ranges = keys.stream()
                .map(key -> encodeRow(position, key))
                .map(rowKey -> KeyRange.createClosed(rowKey, rowKey))
                .toList();
        snapshot.readPage(ranges, Integer.MAX_VALUE, maxBytes, checkRows(onPage));
    }

    /** As {@link #readPage}, for a {@code scan} with an {@code end_key}, within the snapshot's only extent. */
    public void readRange(ScanKeys scan, int maxRowCount, int maxBytes, Consumer<RowPage> onPage) {
        long position = scan.getFrom().getPosition();
        KeyRange range =
                new KeyRange(encodeRow(position, scan.getFrom().getKey()), encodeRow(position, scan.getEndKey()));
        Consumer<StorePage> onStorePage = checkRows(onPage);
        if (scan.getReverse()) {
            snapshot.readReversePage(range, maxRowCount, maxBytes, onStorePage);
        } else {
            snapshot.readPage(List.of(range), maxRowCount, maxBytes, onStorePage);
        }
    }

    /** As {@link #readPage}, with the store's keys and values, and without a check. */
    void readRawPage(RowCursor from, int maxBytes, Consumer<StorePage> onPage) {
        snapshot.readPage(listRanges(from), Integer.MAX_VALUE, maxBytes, onPage);
    }

    /** Reads a page of a long scan under the pacer, with {@link #checkRows}. The values are as their users wrote them. */
    public void readDecodedPage(RowCursor from, int maxBytes, Consumer<RowPage> onPage) {
        readStorePage(from, maxBytes, checkRows(onPage));
    }

    /** {@code onEnd} gets the start of the next page, or null after the last. It never runs if a row is damaged. */
    void scanCutPage(CutPageRequest request, CutPageScan scan, Consumer<@Nullable RowCursor> onEnd) {
        RowCursor from = request.getFrom();
        int firstChunk = space.getChunk(from.getPosition());
        int endChunk = request.getMaxChunkCount() > 0
                ? findChunkAfter(firstChunk, request.getMaxChunkCount())
                : Integer.MAX_VALUE;
        snapshot.scanRows(listRanges(from, endChunk), request.getMinVersion(), scan, nextKey -> {
            if (scan.hasDamagedRow()) {
                damageListener.accept(DAMAGE_CAUSE);
            } else if (nextKey != null) {
                onEnd.accept(StoreKeys.decodeCursor(nextKey));
            } else {
                onEnd.accept(endChunk == Integer.MAX_VALUE ? null : StoreKeys.createCursor(space, endChunk));
            }
        });
    }

    void readStorePage(RowCursor from, int maxBytes, Consumer<StorePage> onPage) {
        snapshot.readBulkPage(listRanges(from), maxBytes, onPage);
    }

    /** As {@link #readDecodedPage}, without pacing. If the read meets a damaged block or row, {@code onDamage} gets the rows before it. */
    public void readIntactRows(RowCursor from, int maxBytes, Consumer<RowPage> onPage, Consumer<List<Row>> onDamage) {
        Consumer<StorePage> onDamagedPage =
                page -> onDamage.accept(decodePage(page).rows().subList(0, countIntactRows(page)));
        Consumer<StorePage> onReadablePage = page -> {
            if (countIntactRows(page) < page.keys().size()) {
                onDamagedPage.accept(page);
            } else {
                onPage.accept(decodePage(page));
            }
        };
        snapshot.readPage(listRanges(from), Integer.MAX_VALUE, maxBytes, onReadablePage, onDamagedPage);
    }

    /**
     * Exports the rows of {@code step}, under keys that begin with {@code keyPrefix} instead of their table and storage id. Unless it
     * {@code writesFile}, only {@code check} gets them.
     */
    void exportTable(
            ExportStep step, byte[] keyPrefix, RowCheck check, boolean writesFile, Consumer<TableExport> onEnd) {
        List<KeyRange> ranges = step.hasEnd()
                ? listRangesBelow(step.getFrom().getScanCursor(), step.getEnd().getPosition())
                : listRanges(step.getFrom().getScanCursor());
        if (writesFile) {
            snapshot.exportTable(ranges, StoreKeys.ID_PREFIX_BYTES, keyPrefix, step.getMaxBytes(), check, onEnd);
        } else {
            snapshot.checkTableRows(ranges, StoreKeys.ID_PREFIX_BYTES, keyPrefix, step.getMaxBytes(), check, onEnd);
        }
    }

    @Override
    public void close() {
        snapshot.close();
    }

    /** If a row is damaged, the replica is marked damaged as for a damaged block, and {@code onPage} never runs. */
    private Consumer<StorePage> checkRows(Consumer<RowPage> onPage) {
        return page -> {
            if (countIntactRows(page) < page.keys().size()) {
                damageListener.accept(DAMAGE_CAUSE);
            } else {
                onPage.accept(decodePage(page));
            }
        };
    }

    private byte[] encodeRow(long position, ByteString key) {
        return StoreKeys.encodeKey(StoreKeys.ROW, extents.get(0).storageId(), position, key);
    }

    private int countIntactRows(StorePage page) {
        return new RowDigester(format, StoreKeys.ID_PREFIX_BYTES).countIntactRows(page);
    }

    private RowPage decodePage(StorePage page) {
        return RowPage.decode(page, format::decodeUncheckedRow);
    }

    /** Returns the chunk that follows {@code chunkCount} of these from {@code firstChunk}, or Integer.MAX_VALUE if none does. */
    private int findChunkAfter(int firstChunk, int chunkCount) {
        int remainingCount = chunkCount;
        for (Extent extent : extents) {
            int start = Math.max(firstChunk, extent.start());
            if (remainingCount < extent.end() - start) {
                return start + remainingCount;
            }
            remainingCount -= Math.max(0, extent.end() - start);
        }
        return Integer.MAX_VALUE;
    }

    private List<KeyRange> listRanges(RowCursor from) {
        return listRanges(from, Integer.MAX_VALUE);
    }

    /** {@code endPosition} must exceed that of {@code from}. */
    private List<KeyRange> listRangesBelow(RowCursor from, long endPosition) {
        return listRanges(from, space.getChunk(endPosition - 1) + 1, endPosition - 1);
    }

    private List<KeyRange> listRanges(RowCursor from, int endChunk) {
        return listRanges(from, endChunk, -1L);
    }

    private List<KeyRange> listRanges(RowCursor from, int endChunk, long lastPosition) {
        int firstChunk = space.getChunk(from.getPosition());
        List<KeyRange> ranges = new ArrayList<>();
        for (Extent extent : extents) {
            int end = Math.min(endChunk, extent.end());
            if (Math.max(firstChunk, extent.start()) < end) {
                long extentLastPosition = space.getLastPosition(end - 1);
                ranges.add(StoreKeys.encodeRange(
                        StoreKeys.ROW,
                        extent.storageId(),
                        extent.start() > firstChunk ? StoreKeys.createCursor(space, extent.start()) : from,
                        Long.compareUnsigned(lastPosition, extentLastPosition) < 0
                                ? lastPosition
                                : extentLastPosition));
            }
        }
        return ranges;
    }
}
