package io.shardfence.fakes;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.BulkVisitor;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.RowCheck;
import io.shardfence.protocol.env.StoreFiles;
import io.shardfence.protocol.env.StorePage;
import io.shardfence.protocol.env.StoreReader;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.env.TableExport;
import io.shardfence.protocol.wire.TableFile;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A snapshot of a {@link FakeStateStore}. Its calls complete after a seeded delay, in any order. */
final class FakeSnapshot implements StoreSnapshot {
    private final FakeStateStore store;
    private final KeyRange range;
    private final StateImage image;
    private Runnable onClose;
    private BooleanSupplier isDeleted = () -> false;
    private boolean closed;
    private @Nullable StoreFiles files;

    FakeSnapshot(FakeStateStore store, KeyRange range, StateImage image, Runnable onClose) {
        this.onClose = onClose;
        this.store = store;
        this.range = range;
        this.image = image;
    }

    @Override
    public void readPage(
            List<KeyRange> ranges,
            int maxRowCount,
            int maxBytes,
            Consumer<StorePage> onPage,
            Consumer<StorePage> onDamage) {
        readPage(ranges, visitor -> visitRows(ranges, visitor), maxRowCount, maxBytes, onPage, onDamage);
    }

    @Override
    public void readReversePage(KeyRange keyRange, int maxRowCount, int maxBytes, Consumer<StorePage> onPage) {
        readPage(
                List.of(keyRange),
                visitor -> visitRowsInReverse(keyRange, visitor),
                maxRowCount,
                maxBytes,
                onPage,
                page -> {});
    }

    private byte @Nullable [] visitRowsInReverse(KeyRange keyRange, StoreReader.Visitor visitor) {
        ArrayDeque<Map.Entry<byte[], byte[]>> rows = new ArrayDeque<>();
        visitRows(List.of(keyRange), (key, value) -> rows.offerFirst(Map.entry(key, value)));
        for (Map.Entry<byte[], byte[]> row : rows) {
            if (!visitor.visit(row.getKey(), row.getValue())) {
                return row.getKey();
            }
        }
        return null;
    }

    /** {@code traversal} returns the key that its visitor refused, or null. */
    private void readPage(
            List<KeyRange> ranges,
            Function<StoreReader.Visitor, byte @Nullable []> traversal,
            int maxRowCount,
            int maxBytes,
            Consumer<StorePage> onPage,
            Consumer<StorePage> onDamage) {
        List<byte[]> keys = new ArrayList<>();
        List<byte[]> values = new ArrayList<>();
        long[] byteCount = {0};
        byte[] nextKey = traversal.apply((key, value) -> {
            boolean fits = keys.size() < maxRowCount && byteCount[0] < maxBytes;
            byteCount[0] += key.length + value.length;
            return fits && keys.add(key) && values.add(value);
        });
        scheduleCompletion(ranges, () -> onPage.accept(new StorePage(keys, values, nextKey)), damage -> {
            int count = (int) keys.stream()
                    .takeWhile(key -> Arrays.compareUnsigned(key, damage.start()) < 0)
                    .count();
            if (!closed) {
                onDamage.accept(new StorePage(keys.subList(0, count), values.subList(0, count), null));
            }
        });
    }

    @Override
    public void scanRows(
            List<KeyRange> ranges, int minVersion, BulkVisitor visitor, Consumer<byte @Nullable []> onEnd) {
        StateImage skipped = store.getVersionMarks().findSkippedImage(range, minVersion);
        byte[] nextKey = visitRows(
                ranges,
                (key, value) -> skipped.get(key) == image.get(key) || visitor.visitRow(key, 0, ByteBuffer.wrap(value)));
        scheduleCompletion(ranges, () -> onEnd.accept(nextKey), damage -> {});
    }

    @Override
    public void exportTable(
            List<KeyRange> ranges,
            int strippedByteCount,
            byte[] newPrefix,
            long maxBytes,
            RowCheck check,
            Consumer<TableExport> onExport) {
        scanTable(ranges, strippedByteCount, newPrefix, maxBytes, check, this::writeTable, onExport);
    }

    @Override
    public void checkTableRows(
            List<KeyRange> ranges,
            int strippedByteCount,
            byte[] newPrefix,
            long maxBytes,
            RowCheck check,
            Consumer<TableExport> onEnd) {
        scanTable(
                ranges,
                strippedByteCount,
                newPrefix,
                maxBytes,
                check,
                (table, nextKey) -> new TableExport(null, table.byteCount(), nextKey, false),
                onEnd);
    }

    private void scanTable(
            List<KeyRange> ranges,
            int strippedByteCount,
            byte[] newPrefix,
            long maxBytes,
            RowCheck check,
            BiFunction<StateImage, byte @Nullable [], TableExport> createResult,
            Consumer<TableExport> onExport) {
        StateImage[] table = {StateImage.EMPTY};
        byte[] nextKey = visitRows(ranges, (key, value) -> {
            byte[] newKey = StoreSnapshot.replacePrefix(key, strippedByteCount, newPrefix);
            if (!table[0].entries().isEmpty()) {
                byte[] lastKey = table[0].entries().lastKey();
                if (StoreSnapshot.isExportComplete(table[0].byteCount(), maxBytes, lastKey, newKey)) {
                    return false;
                } else if (Arrays.compareUnsigned(lastKey, newKey) >= 0) {
                    throw new IllegalArgumentException("the exported keys of " + ranges + " do not ascend");
                }
            }
            table[0] = table[0].put(newKey, value);
            return true;
        });
        boolean isValid = table[0].entries().entrySet().stream()
                .allMatch(row -> check.checkRow(row.getKey(), ByteBuffer.wrap(row.getValue())));
        scheduleCompletion(
                ranges,
                () -> onExport.accept(isValid ? createResult.apply(table[0], nextKey) : TableExport.FAILED),
                damage -> {});
    }

    /** Makes this snapshot a checkpoint. */
    FakeSnapshot addFiles(RandomGenerator random) {
        files = new FakeStoreFiles(store, range, image, random, () -> closed);
        return this;
    }

    /** Makes this snapshot the checkpoint of an earlier process, which has only the files on the disk. */
    void markRecovered(BooleanSupplier isCheckpointDeleted) {
        isDeleted = isCheckpointDeleted;
    }

    @Override
    public boolean isUnreadable() {
        return isDeleted.getAsBoolean();
    }

    @Override
    public @Nullable StoreFiles getFiles() {
        return files;
    }

    @Override
    public void saveCheckpoint(ByteString label) {
        onClose = store.saveCheckpoint(label, new FakeDisk.Checkpoint(range, image));
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            store.releaseSnapshot();
            onClose.run();
        }
    }

    private TableExport writeTable(StateImage table, byte @Nullable [] nextKey) {
        if (table.entries().isEmpty()) {
            return TableExport.NO_ROWS;
        }
        TableFile file = store.getTableFiles().exportRows(table);
        return file == null ? TableExport.FAILED : new TableExport(file, table.byteCount(), nextKey, false);
    }

    /** Returns the key that {@code visitor} refused, or null if it took all. */
    private byte @Nullable [] visitRows(List<KeyRange> ranges, StoreReader.Visitor visitor) {
        checkRanges(ranges);
        List<byte[]> refusedKeys = new ArrayList<>();
        for (int index = 0; index < ranges.size() && refusedKeys.isEmpty(); index++) {
            image.scan(
                    ranges.get(index).start(),
                    ranges.get(index).end(),
                    (key, value) -> visitor.visit(key, store.applyReadFault(key, value)) || !refusedKeys.add(key));
        }
        return refusedKeys.isEmpty() ? null : refusedKeys.get(0);
    }

    private void scheduleCompletion(List<KeyRange> ranges, Runnable completion, Consumer<KeyRange> onDamage) {
        store.scheduleRead(ranges, onDamage, () -> {
            if (!closed) {
                completion.run();
            }
        });
    }

    private void checkRanges(List<KeyRange> ranges) {
        if (closed || !ranges.stream().allMatch(range::encloses)) {
            throw new IllegalStateException("the snapshot of " + range + " is closed, or does not enclose " + ranges);
        }
    }
}
