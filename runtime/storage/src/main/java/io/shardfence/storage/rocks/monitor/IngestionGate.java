package io.shardfence.storage.rocks.monitor;

import io.shardfence.protocol.env.IngestionCapacity;

/**
 * Keeps the files of copies out of level 0. One that arrives during a compaction of that level joins it and causes the next such
 * compaction, so unchecked copies would fill the level until users' writes stop. See journal/bugs/level-0-collapse.md. Thread-safe.
 */
final class IngestionGate {
    /** Users' writes are throttled above 16 files. */
    static final int MAX_LEVEL0_FILE_COUNT = 14;

    /** Longer than a usual compaction of level 0, and shorter than the time after which the balancer aborts a move without progress. */
    static final long MAX_PAUSE_MS = 6_000;

    private static final long WAITING_FILE_TIMEOUT_MS = 1_000;

    private int level0FileCount;
    private long lastIdleMs;
    private long lastRefusalMs;

    IngestionGate(long nowMs) {
        lastIdleMs = nowMs;
        lastRefusalMs = nowMs - WAITING_FILE_TIMEOUT_MS;
    }

    synchronized void recordSample(int newLevel0FileCount, boolean isCompactingLevel0, long nowMs) {
        level0FileCount = newLevel0FileCount;
        lastIdleMs = isCompactingLevel0 ? lastIdleMs : nowMs;
    }

    /** The caller has a file to ingest. */
    synchronized IngestionCapacity requestCapacity(boolean isCompactingLevel0, long nowMs) {
        if (level0FileCount < MAX_LEVEL0_FILE_COUNT && !isCompactingLevel0) {
            return IngestionCapacity.UNLIMITED;
        }
        lastRefusalMs = nowMs;
        // Under many writes such a compaction may always be running, and copies must still advance.
        return level0FileCount < MAX_LEVEL0_FILE_COUNT && nowMs - lastIdleMs >= MAX_PAUSE_MS
                ? IngestionCapacity.ONE_FILE
                : IngestionCapacity.NONE;
    }

    synchronized boolean hasWaitingFile(long nowMs) {
        return nowMs - lastRefusalMs < WAITING_FILE_TIMEOUT_MS;
    }
}
