package io.shardfence.storage.segment;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a file operation while it fails for lack of space, quota or descriptors. The JDK distinguishes those errors
 * from {@code EIO} only by localized text, so every error without its own exception class is retried. A failed sync
 * must never be repeated.
 */
final class WriteRetry {
    private static final Logger LOG = LoggerFactory.getLogger(WriteRetry.class);
    private static final long INTERVAL_MS = 100;

    private final Operation onFull;
    private volatile boolean cancelled;

    interface Operation {
        void run() throws IOException;
    }

    /** {@code onFull} runs after each failure, and may free space. */
    WriteRetry(Operation onFull) {
        this.onFull = onFull;
    }

    /** Makes the present and every later operation throw if it fails. Any thread may call it. */
    void cancel() {
        cancelled = true;
    }

    void run(Operation operation) throws IOException {
        for (int failureCount = 0; ; failureCount++) {
            try {
                operation.run();
                if (failureCount > 0) {
                    LOG.info("the log is writable again");
                }
                return;
            } catch (IOException e) {
                if (cancelled || (e.getClass() != IOException.class && e.getClass() != FileSystemException.class)) {
                    throw e;
                }
                if (failureCount == 0) {
                    LOG.warn("the log is blocked, so this node acknowledges nothing: {}", e.getMessage());
                }
                onFull.run();
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(INTERVAL_MS));
            }
        }
    }
}
