package io.shardfence.storage.rocks;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.storage.rocks.database.StateStoreOptions;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Snapshot;

/** One deleted row among many is too little garbage for any compaction that frees space. */
class TableErasureTest {
    private static final int ROW_COUNT = 2_000;
    private static final int DELETED_ROW = 1_000;
    private static final int OVERWRITTEN_ROW = 1_500;

    @TempDir
    private Path directory;

    @Test
    void deletedAndOverwrittenValuesLeaveTheFilesOfAnIdleStore() {
        try (StoreDriver driver = openLoadedStore()) {
            changeRows(driver);

            waitUntilErased(driver);
        }
    }

    @Test
    void valuesThatASnapshotKeptInTheLastLevelLeaveToo() {
        try (StoreDriver driver = openLoadedStore()) {
            Snapshot snapshot = driver.store.getDatabase().rocks.getSnapshot();
            changeRows(driver);
            driver.compactAllLevels();
            assertThat(isInAnyFile(driver, DELETED_ROW)).isTrue();

            driver.store.getDatabase().rocks.releaseSnapshot(snapshot);

            waitUntilErased(driver);
        }
    }

    private StoreDriver openLoadedStore() {
        StateStoreOptions options = new StateStoreOptions(SmallStores.MEMORY_BUDGET_BYTES, true, Duration.ofSeconds(2));
        StoreDriver driver = new StoreDriver(
                directory, (path, executor) -> new RocksStateStore(path.resolve("state"), options, executor));
        // RocksDB's compactions ignore a snapshot that precedes the first write.
        driver.loadRows(0, 1);
        driver.ingestRows(1, 0, ROW_COUNT);
        driver.flush();
        assertThat(isInAnyFile(driver, DELETED_ROW)).isTrue();
        return driver;
    }

    private static void changeRows(StoreDriver driver) {
        driver.store.delete(StoreDriver.createKey(1, DELETED_ROW));
        driver.store.put(StoreDriver.createKey(1, OVERWRITTEN_ROW), StoreDriver.createValue(-1));
        driver.flush();
    }

    private static void waitUntilErased(StoreDriver driver) {
        driver.pollUntil(() -> !isInAnyFile(driver, DELETED_ROW) && !isInAnyFile(driver, OVERWRITTEN_ROW));
        assertThat(driver.countRows(StoreDriver.createRange(1, 0, ROW_COUNT))).isEqualTo(ROW_COUNT - 1);
    }

    /** Values are incompressible, so the files hold them as they are. */
    private static boolean isInAnyFile(StoreDriver driver, int row) {
        String value = new String(StoreDriver.createValue(row), 100, 32, ISO_8859_1);
        for (File file : driver.listTableFiles()) {
            try {
                if (Files.readString(file.toPath(), ISO_8859_1).contains(value)) {
                    return true;
                }
            } catch (NoSuchFileException e) {
                // A compaction has replaced the file by one that the listing lacks.
                return isInAnyFile(driver, row);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return false;
    }
}
