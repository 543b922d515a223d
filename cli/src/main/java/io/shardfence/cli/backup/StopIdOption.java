package io.shardfence.cli.backup;

import io.shardfence.api.backup.BackupSet;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Selects the stop of a directory of snapshots. */
final class StopIdOption {
    @Option(
            names = "--stop-id",
            paramLabel = "ID",
            description = "With DIR: require that every snapshot was taken under this stop, and ignore other stops.")
    private @Nullable String stopId;

    void requireDirectory(@Nullable Path directory) {
        if (stopId != null && directory == null) {
            throw new IllegalArgumentException("--stop-id needs DIR");
        }
    }

    BackupSet verifyDirectory(Path directory) throws IOException, InterruptedException {
        return BackupSet.verifyDirectory(directory, stopId);
    }
}
