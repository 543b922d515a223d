package io.shardfence.cli.backup;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.backup.job.BackupDestination;
import io.shardfence.backup.repository.Repository;
import io.shardfence.cli.support.Durations;
import io.shardfence.config.ClusterFile;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.wire.BackupSpec;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin for the options that a backup to a repository and a schedule share. */
final class DestinationOptions {
    /** With the timer's and the log's delays, a write waits at most 250 ms. */
    private static final Duration DEFAULT_MAX_PAUSE = Duration.ofMillis(200);

    @Option(
            names = "--new-repository",
            description =
                    "With --repository: go on although the repository that the cluster has used at that location is not there.")
    boolean newRepository;

    @Option(
            names = "--unencrypted",
            description = "With --repository: let a cluster with credentials create a repository without a key.")
    boolean unencrypted;

    @Option(names = "--hold", paramLabel = "NAME", description = "The name of its hold (default: backup).")
    String holdName = "backup";

    @Option(
            names = "--max-pause",
            paramLabel = "DURATION",
            converter = Durations.class,
            description =
                    "How long one attempt at the cut may pause writes, up to 4s (default: 200ms, raised up to 1.5s for thousands of shards or if cuts need that).")
    private @Nullable Duration maxPause;

    private Duration getMaxPause() {
        return maxPause == null ? DEFAULT_MAX_PAUSE : maxPause;
    }

    void checkOptions(RepositoryOptions repositoryOptions) {
        if (unencrypted && repositoryOptions.hasKey()) {
            throw new IllegalArgumentException("--unencrypted excludes --key-file and SHARDFENCE_KEY_FILE");
        } else if (getMaxPause().toMillis() > Limits.MAX_CUT_PAUSE_MS) {
            throw new IllegalArgumentException("--max-pause must be at most " + Limits.MAX_CUT_PAUSE_MS + "ms");
        }
    }

    /** Creates the repository if it may. */
    Repository openRepository(RepositoryOptions repositoryOptions, ClusterFile clusterFile, AdminClient admin)
            throws IOException {
        return new BackupDestination(
                        repositoryOptions.createAllowedAccess(clusterFile),
                        newRepository,
                        unencrypted || clusterFile.credentialsDirectory() == null)
                .openRepository(admin.getBriefStatus());
    }

    BackupSpec.Builder createSpec() {
        return BackupSpec.newBuilder()
                .setHold(holdName)
                .setRaisesPause(maxPause == null)
                .setMaxPauseMs((int) getMaxPause().toMillis());
    }
}
