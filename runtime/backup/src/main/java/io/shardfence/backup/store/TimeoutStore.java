package io.shardfence.backup.store;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Gives each call a timeout. A call to a hung mount ignores interrupts, so it runs on a thread that can be left behind. */
final class TimeoutStore implements ObjectStore {
    static final Duration DIRECTORY_TIMEOUT = Duration.ofMinutes(1);
    /** Exceeds the retries and their socket timeouts of 30 s, which do not cover a blocked send. */
    static final Duration S3_TIMEOUT = Duration.ofMinutes(4);

    private static final Duration MIN_RETRY_DELAY = Duration.ofMinutes(1);
    private static final int MIN_BYTES_PER_SECOND = 128 << 10;

    /** A new thread has its creator's priority and cannot raise it, so a probe must not reuse the thread of an upload. */
    private static final Map<Integer, ExecutorService> THREADS_BY_PRIORITY = new ConcurrentHashMap<>();

    /** By location. Shared, because each upload opens its own store, and those in a queue must not time out one by one. */
    private static final Map<String, BlockedCall> BLOCKED_CALLS = new ConcurrentHashMap<>();

    private final ObjectStore store;
    private final String location;
    private final Duration timeout;

    /** Until it returns or {@code retryTimeNs} passes, other calls fail at once. */
    private record BlockedCall(AtomicBoolean returned, long retryTimeNs, String failure) {}

    private interface Action {
        void run() throws IOException;
    }

    /** A write gets more than {@code timeout}, according to its size. */
    TimeoutStore(ObjectStore store, String location, Duration timeout) {
        this.store = store;
        this.location = location;
        this.timeout = timeout;
    }

    @Override
    public void createRoot() throws IOException {
        runAction("", timeout, store::createRoot);
    }

    @Override
    public void writeFile(String name, ByteString contents) throws IOException {
        runAction(
                name,
                timeout.plusSeconds(contents.size() / MIN_BYTES_PER_SECOND),
                () -> store.writeFile(name, contents));
    }

    @Override
    public void createFileIfAbsent(String name, ByteString contents) throws IOException {
        runAction(name, timeout, () -> store.createFileIfAbsent(name, contents));
    }

    @Override
    public byte @Nullable [] readRange(String name, long offset, int maxBytes) throws IOException {
        return runCall(name, timeout, () -> store.readRange(name, offset, maxBytes));
    }

    @Override
    public NavigableMap<String, Long> listFilesWithPrefix(String namePrefix) throws IOException {
        return runCall(namePrefix, timeout, () -> store.listFilesWithPrefix(namePrefix));
    }

    @Override
    public @Nullable List<String> listChildren(String directory) throws IOException {
        return runCall(directory, timeout, () -> store.listChildren(directory));
    }

    @Override
    public void deleteFile(String name) throws IOException {
        runAction(name, timeout, () -> store.deleteFile(name));
    }

    /** Its duration depends on the size of a whole backup, so the timeout applies to each listing and deletion. */
    @Override
    public void deleteDirectory(String directory, Runnable onProgress) throws IOException {
        AtomicLong stepStartNs = new AtomicLong(System.nanoTime());
        runCall(directory, timeout, stepStartNs, () -> {
            store.deleteDirectory(directory, () -> {
                stepStartNs.set(System.nanoTime());
                onProgress.run();
            });
            return true;
        });
    }

    @Override
    public void close() {
        store.close();
    }

    private static ExecutorService getThreads() {
        return THREADS_BY_PRIORITY.computeIfAbsent(
                Thread.currentThread().getPriority(),
                priority -> Executors.newCachedThreadPool(task -> {
                    Thread thread = new Thread(task, "shardfence-repository");
                    thread.setDaemon(true);
                    return thread;
                }));
    }

    private void runAction(String name, Duration callTimeout, Action action) throws IOException {
        runCall(name, callTimeout, () -> {
            action.run();
            return true;
        });
    }

    private <T extends @Nullable Object> T runCall(String name, Duration callTimeout, Callable<T> call)
            throws IOException {
        return runCall(name, callTimeout, new AtomicLong(System.nanoTime()), call);
    }

    /** The timeout counts from {@code startNs}, which {@code call} may advance. */
    private <T extends @Nullable Object> T runCall(
            String name, Duration callTimeout, AtomicLong startNs, Callable<T> call) throws IOException {
        BlockedCall blocked = BLOCKED_CALLS.get(location);
        if (blocked != null && !blocked.returned().get() && System.nanoTime() - blocked.retryTimeNs() < 0) {
            throw new IOException(blocked.failure());
        }
        AtomicBoolean returned = new AtomicBoolean();
        Future<T> result = getThreads().submit(() -> {
            try {
                return call.call();
            } finally {
                returned.set(true);
            }
        });
        try {
            return awaitResult(result, callTimeout, startNs);
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException cause) {
                throw cause;
            }
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e.getCause());
        } catch (TimeoutException e) {
            String failure =
                    "an access to " + location + "/" + name + " got no answer within " + callTimeout.toSeconds() + " s";
            BLOCKED_CALLS.put(
                    location,
                    new BlockedCall(
                            returned,
                            System.nanoTime() + Math.max(timeout.toNanos(), MIN_RETRY_DELAY.toNanos()),
                            failure));
            throw new IOException(failure, e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted during an access to " + location + "/" + name);
        } finally {
            if (!result.isDone()) {
                // An interrupt closes the thread's file, which waits for the file system.
                getThreads().execute(() -> result.cancel(true));
            }
        }
    }

    private static <T extends @Nullable Object> T awaitResult(Future<T> result, Duration timeout, AtomicLong startNs)
            throws ExecutionException, InterruptedException, TimeoutException {
        while (true) {
            long awaitedStartNs = startNs.get();
            try {
                return result.get(awaitedStartNs + timeout.toNanos() - System.nanoTime(), TimeUnit.NANOSECONDS);
            } catch (TimeoutException e) {
                if (startNs.get() == awaitedStartNs) {
                    throw e;
                }
            }
        }
    }
}
