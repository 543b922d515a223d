package io.shardfence.server.migration;

import com.google.protobuf.ByteString;
import io.shardfence.config.DurableFiles;
import io.shardfence.storage.StorageException;
import io.shardfence.storage.directory.DataDirectory;
import io.shardfence.storage.rocks.RocksStateStore;
import io.shardfence.storage.rocks.database.StateStoreOptions;
import io.shardfence.storage.segment.SegmentedLogStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Runs both stores in a temporary subdirectory, so that a node that cannot run here leaves its data to the old release. */
final class MigrationCheck {
    private static final String DIRECTORY_NAME = "migration-check";
    private static final long MEMORY_BUDGET_BYTES = 16 << 20;
    private static final byte[] KEY = {1};

    private MigrationCheck() {}

    static void checkRequirements(DataDirectory directory) {
        Path trialDirectory = directory.getPath().resolve(DIRECTORY_NAME);
        try {
            DurableFiles.deleteDirectory(trialDirectory);
            try {
                runStores(trialDirectory);
            } finally {
                DurableFiles.deleteDirectory(trialDirectory);
            }
        } catch (IOException | RuntimeException e) {
            throw new StorageException(
                    "data directory " + directory.getPath() + " is unchanged at format_version "
                            + directory.getFormat().getVersion()
                            + ", because a trial of this release's storage failed in it"
                            + " (it needs free space and a file system with direct I/O)",
                    e);
        }
    }

    private static void runStores(Path directory) throws IOException {
        Files.createDirectory(directory);
        CallbackQueue callbacks = new CallbackQueue();
        try (RocksStateStore state = new RocksStateStore(
                        directory.resolve("state"), new StateStoreOptions(MEMORY_BUDGET_BYTES, true), callbacks);
                SegmentedLogStore log = new SegmentedLogStore(directory.resolve("log"), callbacks)) {
            state.put(KEY, KEY);
            callbacks.waitForCallback(state::flush);
            if (!Arrays.equals(state.get(KEY), KEY)) {
                throw new IOException("a row that was flushed cannot be read back");
            }
            log.append(0, 1, 1, ByteString.copyFrom(KEY));
            callbacks.waitForCallback(log::sync);
        }
    }
}
