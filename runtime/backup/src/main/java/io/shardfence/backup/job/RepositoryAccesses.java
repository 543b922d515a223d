package io.shardfence.backup.job;

import com.google.protobuf.ByteString;
import io.shardfence.config.AllowedRepositories;
import io.shardfence.protocol.wire.RepositoryAccess;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes a repository from a location, a key file and this process's environment. */
public final class RepositoryAccesses {
    private static final String KEY_FILE_VARIABLE = "SHARDFENCE_KEY_FILE";
    private static final int MIN_KEY_BYTES = 32;
    private static final int MAX_KEY_BYTES = 4096;
    private static final Pattern S3_LOCATION = Pattern.compile("s3://[A-Za-z0-9._-]{3,255}(/[^/]+)*");

    /** The beginnings of relative paths that hardly anyone means. A colon before a digit is that of a time. */
    private static final Pattern MISTYPED_LOCATION = Pattern.compile("[~$\\h\"']|(?i:s3)//|[^/]*:(?![0-9])");

    private RepositoryAccesses() {}

    public static Optional<Path> findConfiguredKeyFile() {
        return findVariable(KEY_FILE_VARIABLE).map(Path::of);
    }

    static ByteString readConfiguredKey() throws IOException {
        return readKey(findConfiguredKeyFile()
                .orElseThrow(() -> new IOException(
                        "the repository is encrypted, but this server was started without " + KEY_FILE_VARIABLE)));
    }

    /** Throws IllegalArgumentException for a bad location or key file. */
    public static RepositoryAccess createAccess(String location, @Nullable Path keyFile) throws IOException {
        RepositoryAccess.Builder access = RepositoryAccess.newBuilder().setKey(readKey(keyFile));
        if (!location.contains("://")) {
            if (MISTYPED_LOCATION.matcher(location).lookingAt()) {
                throw new IllegalArgumentException(
                        "--repository must be a directory or s3://bucket/prefix, but '" + location
                                + "' looks like a mistyped URL, a remote path, or an unexpanded ~ or variable; for a directory with that name, write './"
                                + location + "'");
            }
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

    private static ByteString readKey(@Nullable Path keyFile) throws IOException {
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
