package io.shardfence.storage.rocks.monitor;

import io.shardfence.protocol.env.IngestionCapacity;

/**
 * Keeps the files of copies out of level 0. One that arrives during a compaction of that level joins it and causes the next such
 * compaction, so unchecked copies would fill the level until users' writes stop. See journal/bugs/level-0-collapse.md. Thread-safe.
 */
final class IngestionGate {
    /** Users' writes are throttled above 16 files. */
    static final int MAX_LEVEL0_FILE_COUNT = 14;

    /** Longer than a slow server needs to compact level 0 with the one file of each replica that follows such a pause. */
    static final long MAX_PAUSE_MS = 30_000;

    private static final long WAITING_FILE_TIMEOUT_MS = 1_000;

    private int level0FileCount;
    private boolean isCompactionDue;
    private long pauseStartMs;
    private long lastRefusalMs;

    IngestionGate(long nowMs) {
        pauseStartMs = nowMs;
        lastRefusalMs = nowMs - WAITING_FILE_TIMEOUT_MS;
    }

    /** {@code isDue} says whether level 0 is large enough for a compaction, which would begin among the files that are admitted now. */
    synchronized void recordSample(int newLevel0FileCount, boolean isDue, boolean isCompactingLevel0, long nowMs) {
        level0FileCount = newLevel0FileCount;
        isCompactionDue = isDue;
        pauseStartMs = isDue || isCompactingLevel0 ? pauseStartMs : nowMs;
    }

    synchronized void recordIngestion(long nowMs) {
        pauseStartMs = nowMs;
    }

    /** The caller has a file to ingest. */
    synchronized IngestionCapacity requestCapacity(boolean isCompactingLevel0, long nowMs) {
        if (!isCompactionDue && !isCompactingLevel0) {
            return IngestionCapacity.UNLIMITED;
        }
        lastRefusalMs = nowMs;
        // Under many writes such a compaction may always be running, and copies must still advance.
        return level0FileCount < MAX_LEVEL0_FILE_COUNT && nowMs - pauseStartMs >= MAX_PAUSE_MS
                ? IngestionCapacity.ONE_FILE
                : IngestionCapacity.NONE;
    }

    synchronized boolean hasWaitingFile(long nowMs) {
        return nowMs - lastRefusalMs < WAITING_FILE_TIMEOUT_MS;
    }
}
