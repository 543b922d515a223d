package io.shardfence.transfer;

import io.shardfence.protocol.Limits;
import io.shardfence.protocol.wire.PieceRequest;
import io.shardfence.protocol.wire.TablePiece;

/**
 * The bytes that may be in flight from one peer. Pieces share the link's queue with users' messages, whatever the
 * connection, so the window follows that queue's delay: a piece's round trip, less the shortest recent one.
 */
final class PeerWindow {
    /** Every piece but a file's last is a multiple of this, which suits direct I/O. */
    static final int MIN_PIECE_BYTES = 4 << 10;

    private static final int MIN_PIECES_PER_WINDOW = 4;
    private static final long MIN_WINDOW_BYTES = 2 * MIN_PIECE_BYTES;
    /** The first window is what a link of 4 Mbit/s holds. */
    private static final long INITIAL_BYTES_PER_MS = 512;
    /** A round's least delay is the standing queue, if it has enough samples to see past jitter. */
    private static final int ROUND_SAMPLE_COUNT = 6;
    /** A longer queue adds no throughput. */
    private static final double MAX_TARGET_DELAY_MS = 12;

    private static final double TARGET_BUDGET_FRACTION = 0.75;
    private static final double CAPACITY_FRACTION = 1;
    private static final double SPACING_GAIN = 1.1;
    private static final double MAX_BURST_MS = 2;
    private static final double IN_USE_FRACTION = 0.8;
    private static final double UNUSED_DECAY_FACTOR = 0.9;

    private static final long BASE_DELAY_PERIOD_MS = 10_000;
    /** Above the pacer's pause and TCP's shortest retransmission timeout. */
    private static final long MIN_TIMEOUT_MS = 400;

    private static final double SMOOTHING_WEIGHT = 0.125;

    long inFlightBytes;

    private final RecentMinimum recentDelaysMs = new RecentMinimum(BASE_DELAY_PERIOD_MS);
    private final PeakThroughput capacity = new PeakThroughput();
    private long baseDelayMs;
    private double windowBytes = MIN_WINDOW_BYTES;
    private double targetDelayMs = MAX_TARGET_DELAY_MS;
    private double smoothedRoundTripMs;
    private long roundStartMs = Long.MIN_VALUE;
    private int roundSampleCount;
    private long roundMinDelayMs = Long.MAX_VALUE;
    private long roundMinHoldMs = Long.MAX_VALUE;
    private boolean roundWasUsed;
    private double nextRequestMs = Double.NEGATIVE_INFINITY;
    private boolean measured;
    private boolean slowStart = true;

    long getWindowBytes() {
        return (long) windowBytes;
    }

    /** A piece's own transmission is part of its delay, and takes at most half of the target. */
    int getPieceBytes() {
        double pieceCount = Math.max(MIN_PIECES_PER_WINDOW, 2 * (baseDelayMs + targetDelayMs) / targetDelayMs);
        return alignPieceBytes((long) (windowBytes / pieceCount));
    }

    static int alignPieceBytes(long byteCount) {
        return (int) Math.min(Limits.MAX_PIECE_BYTES, Math.max(1, byteCount / MIN_PIECE_BYTES) * MIN_PIECE_BYTES);
    }

    boolean hasRoom() {
        return inFlightBytes + getPieceBytes() <= windowBytes;
    }

    /** Requests are spread over the round trip, or on a long link a whole window would enter the queue at once. */
    long getSpacingDelayMs(long nowMs) {
        return (long) Math.max(0, nextRequestMs - nowMs - MAX_BURST_MS);
    }

    /** Only a window that is in use grows, or it would admit a burst later. */
    void onRequest(PieceRequest request) {
        roundWasUsed |= isInUse();
        double spacingMs = baseDelayMs * (request.getByteCount() / windowBytes) / (slowStart ? 2 : SPACING_GAIN);
        nextRequestMs = Math.max(nextRequestMs, (double) request.getSendTimeMs()) + spacingMs;
    }

    long getTimeoutMs() {
        return MIN_TIMEOUT_MS + (long) (3 * smoothedRoundTripMs);
    }

    void recordRoundTrip(long roundTripMs, long nowMs) {
        recentDelaysMs.addValue(roundTripMs, nowMs);
        baseDelayMs = recentDelaysMs.getMinimum(nowMs);
        if (!measured) {
            measured = true;
            smoothedRoundTripMs = (double) roundTripMs;
            windowBytes += INITIAL_BYTES_PER_MS * (double) Math.min(roundTripMs, MIN_TIMEOUT_MS / 2);
        }
        smoothedRoundTripMs += SMOOTHING_WEIGHT * (roundTripMs - smoothedRoundTripMs);
    }

    void onPiece(TablePiece piece, int delayBudgetMs, long nowMs) {
        long sendTimeMs = piece.getRequest().getSendTimeMs();
        long delayMs = Math.max(0, nowMs - sendTimeMs - piece.getHoldTimeMs());
        recordRoundTrip(delayMs, nowMs);
        targetDelayMs = delayBudgetMs == DelayBudget.NONE
                ? MAX_TARGET_DELAY_MS
                : Math.min(MAX_TARGET_DELAY_MS, TARGET_BUDGET_FRACTION * delayBudgetMs);
        double allowedDelayMs = baseDelayMs + targetDelayMs;
        if (slowStart && roundWasUsed && Math.max(delayMs, piece.getHoldTimeMs()) <= allowedDelayMs) {
            windowBytes += piece.getData().size();
        }
        capacity.addBytes(piece.getData().size(), baseDelayMs, nowMs);
        if (sendTimeMs < roundStartMs) {
            return;
        }
        roundMinDelayMs = Math.min(roundMinDelayMs, delayMs);
        roundMinHoldMs = Math.min(roundMinHoldMs, piece.getHoldTimeMs());
        if (++roundSampleCount >= ROUND_SAMPLE_COUNT) {
            resizeWindow(allowedDelayMs, capacity.getBytesPerMs(nowMs));
            roundStartMs = nowMs;
            roundSampleCount = 0;
            roundMinDelayMs = Long.MAX_VALUE;
            roundMinHoldMs = Long.MAX_VALUE;
            roundWasUsed = isInUse();
        }
    }

    private boolean isInUse() {
        return inFlightBytes + getPieceBytes() > IN_USE_FRACTION * windowBytes;
    }

    /** Moves the window halfway to the size at which the same throughput would see {@code allowedDelayMs}. */
    private void resizeWindow(double allowedDelayMs, long capacityBytesPerMs) {
        double factor = Math.sqrt((allowedDelayMs + 1) / (double) (roundMinDelayMs + 1));
        slowStart &= factor >= 1;
        if (roundMinHoldMs > MIN_TIMEOUT_MS) {
            factor = 0;
        } else if (!roundWasUsed) {
            factor = Math.min(factor, UNUSED_DECAY_FACTOR);
        } else if (slowStart || roundMinHoldMs > allowedDelayMs) {
            factor = Math.min(factor, 1);
        }
        // Delay at a window that the link is known to carry in time is not a queue: busy machines delay threads as
        // long.
        double minBytes = Math.max(MIN_WINDOW_BYTES, CAPACITY_FRACTION * capacityBytesPerMs * allowedDelayMs);
        windowBytes = Math.max(minBytes, windowBytes * Math.max(0.5, Math.min(2, factor)));
    }
}
