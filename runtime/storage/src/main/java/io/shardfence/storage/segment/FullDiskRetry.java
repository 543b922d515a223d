package io.shardfence.storage.segment;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a file operation for as long as the disk is full. A failed sync must never be repeated. */
final class FullDiskRetry {
    private static final Logger LOG = LoggerFactory.getLogger(FullDiskRetry.class);
    private static final long INTERVAL_MS = 100;
    /** The JDK reports ENOSPC and EDQUOT only by their texts. */
    private static final Pattern MESSAGE = Pattern.compile("No space left on device|Disk quota exceeded");

    private final Operation onFull;
    private volatile boolean cancelled;

    interface Operation {
        void run() throws IOException;
    }

    /** {@code onFull} runs after each failure, and may free space. */
    FullDiskRetry(Operation onFull) {
        this.onFull = onFull;
    }

    /** Makes the present and every later operation throw if the disk is full. Any thread may call it. */
    void cancel() {
        cancelled = true;
    }

    void run(Operation operation) throws IOException {
        for (int failureCount = 0; ; failureCount++) {
            try {
                operation.run();
                if (failureCount > 0) {
                    LOG.info("the log's disk has space again");
                }
                return;
            } catch (IOException e) {
                if (cancelled
                        || !MESSAGE.matcher(String.valueOf(e.getMessage())).find()) {
                    throw e;
                }
                if (failureCount == 0) {
                    LOG.warn("the log's disk is full, so this node acknowledges nothing until it has space");
                }
                onFull.run();
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(INTERVAL_MS));
            }
        }
    }
}
