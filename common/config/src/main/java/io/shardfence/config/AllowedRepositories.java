package io.shardfence.config;

import io.shardfence.protocol.Repositories;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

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
     * Returns why {@code location} is not allowed. It resolves symbolic links, so it can wait a minute for a hung mount.
     *
     * @param endpoint the S3 endpoint that would be used, which an entry without one requires to be {@link #getDefaultEndpoint}
     * @throws ConfigException if a hung mount leaves the answer unknown
     */
    public Optional<String> findRefusal(String location, String endpoint) {
        return findRefusal(location, endpoint, LinkResolver.DEFAULT);
    }

    Optional<String> findRefusal(String location, String endpoint, LinkResolver resolver) {
        boolean isS3 = location.startsWith(S3_SCHEME);
        Stream<String> candidates = entries.stream().filter(entry -> entry.startsWith(S3_SCHEME) == isS3);
        if (isWellFormed(location)
                && (isS3
                        ? candidates.anyMatch(entry -> containsPrefix(entry, location, endpoint))
                        : containsDirectory(candidates.map(Path::of).toList(), Path.of(location), resolver))) {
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

    /** The entries that match without a link come first, so that the hung mount of another entry delays nothing. */
    private static boolean containsDirectory(List<Path> directories, Path location, LinkResolver resolver) {
        Optional<Path> resolved = directories.isEmpty() ? Optional.empty() : resolver.resolveLinks(location);
        if (resolved.isEmpty()) {
            return false;
        }
        List<ConfigException> timeouts = new ArrayList<>();
        for (Path directory : directories.stream()
                .sorted(Comparator.comparing(
                        entry -> !location.startsWith(entry) && !resolved.get().startsWith(entry)))
                .toList()) {
            try {
                if (resolver.resolveLinks(directory)
                        .filter(resolved.get()::startsWith)
                        .isPresent()) {
                    return true;
                }
            } catch (ConfigException e) {
                timeouts.add(e);
            }
        }
        if (!timeouts.isEmpty()) {
            throw timeouts.get(0);
        }
        return false;
    }

    private static String removeEndpoint(String entry) {
        int index = entry.indexOf(Repositories.ENDPOINT_SEPARATOR);
        return entry.startsWith(S3_SCHEME) && index >= 0 ? entry.substring(0, index) : entry;
    }

    private static String removeTrailingSlashes(String text) {
        return text.replaceFirst("/+$", "");
    }
}
