package io.shardfence.transfer;

import io.shardfence.protocol.Limits;

/**
 * The bytes that may be in flight from one peer. Pieces share the link's queue with users' messages, whatever the
 * connection, so the window follows that queue's delay: a piece's round trip, less the shortest recent one.
 */
final class PeerWindow {
    /** Every piece but a file's last is a multiple of this, which suits direct I/O. */
    static final int MIN_PIECE_BYTES = 4 << 10;

    private static final int PIECES_PER_WINDOW = 4;
    private static final long MIN_WINDOW_BYTES = 2 * MIN_PIECE_BYTES;
    private static final long INITIAL_WINDOW_BYTES = 64 << 10;
    /** A round's least delay is the standing queue, if it has enough samples to see past jitter. */
    private static final int ROUND_SAMPLE_COUNT = 6;
    /** Without users, the queue must only stay far below Raft's timeouts. */
    private static final long IDLE_TARGET_DELAY_MS = 20;

    private static final long BASE_DELAY_PERIOD_MS = 10_000;
    /** Above the pacer's pause and TCP's shortest retransmission timeout. */
    private static final long MIN_TIMEOUT_MS = 400;

    private static final double SMOOTHING_WEIGHT = 0.125;

    long inFlightBytes;

    private double windowBytes = INITIAL_WINDOW_BYTES;
    private double smoothedRoundTripMs;
    private long baseDelayMs = Long.MAX_VALUE;
    private long previousBaseDelayMs = Long.MAX_VALUE;
    private long basePeriodEndMs = Long.MIN_VALUE;
    private long roundStartMs = Long.MIN_VALUE;
    private int roundSampleCount;
    private long roundMinDelayMs = Long.MAX_VALUE;
    private long roundMinHoldMs = Long.MAX_VALUE;
    private boolean roundWasFull;
    private boolean slowStart = true;

    long getWindowBytes() {
        return (long) windowBytes;
    }

    int getPieceBytes() {
        return alignPieceBytes((long) windowBytes / PIECES_PER_WINDOW);
    }

    static int alignPieceBytes(long byteCount) {
        return (int) Math.min(Limits.MAX_PIECE_BYTES, Math.max(1, byteCount / MIN_PIECE_BYTES) * MIN_PIECE_BYTES);
    }

    /** Returns whether another piece fits. Only a window that has been full grows, or it would admit a burst later. */
    boolean admitPiece() {
        boolean full = inFlightBytes + getPieceBytes() > windowBytes;
        roundWasFull |= full;
        return !full;
    }

    long getTimeoutMs() {
        return MIN_TIMEOUT_MS + (long) (3 * smoothedRoundTripMs);
    }

    void recordRoundTrip(long roundTripMs, long nowMs) {
        if (nowMs >= basePeriodEndMs) {
            previousBaseDelayMs = baseDelayMs;
            baseDelayMs = Long.MAX_VALUE;
            basePeriodEndMs = nowMs + BASE_DELAY_PERIOD_MS;
        }
        baseDelayMs = Math.min(baseDelayMs, roundTripMs);
        double weight = smoothedRoundTripMs == 0 ? 1 : SMOOTHING_WEIGHT;
        smoothedRoundTripMs += weight * (roundTripMs - smoothedRoundTripMs);
    }

    void onPiece(long sendTimeMs, long holdTimeMs, int delayBudgetMs, long nowMs) {
        long delayMs = Math.max(0, nowMs - sendTimeMs - holdTimeMs);
        recordRoundTrip(delayMs, nowMs);
        if (sendTimeMs < roundStartMs) {
            return;
        }
        roundMinDelayMs = Math.min(roundMinDelayMs, delayMs);
        roundMinHoldMs = Math.min(roundMinHoldMs, holdTimeMs);
        if (++roundSampleCount >= ROUND_SAMPLE_COUNT) {
            resizeWindow(delayBudgetMs == Pacer.NO_BUDGET ? IDLE_TARGET_DELAY_MS : delayBudgetMs / 2);
            roundStartMs = nowMs;
            roundSampleCount = 0;
            roundMinDelayMs = Long.MAX_VALUE;
            roundMinHoldMs = Long.MAX_VALUE;
            roundWasFull = false;
        }
    }

    /** Scales the window to the size at which the same throughput would queue for {@code targetDelayMs}. */
    private void resizeWindow(long targetDelayMs) {
        long allowedDelayMs = Math.min(baseDelayMs, previousBaseDelayMs) + targetDelayMs;
        double factor = (allowedDelayMs + 1.0) / (roundMinDelayMs + 1.0);
        slowStart &= factor > 1;
        if (roundMinHoldMs > MIN_TIMEOUT_MS / 2) {
            factor = 0;
        } else if (!roundWasFull || roundMinHoldMs > allowedDelayMs) {
            // The link is not the bottleneck.
            factor = Math.min(factor, 1);
        } else if (slowStart) {
            factor = 2;
        }
        windowBytes = Math.max(MIN_WINDOW_BYTES, windowBytes * Math.max(0.5, Math.min(2, factor)));
    }
}
