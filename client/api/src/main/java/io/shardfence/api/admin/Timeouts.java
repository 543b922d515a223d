package io.shardfence.api.admin;

import java.time.Duration;

/** Bounds the timeouts of the clients. */
public final class Timeouts {
    private static final Duration MAX_TIMEOUT = Duration.ofDays(3_650);

    private Timeouts() {}

    /** Reduces {@code timeout} to at most ten years, so that a deadline in nanoseconds cannot overflow. */
    public static Duration clampTimeout(Duration timeout) {
        return timeout.compareTo(MAX_TIMEOUT) > 0 ? MAX_TIMEOUT : timeout;
    }
}
