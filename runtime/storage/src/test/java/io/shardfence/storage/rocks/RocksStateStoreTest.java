package io.shardfence.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import io.shardfence.storage.StorageException;
import io.shardfence.storage.TaskQueue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksStateStoreTest {
    private static final byte[] KEY = {1};

    private final TaskQueue tasks = new TaskQueue();

    @TempDir
    private Path directory;

    @Test
    void largeMemtableAndManyRangeDeletionsAreNotFlushed() throws IOException {
        try (RocksStateStore store = new RocksStateStore(directory, tasks)) {
            for (int i = 0; i < 200; i++) {
                store.put(ByteBuffer.allocate(4).putInt(i).array(), new byte[1 << 20]);
            }
            for (int i = 0; i < 5_000; i++) {
                store.deleteRange(KEY, new byte[] {2});
            }
        }
        assertThat(listTableFiles()).isEmpty();
    }

    @Test
    void flushBetweenCheckpointsIsDetectedAtOpen() throws Exception {
        try (RocksStateStore store = new RocksStateStore(directory, tasks)) {
            store.put(KEY, KEY);
            tasks.waitForCallback(store::checkpoint);
            store.delete(KEY);
            store.flushWithoutCheckpoint();
        }
        assertThatThrownBy(() -> new RocksStateStore(directory, tasks))
                .isInstanceOf(StorageException.class)
                .hasMessageContaining("flushed between two checkpoints");
    }

    @Test
    void failedExchangeFailsTheLogicAndEveryCheckpoint() throws IOException {
        writeCorruptRow();
        try (RocksStateStore store = new RocksStateStore(directory, tasks, true)) {
            store.exchange(KEY, KEY, previousValue -> fail("the listener ran with an unreadable value"));

            assertThatThrownBy(() -> tasks.waitUntil(() -> false))
                    .isInstanceOf(StorageException.class)
                    .hasMessageContaining("checksum");
            assertThatThrownBy(() -> store.checkpoint(() -> {})).isInstanceOf(StorageException.class);
        }
    }

    @Test
    void withoutTheQueueAnExchangeFinishesWithinTheCall() {
        List<byte[]> previousValues = new ArrayList<>();
        try (RocksStateStore store = new RocksStateStore(directory, tasks, false)) {
            store.put(KEY, new byte[] {2});
            store.exchange(KEY, new byte[] {3}, previous -> () -> previousValues.add(previous));
            assertThat(store.get(KEY)).containsExactly(3);
            store.delete(KEY);
            store.exchange(KEY, new byte[] {4}, previous -> () -> previousValues.add(previous));
            assertThat(previousValues).containsExactly(new byte[] {2}, null);
            tasks.waitForCallback(store::checkpoint);
        }
        try (RocksStateStore store = new RocksStateStore(directory, tasks)) {
            assertThat(store.get(KEY)).containsExactly(4);
        }
    }

    private void writeCorruptRow() throws IOException {
        try (RocksStateStore store = new RocksStateStore(directory, tasks)) {
            // Fills the first block, which the constructor reads for the marker.
            store.put(new byte[] {0}, new byte[10_000]);
            store.put(KEY, new byte[1_000]);
            tasks.waitForCallback(store::checkpoint);
        }
        Path tableFile = listTableFiles().get(0);
        byte[] bytes = Files.readAllBytes(tableFile);
        bytes[10_500] ^= 1;
        Files.write(tableFile, bytes);
    }

    @Test
    void corruptTableFileIsAnErrorNotAMissingRow() throws IOException {
        writeCorruptRow();
        assertThatThrownBy(() -> {
                    try (RocksStateStore store = new RocksStateStore(directory, tasks)) {
                        store.get(KEY);
                    }
                })
                .isInstanceOf(StorageException.class)
                .hasMessageContainingAll("checksum", "move it aside");
    }

    @Test
    void failedFlushFailsTheLogicInsteadOfCompletingTheCheckpoint() throws IOException {
        Path stateDirectory = directory.resolve("state");
        try (RocksStateStore store = new RocksStateStore(stateDirectory, tasks)) {
            store.put(KEY, KEY);
            Files.move(stateDirectory, directory.resolve("moved"));
            assertThatThrownBy(() -> tasks.waitForCallback(store::checkpoint))
                    .isInstanceOf(StorageException.class)
                    .hasMessageContaining(stateDirectory.toString());
        }
    }

    private List<Path> listTableFiles() throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.filter(path -> path.toString().endsWith(".sst")).toList();
        }
    }
}
