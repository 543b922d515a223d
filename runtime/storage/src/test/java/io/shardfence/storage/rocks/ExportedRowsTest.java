package io.shardfence.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.Limits;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.StorePage;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.storage.sst.TableEncoder;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** Rows at the limits of the table format pass through an export, and RocksDB reads them with the options of a real store. */
class ExportedRowsTest {
    private static final int SOURCE_ID = 0;
    private static final int EMPTY_TARGET_ID = 1;
    private static final int OCCUPIED_TARGET_ID = 2;
    private static final int BUFFER_BYTES = 64 << 10;

    @TempDir
    private Path directory;

    @SuppressWarnings("ImmutableEnumChecker")
    enum Shape {
        ONE_EMPTY_ROW(1, index -> new byte[0], index -> 0),
        ONE_LARGEST_ROW(1, index -> createSuffix(Limits.MAX_KEY_BYTES, index), index -> Limits.MAX_VALUE_BYTES),
        EMPTY_VALUES(20_000, index -> createSuffix(4, index), index -> 0),
        LARGEST_AND_EMPTY_VALUES(9, index -> createSuffix(4, index), index -> index % 2 * Limits.MAX_VALUE_BYTES),
        /** The separators cannot be shortened, so the index has many partitions. */
        LONG_SHARED_PREFIX(1_500, index -> createSuffix(Limits.MAX_KEY_BYTES, index), index -> 2_000),
        /** The lengths cross the sizes of varints and of the cursor's key buffer. */
        KEYS_THAT_EXTEND_EACH_OTHER(Limits.MAX_KEY_BYTES, byte[]::new, index -> 3_000),
        VALUES_NEAR_THE_BLOCK_SIZE(
                120, index -> createSuffix(4, index), index -> TableEncoder.DATA_BLOCK_BYTES - 80 + index),
        VALUES_NEAR_THE_BUFFER_SIZE(60, index -> createSuffix(4, index), index -> BUFFER_BYTES - 50 + index);

        private final int rowCount;
        private final IntFunction<byte[]> suffixFactory;
        private final IntUnaryOperator valueLengths;

        Shape(int rowCount, IntFunction<byte[]> suffixFactory, IntUnaryOperator valueLengths) {
            this.rowCount = rowCount;
            this.suffixFactory = suffixFactory;
            this.valueLengths = valueLengths;
        }

        /** A third of the values are compressible. */
        NavigableMap<byte[], byte[]> createRows(int storageId) {
            Random random = new Random(rowCount);
            NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
            for (int index = 0; index < rowCount; index++) {
                byte[] value = new byte[valueLengths.applyAsInt(index)];
                if (random.nextInt(3) > 0) {
                    random.nextBytes(value);
                }
                byte[] suffix = suffixFactory.apply(index);
                rows.put(StoreSnapshot.replacePrefix(suffix, 0, StoreDriver.createPrefix(storageId)), value);
            }
            return rows;
        }
    }

    @ParameterizedTest
    @EnumSource
    void rowsSurviveIngestionRestartAndCompaction(Shape shape) throws RocksDBException {
        try (StoreDriver driver = new StoreDriver(directory, SmallStores::open)) {
            shape.createRows(SOURCE_ID).forEach(driver::putRow);
            // A file that overlaps older rows stays above the last level, where lookups consult filters.
            shape.createRows(OCCUPIED_TARGET_ID).keySet().forEach(key -> driver.putRow(key, new byte[] {7}));
            driver.flush();
            driver.copyRows(getRange(SOURCE_ID), EMPTY_TARGET_ID);
            driver.copyRows(getRange(SOURCE_ID), OCCUPIED_TARGET_ID);
            driver.flush();
            checkTargets(driver, shape);
        }
        try (StoreDriver driver = new StoreDriver(directory, SmallStores::open)) {
            checkTargets(driver, shape);
            driver.compactAllLevels();
            checkTargets(driver, shape);
        }
    }

    private static void checkTargets(StoreDriver driver, Shape shape) throws RocksDBException {
        driver.store.getDatabase().rocks.verifyChecksum();
        for (int storageId : List.of(EMPTY_TARGET_ID, OCCUPIED_TARGET_ID)) {
            NavigableMap<byte[], byte[]> rows = shape.createRows(storageId);
            KeyRange range = getRange(storageId);
            try (StoreSnapshot snapshot = driver.store.openSnapshot(range)) {
                int limit = Integer.MAX_VALUE;
                checkPage(
                        driver.waitForResult(onPage -> snapshot.readPage(List.of(range), limit, limit, onPage)), rows);
                checkPage(
                        driver.waitForResult(onPage -> snapshot.readReversePage(range, limit, limit, onPage)),
                        rows.descendingMap());
            }
            checkLookups(driver, rows, range);
        }
    }

    private static void checkPage(StorePage page, Map<byte[], byte[]> rows) {
        assertThat(Arrays.deepEquals(page.keys().toArray(), rows.keySet().toArray()))
                .as("equal keys")
                .isTrue();
        assertThat(Arrays.deepEquals(page.values().toArray(), rows.values().toArray()))
                .as("equal values")
                .isTrue();
    }

    /** Looks up each key, its immediate successor, and a prefix of it, which may be a separator of the index. */
    private static void checkLookups(StoreDriver driver, NavigableMap<byte[], byte[]> rows, KeyRange range)
            throws RocksDBException {
        List<byte[]> probes = new ArrayList<>();
        for (byte[] key : rows.keySet()) {
            probes.addAll(List.of(key, Arrays.copyOf(key, key.length + 1), Arrays.copyOf(key, key.length - 1)));
        }
        try (RocksIterator iterator = driver.store.getDatabase().rocks.newIterator()) {
            for (byte[] probe : probes) {
                assertThat(Arrays.equals(driver.store.getDatabase().rocks.get(probe), rows.get(probe)))
                        .as("equal value")
                        .isTrue();
                iterator.seek(probe);
                assertThat(findKey(iterator, range)).isEqualTo(rows.ceilingKey(probe));
                iterator.seekForPrev(probe);
                assertThat(findKey(iterator, range)).isEqualTo(rows.floorKey(probe));
            }
        }
    }

    private static byte @Nullable [] findKey(RocksIterator iterator, KeyRange range) throws RocksDBException {
        iterator.status();
        return iterator.isValid() && range.contains(iterator.key()) ? iterator.key() : null;
    }

    private static KeyRange getRange(int storageId) {
        return new KeyRange(StoreDriver.createPrefix(storageId), StoreDriver.createKey(storageId, -1));
    }

    private static byte[] createSuffix(int byteCount, int index) {
        return ByteBuffer.allocate(byteCount)
                .putInt(byteCount - Integer.BYTES, 3 * index)
                .array();
    }
}
