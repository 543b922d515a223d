package io.shardfence.storage.rocks.database;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.shardfence.storage.rocks.RocksStateStore;
import io.shardfence.storage.rocks.SmallStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BackgroundWorkTest {
    private static final int EXIT_CODE = 42;
    private static final byte[] KEY = {1};

    @Test
    void processExitsWhileFlushFailsOnFullDisk(@TempDir Path directory) throws Exception {
        Path log = directory.resolve("output.log");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        HaltDuringFailingFlush.class.getName(),
                        directory.resolve("state").toString())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            assertTrue(process.waitFor(2, TimeUnit.MINUTES), "the process is blocked in Runtime.halt");
            assertEquals(EXIT_CODE, process.exitValue(), Files.readString(log));
        } finally {
            process.destroyForcibly();
        }
    }

    @Test
    void cancellationSavesNoUncommittedWrite(@TempDir Path directory) {
        try (RocksStateStore store = SmallStores.open(directory, Runnable::run)) {
            CompletableFuture<Boolean> durable = new CompletableFuture<>();
            store.put(KEY, new byte[] {1});
            store.flush(() -> durable.complete(true));
            durable.join();
            store.put(KEY, new byte[] {2});
            BackgroundWork.cancelAndWait();
        }
        try (RocksStateStore store = SmallStores.open(directory, Runnable::run)) {
            assertArrayEquals(new byte[] {1}, store.get(KEY));
        }
    }

    static final class HaltDuringFailingFlush {
        private HaltDuringFailingFlush() {}

        public static void main(String[] arguments) throws IOException {
            Path directory = Path.of(arguments[0]);
            RocksStateStore store = SmallStores.open(directory.getParent(), task -> {});
            for (int fileNumber = 1; fileNumber < 100; fileNumber++) {
                Files.createSymbolicLink(directory.resolve("%06d.sst".formatted(fileNumber)), Path.of("/dev/full"));
            }
            // The flush copies this value before its first write, so it fails after the halt has begun.
            store.put(KEY, new byte[32 << 20]);
            store.flush(() -> {});
            BackgroundWork.cancelAndWait();
            Runtime.getRuntime().halt(EXIT_CODE);
        }
    }
}
