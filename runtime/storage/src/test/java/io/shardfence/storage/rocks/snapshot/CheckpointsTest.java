package io.shardfence.storage.rocks.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.StorePage;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.storage.rocks.SmallStores;
import io.shardfence.storage.rocks.StoreDriver;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDB;

class CheckpointsTest {
    private static final int ROW_COUNT = 3_000;
    private static final int DELETED_ROW_COUNT = 500;
    private static final KeyRange RANGE = StoreDriver.createRange(1, 0, ROW_COUNT);
    private static final ByteString LABEL = ByteString.copyFromUtf8("label");

    private final AtomicLong freeBytes = new AtomicLong(SmallStores.CAPACITY_BYTES);

    @TempDir
    private Path directory;

    private StoreDriver driver;
    private StoreSnapshot snapshot;

    @BeforeEach
    void createCheckpoint() {
        openStore();
        for (int storageId = 0; storageId < 3; storageId++) {
            driver.loadRows(storageId, ROW_COUNT);
        }
        driver.compactAllLevels();
        // Adds files beyond the range, in levels that have none within it.
        driver.loadRows(2, ROW_COUNT);
        driver.loadRows(2, ROW_COUNT);
        driver.pollUntil(() -> driver.store.getDatabase().listTables().stream()
                .anyMatch(table -> table.level() > 0 && !table.isInLastLevel()));
        driver.loadRows(2, 1);
        // This snapshot keeps the deleted rows in the files, without a tombstone.
        driver.store.openSnapshot(RANGE);
        driver.deleteRange(StoreDriver.createRange(1, 0, DELETED_ROW_COUNT));
        driver.store.commit();
        snapshot = driver.store.openCheckpoint(RANGE, LABEL);
        driver.pollUntil(() -> listFiles("DESCRIPTION").size() == 1);
    }

    @AfterEach
    void closeStore() {
        driver.close();
    }

    @Test
    void checkpointKeepsOnlyItsRangeThroughRestartsUntilItIsClosed() {
        assertThat(listFiles(".*sst"))
                .extracting(File::getName)
                .doesNotContainAnyElementsOf(driver.store.getDatabase().listTables().stream()
                        .filter(table ->
                                StoreDriver.createRange(0, 0, ROW_COUNT).encloses(table.range()))
                        .map(table -> table.path().toFile().getName())
                        .toList());
        driver.deleteRange(RANGE);
        driver.flush();
        for (int restartCount = 0; restartCount < 2; restartCount++) {
            restartStore();
            snapshot = driver.store.recoverCheckpoints().get(LABEL);
            driver.pollUntil(() -> driver.store.getDatabase().estimateTableBytes(RANGE) < 100_000);
            assertOriginalRows();
        }
        snapshot.close();
        driver.pollUntil(() -> listFiles(".*").isEmpty());
    }

    @Test
    void retainedRowsAreAmongTheDiscardedStores() throws Exception {
        driver.store.commit();

        driver.store.retainRange(RANGE, "name");
        driver.deleteRange(RANGE);
        driver.flush();

        try (RocksDB archive =
                RocksDB.openReadOnly(directory.resolve("discarded/name").toString())) {
            assertThat(archive.get(StoreDriver.createRange(1, DELETED_ROW_COUNT, ROW_COUNT)
                            .start()))
                    .isNotNull();
        }
    }

    @Test
    void archiveKeepsItsRowsAfterTheirDeletionAndARestart() throws Exception {
        byte[] key = StoreDriver.createRange(1, ROW_COUNT - 1, ROW_COUNT).start();
        byte[] value = {1, 2, 3};
        driver.store.put(key, value);
        driver.store.commit();

        driver.store.archiveRange(RANGE, "name");
        driver.deleteRange(RANGE);
        driver.flush();
        restartStore();

        assertThat(driver.store.get(key)).isNull();
        try (RocksDB archive =
                RocksDB.openReadOnly(directory.resolve("diverged/name").toString())) {
            assertThat(archive.get(key)).isEqualTo(value);
            assertThat(archive.get(StoreDriver.createRange(1, DELETED_ROW_COUNT, ROW_COUNT)
                            .start()))
                    .isNotNull();
        }
    }

    @Test
    void lackOfSpaceDeletesTheCheckpointAndLeavesItsSnapshot() {
        freeBytes.set(driver.store.getDiskUsage().getMarginBytes());
        driver.pollUntil(() -> listFiles(".*").isEmpty());
        assertOriginalRows();
        assertThat(snapshot.isUnreadable()).isFalse();
    }

    @Test
    void lackOfSpaceMakesARecoveredCheckpointUnreadable() {
        restartStore();
        StoreSnapshot recovered = driver.store.recoverCheckpoints().get(LABEL);
        assertThat(recovered.isUnreadable()).isFalse();

        freeBytes.set(driver.store.getDiskUsage().getMarginBytes() - 2);
        driver.pollUntil(() -> listFiles("DESCRIPTION").isEmpty());

        assertThat(recovered.isUnreadable()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"DESCRIPTION", "MANIFEST.*"})
    void checkpointWithATruncatedFileIsDeleted(String namePattern) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(listFiles(namePattern).get(0), "rw")) {
            file.setLength(file.length() / 2);
        }
        restartStore();
        assertThat(driver.store.recoverCheckpoints()).isEmpty();
        driver.pollUntil(() -> listFiles(".*").isEmpty());
    }

    @Test
    void missingTableFileFailsOnlyTheReadsOfTheCheckpoint() throws IOException {
        restartStore();
        Files.delete(listFiles(".*sst").stream()
                .max(Comparator.comparingLong(File::length))
                .orElseThrow()
                .toPath());
        StoreSnapshot recovered = driver.store.recoverCheckpoints().get(LABEL);
        boolean failed = driver.waitForResult(onResult -> recovered.readPage(
                List.of(RANGE),
                ROW_COUNT,
                Integer.MAX_VALUE,
                page -> onResult.accept(false),
                page -> onResult.accept(true)));

        assertThat(failed).isTrue();
        assertThat(recovered.isUnreadable()).isTrue();
        assertThat(driver.countRows(RANGE)).isEqualTo(ROW_COUNT - DELETED_ROW_COUNT);
    }

    private void assertOriginalRows() {
        StorePage page =
                driver.waitForResult(onPage -> snapshot.readPage(List.of(RANGE), ROW_COUNT, Integer.MAX_VALUE, onPage));
        assertThat(page.values().toArray())
                .isEqualTo(LongStream.range(DELETED_ROW_COUNT, ROW_COUNT)
                        .mapToObj(StoreDriver::createValue)
                        .toArray());
    }

    private List<File> listFiles(String namePattern) {
        return listChildren(directory.resolve("state/checkpoints").toFile())
                .flatMap(CheckpointsTest::listChildren)
                .filter(file -> file.getName().matches(namePattern))
                .toList();
    }

    private static Stream<File> listChildren(File parent) {
        return Stream.ofNullable(parent.listFiles()).flatMap(Stream::of);
    }

    private void restartStore() {
        driver.close();
        openStore();
    }

    private void openStore() {
        driver = new StoreDriver(directory, (path, executor) -> SmallStores.open(path, executor, freeBytes::get));
    }
}
