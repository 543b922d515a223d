package io.shardfence.storage.rocks;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.storage.StorageException;
import io.shardfence.storage.TaskQueue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksStateStoreTest {
    private static final byte[] KEY = {1};

    private final TaskQueue tasks = new TaskQueue();

    @TempDir
    private Path directory;

    @Test
    void failedFlushFailsTheLogicInsteadOfCompleting() throws IOException {
        Path stateDirectory = directory.resolve("state");
        try (RocksStateStore store = SmallStores.open(directory, tasks)) {
            store.put(KEY, KEY);
            Files.move(stateDirectory, directory.resolve("moved"));
            assertThatThrownBy(() -> tasks.waitForCallback(store::flush))
                    .isInstanceOf(StorageException.class)
                    .hasMessageContaining(stateDirectory.toString());
        }
    }
}
