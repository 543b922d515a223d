package io.shardfence.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.StorePage;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.storage.rocks.database.StoreSizes;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpaceReclamationTest {
    private static final int ROW_COUNT = 12_000;
    private static final long ROW_BYTES = 1_000;
    /** With keys and indexes. */
    private static final long LOADED_BYTES = ROW_COUNT * (ROW_BYTES + 40);

    private static final KeyRange ALL_ROWS = StoreDriver.createRange(0, 0, ROW_COUNT);
    private static final KeyRange CHUNK = StoreDriver.createRange(0, 4_100, 7_100);
    private static final int CHUNK_ROW_COUNT = 3_000;

    @TempDir
    private Path directory;

    private StoreDriver driver;

    @BeforeEach
    void loadRows() {
        driver = new StoreDriver(directory, SmallStores::open);
        for (int row = 0; row < ROW_COUNT; row += 1_000) {
            driver.ingestRows(0, row, row + 1_000);
        }
        driver.flush();
    }

    @AfterEach
    void closeStore() {
        driver.close();
    }

    @Test
    void chunkWithinALargerRangeComesBackWithoutAFlush() {
        driver.deleteRange(CHUNK);
        driver.store.commit();

        waitForReclaimedRows(CHUNK_ROW_COUNT);

        assertThat(driver.countRows(ALL_ROWS)).isEqualTo(ROW_COUNT - CHUNK_ROW_COUNT);
    }

    @Test
    void manyTinyRangesComeBack() {
        for (int row = 0; row < ROW_COUNT; row += 20) {
            driver.deleteRange(StoreDriver.createRange(0, row, row + 10));
        }
        driver.store.commit();

        waitForReclaimedRows(ROW_COUNT / 2);

        assertThat(driver.countRows(ALL_ROWS)).isEqualTo(ROW_COUNT / 2);
    }

    @Test
    void olderSnapshotKeepsItsRowsWhileOtherRangesAreUnlinked() {
        try (StoreSnapshot snapshot = driver.store.openSnapshot(CHUNK)) {
            driver.deleteRange(CHUNK);
            driver.store.commit();
            driver.deleteRange(StoreDriver.createRange(0, 0, 4_000));
            driver.store.commit();
            waitForReclaimedRows(2_000);

            StorePage page = driver.waitForResult(
                    onPage -> snapshot.readPage(List.of(CHUNK), ROW_COUNT, Integer.MAX_VALUE, onPage));
            assertThat(page.keys()).hasSize(CHUNK_ROW_COUNT);
        }
        waitForReclaimedRows(4_000 + CHUNK_ROW_COUNT);
    }

    @Test
    void noReadFindsADeletedRowThatASnapshotKeepsOnTheDisk() {
        byte[] key = StoreDriver.createKey(0, 5_000);
        assertThat(driver.readValue(key)).isNotNull();
        driver.store.openSnapshot(ALL_ROWS);

        driver.deleteRange(CHUNK);
        driver.flush();

        assertThat(driver.store.get(key)).isNull();
        assertThat(driver.readValue(key)).isNull();
        assertThat(driver.countRows(CHUNK)).isZero();
        assertThat(driver.exportRows(CHUNK, 1).table()).isNull();
        // After so many cached rows a reader thread gets the last key, and reads only whether it exists.
        List<byte[]> keys = Stream.concat(Stream.generate(ALL_ROWS::start).limit(5_000), Stream.of(key))
                .toList();
        assertThat(driver.readValue(ALL_ROWS.start())).isNotNull();
        List<byte[]> values = driver.waitForResult(onValues -> driver.store.read(keys, 0, onValues));
        assertThat(values).last().isNull();
    }

    @Test
    void deletionThatASnapshotDelayedComesBackAfterACrash() {
        driver.store.openSnapshot(ALL_ROWS);
        driver.deleteRange(CHUNK);
        driver.flush();
        assertThat(driver.sumTableBytes()).isGreaterThan(ROW_COUNT * ROW_BYTES);

        restart();

        waitForReclaimedRows(CHUNK_ROW_COUNT);
    }

    @Test
    void laterWritesAndIngestionsInADeletedRangeSurvive() {
        long tableId = driver.transferRows(StoreDriver.createRange(0, 1_000, 2_000), 0);
        StoreSnapshot snapshot = driver.store.openSnapshot(ALL_ROWS);
        driver.deleteRange(ALL_ROWS);
        driver.store.ingestTable(tableId, null, succeeded -> {});
        driver.store.put(StoreDriver.createKey(0, 9_000), StoreDriver.createValue(9_000));
        // Pushes the later writes out of level 0, where nothing is unlinked.
        driver.loadRows(1, 8_000);
        driver.deleteRange(StoreDriver.createRange(1, 0, 8_000));
        driver.flush();
        restart();
        snapshot.close();

        waitForReclaimedRows(ROW_COUNT - 1_001);

        assertThat(driver.countRows(ALL_ROWS)).isEqualTo(1_001);
    }

    @Test
    void unlinkingTheFileOfTheTombstoneExposesNoRow() {
        KeyRange deleted = new KeyRange(CHUNK.start(), StoreDriver.createKey(1, 10));
        driver.store.put(StoreDriver.createKey(0, 6_000), new byte[1]);
        driver.store.put(StoreDriver.createKey(1, 5), new byte[1]);
        driver.store.commit();
        // The snapshot keeps both rows, so the compaction of level 0 splits the tombstone between their table prefixes.
        try (StoreSnapshot unused = driver.store.openSnapshot(deleted)) {
            driver.deleteRange(deleted);
            driver.loadRows(2, ROW_COUNT);
        }

        driver.pollUntil(() -> driver.sumTableBytes() <= 2 * LOADED_BYTES - 6_500 * ROW_BYTES);

        assertThat(driver.countRows(ALL_ROWS)).isEqualTo(4_100);
    }

    @Test
    void uncommittedDeletionUnlinksNothing() {
        driver.deleteRange(StoreDriver.createRange(0, 0, 4_000));
        driver.store.commit();
        driver.deleteRange(CHUNK);
        driver.store.openSnapshot(new KeyRange(new byte[0], new byte[0])).close();
        waitForReclaimedRows(4_000);

        restart();

        assertThat(driver.countRows(CHUNK)).isEqualTo(CHUNK_ROW_COUNT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletedOrShrunkRowsComeBackOnAnEmptyDisk(boolean overwrites) {
        shrinkThreeQuarters(overwrites);

        waitForReclaimedRows(ROW_COUNT * 3 / 4);

        assertThat(driver.countRows(ALL_ROWS)).isEqualTo(overwrites ? ROW_COUNT : ROW_COUNT / 4);
    }

    @Test
    void fewLargeRowsAmongManySmallOnesComeBackAfterARestart() {
        Random random = new Random(1);
        for (int row = 0; row < 20_000; row++) {
            byte[] value = new byte[row % 500 == 0 ? 200_000 : 10];
            random.nextBytes(value);
            driver.putRow(StoreDriver.createKey(1, row), value);
        }
        driver.flush();
        driver.store.openSnapshot(StoreDriver.createRange(1, 0, 20_000));
        for (int row = 0; row < 20_000; row += 500) {
            driver.store.delete(StoreDriver.createKey(1, row));
        }
        driver.flush();

        restart();

        driver.pollUntil(() -> driver.sumTableBytes() <= LOADED_BYTES + 1_500_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void versionsThatReachedTheLastLevelUnderASnapshotComeBackOnceItCloses(boolean overwrites) {
        try (StoreSnapshot snapshot = driver.store.openSnapshot(ALL_ROWS)) {
            shrinkThreeQuarters(overwrites);
            driver.flush();
            driver.compactAllLevels();
            assertThat(driver.sumTableBytes()).isGreaterThan(ROW_COUNT * ROW_BYTES);
            // That sum includes the compaction's inputs until they are unlinked, so it does not prove that the versions
            // are live.
            StorePage page = driver.waitForResult(
                    onPage -> snapshot.readPage(List.of(ALL_ROWS), ROW_COUNT, Integer.MAX_VALUE, onPage));
            assertThat(page.values().stream()
                            .filter(value -> value.length == ROW_BYTES)
                            .count())
                    .isEqualTo(ROW_COUNT);
        }

        waitForReclaimedRows(ROW_COUNT * 3 / 4);
    }

    @Test
    void snapshotOfAnotherRangeDoesNotPinChunksThatShareTheirFiles() {
        KeyRange pinnedRows = StoreDriver.createRange(0, 0, 1_550);
        try (StoreSnapshot snapshot = driver.store.openSnapshot(pinnedRows)) {
            for (int row = 1_550; row < 11_000; row += 1_000) {
                driver.deleteRange(StoreDriver.createRange(0, row, row + 900));
            }
            driver.store.commit();

            waitForReclaimedRows(10 * 900);

            StorePage page = driver.waitForResult(
                    onPage -> snapshot.readPage(List.of(pinnedRows), ROW_COUNT, Integer.MAX_VALUE, onPage));
            assertThat(page.keys()).hasSize(1_550);
        }
    }

    @Test
    void moreRangesThanTheStoreTracksComeBackAfterALongSnapshot() {
        int rangeCount = 3_000;
        int rowCount = rangeCount * 131;
        Random random = new Random(1);
        for (int row = 0; row < rowCount; row++) {
            byte[] value = new byte[16];
            random.nextBytes(value);
            driver.putRow(StoreDriver.createKey(1, row), value);
        }
        driver.flush();
        try (StoreSnapshot unused = driver.store.openSnapshot(StoreDriver.createRange(1, 0, rowCount))) {
            for (int row = 0; row < rowCount; row += 131) {
                driver.deleteRange(StoreDriver.createRange(1, row, row + 130));
            }
            driver.flush();
            driver.compactAllLevels();
        }

        // A row takes about 32 bytes.
        driver.pollUntil(() -> driver.sumTableBytes() <= LOADED_BYTES + rowCount * 3L);

        assertThat(driver.countRows(StoreDriver.createRange(1, 0, rowCount))).isEqualTo(rangeCount);
    }

    @Test
    void moreWritesToADeletedRangeThanTheStoreTracksRestoreNoOtherRow() {
        driver.store.openSnapshot(ALL_ROWS);
        driver.deleteRange(ALL_ROWS);
        for (int row = 0; row < ROW_COUNT; row += 4) {
            driver.store.put(StoreDriver.createKey(0, row), new byte[1]);
        }
        driver.flush();

        restart();

        assertThat(driver.countRows(ALL_ROWS)).isEqualTo(ROW_COUNT / 4);
        waitForReclaimedRows(ROW_COUNT);
        assertThat(driver.countRows(ALL_ROWS)).isEqualTo(ROW_COUNT / 4);
    }

    @Test
    void nearlyFullDiskRecoversAfterPointDeletions() {
        driver.close();
        long otherBytes = SmallStores.CAPACITY_BYTES - ROW_COUNT * ROW_BYTES - (2 << 20);
        driver = new StoreDriver(
                directory,
                (path, executor) -> SmallStores.open(
                        path,
                        executor,
                        () -> SmallStores.CAPACITY_BYTES
                                - otherBytes
                                - StoreDriver.listTableFiles(path).stream()
                                        .mapToLong(File::length)
                                        .sum()));
        assertThat(driver.store.isDiskNearlyFull()).isTrue();
        assertThat(driver.store.isCongested()).isFalse();

        for (int row = 0; row < ROW_COUNT; row += 3) {
            driver.store.delete(StoreDriver.createKey(0, row));
        }
        driver.store.commit();

        waitForReclaimedRows(ROW_COUNT / 3);
        driver.pollUntil(() -> !driver.store.isDiskNearlyFull());
    }

    @Test
    void nearlyFullDiskStaysSoUntilALeadersExportsWouldFit() {
        driver.close();
        AtomicLong freeBytes = new AtomicLong();
        driver = new StoreDriver(directory, (path, executor) -> SmallStores.open(path, executor, freeBytes::get));
        long reserveBytes = driver.store.getDiskUsage().reserveBytes();

        freeBytes.set(reserveBytes + 1);
        driver.pollUntil(() -> driver.store.getDiskUsage().freeBytes() == reserveBytes + 1);
        freeBytes.set(reserveBytes + 2);
        driver.pollUntil(() -> driver.store.getDiskUsage().freeBytes() == reserveBytes + 2);
        assertThat(driver.store.isDiskNearlyFull()).isTrue();

        freeBytes.set(2 * reserveBytes);
        driver.pollUntil(() -> !driver.store.isDiskNearlyFull());
    }

    @Test
    void reserveHoldsTheQueuedWritesAndACompactionOfLevel0OnAnyDisk() {
        for (long capacityBytes = 1L << 30; capacityBytes <= 1L << 44; capacityBytes *= 2) {
            StoreSizes sizes = new StoreSizes(4L << 30, capacityBytes);

            assertThat(sizes.getMaxLevel0CompactionBytes(0) + sizes.getOverlayBytes() + 2 * sizes.getMemtableBytes())
                    .isLessThan(sizes.getReserveBytes(capacityBytes * 8 / 10));
        }
    }

    private void shrinkThreeQuarters(boolean overwrites) {
        for (int row = 0; row < ROW_COUNT; row++) {
            if (row % 4 != 0 && overwrites) {
                driver.store.put(StoreDriver.createKey(0, row), new byte[1]);
            } else if (row % 4 != 0) {
                driver.store.delete(StoreDriver.createKey(0, row));
            }
        }
        driver.store.commit();
    }

    private void restart() {
        driver.close();
        driver = new StoreDriver(directory, SmallStores::open);
    }

    private void waitForReclaimedRows(long rowCount) {
        driver.pollUntil(() -> driver.sumTableBytes() <= LOADED_BYTES - 0.9 * rowCount * ROW_BYTES);
    }
}
