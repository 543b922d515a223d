package io.shardfence.routing;

/** The delay before the next attempt of a refused request. */
final class Backoff {
    /** A stale route can need one redirect each for the owner, the leader and the map version. */
    private static final int IMMEDIATE_RETRY_COUNT = 4;

    private static final long STEP_MS = 5;
    private static final long MAX_DELAY_MS = 250;

    private Backoff() {}

    /** The delay grows linearly, so that it stays a small part of the time that the request has already waited. */
    static long getDelayMs(int attemptCount) {
        return Math.min(MAX_DELAY_MS, Math.max(0, attemptCount - IMMEDIATE_RETRY_COUNT) * STEP_MS);
    }
}
