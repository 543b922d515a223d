package io.shardfence.cli.backup;

import com.google.protobuf.ByteString;
import io.shardfence.api.backup.Failures;
import io.shardfence.backup.repository.Catalog;
import io.shardfence.backup.repository.Repository;
import io.shardfence.config.AllowedRepositories;
import io.shardfence.config.ClusterFile;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.RepositoryAccess;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin for {@code --repository} and {@code --key-file}. */
class RepositoryOptions {
    private static final int MIN_KEY_BYTES = 32;
    private static final int MAX_KEY_BYTES = 4096;
    private static final Pattern S3_LOCATION = Pattern.compile("s3://[A-Za-z0-9._-]{3,255}(/[^/]+)*");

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
    static final class WithBackup extends RepositoryOptions {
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

        boolean hasBackupId() {
            return backupId != null;
        }

        /** For a restore or an export. Without {@code --backup}, it refuses a repository with several histories. */
        BackupManifest readManifestForRestore(Repository repository) throws IOException {
            Catalog catalog = new Catalog(repository);
            return catalog.readManifestForRestore(
                    backupId != null
                            ? backupId
                            : catalog.selectDefaultBackupId().orElse(null));
        }

        BackupManifest readManifest(Repository repository) throws IOException {
            return new Catalog(repository).readManifest(backupId);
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
        RepositoryAccess.Builder access = RepositoryAccess.newBuilder().setKey(readKey());
        if (!location.contains("://")) {
            return access.setLocation(
                            Path.of(location).toAbsolutePath().normalize().toString())
                    .build();
        }
        access.setLocation(location.replaceFirst("/+$", ""));
        if (!S3_LOCATION.matcher(access.getLocation()).matches()) {
            throw new IllegalArgumentException(
                    "--repository must be a directory or s3://bucket/prefix, but is " + location);
        }
        return access.setS3Endpoint(AllowedRepositories.getDefaultEndpoint())
                .setS3Region(findVariable("AWS_REGION", "AWS_DEFAULT_REGION").orElse("us-east-1"))
                .setS3AccessKeyId(findVariable("AWS_ACCESS_KEY_ID").orElse(""))
                .setS3SecretAccessKey(findVariable("AWS_SECRET_ACCESS_KEY").orElse(""))
                .setS3SessionToken(findVariable("AWS_SESSION_TOKEN").orElse(""))
                .build();
    }

    private ByteString readKey() throws IOException {
        if (keyFile == null) {
            return ByteString.EMPTY;
        }
        if (!Files.isReadable(keyFile) || Files.isDirectory(keyFile)) {
            throw new IllegalArgumentException("cannot read key file '" + keyFile + "'");
        }
        try (InputStream input = Files.newInputStream(keyFile)) {
            byte[] key = input.readNBytes(MAX_KEY_BYTES + 1);
            if (key.length < MIN_KEY_BYTES || key.length > MAX_KEY_BYTES) {
                throw new IllegalArgumentException("key file " + keyFile + " must hold " + MIN_KEY_BYTES + " to "
                        + MAX_KEY_BYTES + " bytes; create one with: head -c 32 /dev/urandom");
            }
            return ByteString.copyFrom(key);
        }
    }

    private static Optional<String> findVariable(String... names) {
        return Stream.of(names)
                .map(name -> System.getenv().getOrDefault(name, ""))
                .filter(value -> !value.isEmpty())
                .findFirst();
    }
}
