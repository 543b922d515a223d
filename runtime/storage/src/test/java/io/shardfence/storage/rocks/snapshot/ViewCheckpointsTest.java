package io.shardfence.storage.rocks.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.StorePage;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.storage.rocks.SmallStores;
import io.shardfence.storage.rocks.StoreDriver;
import java.io.File;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ViewCheckpointsTest {
    private static final int ROW_COUNT = 2_000;
    private static final int STORAGE_ID_COUNT = 3;

    @TempDir
    private Path directory;

    private StoreDriver driver;

    @AfterEach
    void closeStore() {
        driver.close();
    }

    /** The snapshots open within a batch, and their rows are overwritten, deleted and replaced by files before and after they are saved. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void snapshotThatIsSavedLaterHasItsOwnRowsAfterARestart(long seed) {
        Random random = new Random(seed);
        driver = new StoreDriver(directory, SmallStores::open);
        for (int storageId = 0; storageId < STORAGE_ID_COUNT; storageId++) {
            driver.loadRows(storageId, ROW_COUNT);
        }
        changeRows(random);
        driver.flush();
        changeRows(random);
        List<KeyRange> ranges = List.of(
                StoreDriver.createRange(0, 0, ROW_COUNT),
                StoreDriver.createRange(1, 0, ROW_COUNT),
                StoreDriver.createRange(2, 0, 0));
        Map<KeyRange, StoreSnapshot> snapshots = new LinkedHashMap<>();
        Map<KeyRange, StorePage> expectedPages = new LinkedHashMap<>();
        for (KeyRange range : ranges) {
            snapshots.put(range, driver.store.openSnapshot(range));
            expectedPages.put(range, readRows(snapshots.get(range), range));
        }
        changeRows(random);
        driver.deleteRange(ranges.get(1));
        driver.ingestRows(1, ROW_COUNT / 2, ROW_COUNT);
        driver.flush();
        changeRows(random);
        driver.store.commit();

        snapshots.forEach((range, snapshot) -> snapshot.saveCheckpoint(createLabel(range)));
        changeRows(random);
        driver.store.commit();
        driver.pollUntil(() -> listFiles().filter("DESCRIPTION"::equals).count() == ranges.size());
        driver.deleteRange(ranges.get(0));
        driver.flush();
        driver.close();
        driver = new StoreDriver(directory, SmallStores::open);

        Map<ByteString, StoreSnapshot> checkpoints = driver.store.recoverCheckpoints();
        assertThat(expectedPages.get(ranges.get(0)).keys()).isNotEmpty();
        for (KeyRange range : ranges) {
            try (StoreSnapshot checkpoint = checkpoints.get(createLabel(range))) {
                StorePage page = readRows(checkpoint, range);
                assertThat(page.keys().toArray())
                        .isEqualTo(expectedPages.get(range).keys().toArray());
                assertThat(page.values().toArray())
                        .isEqualTo(expectedPages.get(range).values().toArray());
            }
        }
        driver.pollUntil(() -> listFiles().findAny().isEmpty());
    }

    @Test
    void closedSnapshotLeavesNoCheckpoint() {
        driver = new StoreDriver(directory, SmallStores::open);
        driver.loadRows(0, ROW_COUNT);
        driver.store.commit();
        KeyRange range = StoreDriver.createRange(0, 0, ROW_COUNT);
        StoreSnapshot snapshot = driver.store.openSnapshot(range);
        snapshot.saveCheckpoint(createLabel(range));
        driver.pollUntil(() -> listFiles().anyMatch("DESCRIPTION"::equals));

        snapshot.close();

        driver.pollUntil(() -> listCheckpoints().findAny().isEmpty());
    }

    /** The rows compress well, so the check of finished checkpoints would keep the first one. Requests end in their order. */
    @Test
    void snapshotIsNotSavedIfItsDifferencesExceedHalfTheSpareSpace() {
        driver = new StoreDriver(directory, (path, executor) -> SmallStores.open(path, executor, () -> 12 << 20));
        assertThat(driver.store.getDiskUsage().getMarginBytes()).isBetween(7L << 20, 9L << 20);
        for (int row = 0; row < 48; row++) {
            driver.store.put(StoreDriver.createKey(0, row), new byte[64 << 10]);
        }
        StoreSnapshot largeSnapshot = driver.store.openSnapshot(StoreDriver.createRange(0, 0, 48));
        StoreSnapshot smallSnapshot = driver.store.openSnapshot(StoreDriver.createRange(0, 0, 1));
        driver.store.commit();

        largeSnapshot.saveCheckpoint(ByteString.copyFromUtf8("large"));
        smallSnapshot.saveCheckpoint(ByteString.copyFromUtf8("small"));
        driver.pollUntil(() -> listFiles().anyMatch("DESCRIPTION"::equals));
        driver.close();
        driver = new StoreDriver(directory, SmallStores::open);

        assertThat(driver.store.recoverCheckpoints()).containsOnlyKeys(ByteString.copyFromUtf8("small"));
    }

    private void changeRows(Random random) {
        for (int count = 0; count < 100; count++) {
            int storageId = random.nextInt(STORAGE_ID_COUNT);
            int row = random.nextInt(ROW_COUNT);
            int choice = random.nextInt(30);
            if (choice == 0) {
                driver.deleteRange(StoreDriver.createRange(storageId, row, Math.min(ROW_COUNT, row + 200)));
            } else if (choice < 10) {
                driver.store.delete(StoreDriver.createKey(storageId, row));
            } else {
                driver.store.put(StoreDriver.createKey(storageId, row), StoreDriver.createValue(random.nextInt()));
            }
        }
    }

    private StorePage readRows(StoreSnapshot snapshot, KeyRange range) {
        return driver.waitForResult(onPage -> snapshot.readPage(List.of(range), ROW_COUNT, Integer.MAX_VALUE, onPage));
    }

    private static ByteString createLabel(KeyRange range) {
        return ByteString.copyFromUtf8("label of ").concat(ByteString.copyFrom(range.start()));
    }

    private Stream<String> listFiles() {
        return listCheckpoints()
                .flatMap(checkpoint -> Stream.ofNullable(checkpoint.list()).flatMap(Stream::of));
    }

    private Stream<File> listCheckpoints() {
        return Stream.ofNullable(directory.resolve("state/checkpoints").toFile().listFiles())
                .flatMap(Stream::of);
    }
}
