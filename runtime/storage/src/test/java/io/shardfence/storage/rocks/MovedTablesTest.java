package io.shardfence.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.StorePage;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.wire.TableFile;
import io.shardfence.storage.LocalTransfer;
import io.shardfence.storage.rocks.database.LiveTable;
import io.shardfence.storage.rocks.database.StateDatabase;
import io.shardfence.storage.rocks.reclaim.SmallFileMerger;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Range;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;

/** What moves cost a store in files and in rewritten bytes. */
class MovedTablesTest {
    private static final int FILE_ROW_COUNT = 1_000;
    private static final int COPY = StoreDriver.getCopyStorageId(0);

    @TempDir
    private Path directory;

    /** No merge may precede the last copy: the few files that would follow it are tolerated, and never merged. */
    @Test
    void manySmallCopiesEndInAboutAsManyFilesAsTheirBytesFill() {
        int copyCount = 160;
        long copyRowCount = 50;
        try (StoreDriver driver = openWithEndlessMoves(() -> SmallStores.CAPACITY_BYTES)) {
            for (int copyId = 0; copyId < copyCount; copyId++) {
                driver.ingestRows(StoreDriver.getCopyStorageId(copyId), 0, copyRowCount);
            }
            driver.flush();
        }

        try (StoreDriver driver = new StoreDriver(directory, SmallStores::open)) {
            driver.pollUntil(() -> driver.listTableFiles().size() <= 1.5 * copyCount * copyRowCount / FILE_ROW_COUNT);

            KeyRange allCopies = new KeyRange(
                    StoreDriver.createPrefix(COPY), StoreDriver.createPrefix(StoreDriver.getCopyStorageId(copyCount)));
            assertThat(driver.countRows(allCopies)).isEqualTo(copyCount * copyRowCount);
        }
    }

    @Test
    void filesOfHalfTheFullSizeAreNotMergedButSmallerOnesAre() {
        List<LiveTable> tables = Collections.nCopies(
                100,
                new LiveTable(
                        Path.of("1.sst"), StateDatabase.LAST_LEVEL, StoreDriver.createRange(COPY, 0, 1), 1_000, 0, 0));

        assertThat(SmallFileMerger.planMerges(tables, 2_000)).isEmpty();
        assertThat(SmallFileMerger.planMerges(tables, 4_000)).isNotEmpty();
    }

    @Test
    void smallCopiesKeepFewFilesOpenBeforeTheyAreMerged() throws IOException {
        int copyCount = 160;
        try (StoreDriver driver = new StoreDriver(
                directory,
                (path, executor) ->
                        SmallStores.openWithEndlessMoves(path, executor, () -> SmallStores.CAPACITY_BYTES))) {
            for (int copyId = 0; copyId < copyCount; copyId++) {
                driver.ingestRows(StoreDriver.getCopyStorageId(copyId), 0, 50);
                assertThat(countOpenTableFiles()).isLessThan(copyCount / 2);
            }
            driver.pollUntil(() -> driver.listTableFiles().size() >= copyCount);

            assertThat(countOpenTableFiles()).isPositive().isLessThan(copyCount / 2);
        }
    }

    /** Omits the received files in a subdirectory, which a shard deletes after their ingestion but the driver keeps. */
    private long countOpenTableFiles() throws IOException {
        File stateDirectory = directory.resolve("state").toFile().getCanonicalFile();
        long count = 0;
        for (File descriptor : new File("/proc/self/fd").listFiles()) {
            File file = descriptor.getCanonicalFile();
            count += stateDirectory.equals(file.getParentFile())
                            && file.getName().endsWith(".sst")
                    ? 1
                    : 0;
        }
        return count;
    }

    @Test
    void abortedCopyIsUnlinkedAndNoFileIsRewritten() {
        try (StoreDriver driver = new StoreDriver(directory, SmallStores::open)) {
            driver.loadRows(0, 2 * FILE_ROW_COUNT);
            List<File> ownedFiles = driver.listTableFiles();
            long ownedBytes = driver.sumTableBytes();
            KeyRange copy = ingestFiles(driver, 8);
            long writtenBytes = driver.getBackgroundByteCount();

            driver.deleteRange(copy);
            driver.flush();

            driver.pollUntil(() -> driver.sumTableBytes() < ownedBytes + 10_000);
            assertThat(driver.getBackgroundByteCount()).isLessThan(writtenBytes + 10_000);
            assertThat(driver.listTableFiles()).containsAll(ownedFiles);
            assertThat(driver.countRows(copy)).isZero();
        }
    }

    @Test
    void filesThatAReadHeldDuringTheirDeletionAreUnlinkedWithoutAnotherFlush() {
        try (StoreDriver driver = new StoreDriver(directory, SmallStores::open);
                Slice start = new Slice(StoreDriver.createKey(COPY, 100));
                Slice end = new Slice(StoreDriver.createKey(COPY, 200))) {
            List<Range> ranges = Collections.nCopies(10_000, new Range(start, end));
            for (int round = 0; round < 6; round++) {
                KeyRange copy = ingestFiles(driver, 1);
                driver.deleteRange(copy);
                driver.store.commit();
                driver.pollUntil(() -> {
                    // A long estimate holds the list of live files.
                    driver.store.getDatabase().rocks.getApproximateSizes(ranges, SizeApproximationFlag.INCLUDE_FILES);
                    return driver.sumTableBytes() < 100_000;
                });
            }
        }
    }

    /** Such a store's sequence number is 0. See journal/bugs/snapshot-at-sequence-0.md. */
    @Test
    void snapshotOfAStoreWithOnlyIngestedRowsKeepsTheRowsThatAreDeletedLater() {
        try (StoreDriver source = new StoreDriver(directory.resolve("source"), SmallStores::open);
                StoreDriver driver =
                        new StoreDriver(directory.resolve("target"), SmallStores::openWithoutReclamation)) {
            source.loadRows(COPY, FILE_ROW_COUNT);
            KeyRange range = StoreDriver.createRange(COPY, 0, FILE_ROW_COUNT);
            TableFile table = source.exportRows(range, COPY).table();
            LocalTransfer.copyExport(source.store.getTableFiles(), driver.store.getTableFiles(), table);
            driver.store.ingestTable(table.getId(), null, succeeded -> {});
            driver.flush();
            assertThat(driver.store.getDatabase().rocks.getLatestSequenceNumber())
                    .isZero();

            try (StoreSnapshot snapshot = driver.store.openSnapshot(range)) {
                driver.store.delete(StoreDriver.createKey(COPY, 1));
                driver.flush();
                driver.compactAllLevels();

                StorePage page = driver.waitForResult(
                        onPage -> snapshot.readPage(List.of(range), FILE_ROW_COUNT, Integer.MAX_VALUE, onPage));
                assertThat(page.keys().size()).isEqualTo(FILE_ROW_COUNT);
            }
        }
    }

    @Test
    void filesOfMovedRowsStayWhileMovesRunUntilTheirSpaceIsNeeded() {
        AtomicLong freeBytes = new AtomicLong(SmallStores.CAPACITY_BYTES);
        try (StoreDriver driver = openWithEndlessMoves(freeBytes::get)) {
            KeyRange chunk = ingestFiles(driver, 2);
            List<File> files = driver.listTableFiles();
            driver.pollUntil(() -> driver.store.getDiskUsage().liveTableBytes() > 2_000_000);

            driver.deleteRange(chunk);
            driver.flush();

            driver.pollUntil(() -> driver.store.getDiskUsage().liveTableBytes() < 10_000);
            assertThat(driver.listTableFiles()).containsAll(files);

            freeBytes.set(driver.store.getDiskUsage().getMarginBytes());
            driver.pollUntil(() -> driver.sumTableBytes() < 10_000);
        }
    }

    @Test
    void ingestionIntoADeletedRangeSurvivesACrashWithoutAFlush() {
        KeyRange chunk;
        try (StoreDriver driver = openWithEndlessMoves(() -> SmallStores.CAPACITY_BYTES)) {
            chunk = ingestFiles(driver, 1);
            long tableId = driver.transferRows(chunk, COPY);
            driver.pollUntil(() -> driver.store.getDiskUsage().liveTableBytes() > 1_000_000);
            driver.deleteRange(chunk);
            driver.flush();
            driver.pollUntil(() -> driver.store.getDiskUsage().liveTableBytes() < 10_000);

            driver.store.ingestTable(tableId, null, succeeded -> {});
            assertThat(driver.countRows(chunk)).isEqualTo(FILE_ROW_COUNT);
        }

        try (StoreDriver restarted = new StoreDriver(directory, SmallStores::open)) {
            assertThat(restarted.countRows(chunk)).isEqualTo(FILE_ROW_COUNT);
        }
    }

    @Test
    void copyThatIsRewoundReplacesItsFilesWithoutACompaction() {
        try (StoreDriver driver = openWithEndlessMoves(() -> SmallStores.CAPACITY_BYTES)) {
            driver.deleteRange(ingestFiles(driver, 2));
            driver.store.commit();

            KeyRange copy = ingestFiles(driver, 2);

            assertThat(driver.countRows(copy)).isEqualTo(2 * FILE_ROW_COUNT);
            assertThat(driver.store.getDatabase().listTables())
                    .filteredOn(table -> table.byteCount() > 10_000)
                    .hasSize(2)
                    .allMatch(LiveTable::isInLastLevel);
            assertThat(driver.getBackgroundByteCount()).isLessThan(100_000);
        }
    }

    private StoreDriver openWithEndlessMoves(LongSupplier freeBytes) {
        return new StoreDriver(
                directory, (path, executor) -> SmallStores.openWithEndlessMoves(path, executor, freeBytes));
    }

    private static KeyRange ingestFiles(StoreDriver driver, int fileCount) {
        for (int row = 0; row < fileCount * FILE_ROW_COUNT; row += FILE_ROW_COUNT) {
            driver.ingestRows(COPY, row, row + FILE_ROW_COUNT);
        }
        driver.flush();
        return StoreDriver.createRange(COPY, 0, (long) fileCount * FILE_ROW_COUNT);
    }
}
