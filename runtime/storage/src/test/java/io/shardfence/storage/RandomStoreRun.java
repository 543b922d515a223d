package io.shardfence.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.StateStore;
import io.shardfence.protocol.env.StorePage;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.env.TableExport;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Applies random calls to a store and to a plain map, and compares every result, also across crashes. */
final class RandomStoreRun {
    private static final int PREFIX_COUNT = 4;
    private static final int POSITION_COUNT = 1 << 10;
    private static final int MAX_OPEN_SNAPSHOT_COUNT = 3;
    private static final byte[] BATCH_KEY = {0};
    private static final KeyRange ALL_KEYS = new KeyRange(new byte[0], new byte[] {(byte) 0xff});

    private final StoreBinding<StateStore> binding;
    private final Random random;
    /** The contents at each commit since the last start. A batch stores its index under {@link #BATCH_KEY}. */
    private final Map<Integer, NavigableMap<byte[], byte[]>> committedModels = new HashMap<>();

    private final List<IngestedTable> ingestedTables = new ArrayList<>();
    private final List<OpenSnapshot> snapshots = new ArrayList<>();
    private final List<PendingRead> pendingReads = new ArrayList<>();
    private final Map<ByteString, OpenSnapshot> checkpoints = new HashMap<>();
    private NavigableMap<byte[], byte[]> model = createMap();
    private StateStore store;
    private int recoveredCheckpointCount;
    private int batchIndex;
    private int durableBatchIndex;

    RandomStoreRun(StoreBinding<StateStore> binding, long seed) {
        this.binding = binding;
        random = new Random(seed);
        store = binding.restart();
        committedModels.put(0, createMap());
    }

    void runStep() {
        int choice = random.nextInt(200);
        if (choice < 40) {
            write(createKey(), random.nextInt(4) == 0 ? null : createValue());
        } else if (choice < 60) {
            createRows();
        } else if (choice < 75) {
            deleteRange(createRange());
        } else if (choice < 100) {
            startRead();
        } else if (choice < 120) {
            byte[] key = createKey();
            assertThat(store.get(key)).isEqualTo(model.get(key));
            KeyRange range = createRange();
            assertSameRows(scanRange(range), selectRows(model, range));
        } else if (choice < 135) {
            toggleSnapshot();
        } else if (choice < 150) {
            snapshots.forEach(this::checkPage);
        } else if (choice < 160) {
            copyRows();
        } else if (choice < 185) {
            commit();
        } else if (choice < 198) {
            flush();
        } else {
            restart();
        }
    }

    /** The next restart checks it against the present rows, if it has survived. */
    void openCheckpoint() {
        commit();
        KeyRange range = createRange();
        ByteString label = ByteString.copyFromUtf8(Integer.toString(checkpoints.size()));
        checkpoints.put(label, new OpenSnapshot(store.openCheckpoint(range, label), range, selectRows(model, range)));
    }

    int getRecoveredCheckpointCount() {
        return recoveredCheckpointCount;
    }

    void restart() {
        store = binding.restart();
        snapshots.clear();
        pendingReads.clear();
        model = scanRange(ALL_KEYS);
        int recoveredIndex = model.containsKey(BATCH_KEY)
                ? ByteBuffer.wrap(model.get(BATCH_KEY)).getInt()
                : 0;
        assertThat(recoveredIndex).isBetween(durableBatchIndex, batchIndex);
        NavigableMap<byte[], byte[]> expected = committedModels.get(recoveredIndex);
        ingestedTables.removeIf(table -> table.batchIndex() <= recoveredIndex);
        ingestedTables.forEach(table -> allowEarlyIngestion(expected, table.rows()));
        assertSameRows(model, expected);
        ingestedTables.clear();
        committedModels.clear();
        committedModels.put(recoveredIndex, new TreeMap<>(model));
        batchIndex = recoveredIndex;
        durableBatchIndex = recoveredIndex;
        store.recoverCheckpoints().forEach((label, snapshot) -> {
            OpenSnapshot original = checkpoints.get(label);
            checkPage(new OpenSnapshot(snapshot, original.range(), original.model()));
            snapshot.close();
            recoveredCheckpointCount++;
        });
    }

    private void allowEarlyIngestion(NavigableMap<byte[], byte[]> expected, NavigableMap<byte[], byte[]> table) {
        expected.subMap(table.firstKey(), true, table.lastKey(), true).keySet().retainAll(model.keySet());
        table.forEach((key, value) -> {
            if (Arrays.equals(model.get(key), value)) {
                expected.put(key, value);
            }
        });
    }

    private void write(byte[] key, byte @Nullable [] value) {
        if (value == null) {
            model.remove(key);
            store.delete(key);
        } else {
            model.put(key, value);
            store.put(key, value);
        }
        recordVersions();
    }

    private void createRows() {
        int prefix = random.nextInt(PREFIX_COUNT);
        int first = random.nextInt(POSITION_COUNT);
        for (int position = first + random.nextInt(400); position >= first; position--) {
            write(createKey(prefix, position % POSITION_COUNT), createValue());
        }
    }

    private void deleteRange(KeyRange range) {
        model.subMap(range.start(), range.end()).clear();
        store.deleteRange(range.start(), range.end());
        recordVersions();
    }

    private void startRead() {
        PendingRead read =
                new PendingRead(List.of(createKey(), createKey()), List.of(new ArrayList<>(), new ArrayList<>()));
        pendingReads.add(read);
        recordVersions();
        store.read(read.keys(), Long.MAX_VALUE, values -> {
            assertThat(pendingReads.remove(read)).as("the callback runs once").isTrue();
            for (int index = 0; index < read.keys().size(); index++) {
                byte[] value = values.get(index);
                assertThat(read.versions().get(index)).anyMatch(version -> Arrays.equals(version, value));
            }
        });
        if (random.nextBoolean()) {
            binding.waitUntil(pendingReads::isEmpty);
        }
    }

    private void recordVersions() {
        for (PendingRead read : pendingReads) {
            for (int index = 0; index < read.keys().size(); index++) {
                read.versions().get(index).add(model.get(read.keys().get(index)));
            }
        }
    }

    private void toggleSnapshot() {
        if (random.nextInt(MAX_OPEN_SNAPSHOT_COUNT) < snapshots.size()) {
            OpenSnapshot open = snapshots.remove(random.nextInt(snapshots.size()));
            checkPage(open);
            open.snapshot().readPage(List.of(open.range()), 1, 1, page -> {
                throw new AssertionError("a callback ran after close");
            });
            open.snapshot().close();
        } else {
            KeyRange range = createRange();
            snapshots.add(new OpenSnapshot(store.openSnapshot(range), range, selectRows(model, range)));
        }
    }

    private void checkPage(OpenSnapshot open) {
        List<KeyRange> ranges = List.of(open.range().intersect(createRange()), open.range());
        int maxRowCount = 1 + random.nextInt(2 * POSITION_COUNT);
        int maxBytes = 1 + random.nextInt(4 << 20);
        List<StorePage> pages = new ArrayList<>();
        List<StorePage> reversePages = new ArrayList<>();
        open.snapshot().readPage(ranges, maxRowCount, maxBytes, pages::add);
        open.snapshot().readReversePage(ranges.get(0), maxRowCount, maxBytes, reversePages::add);
        assertThat(pages).isEmpty();
        assertThat(reversePages).isEmpty();
        binding.waitUntil(() -> !pages.isEmpty() && !reversePages.isEmpty());
        List<Map.Entry<byte[], byte[]>> rows = new ArrayList<>();
        ranges.forEach(range -> rows.addAll(selectRows(open.model(), range).entrySet()));
        assertPage(pages.get(0), rows, maxRowCount, maxBytes);
        assertPage(
                reversePages.get(0),
                List.copyOf(
                        selectRows(open.model(), ranges.get(0)).descendingMap().entrySet()),
                maxRowCount,
                maxBytes);
    }

    private void assertPage(StorePage page, List<Map.Entry<byte[], byte[]>> rows, int maxRowCount, int maxBytes) {
        int rowCount = Math.min(maxRowCount, countRowsWithin(rows, maxBytes));
        assertSameArrays(
                page.keys(),
                rows.stream().limit(rowCount).map(Map.Entry::getKey).toList());
        assertSameArrays(
                page.values(),
                rows.stream().limit(rowCount).map(Map.Entry::getValue).toList());
        assertThat(page.nextKey())
                .isEqualTo(rowCount < rows.size() ? rows.get(rowCount).getKey() : null);
    }

    /** Exports rows under a random prefix, and ingests them after a deletion or over what is there. */
    private void copyRows() {
        KeyRange range = createRange().intersect(createPrefixRange(random.nextInt(PREFIX_COUNT)));
        byte[] newPrefix = createPrefixRange(random.nextInt(PREFIX_COUNT)).start();
        int maxBytes = 1 + random.nextInt(2 << 20);
        List<TableExport> exports = new ArrayList<>();
        try (StoreSnapshot snapshot = store.openSnapshot(range)) {
            snapshot.exportTable(List.of(range), newPrefix.length, newPrefix, maxBytes, exports::add);
            binding.waitUntil(() -> !exports.isEmpty());
        }
        List<Map.Entry<byte[], byte[]>> rows =
                List.copyOf(selectRows(model, range).entrySet());
        int rowCount = countRowsWithin(rows, maxBytes);
        NavigableMap<byte[], byte[]> table = createMap();
        rows.subList(0, rowCount)
                .forEach(row -> table.put(
                        StoreSnapshot.replacePrefix(row.getKey(), newPrefix.length, newPrefix), row.getValue()));
        TableExport export = exports.get(0);
        assertThat(export.failed()).isFalse();
        assertThat(export.nextKey())
                .isEqualTo(rowCount < rows.size() ? rows.get(rowCount).getKey() : null);
        assertThat(export.rowByteCount())
                .isEqualTo(table.entrySet().stream()
                        .mapToLong(RandomStoreRun::getByteCount)
                        .sum());
        assertThat(export.table() == null).isEqualTo(table.isEmpty());
        if (export.table() != null) {
            deleteRange(
                    random.nextBoolean()
                            ? KeyRange.createClosed(table.firstKey(), table.lastKey())
                            : createPrefixRange(newPrefix[1]));
            store.ingestTable(LocalTransfer.receiveExport(store, export), null, succeeded -> {});
            ingestedTables.add(new IngestedTable(batchIndex + 1, table));
            model.putAll(table);
            recordVersions();
        }
    }

    private void commit() {
        write(BATCH_KEY, ByteBuffer.allocate(Integer.BYTES).putInt(++batchIndex).array());
        committedModels.put(batchIndex, new TreeMap<>(model));
        store.commit();
        assertThat(store.getUncommittedByteCount()).isZero();
    }

    private void flush() {
        commit();
        int index = batchIndex;
        store.flush(() -> {
            assertThat(index).as("flushes complete in order").isGreaterThan(durableBatchIndex);
            durableBatchIndex = index;
        });
        if (random.nextBoolean()) {
            binding.waitUntil(() -> durableBatchIndex == index);
        }
    }

    private NavigableMap<byte[], byte[]> scanRange(KeyRange range) {
        NavigableMap<byte[], byte[]> rows = createMap();
        store.scan(range.start(), range.end(), (key, value) -> {
            assertThat(rows.ceilingKey(key))
                    .as("an earlier key that is not smaller")
                    .isNull();
            rows.put(key, value);
            return true;
        });
        return rows;
    }

    private byte[] createKey() {
        return createKey(random.nextInt(PREFIX_COUNT), random.nextInt(POSITION_COUNT));
    }

    private static byte[] createKey(int prefix, int position) {
        return ByteBuffer.allocate(StoreSnapshot.TABLE_PREFIX_BYTES + Short.BYTES)
                .put(createPrefixRange(prefix).start())
                .putShort((short) (position << 6))
                .array();
    }

    private static KeyRange createPrefixRange(int prefix) {
        return new KeyRange(
                Arrays.copyOf(new byte[] {1, (byte) prefix}, StoreSnapshot.TABLE_PREFIX_BYTES),
                Arrays.copyOf(new byte[] {1, (byte) (prefix + 1)}, StoreSnapshot.TABLE_PREFIX_BYTES));
    }

    /** Returns a few keys, or any number across prefixes. */
    private KeyRange createRange() {
        int prefix = random.nextInt(PREFIX_COUNT);
        int position = random.nextInt(POSITION_COUNT - Long.SIZE);
        byte[] first = createKey(prefix, position);
        byte[] second = random.nextBoolean() ? createKey(prefix, position + random.nextInt(Long.SIZE)) : createKey();
        return Arrays.compareUnsigned(first, second) < 0 ? new KeyRange(first, second) : new KeyRange(second, first);
    }

    private byte[] createValue() {
        byte[] value =
                new byte[random.nextInt(50) == 0 ? 0 : random.nextInt(500) == 0 ? 70_000 : random.nextInt(2_000)];
        new SplittableRandom(random.nextLong()).nextBytes(value);
        return value;
    }

    private static int countRowsWithin(List<Map.Entry<byte[], byte[]>> rows, long maxBytes) {
        int rowCount = 0;
        for (long byteCount = 0; rowCount < rows.size() && byteCount < maxBytes; rowCount++) {
            byteCount += getByteCount(rows.get(rowCount));
        }
        return rowCount;
    }

    private static long getByteCount(Map.Entry<byte[], byte[]> row) {
        return (long) row.getKey().length + row.getValue().length;
    }

    private static NavigableMap<byte[], byte[]> selectRows(NavigableMap<byte[], byte[]> rows, KeyRange range) {
        return range.isEmpty() ? createMap() : new TreeMap<>(rows.subMap(range.start(), range.end()));
    }

    private static NavigableMap<byte[], byte[]> createMap() {
        return new TreeMap<>(Arrays::compareUnsigned);
    }

    private static void assertSameRows(NavigableMap<byte[], byte[]> actual, NavigableMap<byte[], byte[]> expected) {
        assertSameArrays(List.copyOf(actual.keySet()), List.copyOf(expected.keySet()));
        assertSameArrays(List.copyOf(actual.values()), List.copyOf(expected.values()));
    }

    private static void assertSameArrays(List<byte[]> actual, List<byte[]> expected) {
        int index = Arrays.mismatch(actual.toArray(byte[][]::new), expected.toArray(byte[][]::new), Arrays::compare);
        assertThat(index)
                .as("the first difference between %d actual and %d expected rows", actual.size(), expected.size())
                .isEqualTo(-1);
    }

    private record IngestedTable(int batchIndex, NavigableMap<byte[], byte[]> rows) {}

    private record OpenSnapshot(StoreSnapshot snapshot, KeyRange range, NavigableMap<byte[], byte[]> model) {}

    /** {@code versions} has, for each key, every value that it has had since the call. */
    private record PendingRead(List<byte[]> keys, List<List<byte[]>> versions) {}
}
