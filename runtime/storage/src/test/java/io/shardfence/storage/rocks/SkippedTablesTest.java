package io.shardfence.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.storage.rocks.database.StateDatabase;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scans that skip table files. All rows are incompressible and of one size, so different files often have equal properties. */
class SkippedTablesTest {
    private static final int ROW_COUNT = 3_000;
    private static final int STORAGE_ID = 1;
    private static final int DONOR_STORAGE_ID = 2;
    private static final KeyRange RANGE = StoreDriver.createRange(STORAGE_ID, 0, ROW_COUNT);

    @TempDir
    private Path directory;

    private final TreeMap<Long, Integer> versionsByRow = new TreeMap<>();
    private StoreDriver driver;
    private int version = 1;
    private long visitedRowCount;

    @BeforeEach
    void loadRows() {
        driver = new StoreDriver(directory, SmallStores::open);
        for (long row = 0; row < ROW_COUNT; row++) {
            writeRow(row);
        }
        compactAllLevels();
    }

    @AfterEach
    void closeStore() {
        driver.close();
    }

    @Test
    void scanVisitsOnlyLaterFilesAlsoAfterARestart() {
        raiseVersion();
        writeRow(7);
        assertChanges(version);
        assertThat(visitedRowCount).isOne();

        restartStore();
        assertChanges(version);
        assertThat(visitedRowCount).isOne();
    }

    @Test
    void closeSavesAMarkWhoseSaveHasNotRun() {
        StateDatabase database = driver.store.getDatabase();
        version++;
        database.marks.updateMarks(RANGE, marks -> marks.addMark(version, database.tableNumbers.getHighestNumber()));
        writeRow(7);

        restartStore();

        assertChanges(version);
        assertThat(visitedRowCount).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laterFileWithThePropertiesOfAnEarlierOneIsRead(boolean restarts) {
        for (long row = 0; row < 2; row++) {
            raiseVersion();
            writeRow(row);
            driver.flush();
            assertChanges(version);
        }
        if (restarts) {
            restartStore();
            assertChanges(version);
        }
    }

    @Test
    void changeIsFoundAfterTheLastLevelHasResetItsSequenceNumber() {
        raiseVersion();
        writeRow(7);
        compactAllLevels();
        assertChanges(version);
    }

    @Test
    void repeatedMarkKeepsTheFirst() {
        raiseVersion();
        writeRow(7);
        restartStore();
        driver.store.markVersion(RANGE, version);
        assertChanges(version);
    }

    /** The log's replay marks a version that this store has skipped, when rows of a later one are already in files. */
    @Test
    void versionBelowAMarkedOneGetsNoMark() {
        version++;
        raiseVersion();
        writeRow(7);
        restartStore();

        driver.store.markVersion(RANGE, version - 1);

        assertChanges(version - 1);
    }

    /** A crash loses the files whose numbers were not in the manifest yet, and later files get those numbers again. */
    @Test
    void markAboveTheNumbersOfTheRestartedStoreHidesNoLaterFile() {
        StateDatabase database = driver.store.getDatabase();
        version++;
        database.marks.updateMarks(
                RANGE, marks -> marks.addMark(version, database.tableNumbers.getHighestNumber() + 1_000));
        restartStore();

        writeRow(7);
        driver.flush();

        assertChanges(version);
    }

    @Test
    void withdrawnMarkStaysWithdrawnAfterARestart() {
        raiseVersion();
        version++;
        writeRow(7);
        driver.flush();
        driver.store.markVersion(RANGE, version);
        driver.store.unmarkVersions(RANGE, version - 1, version);
        restartStore();
        assertChanges(version);
        assertThat(visitedRowCount).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damagedMarksAreIgnored(boolean isUnreadable) throws IOException {
        raiseVersion();
        writeRow(7);
        driver.store.unmarkVersions(RANGE, version, version + 1);
        driver.flush();
        driver.close();
        Path file = directory.resolve("state/marks/" + HexFormat.of().formatHex(RANGE.start()));
        if (isUnreadable) {
            // A directory opens, and each read of it fails.
            Files.delete(file);
            Files.createDirectory(file);
        } else {
            Files.writeString(file, Files.readString(file).replace("\n2 ", "\n2 9"));
        }
        driver = new StoreDriver(directory, SmallStores::open);
        assertChanges(version);
        assertThat(visitedRowCount).isEqualTo(ROW_COUNT);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void noSkippedFileHidesAChangeOrRevealsADeletedRow(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int step = 0; step < 150; step++) {
            long firstRow = random.nextInt(ROW_COUNT - 300);
            switch (random.nextInt(12)) {
                case 0, 1 -> raiseVersion();
                case 2, 3 -> random.longs(40, 0, ROW_COUNT).forEach(this::writeRow);
                case 4 -> random.longs(40, 0, ROW_COUNT).forEach(this::deleteRow);
                case 5 -> deleteRows(firstRow, firstRow + 300);
                case 6 -> ingestRows(firstRow, firstRow + 300);
                case 7 -> driver.flush();
                case 8 -> {
                    if (random.nextBoolean()) {
                        compactAllLevels();
                    } else {
                        restartStore();
                    }
                }
                default -> assertChanges(Math.max(1, version - random.nextInt(3)));
            }
        }
    }

    private void raiseVersion() {
        driver.store.markVersion(RANGE, ++version);
    }

    private byte[] createValue(long row) {
        return ByteBuffer.wrap(StoreDriver.createValue(row))
                .putInt(version)
                .putLong(row)
                .array();
    }

    private void writeRow(long row) {
        driver.putRow(StoreDriver.createKey(STORAGE_ID, row), createValue(row));
        versionsByRow.put(row, version);
    }

    private void deleteRow(long row) {
        driver.store.delete(StoreDriver.createKey(STORAGE_ID, row));
        versionsByRow.remove(row);
    }

    private void deleteRows(long firstRow, long endRow) {
        driver.deleteRange(StoreDriver.createRange(STORAGE_ID, firstRow, endRow));
        versionsByRow.subMap(firstRow, endRow).clear();
    }

    private void ingestRows(long firstRow, long endRow) {
        deleteRows(firstRow, endRow);
        for (long row = firstRow; row < endRow; row++) {
            driver.store.put(StoreDriver.createKey(DONOR_STORAGE_ID, row), createValue(row));
            versionsByRow.put(row, version);
        }
        driver.copyRows(StoreDriver.createRange(DONOR_STORAGE_ID, firstRow, endRow), STORAGE_ID);
    }

    private void compactAllLevels() {
        driver.flush();
        driver.compactAllLevels();
    }

    private void restartStore() {
        driver.flush();
        driver.close();
        driver = new StoreDriver(directory, SmallStores::open);
    }

    private void assertChanges(int minVersion) {
        Map<Long, Integer> actual = new TreeMap<>();
        visitedRowCount = 0;
        try (StoreSnapshot snapshot = driver.store.openSnapshot(RANGE)) {
            Consumer<Consumer<Optional<byte[]>>> scan = onEnd -> snapshot.scanRows(
                    List.of(RANGE),
                    minVersion,
                    (key, keyOffset, value) -> {
                        visitedRowCount++;
                        if (value.getInt(0) >= minVersion) {
                            actual.put(value.getLong(Integer.BYTES), value.getInt(0));
                        }
                        return true;
                    },
                    nextKey -> onEnd.accept(Optional.ofNullable(nextKey)));
            assertThat(driver.waitForResult(scan)).isEmpty();
        }
        Map<Long, Integer> expected = new TreeMap<>(versionsByRow);
        expected.values().removeIf(rowVersion -> rowVersion < minVersion);
        assertThat(actual).isEqualTo(expected);
    }
}
