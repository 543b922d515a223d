package io.shardfence.cli.backup;

import io.shardfence.api.backup.Failures;
import io.shardfence.backup.job.RepositoryAccesses;
import io.shardfence.backup.repository.BackupsByTime;
import io.shardfence.backup.repository.Catalog;
import io.shardfence.backup.repository.Repository;
import io.shardfence.cli.support.Times;
import io.shardfence.config.ClusterFile;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.RepositoryAccess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin for {@code --repository} and {@code --key-file}. */
class RepositoryOptions {
    @Option(
            names = "--repository",
            paramLabel = "R",
            description = "A directory that the servers share, or s3://bucket/prefix.")
    private @Nullable String location;

    @Option(
            names = "--key-file",
            paramLabel = "FILE",
            defaultValue = "${env:SHARDFENCE_KEY_FILE}",
            description = "The repository's encryption key: at least 32 random bytes (default: $SHARDFENCE_KEY_FILE).")
    private @Nullable Path keyFile;

    /** Adds {@code --backup}. */
    static class WithBackup extends RepositoryOptions {
        @Option(
                names = "--backup",
                paramLabel = "ID",
                description =
                        "The backup in the repository (default: the newest; restore and export need it if the repository has several histories).")
        private @Nullable String backupId;

        @Override
        boolean isPresent() {
            if (backupId != null && !super.isPresent()) {
                throw new IllegalArgumentException("--backup needs --repository");
            }
            return super.isPresent();
        }

        Optional<String> findBackupId() {
            return Optional.ofNullable(backupId);
        }
    }

    /** Adds {@code --as-of}, for a restore or an export. */
    static final class WithBackupOrTime extends WithBackup {
        @Option(
                names = "--as-of",
                paramLabel = "TIME",
                description =
                        "In place of --backup: the newest backup taken at or before TIME, such as 2027-01-10T14:32:00Z.")
        private @Nullable String time;

        @Override
        boolean isPresent() {
            if (time != null && (!super.isPresent() || findBackupId().isPresent())) {
                throw new IllegalArgumentException("--as-of needs --repository, and takes the place of --backup");
            }
            return super.isPresent();
        }

        boolean selectsByTime() {
            return time != null;
        }

        boolean selectsBackup() {
            return time != null || findBackupId().isPresent();
        }

        /** Returns whether these options may have selected {@code deletedId} while the repository had it. */
        boolean maySelectDeletedBackup(Repository repository, String deletedId) throws IOException {
            return time == null
                    ? findBackupId().map(deletedId::equals).orElse(true)
                    : BackupsByTime.maySelectDeletedBackup(
                            new Catalog(repository), deletedId, Times.parseTime("--as-of", time));
        }

        /** Without {@code --backup}, it refuses a backup that may lack rows. Without {@code --as-of} too, it refuses several histories. */
        BackupManifest readManifestForRestore(Repository repository, Consumer<String> notices) throws IOException {
            Catalog catalog = new Catalog(repository);
            if (time != null) {
                return BackupsByTime.selectBackup(catalog, Times.parseTime("--as-of", time));
            }
            BackupManifest manifest = catalog.readManifestForRestore(
                    (selectsBackup() ? findBackupId() : catalog.selectDefaultBackupId()).orElse(null));
            BackupReports.warnOfDefect(manifest, notices);
            return manifest;
        }
    }

    boolean isPresent() {
        return location != null;
    }

    final boolean hasKey() {
        return keyFile != null;
    }

    final Repository openRepository() throws IOException {
        return Repository.open(createAccess());
    }

    /** As {@link #createAccess}, for a repository that the servers will use. Their own check would follow the command's first write. */
    final RepositoryAccess createAllowedAccess(ClusterFile clusterFile) throws IOException {
        RepositoryAccess access = createAccess();
        clusterFile
                .findRepositoryRefusal(access.getLocation(), access.getS3Endpoint())
                .ifPresent(reason -> {
                    throw Failures.createRejected(reason);
                });
        return access;
    }

    final RepositoryAccess createAccess() throws IOException {
        if (location == null || location.isBlank()) {
            throw new IllegalArgumentException("--repository is required");
        }
        return RepositoryAccesses.createAccess(location, keyFile);
    }
}
