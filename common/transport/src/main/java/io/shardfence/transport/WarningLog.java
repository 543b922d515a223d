package io.shardfence.transport;

import io.shardfence.protocol.env.Scheduler;
import org.slf4j.LoggerFactory;

/** Limits the rate of warnings that another process can provoke, so that they cannot fill the disk. */
final class WarningLog {
    private static final long WINDOW_MS = 10_000;
    private static final int MAX_WARNINGS_PER_WINDOW = 5;

    private final Scheduler scheduler;
    private long windowEndMs;
    private int windowWarningCount;
    private long suppressedCount;

    WarningLog(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    void logWarning(String message) {
        if (scheduler.getNowMs() >= windowEndMs) {
            windowEndMs = scheduler.getNowMs() + WINDOW_MS;
            windowWarningCount = 0;
        }
        if (++windowWarningCount > MAX_WARNINGS_PER_WINDOW) {
            suppressedCount++;
            return;
        }
        String suffix = suppressedCount == 0 ? "" : " (" + suppressedCount + " earlier warnings were suppressed)";
        suppressedCount = 0;
        LoggerFactory.getLogger(PeerNetwork.class).warn("{}{}", message.replaceAll("\\p{Cntrl}", "?"), suffix);
    }
}
