package io.shardfence.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeScheduler;
import io.shardfence.protocol.env.BulkVisitor;
import io.shardfence.protocol.env.DiskPacer;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.env.TokenBucket;
import io.shardfence.storage.rocks.database.LiveTable;
import io.shardfence.storage.rocks.database.StateDatabase;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.EnvOptions;
import org.rocksdb.IndexType;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Compares {@code checkRows}, which decodes the last level by blocks, with {@code scanRows}, which uses RocksDB's iterator. */
class BlockScanTest {
    private static final int ROW_COUNT = 6_000;
    private static final int STORAGE_ID = 1;
    private static final KeyRange RANGE = StoreDriver.createRange(STORAGE_ID, 0, 2 * ROW_COUNT);

    @TempDir
    private Path directory;

    private StoreDriver driver;
    private Random random = new Random(0);

    static IntStream listSeeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("seedCount", 4));
    }

    @BeforeEach
    void loadRows() {
        driver = new StoreDriver(directory, SmallStores::openWithoutReclamation);
        // Files of ascending keys would reach the last level as they are, with LZ4.
        for (int index = 0; index < ROW_COUNT; index++) {
            putRow(index * 7 % ROW_COUNT);
            if (index == ROW_COUNT / 2) {
                driver.flush();
            }
        }
        driver.flush();
        driver.compactAllLevels();
    }

    @AfterEach
    void closeStore() {
        driver.close();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void agedStoreGivesTheRowsOfTheIterator(int seed) throws RocksDBException {
        random = new Random(seed);
        if (seed % 2 == 0) {
            driver.close();
            driver = new StoreDriver(directory, SmallStores::open);
        } else {
            disableCompactions();
        }
        List<StoreSnapshot> snapshots = new ArrayList<>();
        for (int step = 0; step < 60; step++) {
            applyRandomChange(seed % 2 != 0);
            snapshots.add(driver.store.openSnapshot(RANGE));
            if (snapshots.size() > 4) {
                snapshots.remove(random.nextInt(4)).close();
            }
            assertSameRows(snapshots.get(snapshots.size() - 1), List.of(RANGE), Integer.MAX_VALUE);
            int maxRowCount = random.nextBoolean() ? Integer.MAX_VALUE : random.nextInt(ROW_COUNT / 2);
            assertSameRows(snapshots.get(random.nextInt(snapshots.size())), createRandomRanges(), maxRowCount);
        }

        assertThat(getBlockScanRowCount()).isGreaterThan(10L * ROW_COUNT);
    }

    @Test
    void pointChangesInEveryLayerNeedNoIterator() throws RocksDBException {
        disableCompactions();
        // It keeps several versions of a key in the last level, whose index then has sequence numbers.
        driver.store.openSnapshot(RANGE);
        changeRows(ROW_COUNT);
        driver.flush();
        driver.compactAllLevels();
        driver.ingestRows(STORAGE_ID, ROW_COUNT + 100, ROW_COUNT + 400);
        for (int level : new int[] {5, 4, 0, 0}) {
            changeRows(300);
            flushToLevel(level);
        }
        changeRows(100);
        driver.store.commit();
        changeRows(100);

        try (StoreSnapshot snapshot = driver.store.openSnapshot(RANGE)) {
            changeRows(100);
            driver.store.commit();
            int rowCount = assertSameRows(snapshot, List.of(RANGE), Integer.MAX_VALUE);

            assertThat(getBlockScanRowCount()).isEqualTo(rowCount);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rangeTombstoneHidesItsRows(boolean isFlushed) throws RocksDBException {
        disableCompactions();
        driver.deleteRange(StoreDriver.createRange(STORAGE_ID, 1_000, 2_000));
        driver.flush();
        // An ingestion retires its part of a deleted range, with a tombstone.
        driver.ingestRows(STORAGE_ID, 1_400, 1_410);
        if (isFlushed) {
            driver.flush();
        }

        try (StoreSnapshot snapshot = driver.store.openSnapshot(RANGE)) {
            List<KeyRange> ranges = List.of(
                    StoreDriver.createRange(STORAGE_ID, 1_400, 1_410),
                    StoreDriver.createRange(STORAGE_ID, 0, 1_400),
                    StoreDriver.createRange(STORAGE_ID, 1_410, ROW_COUNT));
            assertThat(assertSameRows(snapshot, ranges, Integer.MAX_VALUE)).isEqualTo(ROW_COUNT - 990);
        }
    }

    @Test
    void moreDeletionsThanAreListedHideTheirRows() {
        driver.store.delete(StoreDriver.createKey(STORAGE_ID, 5));
        driver.store.commit();
        for (int row = 0; row < 21_000; row++) {
            driver.store.delete(new byte[] {1, (byte) (row >> 8), (byte) row});
        }
        driver.store.commit();

        try (StoreSnapshot snapshot = driver.store.openSnapshot(RANGE)) {
            assertThat(assertSameRows(snapshot, List.of(RANGE), Integer.MAX_VALUE))
                    .isEqualTo(ROW_COUNT - 1);
        }
    }

    @Test
    void compactionDuringTheScanChangesNoRow() {
        changeRows(500);
        driver.flush();
        try (StoreSnapshot snapshot = driver.store.openSnapshot(RANGE)) {
            List<String> expected = collectRows(
                    Integer.MAX_VALUE, (visitor, onEnd) -> snapshot.scanRows(List.of(RANGE), 0, visitor, onEnd));
            boolean[] compacted = {false};

            List<String> actual = collectRows(
                    Integer.MAX_VALUE,
                    (visitor, onEnd) -> snapshot.checkRows(
                            List.of(RANGE),
                            (key, keyOffset, value) -> {
                                if (!compacted[0]) {
                                    compacted[0] = true;
                                    driver.compactAllLevels();
                                }
                                return visitor.visitRow(key, keyOffset, value);
                            },
                            onEnd));

            assertThat(actual).isEqualTo(expected);
            assertThat(getBlockScanRowCount()).isPositive();
        }
    }

    @Test
    void onlyChecksDecodeBlocks() {
        try (StoreSnapshot snapshot = driver.store.openSnapshot(RANGE)) {
            collectRows(Integer.MAX_VALUE, (visitor, onEnd) -> snapshot.scanRows(List.of(RANGE), 0, visitor, onEnd));
            driver.exportRows(RANGE, STORAGE_ID);
            assertThat(getBlockScanRowCount()).isZero();

            assertSameRows(snapshot, List.of(RANGE), Integer.MAX_VALUE);

            assertThat(getBlockScanRowCount()).isEqualTo(ROW_COUNT);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void scanIsChargedForTheBytesOfItsFiles(boolean isCheck) {
        // A restart empties the block cache.
        driver.close();
        driver = new StoreDriver(directory, SmallStores::openWithoutReclamation);
        TokenBucket bucket = new TokenBucket(new FakeScheduler(1));
        DiskPacer.Rate rate = new DiskPacer.Rate(bucket, durationUs -> {});
        driver.store.getTableFiles().setDiskPacer(new DiskPacer(rate, rate, (isWrite, durationUs) -> 1));
        long tableBytes = driver.store.getDatabase().estimateTableBytes(RANGE);

        try (StoreSnapshot snapshot = driver.store.openSnapshot(RANGE)) {
            collectRows(Integer.MAX_VALUE, (visitor, onEnd) -> {
                if (isCheck) {
                    snapshot.checkRows(List.of(RANGE), visitor, onEnd);
                } else {
                    snapshot.scanRows(List.of(RANGE), 0, visitor, onEnd);
                }
            });
        }

        assertThat(bucket.getChargedByteCount()).isBetween(tableBytes * 9 / 10, tableBytes * 3 / 2);
    }

    /** Releases up to 0.6.2 wrote their exports with this writer. */
    @ParameterizedTest
    @ValueSource(ints = {5, 6, 7})
    void fileOfSstFileWriterNeedsNoIterator(int formatVersion) throws RocksDBException {
        String path = directory.resolve("export.sst").toString();
        try (Options options = new Options()
                        .setCompressionType(CompressionType.ZSTD_COMPRESSION)
                        .setTableFormatConfig(new BlockBasedTableConfig()
                                .setFormatVersion(formatVersion)
                                .setIndexType(IndexType.kTwoLevelIndexSearch));
                EnvOptions envOptions = new EnvOptions();
                SstFileWriter writer = new SstFileWriter(envOptions, options);
                IngestExternalFileOptions ingestionOptions = new IngestExternalFileOptions()) {
            writer.open(path);
            for (int row = ROW_COUNT; row < 2 * ROW_COUNT; row++) {
                writer.put(StoreDriver.createKey(STORAGE_ID, row), JsonRows.createPayment(random, row));
            }
            writer.finish();
            driver.store.getDatabase().rocks.ingestExternalFile(List.of(path), ingestionOptions);
        }

        try (StoreSnapshot snapshot = driver.store.openSnapshot(RANGE)) {
            assertSameRows(snapshot, List.of(RANGE), Integer.MAX_VALUE);

            assertThat(getBlockScanRowCount()).isEqualTo(2 * ROW_COUNT);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, StateDatabase.LAST_LEVEL})
    void damagedBlockIsReportedAndEndsNoScan(int level) throws IOException, RocksDBException {
        disableCompactions();
        changeRows(500);
        driver.flush();
        // A restart empties the block cache.
        driver.close();
        driver = new StoreDriver(directory, SmallStores::openWithoutReclamation);
        LiveTable table = driver.store.getDatabase().listTables().stream()
                .filter(candidate ->
                        candidate.level() == level && candidate.range().overlaps(RANGE))
                .findFirst()
                .orElseThrow();
        try (RandomAccessFile file = new RandomAccessFile(table.path().toFile(), "rw")) {
            file.seek(table.byteCount() / 2);
            int original = file.read();
            file.seek(table.byteCount() / 2);
            file.write(original ^ 1);
        }
        List<KeyRange> damagedRanges = new ArrayList<>();
        driver.store.setCorruptionListener(damagedRanges::add);
        boolean[] ended = {false};

        try (StoreSnapshot snapshot = driver.store.openSnapshot(RANGE)) {
            snapshot.checkRows(List.of(RANGE), (key, keyOffset, value) -> true, nextKey -> ended[0] = true);
            driver.tasks.waitUntil(() -> ended[0] || !damagedRanges.isEmpty());
        }

        assertThat(ended[0]).isFalse();
        assertThat(damagedRanges).allMatch(range -> range.encloses(table.range()));
        assertThat(getBlockScanRowCount()).isPositive();
    }

    private void applyRandomChange(boolean choosesLevels) throws RocksDBException {
        int firstRow = random.nextInt(ROW_COUNT);
        int endRow = firstRow + 1 + random.nextInt(random.nextBoolean() ? 20 : 400);
        switch (random.nextInt(12)) {
            case 0 -> driver.deleteRange(StoreDriver.createRange(STORAGE_ID, firstRow, endRow));
            case 1 -> driver.ingestRows(STORAGE_ID, firstRow, endRow);
            case 2 -> {
                driver.deleteRange(StoreDriver.createRange(STORAGE_ID, firstRow, endRow + 200));
                driver.store.commit();
                // Its rows cover only the ends of its range, so only a tombstone hides the others.
                driver.store.put(StoreDriver.createKey(STORAGE_ID + 1, firstRow), new byte[1]);
                driver.store.put(StoreDriver.createKey(STORAGE_ID + 1, endRow + 199), new byte[1]);
                driver.copyRows(StoreDriver.createRange(STORAGE_ID + 1, firstRow, endRow + 200), STORAGE_ID);
            }
            case 3 -> driver.flush();
            case 4 -> flushToLevel(choosesLevels ? 3 + random.nextInt(3) : 0);
            case 5 -> {
                driver.flush();
                driver.compactAllLevels();
            }
            default -> changeRows(random.nextInt(300));
        }
        if (random.nextBoolean()) {
            driver.store.commit();
        }
    }

    private void changeRows(int changeCount) {
        for (int count = 0; count < changeCount; count++) {
            // Half of the changes go to few keys, which so get many versions.
            int row = random.nextBoolean() ? random.nextInt(ROW_COUNT + 50) : 100 * random.nextInt(ROW_COUNT / 100);
            if (random.nextInt(3) == 0) {
                driver.store.delete(StoreDriver.createKey(STORAGE_ID, row));
            } else {
                putRow(row);
            }
        }
    }

    private void putRow(int row) {
        byte[] value = switch (random.nextInt(500)) {
            case 0, 1 -> new byte[0];
            case 2 -> new byte[70_000];
            default ->
                row % 1_000 < 300 ? StoreDriver.createValue(random.nextLong()) : JsonRows.createPayment(random, row);
        };
        driver.putRow(StoreDriver.createKey(STORAGE_ID, row), value);
    }

    private List<KeyRange> createRandomRanges() {
        List<KeyRange> ranges = new ArrayList<>();
        for (int row = random.nextInt(200); row < ROW_COUNT; row += random.nextInt(3) * random.nextInt(100)) {
            int endRow = row + random.nextInt(random.nextBoolean() ? 5 : 1_500);
            ranges.add(StoreDriver.createRange(STORAGE_ID, row, endRow));
            row = endRow;
        }
        if (random.nextBoolean()) {
            Collections.shuffle(ranges, random);
        }
        return ranges;
    }

    private void disableCompactions() throws RocksDBException {
        driver.store
                .getDatabase()
                .rocks
                .setOptions(MutableColumnFamilyOptions.parse("disable_auto_compactions=true")
                        .build());
    }

    private void flushToLevel(int level) throws RocksDBException {
        driver.flush();
        StateDatabase database = driver.store.getDatabase();
        List<String> paths = database.listTables().stream()
                .filter(table -> table.level() < level)
                .map(table -> table.path().toString())
                .toList();
        if (!paths.isEmpty()) {
            try (CompactionOptions options = new CompactionOptions().setCompression(CompressionType.LZ4_COMPRESSION)) {
                database.rocks.compactFiles(options, paths, level, 0, null);
            }
        }
    }

    private long getBlockScanRowCount() {
        return driver.store.getDatabase().blockScanRowCount.get();
    }

    /** Returns the number of rows. */
    private int assertSameRows(StoreSnapshot snapshot, List<KeyRange> ranges, int maxRowCount) {
        List<String> actual = collectRows(maxRowCount, (visitor, onEnd) -> snapshot.checkRows(ranges, visitor, onEnd));
        List<String> expected =
                collectRows(maxRowCount, (visitor, onEnd) -> snapshot.scanRows(ranges, 0, visitor, onEnd));
        int index = Arrays.mismatch(actual.toArray(), expected.toArray());
        if (index >= 0) {
            assertThat(actual.get(index)).as("row %d", index).isEqualTo(expected.get(index));
        }
        return actual.size() - 1;
    }

    /** Returns a line for each row, and a last one with the key that ended the scan. */
    private List<String> collectRows(int maxRowCount, BiConsumer<BulkVisitor, Consumer<byte @Nullable []>> scan) {
        List<String> rows = new ArrayList<>();
        BulkVisitor visitor = (key, keyOffset, value) -> rows.size() < maxRowCount && rows.add(formatRow(key, value));
        byte[] nextKey = driver.waitForResult(onEnd -> scan.accept(visitor, onEnd));
        rows.add("next key " + Arrays.toString(nextKey));
        return rows;
    }

    private static String formatRow(byte[] key, ByteBuffer value) {
        return HexFormat.of().formatHex(key) + " " + value.limit() + " " + value.hashCode();
    }
}
