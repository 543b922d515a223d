package io.shardfence.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A paused or abandoned rebuild deletes files whose ingestion is queued. See journal/bugs/fleet-4.md. */
class CancelledIngestionTest {
    /** While the test holds it, the writer thread cannot deliver a callback, and so begins no later write. */
    private final ReentrantLock callbackLock = new ReentrantLock();

    @TempDir
    Path directory;

    @Test
    void fileDeletedAfterItsRangeWasReadLeavesNoRowAndNoLink() throws IOException {
        try (StoreDriver driver = openStore()) {
            driver.loadRows(0, 200);
            long earlierId = driver.transferRows(StoreDriver.createRange(0, 0, 200), 2);
            long keptId = driver.transferRows(StoreDriver.createRange(0, 0, 100), 1);
            long deletedId = driver.transferRows(StoreDriver.createRange(0, 100, 200), 1);
            List<Boolean> outcomes = new ArrayList<>();

            callbackLock.lock();
            try {
                driver.store.ingestTables(List.of(earlierId), outcomes::add);
                driver.store.ingestTables(List.of(keptId, deletedId), outcomes::add);
                // A read of another range loads the ranges of the queued files.
                assertThat(driver.store.get(StoreDriver.createKey(3, 0))).isNull();
                Files.delete(driver.store.getTableFiles().getPath(deletedId));
            } finally {
                callbackLock.unlock();
            }
            driver.tasks.waitUntil(() -> outcomes.size() == 2);

            assertThat(outcomes).containsExactly(true, false);
            assertThat(driver.countRows(StoreDriver.createRange(1, 0, 200))).isZero();
            assertThat(directory.resolve("state/ingestion.link")).doesNotExist();
            assertThat(driver.<Boolean>waitForResult(onEnd -> driver.store.ingestTables(List.of(keptId), onEnd)))
                    .isTrue();
        }
        try (StoreDriver driver = openStore()) {
            assertThat(driver.countRows(StoreDriver.createRange(1, 0, 200))).isEqualTo(100);
        }
    }

    private StoreDriver openStore() {
        return new StoreDriver(
                directory,
                (path, executor) -> SmallStores.open(path, task -> {
                    callbackLock.lock();
                    try {
                        executor.execute(task);
                    } finally {
                        callbackLock.unlock();
                    }
                }));
    }
}
