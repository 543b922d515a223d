package io.shardfence.config;

import io.shardfence.protocol.Repositories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * The cluster file's {@code allowed_repositories}. An entry allows its location and every location below it. See
 * journal/decisions/allowed-repositories.md.
 *
 * @param entries absolute paths, or {@code s3://bucket/prefix} with an optional {@code ?endpoint=URL}
 */
public record AllowedRepositories(List<String> entries) {
    private static final String S3_SCHEME = "s3://";

    public AllowedRepositories {
        entries = List.copyOf(entries);
        for (String entry : entries) {
            Checks.checkPath("an entry of allowed_repositories", entry);
            if (!isWellFormed(removeEndpoint(entry))) {
                throw new ConfigException(
                        "an entry of allowed_repositories must be an absolute path or s3://bucket/prefix, without a component '..', but is "
                                + Checks.quoteValue(entry));
            }
        }
    }

    /** Returns the S3 endpoint in this process's environment, or the empty string for that of AWS. */
    public static String getDefaultEndpoint() {
        String endpoint = System.getenv().getOrDefault("AWS_ENDPOINT_URL_S3", "");
        return endpoint.isEmpty() ? System.getenv().getOrDefault("AWS_ENDPOINT_URL", "") : endpoint;
    }

    /**
     * Returns why {@code location} is not allowed. It resolves symbolic links, so it can block on a hung mount.
     *
     * @param endpoint the S3 endpoint that would be used, which an entry without one requires to be {@link #getDefaultEndpoint}
     */
    public Optional<String> findRefusal(String location, String endpoint) {
        boolean isS3 = location.startsWith(S3_SCHEME);
        if (isWellFormed(location)
                && entries.stream()
                        .filter(entry -> entry.startsWith(S3_SCHEME) == isS3)
                        .anyMatch(entry -> isS3
                                ? containsPrefix(entry, location, endpoint)
                                : containsDirectory(entry, location))) {
            return Optional.empty();
        }
        return Optional.of("repository " + Repositories.formatLocation(location, isS3 ? endpoint : "")
                + " is not within the cluster file's allowed_repositories, " + entries);
    }

    private static boolean isWellFormed(String location) {
        return (location.startsWith("/") || location.matches("s3://[^/]+(/.*)?")) && !(location + "/").contains("/../");
    }

    private static boolean containsPrefix(String entry, String location, String endpoint) {
        String prefix = removeEndpoint(entry);
        String allowedEndpoint = prefix.equals(entry)
                ? getDefaultEndpoint()
                : entry.substring(prefix.length() + Repositories.ENDPOINT_SEPARATOR.length());
        return (location + "/").startsWith(removeTrailingSlashes(prefix) + "/")
                && removeTrailingSlashes(endpoint).equals(removeTrailingSlashes(allowedEndpoint));
    }

    private static boolean containsDirectory(String entry, String location) {
        try {
            return resolveLinks(Path.of(location)).startsWith(resolveLinks(Path.of(entry)));
        } catch (IOException e) {
            // A dangling link may lead anywhere once its target exists, and an unreadable directory may hold such a
            // link.
            return false;
        }
    }

    /** The last components of {@code path} need not exist, because the first backup creates them. */
    private static Path resolveLinks(Path path) throws IOException {
        Path ancestor = path;
        while (Files.notExists(ancestor, LinkOption.NOFOLLOW_LINKS)) {
            ancestor = Objects.requireNonNull(ancestor.getParent());
        }
        return ancestor.toRealPath().resolve(ancestor.relativize(path)).normalize();
    }

    private static String removeEndpoint(String entry) {
        int index = entry.indexOf(Repositories.ENDPOINT_SEPARATOR);
        return entry.startsWith(S3_SCHEME) && index >= 0 ? entry.substring(0, index) : entry;
    }

    private static String removeTrailingSlashes(String text) {
        return text.replaceFirst("/+$", "");
    }
}
