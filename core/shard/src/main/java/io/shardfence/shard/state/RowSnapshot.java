package io.shardfence.shard.state;

import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.env.StorePage;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.env.TableExport;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The rows of some ascending extents at one instant. Callbacks never run after {@link #close}. */
public final class RowSnapshot implements AutoCloseable {
    private final ChunkSpace space;
    private final List<Extent> extents;
    private final StoreSnapshot snapshot;
    private final Consumer<String> damageListener;

    RowSnapshot(KeyValueStore store, ChunkSpace space, List<Extent> extents, Consumer<String> damageListener) {
        this.damageListener = damageListener;
        this.space = space;
        this.extents = extents;
        List<KeyRange> ranges = listRanges(RowCursor.getDefaultInstance());
        byte[] none = {StoreKeys.ROW};
        snapshot = store.openSnapshot(new KeyRange(
                ranges.stream()
                        .map(KeyRange::start)
                        .min(Arrays::compareUnsigned)
                        .orElse(none),
                ranges.stream().map(KeyRange::end).max(Arrays::compareUnsigned).orElse(none)));
    }

    /** Reads from {@code from} until either limit is reached, with {@link #checkPositions}. The callback never runs within the call. */
    public void readPage(RowCursor from, int maxRowCount, int maxBytes, Consumer<RowPage> onPage) {
        snapshot.readPage(
                listRanges(from),
                maxRowCount,
                maxBytes,
                checkPositions(page -> onPage.accept(RowPage.decode(page, UnsafeByteOperations::unsafeWrap))));
    }

    /** As {@link #readPage}, with the store's keys, and without a check of positions. */
    void readRawPage(RowCursor from, int maxBytes, Consumer<StorePage> onPage) {
        snapshot.readPage(listRanges(from), Integer.MAX_VALUE, maxBytes, onPage);
    }

    /** As {@link #readCheckedPage}, with the values as their users wrote them. */
    public void readDecodedPage(RowCursor from, int maxBytes, RowFormat format, Consumer<RowPage> onPage) {
        readCheckedPage(from, maxBytes, page -> onPage.accept(RowPage.decode(page, format::decodeValue)));
    }

    /** Reads a page of a long scan under the pacer, with {@link #checkPositions}. */
    void readCheckedPage(RowCursor from, int maxBytes, Consumer<StorePage> onPage) {
        readStorePage(from, maxBytes, checkPositions(onPage));
    }

    void readStorePage(RowCursor from, int maxBytes, Consumer<StorePage> onPage) {
        snapshot.readBulkPage(listRanges(from), maxBytes, onPage);
    }

    /** As {@link #readDecodedPage}, without pacing. If the read meets a damaged block or a wrong position, {@code onDamage} gets the rows before it. */
    public void readIntactRows(
            RowCursor from, int maxBytes, RowFormat format, Consumer<RowPage> onPage, Consumer<List<Row>> onDamage) {
        Consumer<StorePage> onDamagedPage = page -> onDamage.accept(
                RowPage.decode(page, format::decodeValue).rows().subList(0, countRowsBeforeWrongPosition(page)));
        Consumer<StorePage> onReadablePage = page -> {
            if (countRowsBeforeWrongPosition(page) < page.keys().size()) {
                onDamagedPage.accept(page);
            } else {
                onPage.accept(RowPage.decode(page, format::decodeValue));
            }
        };
        snapshot.readPage(listRanges(from), Integer.MAX_VALUE, maxBytes, onReadablePage, onDamagedPage);
    }

    /**
     * Writes a table file whose keys begin with {@code keyPrefix} instead of their table and storage id. If a row has a wrong
     * position, {@code onWrongPosition} runs instead of {@code onExport}.
     */
    void exportTable(
            RowCursor from, byte[] keyPrefix, long maxBytes, Consumer<TableExport> onExport, Runnable onWrongPosition) {
        // The store completes the export after its last call of the predicate.
        boolean[] foundWrongPosition = {false};
        Predicate<byte[]> isValidKey = key -> {
            foundWrongPosition[0] |= StoreKeys.hasWrongPosition(key, keyPrefix.length);
            return !foundWrongPosition[0];
        };
        snapshot.exportTable(listRanges(from), StoreKeys.ID_PREFIX_BYTES, keyPrefix, maxBytes, isValidKey, export -> {
            if (foundWrongPosition[0]) {
                onWrongPosition.run();
            } else {
                onExport.accept(export);
            }
        });
    }

    @Override
    public void close() {
        snapshot.close();
    }

    /**
     * No write or delete reaches a row at a wrong position, so that row may be outdated. As for a damaged block, the replica is then marked damaged, and {@code onPage} never runs.
     */
    private Consumer<StorePage> checkPositions(Consumer<StorePage> onPage) {
        return page -> {
            if (countRowsBeforeWrongPosition(page) < page.keys().size()) {
                damageListener.accept(
                        "a scan, backup or snapshot has read a row whose stored position is not that of its key");
            } else {
                onPage.accept(page);
            }
        };
    }

    private static int countRowsBeforeWrongPosition(StorePage page) {
        return (int) page.keys().stream()
                .takeWhile(key -> !StoreKeys.hasWrongPosition(key))
                .count();
    }

    private List<KeyRange> listRanges(RowCursor from) {
        int firstChunk = space.getChunk(from.getPosition());
        List<KeyRange> ranges = new ArrayList<>();
        for (Extent extent : extents) {
            if (extent.start() > firstChunk) {
                ranges.add(StoreKeys.encodeRows(extent, space));
            } else if (extent.end() > firstChunk) {
                ranges.add(StoreKeys.encodeRange(
                        StoreKeys.ROW, extent.storageId(), from, space.getLastPosition(extent.end() - 1)));
            }
        }
        return ranges;
    }
}
