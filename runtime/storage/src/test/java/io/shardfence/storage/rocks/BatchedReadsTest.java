package io.shardfence.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.storage.rocks.database.StateStoreOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BatchedReadsTest {
    private static final int ROW_COUNT = 200;

    @TempDir
    private Path directory;

    private StoreDriver driver;
    private final List<Integer> answeredRows = new ArrayList<>();

    @BeforeEach
    void loadRows() {
        driver = new StoreDriver(
                directory,
                (path, executor) ->
                        new RocksStateStore(path.resolve("state"), new StateStoreOptions(64 << 20, true), executor));
        driver.loadRows(1, ROW_COUNT);
    }

    @AfterEach
    void closeStore() {
        driver.close();
    }

    @Test
    void eachCallOfOneTurnGetsItsOwnValuesOnce() {
        IntStream.range(0, ROW_COUNT)
                .forEach(row -> driver.store.read(
                        List.of(StoreDriver.createKey(2, row), StoreDriver.createKey(1, row)),
                        Long.MAX_VALUE,
                        values -> {
                            assertThat(values).containsExactly(null, StoreDriver.createValue(row));
                            answeredRows.add(row);
                        }));

        driver.tasks.waitUntil(() -> answeredRows.size() >= ROW_COUNT);
        assertThat(answeredRows).hasSize(ROW_COUNT).doesNotHaveDuplicates();
    }

    @Test
    void onlyTheOpenSnapshotsOfOneTurnGetTheirPages() {
        IntStream.range(0, ROW_COUNT).forEach(row -> {
            KeyRange range = StoreDriver.createRange(1, row, row + 1L);
            StoreSnapshot snapshot = driver.store.openSnapshot(range);
            snapshot.readPage(List.of(range), ROW_COUNT, Integer.MAX_VALUE, page -> {
                assertThat(page.values()).containsExactly(StoreDriver.createValue(row));
                answeredRows.add(row);
                snapshot.close();
            });
            if (row % 2 == 0) {
                snapshot.close();
            }
        });

        driver.tasks.waitUntil(() -> answeredRows.size() >= ROW_COUNT / 2);
        assertThat(answeredRows).doesNotHaveDuplicates().allMatch(row -> row % 2 == 1);
    }
}
