package io.shardfence.raft.context;

/** Measures the round trip to one peer and the gaps between its messages, and derives how long it may be silent. */
final class LinkEstimator {
    private static final long ROUND_TRIP_WINDOW_MS = 2_000;
    private static final long MAX_ROUND_TRIP_MS = 10_000;
    private static final long GAP_WINDOW_MS = 30_000;

    /** A TCP retransmission delays a stream by up to about this many round trips. */
    private static final int RETRANSMISSION_ROUND_TRIPS = 3;

    /** The recent minimum of the round trip, stored negated. A pause at either end inflates single samples. */
    private final WindowMaximum negatedRoundTripMs = new WindowMaximum(ROUND_TRIP_WINDOW_MS);

    private final WindowMaximum gapMs = new WindowMaximum(GAP_WINDOW_MS);

    void recordRoundTrip(long nowMs, long sampleMs) {
        // A sample outside this range echoes the clock of an earlier start.
        if (sampleMs >= -1 && sampleMs <= MAX_ROUND_TRIP_MS) {
            negatedRoundTripMs.add(nowMs, -Math.max(0, sampleMs));
        }
    }

    void recordGap(long nowMs, long sampleMs, long baseTimeoutMs) {
        // A longer gap was a real failure. This bound must not depend on earlier gaps, or repeated failures would
        // raise it until none is detected.
        if (sampleMs <= baseTimeoutMs + getRetransmissionTimeoutMs(baseTimeoutMs)) {
            gapMs.add(nowMs, sampleMs);
        }
    }

    long getRoundTripMs() {
        return -negatedRoundTripMs.get();
    }

    long getAdaptiveTimeoutMs(long baseTimeoutMs) {
        return Math.max(getRetransmissionTimeoutMs(baseTimeoutMs), gapMs.get() * 3 / 2);
    }

    private long getRetransmissionTimeoutMs(long baseTimeoutMs) {
        return baseTimeoutMs + RETRANSMISSION_ROUND_TRIPS * getRoundTripMs();
    }

    /** The maximum over the last one to two windows that had samples, or 0 before the first. */
    private static final class WindowMaximum {
        private final long windowMs;
        private boolean empty = true;
        private long windowStartMs;
        private long current;
        private long previous;

        WindowMaximum(long windowMs) {
            this.windowMs = windowMs;
        }

        void add(long nowMs, long sample) {
            if (empty || nowMs - windowStartMs >= windowMs) {
                previous = empty ? sample : current;
                current = sample;
                windowStartMs = nowMs;
                empty = false;
            }
            current = Math.max(current, sample);
        }

        long get() {
            return Math.max(current, previous);
        }
    }
}
