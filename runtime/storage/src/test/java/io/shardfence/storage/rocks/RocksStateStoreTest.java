package io.shardfence.storage.rocks;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.shardfence.protocol.env.DamagedKeysException;
import io.shardfence.protocol.env.IngestionCapacity;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.KeyValueStore.FailureRecord;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.storage.StorageException;
import io.shardfence.storage.rocks.database.BackgroundErrors;
import io.shardfence.storage.rocks.database.RocksInstance;
import io.shardfence.storage.rocks.database.StateDatabase;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.CompactionStyle;
import org.rocksdb.FlushOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WriteOptions;

class RocksStateStoreTest {
    private static final byte[] KEY = {1};
    private static final int ROW_COUNT = 8_000;

    @TempDir
    private Path directory;

    @Test
    void storedBytesOfARangeFollowItsCompression() throws IOException {
        try (StoreDriver driver = openStore()) {
            Random random = new Random(1);
            for (int row = 0; row < ROW_COUNT; row++) {
                byte[] incompressible = new byte[1_000];
                random.nextBytes(incompressible);
                driver.store.put(StoreDriver.createKey(0, row), incompressible);
                driver.store.put(StoreDriver.createKey(1, row), new byte[1_000]);
            }
            driver.flush();
            Map<Integer, Long> bytesByPrefix = new TreeMap<>();

            for (int prefix : List.of(0, 1)) {
                KeyRange range = new KeyRange(StoreDriver.createKey(prefix, 0), StoreDriver.createKey(prefix + 1, 0));
                driver.store.estimateStoredBytes(range, byteCount -> bytesByPrefix.put(prefix, byteCount));
            }

            driver.pollUntil(() -> bytesByPrefix.size() == 2);
            assertThat(bytesByPrefix.get(0)).isBetween(ROW_COUNT * 950L, ROW_COUNT * 1_100L);
            assertThat(bytesByPrefix.get(1)).isBetween(1L, ROW_COUNT * 100L);
        }
    }

    @Test
    void failedFlushFailsTheLogicInsteadOfCompleting() throws IOException {
        Path stateDirectory = directory.resolve("state");
        try (StoreDriver driver = openStore()) {
            driver.store.put(KEY, KEY);
            Files.move(stateDirectory, directory.resolve("moved"));
            assertThatThrownBy(driver::flush)
                    .isInstanceOf(StorageException.class)
                    .hasMessageContaining(stateDirectory.toString());
        }
    }

    @Test
    void flushThatFindsNoSpaceStallsWritesAndCompletesOnceThereIs() throws IOException {
        try (StoreDriver driver = openStore()) {
            List<Path> links = linkNewTablesToFullDevice();
            int rowCount = 0;
            for (; !driver.store.isCongested(); rowCount++) {
                driver.store.put(StoreDriver.createKey(0, rowCount), new byte[100_000]);
                driver.store.commit();
                driver.pollUntil(() -> !driver.store.isWriteStalled() || driver.store.isCongested());
            }
            driver.pollUntil(driver.store::isDiskNearlyFull);
            assertThat(driver.readValue(StoreDriver.createKey(0, 0))).hasSize(100_000);

            for (Path link : links) {
                // RocksDB may have removed the link itself, and given its name to a real table file.
                if (Files.isSymbolicLink(link)) {
                    Files.deleteIfExists(link);
                }
            }
            driver.flush();
            driver.close();

            try (StoreDriver restarted = openStore()) {
                assertThat(restarted.countRows(StoreDriver.createRange(0, 0, rowCount)))
                        .isEqualTo(rowCount);
            }
        }
    }

    @Test
    void durablyDeletedRangeIsUnlinkedWhileFlushesFindNoSpace() throws IOException {
        try (StoreDriver driver = openStore()) {
            driver.ingestRows(0, 0, 1_000);
            File table;
            try (StoreSnapshot unused = driver.store.openSnapshot(StoreDriver.createRange(0, 0, 1_000))) {
                driver.flush();
                table = StoreDriver.listTableFiles(directory).get(0);
                driver.deleteRange(StoreDriver.createRange(0, 0, 1_000));
                driver.flush();
                linkNewTablesToFullDevice();
                // The third batch finds both memtables full, so the writer waits.
                for (int batch = 0; batch < 3; batch++) {
                    driver.store.put(KEY, new byte[2 << 20]);
                    driver.store.commit();
                }
                driver.pollUntil(driver.store::isDiskNearlyFull);
                assertThat(table).exists();
            }

            driver.pollUntil(() -> !table.exists());
        }
    }

    @Test
    void corruptTableFileIsAnErrorNotAMissingRow() throws IOException {
        KeyRange damagedRows = writeCorruptTable();
        try (StoreDriver driver = openStore()) {
            assertThatThrownBy(() -> driver.store.get(damagedRows.start()))
                    .isInstanceOf(StorageException.class)
                    .hasMessageContainingAll("checksum", "move it aside");
            assertThatThrownBy(() -> driver.readValue(damagedRows.start()))
                    .isInstanceOf(StorageException.class)
                    .hasMessageContaining("checksum");
        }
    }

    @Test
    void corruptionListenerGetsTheRangeAndDeletingItRemovesTheDamage() throws IOException {
        KeyRange damagedRows = writeCorruptTable();
        try (StoreDriver driver = openStore()) {
            KeyRange reported = driver.waitForResult(listener -> {
                driver.store.setCorruptionListener(listener);
                driver.store.read(List.of(damagedRows.start()), Long.MAX_VALUE, values -> {
                    throw new AssertionError("a damaged row was read");
                });
            });
            assertThat(reported).isEqualTo(damagedRows);

            driver.deleteRange(new KeyRange(StoreDriver.createPrefix(1), StoreDriver.createPrefix(2)));
            driver.store.commit();
            driver.loadRows(1, 10);

            driver.pollUntil(() -> driver.sumTableBytes() < 100_000);
            assertThat(driver.countRows(damagedRows)).isEqualTo(10);
        }
    }

    @Test
    void compactionThatMeetsCorruptionReportsItAndWritesContinue() throws IOException {
        KeyRange damagedRows = writeCorruptTable();
        try (StoreDriver driver = openStore()) {
            List<KeyRange> reported = new ArrayList<>();
            driver.store.setCorruptionListener(reported::add);
            driver.loadRows(1, ROW_COUNT);

            driver.tasks.waitUntil(() -> !reported.isEmpty());

            assertThat(reported).containsOnly(damagedRows);
            driver.loadRows(2, 10);
        }
    }

    /** The texts are those of RocksDB, with an injected EIO and at the descriptor limit. */
    @Test
    void onlyAFailedReadOfABlockCountsAsDamage() {
        Predicate<String> isDamage =
                text -> StateDatabase.isCorruption(new Status(Status.Code.IOError, Status.SubCode.None, text));

        assertThat(isDamage)
                .accepts("While pread offset 8192 len 20480: state/000008.sst: Input/output error")
                .rejects("While open a file for random read: state/000008.sst: Too many open files");
    }

    @Test
    void damagedOutputOfAFlushOrCompactionDoesNotStopTheStore() {
        try (StoreDriver driver = openStore()) {
            driver.loadRows(1, 10);
            driver.flush();
            StateDatabase database = driver.store.getDatabase();
            BackgroundErrors errors = driver.store.getErrors();

            assertThatCode(() -> errors.handleError(createCorruption(directory.resolve("state/999999.sst"))))
                    .doesNotThrowAnyException();
            assertThatThrownBy(() -> errors.handleError(
                            createCorruption(database.listTables().get(0).path())))
                    .isInstanceOf(RocksDBException.class);
        }
    }

    private static RocksDBException createCorruption(Path table) {
        return new RocksDBException(
                new Status(Status.Code.Corruption, Status.SubCode.None, "block checksum mismatch in " + table));
    }

    @Test
    void damageInLevel0IsReportedForAllKeys() throws IOException {
        try (StoreDriver driver = openStore()) {
            driver.loadRows(1, 100);
        }
        damageLargestTable(50_000);
        try (StoreDriver driver = openStore()) {
            KeyRange reported = driver.waitForResult(listener -> {
                driver.store.setCorruptionListener(listener);
                driver.store.read(
                        IntStream.range(0, 100)
                                .mapToObj(index -> StoreDriver.createKey(1, index))
                                .toList(),
                        0,
                        values -> {});
            });

            assertThat(reported.start()).isEmpty();
        }
    }

    @Test
    void blockingReadReportsDamageAndTheStoreContinues() throws IOException {
        KeyRange damagedRows = writeCorruptTable();
        try (StoreDriver driver = openStore()) {
            KeyRange reported = driver.waitForResult(listener -> {
                driver.store.setCorruptionListener(listener);
                assertThatThrownBy(() -> driver.store.get(damagedRows.start()))
                        .isInstanceOf(DamagedKeysException.class);
            });

            assertThat(reported).isEqualTo(damagedRows);
            driver.loadRows(2, 10);
        }
    }

    @Test
    void damagedPropertyValueFailsOnlyTheKeysOfItsFile() throws IOException {
        assertThat(readAfterPropertyDamage("leveldb.BytewiseComparator")).isInstanceOf(DamagedKeysException.class);
    }

    /** The flip sorts this name after its successors, and RocksDB's error for that names no file. */
    @Test
    void damagedPropertyNameFailsOnlyTheKeysOfItsFile() throws IOException {
        Throwable failure = readAfterPropertyDamage("merge.operands");

        assertThat(failure).isInstanceOf(DamagedKeysException.class).hasMessageContaining("properties unsorted");
    }

    @Test
    void damagedSequenceNumberOfAnIngestedFileFailsOnlyItsKeys() throws IOException {
        Throwable failure = readAfterPropertyDamage("global_seqno\0\0\0", "global_seqno".length() + 2);

        assertThat(failure).isInstanceOf(DamagedKeysException.class).hasMessageContaining("global seqno");
    }

    /** The last bytes of a table file hold its properties, its meta index and its footer. */
    @Test
    void noFlippedBitInTheMetadataOfAFileFailsAnotherFilesKeys() throws IOException {
        Path table;
        try (StoreDriver driver = new StoreDriver(directory, SmallStores::openWithoutReclamation)) {
            driver.ingestRows(1, 0, 20);
            driver.flush();
            table = findIngestedTable(driver);
            driver.ingestRows(2, 0, 20);
            driver.flush();
        }
        byte[] content = Files.readAllBytes(table);
        byte[] key = StoreDriver.createKey(1, 0);
        int failureCount = 0;
        for (int offset = content.length - 1_200; offset < content.length; offset += 19) {
            byte[] damagedContent = content.clone();
            damagedContent[offset] ^= (byte) (1 << (offset % Byte.SIZE));
            Files.write(table, damagedContent);
            try (StoreDriver driver = new StoreDriver(directory, SmallStores::openWithoutReclamation)) {
                driver.store.setCorruptionListener(range -> {});
                try {
                    assertThat(driver.store.get(key)).isEqualTo(StoreDriver.createValue(0));
                } catch (DamagedKeysException e) {
                    failureCount++;
                }
                assertThat(driver.store.get(StoreDriver.createKey(2, 0))).isEqualTo(StoreDriver.createValue(0));
            }
        }
        assertThat(failureCount).isGreaterThan(30);
    }

    /** Flips a bit of {@code text} in the properties block of an ingested file, and returns the failure of a read. */
    private Throwable readAfterPropertyDamage(String text) throws IOException {
        return readAfterPropertyDamage(text, 0);
    }

    private Throwable readAfterPropertyDamage(String text, int byteIndex) throws IOException {
        Path table;
        try (StoreDriver driver = new StoreDriver(directory, SmallStores::openWithoutReclamation)) {
            driver.ingestRows(1, 0, 500);
            driver.flush();
            table = findIngestedTable(driver);
        }
        byte[] content = Files.readAllBytes(table);
        int offset = new String(content, ISO_8859_1).lastIndexOf(text);
        assertThat(offset).isPositive();
        content[offset + byteIndex] ^= 0x10;
        Files.write(table, content);
        try (StoreDriver driver = new StoreDriver(directory, SmallStores::openWithoutReclamation)) {
            driver.store.setCorruptionListener(range -> {});
            return catchThrowable(() -> driver.store.get(StoreDriver.createKey(1, 0)));
        }
    }

    @Test
    void missingTableFileIsRefusedAtOpen() throws IOException {
        try (StoreDriver driver = openStore()) {
            driver.loadRows(0, 10);
        }
        Files.delete(StoreDriver.listTableFiles(directory).get(0).toPath());

        assertThatThrownBy(this::openStore)
                .isInstanceOf(StorageException.class)
                .hasMessageContainingAll(".sst", "move it aside");
    }

    @Test
    void ingestedTableIsLinkedAndStaysWhenSnapshotsAreReleased() throws IOException {
        try (StoreDriver driver = openStore()) {
            driver.loadRows(0, 500);
            KeyRange rows = StoreDriver.createRange(0, 0, 500);
            long tableId = driver.transferRows(rows, 1);
            // A snapshot of the overwritten rows would preserve them after 200 ms, under keys above the ingested file.
            // The compaction of level 0 would then include that file.
            try (StoreSnapshot unused = driver.store.openSnapshot(StoreDriver.createRange(2, 0, 500))) {
                driver.store.ingestTable(tableId, null, succeeded -> {});
                driver.loadRows(0, 500);
            }
            // Waits for a later compaction.
            driver.deleteRange(rows);
            driver.flush();
            driver.pollUntil(() -> driver.sumTableBytes() < 600_000);

            assertThat(Files.getAttribute(driver.store.getTableFiles().getPath(tableId), "unix:nlink"))
                    .isEqualTo(2);
        }
    }

    @Test
    void storeTakesNoFileWhileACompactionOfLevel0IsDue() throws RocksDBException {
        try (StoreDriver driver = openStore()) {
            RocksDB rocks = driver.store.getDatabase().rocks;
            rocks.setOptions(MutableColumnFamilyOptions.parse("disable_auto_compactions=true")
                    .build());
            assertThat(driver.store.requestIngestionCapacity()).isEqualTo(IngestionCapacity.UNLIMITED);

            for (int flush = 0; flush < StateDatabase.LEVEL0_FILE_COUNT; flush++) {
                driver.loadRows(0, 10);
            }
            driver.pollUntil(() -> driver.store.requestIngestionCapacity() == IngestionCapacity.NONE);
            assertThat(driver.store.isWriteStalled()).isFalse();

            rocks.setOptions(MutableColumnFamilyOptions.parse("disable_auto_compactions=false")
                    .build());
            driver.pollUntil(() -> driver.store.requestIngestionCapacity() == IngestionCapacity.UNLIMITED);
            assertThat(rocks.getProperty("rocksdb.num-files-at-level0")).isEqualTo("0");
        }
    }

    /** The offsets are in the first block, and counted from the end in the index, the properties and the footer. */
    @ParameterizedTest
    @ValueSource(ints = {100, -1_300, -500, -80, -1})
    void tableDamagedBeforeItsIngestionAddsOnlyItsFailureRecord(int offset) {
        assertIngestionFails(table -> {
            byte[] content = Files.readAllBytes(table);
            content[Math.floorMod(offset, content.length)] ^= 1;
            Files.write(table, content);
        });
    }

    @Test
    void tableDeletedBeforeItsIngestionAddsOnlyItsFailureRecord() {
        assertIngestionFails(Files::delete);
    }

    @Test
    void readableTableThatCannotBeLinkedAddsOnlyItsFailureRecord() {
        assertIngestionFails(table -> Files.createDirectories(directory.resolve("state/ingestion.link/child")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"state/ingestion.link", "state/ingestion.link.15"})
    void ingestedTableThatRocksDbDeletedIsRestoredFromItsLink(String link) throws IOException {
        Files.move(ingestTableAndClose(), directory.resolve(link));

        try (StoreDriver driver = openStore()) {
            assertThat(driver.countRows(StoreDriver.createRange(1, 0, 500))).isEqualTo(500);
        }
        assertThat(directory.resolve(link)).doesNotExist();
    }

    @Test
    void linkOfAnotherTableDoesNotReplaceAMissingOne() throws IOException {
        Path table = ingestTableAndClose();
        try (StoreDriver driver = openStore()) {
            long otherId = driver.transferRows(StoreDriver.createRange(0, 0, 500), 2);
            Files.copy(driver.store.getTableFiles().getPath(otherId), directory.resolve("state/ingestion.link"));
        }
        Files.delete(table);

        assertThatThrownBy(this::openStore).hasMessageContaining(table.getFileName() + " is missing");
    }

    /** Returns the database's name of the ingested file. */
    private Path ingestTableAndClose() {
        try (StoreDriver driver = openStore()) {
            driver.loadRows(0, 500);
            driver.copyRows(StoreDriver.createRange(0, 0, 500), 1);
            driver.flush();
            return findIngestedTable(driver);
        }
    }

    private static Path findIngestedTable(StoreDriver driver) {
        return driver.store.getDatabase().listTables().stream()
                .filter(table -> Arrays.equals(table.range().start(), StoreDriver.createKey(1, 0)))
                .findFirst()
                .orElseThrow()
                .path();
    }

    private void assertIngestionFails(ThrowingConsumer<Path> fault) {
        KeyRange ingestedRows = StoreDriver.createRange(1, 0, 500);
        try (StoreDriver driver = openStore()) {
            driver.loadRows(0, 500);
            long tableId = driver.transferRows(StoreDriver.createRange(0, 0, 500), 1);
            fault.accept(driver.store.getTableFiles().getPath(tableId));
            driver.store.put(StoreDriver.createKey(1, 7), KEY);
            List<Boolean> outcomes = new ArrayList<>();

            driver.store.ingestTable(tableId, new FailureRecord(KEY, KEY), outcomes::add);

            assertThat(driver.countRows(ingestedRows)).isOne();
            assertThat(driver.readValue(StoreDriver.createKey(1, 7))).isEqualTo(KEY);
            driver.flush();
            assertThat(outcomes).containsExactly(false);
        }
        try (StoreDriver driver = openStore()) {
            assertThat(driver.readValue(KEY)).isEqualTo(KEY);
            assertThat(driver.countRows(ingestedRows)).isOne();
            assertThat(driver.countRows(StoreDriver.createRange(0, 0, 500))).isEqualTo(500);
        }
    }

    @Test
    void repetitiveJsonIsCompressed() {
        try (StoreDriver driver = openStore()) {
            Random random = new Random(1);
            long byteCount = 0;
            for (int row = 0; row < 1_000; row++) {
                byte[] value = JsonRows.createPayment(random, row);
                driver.putRow(StoreDriver.createKey(0, row), value);
                byteCount += value.length;
            }
            driver.flush();

            assertThat(driver.sumTableBytes()).isBetween(1L, (long) (0.4 * byteCount));
        }
    }

    @Test
    void directoryWithUniversalCompactionOpensWholeAndReclaims() throws RocksDBException {
        writeReleasedDirectory((byte) 0);
        try (StoreDriver driver = openStore()) {
            assertThat(driver.countRows(new KeyRange(new byte[0], new byte[] {3})))
                    .isEqualTo(ROW_COUNT);

            driver.deleteRange(StoreDriver.createRange(0, 1, ROW_COUNT));
            driver.flush();

            driver.pollUntil(() -> driver.sumTableBytes() < 100_000);
            assertThat(driver.readValue(StoreDriver.createKey(0, 0))).isEqualTo(StoreDriver.createValue(0));
        }
    }

    @Test
    void releasedDirectoryThatWasFlushedBetweenCheckpointsIsRefused() throws RocksDBException {
        writeReleasedDirectory((byte) 1);

        assertThatThrownBy(this::openStore)
                .isInstanceOf(StorageException.class)
                .hasMessageContaining("flushed between two checkpoints");
    }

    private List<Path> linkNewTablesToFullDevice() throws IOException {
        List<Path> links = new ArrayList<>();
        for (int fileNumber = 1; fileNumber < 200; fileNumber++) {
            Path link = directory.resolve("state/%06d.sst".formatted(fileNumber));
            if (!Files.exists(link)) {
                links.add(Files.createSymbolicLink(link, Path.of("/dev/full")));
            }
        }
        return links;
    }

    /** Uses the options of release 0.2.0, and leaves sorted runs in level 0 and in the last level. */
    private void writeReleasedDirectory(byte marker) throws RocksDBException {
        try (RocksInstance instance = new RocksInstance(directory.resolve("state"))) {
            instance.getOptions().setCompactionStyle(CompactionStyle.UNIVERSAL).setLevel0FileNumCompactionTrigger(10);
            RocksDB database = instance.openDatabase();
            WriteOptions options = instance.registerResource(new WriteOptions()).setDisableWAL(true);
            for (int run = 0; run < 4; run++) {
                for (int row = run; row < ROW_COUNT; row += 4) {
                    database.put(options, StoreDriver.createKey(0, row), StoreDriver.createValue(row));
                }
                database.put(options, new byte[0], new byte[] {marker});
                database.flush(instance.registerResource(new FlushOptions()));
                if (run == 1) {
                    database.compactRange();
                }
            }
        }
    }

    /** Leaves one file in the last level, and returns its range. Its first block is damaged. */
    private KeyRange writeCorruptTable() throws IOException {
        try (StoreDriver driver = openStore()) {
            driver.ingestRows(1, 0, 500);
            driver.flush();
        }
        damageLargestTable(500);
        return KeyRange.createClosed(StoreDriver.createKey(1, 0), StoreDriver.createKey(1, 499));
    }

    private void damageLargestTable(int offset) throws IOException {
        File table = Collections.max(StoreDriver.listTableFiles(directory), Comparator.comparing(File::length));
        byte[] bytes = Files.readAllBytes(table.toPath());
        bytes[offset] ^= 1;
        Files.write(table.toPath(), bytes);
    }

    private StoreDriver openStore() {
        return new StoreDriver(directory, SmallStores::open);
    }
}
