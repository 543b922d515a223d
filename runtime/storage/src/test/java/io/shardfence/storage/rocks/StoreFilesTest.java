package io.shardfence.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.IncomingTable.Verdict;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.RowCheck;
import io.shardfence.protocol.env.StoreFiles;
import io.shardfence.protocol.env.StorePage;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.env.TableExport;
import io.shardfence.protocol.wire.TableFile;
import io.shardfence.storage.LocalTransfer;
import io.shardfence.storage.rocks.database.BackgroundErrors;
import io.shardfence.storage.rocks.database.LiveTable;
import io.shardfence.storage.rocks.database.StateDatabase;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.CompactionOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDBException;

/** Sends a range of one store to another as its own files. Each test checks the recipient by a scan and by a lookup of every key. */
class StoreFilesTest {
    private static final int ROW_COUNT = 4_000;
    private static final int STORAGE_ID = 1;
    private static final KeyRange RANGE =
            new KeyRange(StoreDriver.createPrefix(STORAGE_ID), StoreDriver.createPrefix(STORAGE_ID + 1));
    private static final ByteString LABEL = ByteString.copyFromUtf8("label");

    private final TreeMap<byte[], byte[]> expectedRows = new TreeMap<>(Arrays::compareUnsigned);

    @TempDir
    private Path directory;

    private StoreDriver source;
    private StoreDriver recipient;
    private int filePartCount;
    private int rowPartCount;

    @BeforeEach
    void loadSource() {
        source = new StoreDriver(directory.resolve("source"), SmallStores::openWithoutReclamation);
        recipient = new StoreDriver(directory.resolve("recipient"), SmallStores::open);
        for (int row = 0; row < ROW_COUNT; row++) {
            putRow(row, StoreDriver.createValue(row));
        }
        source.flush();
        source.compactAllLevels();
    }

    @AfterEach
    void closeStores() {
        source.close();
        recipient.close();
    }

    @Test
    void compactedRangeTravelsAsItsFilesAndStaysInTheLastLevel() {
        List<Long> sizes = source.store.getDatabase().listTables().stream()
                .map(LiveTable::byteCount)
                .toList();

        transferAndCheck();

        assertThat(rowPartCount).isZero();
        assertThat(recipient.store.getDatabase().listTables())
                .allMatch(LiveTable::isInLastLevel)
                .extracting(LiveTable::byteCount)
                .hasSizeGreaterThan(2)
                .isEqualTo(sizes);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void overwritesAndDeletionsInSeveralLevelsArriveInTheirOrder(int seed) throws RocksDBException {
        Random random = new Random(seed);
        for (int level : new int[] {5, 4, 0, 0}) {
            // An open snapshot keeps several versions of a key in one file.
            source.store.openSnapshot(RANGE);
            for (int count = 0; count < 300; count++) {
                int row = 10 * random.nextInt(ROW_COUNT / 10 + 5);
                if (random.nextBoolean()) {
                    putRow(row, StoreDriver.createValue(random.nextLong()));
                } else {
                    deleteRow(row);
                }
                if (count == 150) {
                    source.store.commit();
                    source.store.openSnapshot(RANGE);
                }
            }
            flushToLevel(level);
        }
        putRow(7, new byte[0]);

        transferAndCheck();

        assertThat(rowPartCount).isLessThanOrEqualTo(1);
    }

    /** A compaction ends a file at any entry, so the next file of its level may begin with an earlier version of the same key. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keyWithVersionsInTwoFilesOfOneLevelArrivesWithTheLatest(boolean isDeleted) {
        Random random = new Random(1);
        for (int version = 0; version < 3; version++) {
            source.store.commit();
            source.store.openSnapshot(RANGE);
            for (int row = 0; row < ROW_COUNT; row++) {
                byte[] value = new byte[random.nextInt(1_000)];
                random.nextBytes(value);
                if (isDeleted && version == 2) {
                    deleteRow(row);
                } else {
                    putRow(row, value);
                }
            }
            source.flush();
        }
        source.compactAllLevels();
        List<LiveTable> tables = source.store.getDatabase().listTables();
        assertThat(tables)
                .anyMatch(table -> tables.stream()
                        .anyMatch(other -> !other.equals(table)
                                && other.level() == table.level()
                                && other.range().overlaps(table.range())));

        transferAndCheck();
    }

    @Test
    void changesOfOnlyDeletionsAreIngested() {
        deleteRow(0);
        deleteRow(ROW_COUNT / 2);
        deleteRow(ROW_COUNT - 1);

        transferAndCheck();

        assertThat(rowPartCount).isZero();
    }

    /** The keys of an ingested file all have the sequence number 0, and only its store's manifest has the right one. */
    @Test
    void ingestedFileOverridesAnEarlierOverwrite() throws RocksDBException {
        putRow(100, new byte[] {1});
        deleteRow(101);
        flushToLevel(5);
        source.ingestRows(STORAGE_ID, 90, 110);
        expectedRows.put(createKey(100), StoreDriver.createValue(100));
        expectedRows.put(createKey(101), StoreDriver.createValue(101));
        putRow(102, new byte[] {2});

        transferAndCheck();

        assertThat(rowPartCount).isZero();
    }

    @Test
    void ingestedFileOfTheLastLevelIsABase() {
        source.ingestRows(STORAGE_ID, ROW_COUNT, ROW_COUNT + 200);
        for (int row = ROW_COUNT; row < ROW_COUNT + 200; row++) {
            expectedRows.put(createKey(row), StoreDriver.createValue(row));
        }
        deleteRow(ROW_COUNT + 1);

        transferAndCheck();

        assertThat(rowPartCount).isZero();
    }

    @Test
    void keysOfOtherGroupsInLevel0StayBehind() {
        source.store.put(StoreDriver.createKey(STORAGE_ID - 1, 5), new byte[] {1});
        source.store.put(StoreDriver.createKey(STORAGE_ID + 1, 5), new byte[] {1});
        putRow(5, new byte[] {1});

        transferAndCheck();

        assertThat(rowPartCount).isZero();
        assertThat(recipient.countRows(BackgroundErrors.ALL_KEYS)).isEqualTo(ROW_COUNT);
    }

    @Test
    void rangeThatIsDeletedWithoutATombstoneIsExportedAsRows() {
        deleteRows(100, 400);

        transferAndCheck();

        assertThat(rowPartCount).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void rangeTombstoneMakesOnlyItsOwnPartAnExportOfRows(int level) throws RocksDBException {
        StateDatabase database = source.store.getDatabase();
        for (KeyRange range :
                List.of(StoreDriver.createRange(STORAGE_ID, 100, 103), StoreDriver.createRange(STORAGE_ID + 1, 0, 9))) {
            database.rocks.deleteRange(database.writeOptions, range.start(), range.end());
            expectedRows.subMap(range.start(), range.end()).clear();
        }
        putRow(101, new byte[] {1});
        putRow(ROW_COUNT - 1, new byte[] {1});
        flushToLevel(level);

        transferAndCheck();

        assertThat(rowPartCount).isEqualTo(1);
    }

    @Test
    void laterWritesOfTheRecipientOverrideTheFilesAfterARestartAndACompaction() {
        // The source's sequence numbers stay in its files while a snapshot is open, and are far above the recipient's.
        source.store.openSnapshot(RANGE);
        for (int row = 0; row < ROW_COUNT; row++) {
            putRow(row, Arrays.copyOf(StoreDriver.createValue(row), 100));
        }
        source.flush();
        source.compactAllLevels();
        assertThat(source.store.getDatabase().listTables()).anyMatch(table -> table.maxSequence() > ROW_COUNT);
        transferAndCheck();

        restartRecipient();
        recipient.store.put(createKey(1), new byte[] {1});
        expectedRows.put(createKey(1), new byte[] {1});
        recipient.store.delete(createKey(2));
        expectedRows.remove(createKey(2));
        recipient.flush();
        checkRecipient();
        restartRecipient();
        recipient.compactAllLevels();

        checkRecipient();
    }

    @Test
    void filesOfOneCallAreRefusedOrIngestedTogether() {
        for (int row = 0; row < ROW_COUNT; row += 50) {
            putRow(row, new byte[] {2});
        }
        source.flush();
        recipient.store.put(createKey(ROW_COUNT - 1), new byte[] {1});
        recipient.flush();
        try (StoreSnapshot checkpoint = openCheckpoint()) {
            List<StoreFiles.Export> exports = listParts(checkpoint).stream()
                    .map(part -> exportFiles(checkpoint, part))
                    .filter(Objects::nonNull)
                    .toList();
            List<Long> baseIds =
                    exports.stream().map(export -> receiveFile(export.base())).toList();
            List<Long> changeIds = exports.stream()
                    .map(export -> receiveFile(export.changes()))
                    .toList();
            BooleanSupplier ingestBases =
                    () -> recipient.<Boolean>waitForResult(onEnd -> recipient.store.ingestStoreFiles(baseIds, onEnd));
            assertThat(baseIds).hasSizeGreaterThan(2);
            assertThat(ingestBases.getAsBoolean()).isFalse();
            assertThat(recipient.countRows(RANGE)).isOne();

            recipient.deleteRange(RANGE);
            recipient.flush();
            recipient.pollUntil(ingestBases);
            assertThat(recipient.<Boolean>waitForResult(onEnd -> recipient.store.ingestTables(changeIds, onEnd)))
                    .isTrue();
        }
        checkRecipient();
    }

    @Test
    void fileIsRefusedWhileItsRangeHasARowAndAcceptedOnceThatIsDeleted() {
        recipient.store.put(createKey(5), new byte[] {1});
        recipient.flush();
        try (StoreSnapshot checkpoint = openCheckpoint()) {
            long id = receiveFile(
                    exportFiles(checkpoint, listParts(checkpoint).get(0)).base());
            assertThat(recipient.<Boolean>waitForResult(onEnd -> recipient.store.ingestStoreFiles(List.of(id), onEnd)))
                    .isFalse();
        }
        assertThat(recipient.store.get(createKey(5))).containsExactly(1);
        assertThat(recipient.countRows(RANGE)).isEqualTo(1);

        recipient.deleteRange(RANGE);

        transferAndCheck();
    }

    @Test
    void filesReplaceADeletedReplicaInAllLevels() {
        recipient.loadRows(STORAGE_ID, ROW_COUNT + 500);
        recipient.compactAllLevels();
        recipient.loadRows(STORAGE_ID, 300);
        recipient.store.put(createKey(ROW_COUNT + 1), new byte[] {1});
        recipient.deleteRange(RANGE);
        recipient.flush();
        deleteRow(7);

        transferAndCheck();

        assertThat(rowPartCount).isZero();
        restartRecipient();
        checkRecipient();
    }

    @Test
    void recipientKeepsItsOtherRowsAndTheirSnapshot() {
        KeyRange otherRange = StoreDriver.createRange(STORAGE_ID + 1, 0, 10);
        recipient.loadRows(STORAGE_ID - 1, 10);
        recipient.loadRows(STORAGE_ID + 1, 10);
        try (StoreSnapshot snapshot = recipient.store.openSnapshot(otherRange)) {
            recipient.store.delete(otherRange.start());
            recipient.store.put(StoreDriver.createKey(STORAGE_ID - 1, 20), new byte[] {1});
            recipient.store.commit();

            transferAndCheck();

            recipient.compactAllLevels();
            StorePage page =
                    recipient.waitForResult(onPage -> snapshot.readPage(List.of(otherRange), 100, 1 << 20, onPage));
            assertThat(page.keys()).hasSize(10);
        }
        assertThat(recipient.countRows(BackgroundErrors.ALL_KEYS)).isEqualTo(ROW_COUNT + 20);
    }

    @Test
    void writesAfterTheCheckpointStayBehindAlsoAfterARestart() {
        deleteRow(3);
        StoreSnapshot checkpoint = openCheckpoint();
        listParts(checkpoint);
        source.store.put(createKey(3), new byte[] {1});
        source.store.delete(createKey(4));
        source.flush();
        source.compactAllLevels();
        source.close();
        source = new StoreDriver(directory.resolve("source"), SmallStores::openWithoutReclamation);

        transferParts(source.store.recoverCheckpoints().get(LABEL));

        checkRecipient();
        assertThat(rowPartCount).isZero();
    }

    @Test
    void fileWithAFlippedBitIsNotSent() throws Exception {
        try (StoreSnapshot checkpoint = openCheckpoint()) {
            List<KeyRange> parts = listParts(checkpoint);
            try (RandomAccessFile file = new RandomAccessFile(
                    source.store.getDatabase().listTables().get(0).path().toFile(), "rw")) {
                file.seek(file.length() / 2);
                int value = file.read();
                file.seek(file.length() / 2);
                file.write(value ^ 1);
            }

            assertThat(exportFiles(checkpoint, parts.get(0))).isNull();
            assertThat(exportFiles(checkpoint, parts.get(1))).isNotNull();
        }
    }

    @Test
    void rejectedRowAmongTheChangesIsNotSent() {
        putRow(1, new byte[] {1});
        try (StoreSnapshot checkpoint = openCheckpoint()) {
            KeyRange part = listParts(checkpoint).get(0);
            StoreFiles.Export export = source.waitForResult(
                    onExport -> checkpoint.getFiles().exportFiles(part, (key, value) -> value.limit() != 1, onExport));
            assertThat(export).isNull();
        }
    }

    /** An incremental backup skips the files from before its base's mark, and these have the numbers of another store. */
    @Test
    void ingestedFilesAreLaterThanTheRecipientsMark() {
        for (int count = 0; count < 30; count++) {
            recipient.loadRows(STORAGE_ID + 1, 1);
        }
        recipient.store.markVersion(RANGE, 2);
        transferAndCheck();

        long[] rowCount = {0};
        try (StoreSnapshot snapshot = recipient.store.openSnapshot(RANGE)) {
            recipient.<byte[]>waitForResult(
                    onEnd -> snapshot.scanRows(List.of(RANGE), 2, (key, offset, value) -> ++rowCount[0] > 0, onEnd));
        }
        assertThat(rowCount[0]).isEqualTo(ROW_COUNT);
    }

    private static byte[] createKey(long row) {
        return StoreDriver.createKey(STORAGE_ID, row);
    }

    private void putRow(long row, byte[] value) {
        source.putRow(createKey(row), value);
        expectedRows.put(createKey(row), value);
    }

    private void deleteRow(long row) {
        source.store.delete(createKey(row));
        expectedRows.remove(createKey(row));
    }

    private void deleteRows(long firstRow, long endRow) {
        source.deleteRange(StoreDriver.createRange(STORAGE_ID, firstRow, endRow));
        expectedRows.subMap(createKey(firstRow), createKey(endRow)).clear();
    }

    private void flushToLevel(int level) throws RocksDBException {
        StateDatabase database = source.store.getDatabase();
        database.rocks.setOptions(MutableColumnFamilyOptions.parse("disable_auto_compactions=true")
                .build());
        source.flush();
        if (level > 0) {
            try (CompactionOptions options = new CompactionOptions()) {
                List<String> paths = database.listTables().stream()
                        .filter(table -> table.level() == 0)
                        .map(table -> table.path().toString())
                        .toList();
                database.rocks.compactFiles(options, paths, level, 0, null);
            }
        }
        assertThat(database.listTables()).anyMatch(table -> table.level() == level);
    }

    private void restartRecipient() {
        recipient.close();
        recipient = new StoreDriver(directory.resolve("recipient"), SmallStores::open);
    }

    private StoreSnapshot openCheckpoint() {
        source.store.commit();
        return source.store.openCheckpoint(RANGE, LABEL);
    }

    private List<KeyRange> listParts(StoreSnapshot checkpoint) {
        List<byte[]> keys = new ArrayList<>(source.<List<byte[]>>waitForResult(checkpoint.getFiles()::listSplitKeys));
        keys.add(RANGE.end());
        List<KeyRange> parts = new ArrayList<>();
        byte[] startKey = RANGE.start();
        for (byte[] key : keys) {
            parts.add(new KeyRange(startKey, key));
            startKey = key;
        }
        return parts.stream().filter(part -> !part.isEmpty()).toList();
    }

    private StoreFiles.Export exportFiles(StoreSnapshot checkpoint, KeyRange part) {
        return source.waitForResult(onExport -> checkpoint.getFiles().exportFiles(part, RowCheck.NONE, onExport));
    }

    private long receiveFile(TableFile file) {
        assertThat(LocalTransfer.copyExport(source.store.getTableFiles(), recipient.store.getTableFiles(), file))
                .isEqualTo(Verdict.INTACT);
        source.store.getTableFiles().deleteExport(file.getId());
        return file.getId();
    }

    private void ingestTable(TableFile file) {
        long id = receiveFile(file);
        assertThat(recipient.<Boolean>waitForResult(onEnd -> recipient.store.ingestTable(id, null, onEnd)))
                .isTrue();
    }

    private void transferAndCheck() {
        try (StoreSnapshot checkpoint = openCheckpoint()) {
            transferParts(checkpoint);
        }
        checkRecipient();
    }

    private void transferParts(StoreSnapshot checkpoint) {
        for (KeyRange part : listParts(checkpoint)) {
            StoreFiles.Export files = exportFiles(checkpoint, part);
            if (files != null) {
                filePartCount++;
                long id = receiveFile(files.base());
                recipient.pollUntil(() -> recipient.<Boolean>waitForResult(
                        onEnd -> recipient.store.ingestStoreFiles(List.of(id), onEnd)));
                if (files.changes() != null) {
                    ingestTable(files.changes());
                }
                continue;
            }
            TableExport rows = source.waitForResult(
                    onExport -> checkpoint.exportTable(List.of(part), 0, new byte[0], Integer.MAX_VALUE, onExport));
            if (rows.table() != null) {
                rowPartCount++;
                ingestTable(rows.table());
            }
        }
        recipient.flush();
        assertThat(filePartCount).isGreaterThan(1);
    }

    private void checkRecipient() {
        Map<String, ByteBuffer> expected = new TreeMap<>();
        expectedRows.forEach((key, value) -> expected.put(HexFormat.of().formatHex(key), ByteBuffer.wrap(value)));
        Map<String, ByteBuffer> scanned = new TreeMap<>();
        recipient.store.scan(
                RANGE.start(),
                RANGE.end(),
                (key, value) -> scanned.put(HexFormat.of().formatHex(key), ByteBuffer.wrap(value)) == null);
        assertThat(scanned).isEqualTo(expected);
        for (int row = 0; row < ROW_COUNT + 500; row++) {
            assertThat(recipient.store.get(createKey(row)))
                    .as("row %d", row)
                    .isEqualTo(expectedRows.get(createKey(row)));
        }
    }
}
