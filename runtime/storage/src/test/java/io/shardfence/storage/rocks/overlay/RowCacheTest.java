package io.shardfence.storage.rocks.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.KeyValueStore.FailureRecord;
import io.shardfence.storage.rocks.SmallStores;
import io.shardfence.storage.rocks.StoreDriver;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RowCacheTest {
    private static final byte[] VALUE = new byte[200];

    private RowCache cache = new RowCache(1 << 20, 1);

    @TempDir
    private Path directory;

    /** Each read ends some steps after it began, with the value from its beginning. */
    @ParameterizedTest
    @CsvSource({"1, 20, 100", "2, 5000, 600", "3, 200, 40000", "4, 10000, 10"})
    void hitIsAlwaysTheCurrentValue(long seed, int keyCount, int maxValueBytes) {
        Random random = new Random(seed);
        TreeMap<Integer, byte[]> model = new TreeMap<>();
        ArrayDeque<Runnable> runningReads = new ArrayDeque<>();
        int hitCount = 0;
        for (int step = 0; step < 100_000; step++) {
            int row = random.nextInt(1 + random.nextInt(keyCount));
            int action = random.nextInt(100);
            if (action < 20) {
                byte[] value = action < 3 ? null : new byte[random.nextInt(maxValueBytes)];
                if (value != null) {
                    random.nextBytes(value);
                }
                model.put(row, value);
                cache.invalidateKey(cache.hashKey(createKey(row)));
            } else if (action < 22) {
                int endRow = row + 1 + random.nextInt(5);
                model.subMap(row, endRow).clear();
                cache.invalidateRange(new KeyRange(createKey(row), createKey(endRow)));
            } else if (action < 60 && !runningReads.isEmpty()) {
                runningReads.remove().run();
            } else {
                byte[] expected = model.get(row);
                byte[] value = cache.getValue(createKey(row));
                long changeCount = cache.getChangeCount();
                if (value == RowCache.MISS) {
                    runningReads.add(() -> cache.addValue(createKey(row), expected, changeCount));
                } else {
                    assertThat(value).isEqualTo(expected);
                    hitCount++;
                }
            }
        }
        assertThat(hitCount).isGreaterThan(1_000);
    }

    /** A value begins with its row's version. The ring wraps hundreds of times. */
    @Test
    void otherThreadsPeekNoTornOrInvalidatedValue() {
        int rowCount = 300;
        cache = new RowCache(0, 1);
        AtomicIntegerArray versions = new AtomicIntegerArray(rowCount);
        AtomicBoolean isFinished = new AtomicBoolean();
        LongAdder hitCount = new LongAdder();
        List<CompletableFuture<Void>> readers = IntStream.range(0, 2)
                .mapToObj(seed -> CompletableFuture.runAsync(
                        () -> {
                            Random random = new Random(seed);
                            while (!isFinished.get()) {
                                int row = random.nextInt(rowCount);
                                int minVersion = versions.get(row);
                                byte[] value = cache.peekValue(createKey(row));
                                if (value != RowCache.MISS) {
                                    int version = ByteBuffer.wrap(value).getInt();
                                    assertThat(version).isGreaterThanOrEqualTo(minVersion);
                                    assertThat(value).isEqualTo(createValue(row, version));
                                    hitCount.increment();
                                }
                            }
                        },
                        task -> new Thread(task).start()))
                .toList();

        Random random = new Random(2);
        for (int step = 0;
                (step < 300_000 || hitCount.sum() < 10_000) && readers.stream().noneMatch(CompletableFuture::isDone);
                step++) {
            int row = random.nextInt(rowCount);
            int action = random.nextInt(4);
            if (action == 0) {
                cache.invalidateKey(cache.hashKey(createKey(row)));
                versions.incrementAndGet(row);
            } else if (action == 1) {
                cache.invalidateRange(new KeyRange(createKey(row), createKey(row + 1)));
                versions.incrementAndGet(row);
            } else {
                cache.addValue(createKey(row), createValue(row, versions.get(row)), cache.getChangeCount());
            }
        }
        isFinished.set(true);
        readers.forEach(CompletableFuture::join);
    }

    private static byte[] createValue(int row, int version) {
        byte[] value = new byte[Integer.BYTES + 10 * row];
        Arrays.fill(value, (byte) (row + version));
        return ByteBuffer.wrap(value).putInt(version).array();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
    void keyThatIsReadOftenOutlivesAScanOfTenTimesTheCapacity(long hashSeed) {
        cache = new RowCache(1 << 20, hashSeed);
        addRow(0);
        addRow(1);

        for (int row = 2; row < 50_000; row++) {
            addRow(row);
            if (row % 100 == 0) {
                assertThat(cache.getValue(createKey(0))).isEqualTo(VALUE);
            }
        }

        assertThat(cache.getValue(createKey(1))).isSameAs(RowCache.MISS);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, RowCache.MAX_CHANGED_RANGE_COUNT + 1})
    void changedRangeStaysInvalidAndEvictsOtherKeysOnlyBeyondTheLimit(int rangeCount) {
        addRow(0);
        addRow(1);

        IntStream.rangeClosed(1, rangeCount)
                .forEach(row -> cache.invalidateRange(new KeyRange(createKey(row), createKey(row + 1))));

        assertThat(cache.getValue(createKey(1))).isSameAs(RowCache.MISS);
        assertThat(cache.getValue(createKey(0))).isEqualTo(rangeCount == 1 ? VALUE : RowCache.MISS);
    }

    @Test
    void recordWithAFlippedBitIsAMiss() throws ReflectiveOperationException {
        Field pagesField = RowCache.class.getDeclaredField("pages");
        pagesField.setAccessible(true);
        for (int offset = 16; offset < 16 + 12 + Integer.BYTES + VALUE.length; offset++) {
            RowCache damagedCache = new RowCache(0, 1);
            damagedCache.addValue(createKey(0), VALUE, 0);
            ByteBuffer page = ((ByteBuffer[]) pagesField.get(damagedCache))[0];

            page.put(offset, (byte) (page.get(offset) ^ 1 << offset % Byte.SIZE));

            assertThat(damagedCache.getValue(createKey(0))).isSameAs(RowCache.MISS);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cachedRowsFollowAnIngestionOrItsFailure(boolean fails) throws Exception {
        byte[] failureKey = StoreDriver.createKey(2, 0);
        List<byte[]> keys = List.of(StoreDriver.createKey(1, 7), failureKey);
        try (StoreDriver driver = new StoreDriver(directory, SmallStores::open)) {
            driver.loadRows(0, 500);
            long tableId = driver.transferRows(StoreDriver.createRange(0, 0, 500), 1);
            assertThat(readValues(driver, keys)).containsExactly(null, null);
            if (fails) {
                Files.delete(driver.store.getTableFiles().getPath(tableId));
            }

            driver.store.ingestTable(tableId, new FailureRecord(failureKey, VALUE), succeeded -> {});

            byte[] expectedRow = fails ? null : StoreDriver.createValue(7);
            assertThat(readValues(driver, keys).get(0)).isEqualTo(expectedRow);
            driver.flush();
            assertThat(readValues(driver, keys)).containsExactly(expectedRow, fails ? VALUE : null);
        }
    }

    @Test
    void secondReadOfManyKeysNeedsNoReaderThread() {
        List<byte[]> keys = IntStream.range(0, 100)
                .mapToObj(row -> StoreDriver.createKey(0, row))
                .toList();
        try (StoreDriver driver = new StoreDriver(directory, SmallStores::open)) {
            driver.loadRows(0, keys.size());
            driver.flush();
            List<byte[]> expected = readValues(driver, keys);
            List<byte[]> values = new ArrayList<>();

            driver.store.read(keys, Long.MAX_VALUE, values::addAll);

            assertThat(values).containsExactlyElementsOf(expected).doesNotContainNull();
        }
    }

    private static List<byte[]> readValues(StoreDriver driver, List<byte[]> keys) {
        List<byte[]> values = new ArrayList<>();
        driver.store.read(keys, Long.MAX_VALUE, values::addAll);
        driver.tasks.waitUntil(() -> !values.isEmpty());
        return values;
    }

    private void addRow(int row) {
        cache.addValue(createKey(row), VALUE, cache.getChangeCount());
    }

    private static byte[] createKey(int row) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(row).array();
    }
}
