package io.shardfence.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.StorePage;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.storage.rocks.view.PreservedRows;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** A snapshot keeps exactly its own rows, however long it stays open. */
class LongReaderTest {
    private static final int ROW_COUNT = 6_000;
    private static final long LOADED_BYTES = ROW_COUNT * 1_040L;
    private static final KeyRange READ_RANGE = StoreDriver.createRange(0, 0, 2 * ROW_COUNT);

    private final AtomicLong freeBytes = new AtomicLong(SmallStores.CAPACITY_BYTES);

    @TempDir
    private Path directory;

    private StoreDriver driver;

    @BeforeEach
    void loadRows() {
        openStore();
        driver.loadRows(0, ROW_COUNT);
        driver.loadRows(1, ROW_COUNT);
        driver.compactAllLevels();
    }

    @AfterEach
    void closeStore() {
        driver.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rowsOfAnotherRangeAreReclaimedWhileASnapshotIsOpen(boolean overwrites) {
        Reader reader = openReader(READ_RANGE);
        for (int row = 0; row < ROW_COUNT; row++) {
            if (overwrites) {
                driver.store.put(StoreDriver.createKey(1, row), new byte[1]);
            } else {
                driver.store.delete(StoreDriver.createKey(1, row));
            }
        }
        shrinkReadRows(100);
        driver.pollUntil(() -> driver.sumTableBytes() < 1.1 * LOADED_BYTES);
        assertUnchanged(reader);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void renewedSnapshotsShowNoneOfTheLaterChanges(long seed) {
        Random random = new Random(seed);
        List<Reader> readers = new ArrayList<>();
        for (int round = 0; round < 15; round++) {
            applyRandomChanges(random);
            readers.add(openReader(round == 0 ? READ_RANGE : drawRange(random, 0, ROW_COUNT)));
            applyRandomChanges(random);
            waitForRenewal();
            readers.forEach(this::assertUnchanged);
            if (readers.size() > 3) {
                readers.remove(1 + random.nextInt(3)).snapshot().close();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void moreChangedKeysThanFitInMemoryArePreservedUntilTheSnapshotEnds(boolean crashes) {
        Reader reader = openReader(READ_RANGE);
        shrinkReadRows(ROW_COUNT);
        waitForRenewal();
        driver.flush();
        driver.compactAllLevels();
        assertUnchanged(reader);
        if (crashes) {
            driver.close();
            openStore();
        } else {
            reader.snapshot().close();
        }
        driver.pollUntil(() -> driver.sumTableBytes() < 1.1 * LOADED_BYTES);
    }

    @Test
    void rowsThatDoNotFitOnTheDiskTwiceAreNotCopied() {
        freeBytes.set(driver.store.getDiskUsage().reserveBytes() + LOADED_BYTES / 2);
        driver.pollUntil(() -> driver.store.getDiskUsage().freeBytes() == freeBytes.get());
        long openSequence = driver.store.getDatabase().rocks.getLatestSequenceNumber();
        Reader reader = openReader(READ_RANGE);
        shrinkReadRows(ROW_COUNT);
        // Views are renewed in order, so this one's preserved row shows that the first has had its turn.
        openReader(StoreDriver.createRange(1, 0, 1));
        byte[] laterKey = StoreDriver.createKey(1, 0);
        driver.store.delete(laterKey);
        driver.store.commit();
        driver.pollUntil(() -> isLastPreservedKey(laterKey));

        assertThat(getOldestSnapshotSequence()).isEqualTo(openSequence);
        assertThat(driver.store.getDatabase().estimateStoredBytes(PreservedRows.getRangeThrough(Long.MAX_VALUE)))
                .isLessThan(LOADED_BYTES / 4);
        assertUnchanged(reader);
    }

    private boolean isLastPreservedKey(byte[] key) {
        try (RocksIterator iterator = driver.store.getDatabase().rocks.newIterator()) {
            iterator.seekToLast();
            byte[] lastKey = iterator.key();
            return Arrays.equals(lastKey, lastKey.length - key.length, lastKey.length, key, 0, key.length);
        }
    }

    private void openStore() {
        driver = new StoreDriver(directory, (path, executor) -> SmallStores.open(path, executor, freeBytes::get));
    }

    private void shrinkReadRows(int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            driver.store.put(StoreDriver.createKey(0, row), new byte[0]);
        }
        driver.store.commit();
    }

    private void applyRandomChanges(Random random) {
        for (int index = 0; index < 200; index++) {
            byte[] key = StoreDriver.createKey(0, random.nextInt(ROW_COUNT + 500));
            int kind = random.nextInt(200);
            if (kind < 130) {
                byte[] value = new byte[random.nextInt(3)];
                random.nextBytes(value);
                driver.store.put(key, value);
            } else if (kind < 195) {
                driver.store.delete(key);
            } else if (kind < 197) {
                driver.deleteRange(drawRange(random, 0, 400));
            } else if (kind < 199) {
                driver.store.commit();
            } else {
                int firstRow = random.nextInt(ROW_COUNT - 200);
                driver.deleteRange(StoreDriver.createRange(0, firstRow, firstRow + 200));
                driver.copyRows(StoreDriver.createRange(1, firstRow, firstRow + 200), 0);
            }
        }
    }

    private static KeyRange drawRange(Random random, int storageId, int maxRowCount) {
        long firstRow = random.nextInt(ROW_COUNT);
        return StoreDriver.createRange(storageId, firstRow, firstRow + 1 + random.nextInt(maxRowCount));
    }

    private void waitForRenewal() {
        driver.flush();
        long sequence = driver.store.getDatabase().rocks.getLatestSequenceNumber();
        driver.pollUntil(() -> getOldestSnapshotSequence() >= sequence);
    }

    private long getOldestSnapshotSequence() {
        try {
            return driver.store.getDatabase().rocks.getLongProperty("rocksdb.oldest-snapshot-sequence");
        } catch (RocksDBException e) {
            throw new AssertionError(e);
        }
    }

    private Reader openReader(KeyRange range) {
        Reader reader = new Reader(driver.store.openSnapshot(range), range, new ArrayList<>(), new ArrayList<>());
        driver.store.scan(
                range.start(),
                range.end(),
                (key, value) -> reader.expectedKeys().add(key)
                        && reader.expectedValues().add(value));
        return reader;
    }

    private void assertUnchanged(Reader reader) {
        StorePage page = driver.waitForResult(onPage ->
                reader.snapshot().readPage(List.of(reader.range()), Integer.MAX_VALUE, Integer.MAX_VALUE, onPage));
        assertThat(page.keys().toArray()).isEqualTo(reader.expectedKeys().toArray());
        assertThat(page.values().toArray()).isEqualTo(reader.expectedValues().toArray());
    }

    private record Reader(
            StoreSnapshot snapshot, KeyRange range, List<byte[]> expectedKeys, List<byte[]> expectedValues) {}
}
