package io.shardfence.shard.state;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.env.RowCheck;
import io.shardfence.protocol.env.StorePage;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.env.TableExport;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/** The rows of some ascending extents at one instant. Callbacks never run after {@link #close}. */
public final class RowSnapshot implements AutoCloseable {
    private final ChunkSpace space;
    private final RowFormat format;
    private final List<Extent> extents;
    private final StoreSnapshot snapshot;
    private final Consumer<String> damageListener;

    RowSnapshot(
            KeyValueStore store,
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
        snapshot = store.openSnapshot(new KeyRange(
                ranges.stream()
                        .map(KeyRange::start)
                        .min(Arrays::compareUnsigned)
                        .orElse(none),
                ranges.stream().map(KeyRange::end).max(Arrays::compareUnsigned).orElse(none)));
    }

    /** Reads from {@code from} until either limit is reached, with {@link #checkRows}. The callback never runs within the call. */
    public void readPage(RowCursor from, int maxRowCount, int maxBytes, Consumer<RowPage> onPage) {
        snapshot.readPage(
                listRanges(from), maxRowCount, maxBytes, checkRows((page, hash) -> onPage.accept(decodePage(page))));
    }

    /** As {@link #readPage}, with the store's keys and values, and without a check. */
    void readRawPage(RowCursor from, int maxBytes, Consumer<StorePage> onPage) {
        snapshot.readPage(listRanges(from), Integer.MAX_VALUE, maxBytes, onPage);
    }

    /** As {@link #readCheckedPage}, with the values as their users wrote them. */
    public void readDecodedPage(RowCursor from, int maxBytes, Consumer<RowPage> onPage) {
        readCheckedPage(from, maxBytes, (page, hash) -> onPage.accept(decodePage(page)));
    }

    /** Reads a page of a long scan under the pacer, with {@link #checkRows}. */
    void readCheckedPage(RowCursor from, int maxBytes, ObjLongConsumer<StorePage> onPage) {
        readStorePage(from, maxBytes, checkRows(onPage));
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

    /** Writes a table file whose keys begin with {@code keyPrefix} instead of their table and storage id. */
    void exportTable(RowCursor from, byte[] keyPrefix, long maxBytes, RowCheck check, Consumer<TableExport> onExport) {
        snapshot.exportTable(listRanges(from), StoreKeys.ID_PREFIX_BYTES, keyPrefix, maxBytes, check, onExport);
    }

    /** As {@link #exportTable}, without the file. */
    void checkTableRows(RowCursor from, byte[] keyPrefix, long maxBytes, RowCheck check, Consumer<TableExport> onEnd) {
        snapshot.checkTableRows(listRanges(from), StoreKeys.ID_PREFIX_BYTES, keyPrefix, maxBytes, check, onEnd);
    }

    @Override
    public void close() {
        snapshot.close();
    }

    /** If a row is damaged, the replica is marked damaged as for a damaged block, and {@code onPage} never runs. Otherwise it also gets the rows' hash. */
    private Consumer<StorePage> checkRows(ObjLongConsumer<StorePage> onPage) {
        return page -> {
            RowDigester digester = new RowDigester(format, StoreKeys.ID_PREFIX_BYTES);
            if (digester.countIntactRows(page) < page.keys().size()) {
                damageListener.accept("a scan, backup or snapshot");
            } else {
                onPage.accept(page, digester.getHash());
            }
        };
    }

    private int countIntactRows(StorePage page) {
        return new RowDigester(format, StoreKeys.ID_PREFIX_BYTES).countIntactRows(page);
    }

    private RowPage decodePage(StorePage page) {
        return RowPage.decode(page, format::decodeUncheckedRow);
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
