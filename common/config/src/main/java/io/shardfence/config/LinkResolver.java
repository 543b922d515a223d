package io.shardfence.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/**
 * Resolves symbolic links with a timeout. A call to a hung mount ignores interrupts, so it runs on a thread that can be left behind. Later
 * callers share that call while it hangs, and so block no further thread. Thread-safe.
 */
final class LinkResolver {
    static final LinkResolver DEFAULT = new LinkResolver(LinkResolver::readLinks, Duration.ofMinutes(1));

    private final Function<Path, Optional<Path>> reader;
    private final Duration timeout;
    private final Map<Path, CompletableFuture<Optional<Path>>> callsByPath = new ConcurrentHashMap<>();
    private final Executor threads = Executors.newCachedThreadPool(task -> {
        Thread thread = new Thread(task, "shardfence-links");
        thread.setDaemon(true);
        return thread;
    });

    LinkResolver(Function<Path, Optional<Path>> reader, Duration timeout) {
        this.reader = reader;
        this.timeout = timeout;
    }

    /** Returns empty if {@code path} may lead anywhere. Throws {@link ConfigException} after the timeout. */
    Optional<Path> resolveLinks(Path path) {
        try {
            return callsByPath.computeIfAbsent(path, this::startCall).join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof TimeoutException) {
                throw new ConfigException(
                        "an access to " + path + " got no answer within " + timeout.toSeconds()
                                + " s; is its mount hung?",
                        e);
            }
            throw e;
        }
    }

    private CompletableFuture<Optional<Path>> startCall(Path path) {
        return CompletableFuture.supplyAsync(
                        () -> {
                            try {
                                return reader.apply(path);
                            } finally {
                                // It waits for the end of computeIfAbsent, and precedes the result.
                                callsByPath.compute(path, (unused, call) -> null);
                            }
                        },
                        threads)
                .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** The last components of {@code path} need not exist, because the first backup creates them. */
    private static Optional<Path> readLinks(Path path) {
        Path ancestor = path;
        while (Files.notExists(ancestor, LinkOption.NOFOLLOW_LINKS)) {
            ancestor = Objects.requireNonNull(ancestor.getParent());
        }
        try {
            return Optional.of(
                    ancestor.toRealPath().resolve(ancestor.relativize(path)).normalize());
        } catch (IOException e) {
            // A dangling link may lead anywhere once its target exists, and an unreadable directory may hold such a
            // link.
            return Optional.empty();
        }
    }
}
