package io.shardfence.transfer;

import io.shardfence.protocol.Limits;
import io.shardfence.protocol.wire.PieceRequest;
import io.shardfence.protocol.wire.TablePiece;

/**
 * The bytes that may be in flight from one peer. Pieces share the link's queue with users' messages, whatever the
 * connection, so the window keeps that queue's delay within the latency budget. The delay is a piece's round trip, less the
 * shortest recent one.
 */
final class PeerWindow {
    private static final int MIN_PIECE_BYTES = 4 << 10;
    private static final int MIN_PIECES_PER_WINDOW = 4;
    private static final int INITIAL_WINDOW_BYTES = 16 * MIN_PIECE_BYTES;

    /** The link may have become slower or busier during a pause, so the window then starts again. */
    private static final long IDLE_TIMEOUT_US = 5_000_000;

    /** A round's least delay is the standing queue, if the round outlasts the waits of threads for a processor. */
    private static final long MIN_ROUND_US = 50_000;

    private static final int MIN_ROUND_SAMPLE_COUNT = 6;

    /** Bursts leave the queue empty in between, so a round's mean is limited too: to this multiple of what its least may be. */
    private static final double MAX_MEAN_DELAY_FACTOR = 2;

    /** Timers are this late at both ends together even if processors are free. */
    private static final long NORMAL_SCHEDULING_DELAY_US = 3_000;

    /** Of the budget. A write passes several links, but a smaller share loses more throughput than latency. */
    private static final double BUDGET_SHARE = 0.7;

    /** A longer queue adds no throughput. */
    private static final long MAX_TARGET_DELAY_US = 25_000;

    /** Above TCP's shortest retransmission timeout. */
    private static final long MIN_TIMEOUT_MS = 400;

    long inFlightBytes;

    private final RecentMinimum recentDelaysUs = new RecentMinimum();

    /** The inverse of the best recent throughput. */
    private final RecentMinimum recentUsPerMib = new RecentMinimum();

    private long baseDelayUs;
    private long targetDelayUs = MAX_TARGET_DELAY_US;
    private double windowBytes = INITIAL_WINDOW_BYTES;
    private double smoothedRoundTripUs;
    private long nextRequestUs;
    private long lastSampleUs;
    private boolean slowStart = true;
    private Round round = new Round(0);

    /** A piece's own transmission is part of its delay, so on a long link the window has many. */
    int getPieceBytes() {
        double pieceCount = Math.max(MIN_PIECES_PER_WINDOW, (double) baseDelayUs / targetDelayUs);
        return (int) Math.min(Limits.MAX_PIECE_BYTES, Math.max(MIN_PIECE_BYTES, windowBytes / pieceCount));
    }

    boolean hasRoom() {
        return inFlightBytes + getPieceBytes() / 2.0 <= windowBytes;
    }

    /** Requests are spread over the round trip, or on a long link a whole window would enter the queue at once. */
    long getSpacingDelayMs(long nowUs) {
        return Math.max(0, (nextRequestUs - nowUs) / 1000 - 1);
    }

    void onRequest(PieceRequest request) {
        round.filledWindow |= isNearlyFull();
        double spacingUs = baseDelayUs * (request.getByteCount() / windowBytes) / (slowStart ? 2 : 1);
        nextRequestUs = Math.max(nextRequestUs, request.getSendTimeUs()) + (long) spacingUs;
    }

    double estimateDurationUs(long byteCount) {
        return smoothedRoundTripUs * (double) byteCount / windowBytes;
    }

    long getTimeoutMs() {
        return MIN_TIMEOUT_MS + (long) (3 * smoothedRoundTripUs / 1000);
    }

    void recordRoundTrip(long roundTripUs, long nowUs) {
        if (inFlightBytes == 0 && nowUs - lastSampleUs > IDLE_TIMEOUT_US) {
            windowBytes = Math.min(windowBytes, INITIAL_WINDOW_BYTES);
            slowStart = true;
            round = new Round(nowUs);
        }
        lastSampleUs = nowUs;
        baseDelayUs = recentDelaysUs.addValue(roundTripUs, nowUs / 1000);
        smoothedRoundTripUs += (roundTripUs - smoothedRoundTripUs) / (smoothedRoundTripUs == 0 ? 1 : 8);
    }

    /** {@code schedulingDelayUs} is what the threads at both ends wait for a processor, which no smaller window would shorten. */
    void onPiece(TablePiece piece, long budgetUs, long schedulingDelayUs, long nowUs) {
        long sendTimeUs = piece.getRequest().getSendTimeUs();
        long delayUs = Math.max(1, nowUs - sendTimeUs - piece.getHoldTimeUs());
        recordRoundTrip(delayUs, nowUs);
        targetDelayUs = Math.min(MAX_TARGET_DELAY_US, (long) (BUDGET_SHARE * (double) budgetUs));
        long allowedDelayUs =
                baseDelayUs + targetDelayUs + 2 * Math.max(0, schedulingDelayUs - NORMAL_SCHEDULING_DELAY_US);
        if (slowStart
                && round.filledWindow
                && inFlightBytes >= windowBytes / 4
                && Math.max(delayUs, piece.getHoldTimeUs()) <= allowedDelayUs) {
            windowBytes += piece.getData().size();
        }
        if (sendTimeUs < round.startUs) {
            return;
        }
        round.addSample(delayUs, piece.getHoldTimeUs());
        round.byteCount += piece.getData().size();
        if (round.sampleCount >= MIN_ROUND_SAMPLE_COUNT && nowUs - round.startUs >= MIN_ROUND_US) {
            resizeWindow(allowedDelayUs, nowUs);
            round = new Round(nowUs);
        }
    }

    private boolean isNearlyFull() {
        return inFlightBytes + getPieceBytes() > 0.8 * windowBytes;
    }

    /**
     * Moves the window halfway to the size at which the same throughput would see {@code allowedDelayUs}. It grows only while
     * it is the limit, or it would admit a burst later.
     */
    private void resizeWindow(long allowedDelayUs, long nowUs) {
        double meanDelayUs = (double) round.totalDelayUs / round.sampleCount;
        long usPerMib =
                recentUsPerMib.addValue(((nowUs - round.startUs) << 20) / Math.max(1, round.byteCount), nowUs / 1000);
        // Whatever causes a delay, it is not the bytes that the link recently carried within the target.
        double harmlessBytes = (double) targetDelayUs * (1 << 20) / usPerMib;
        double factor =
                Math.sqrt(allowedDelayUs / Math.max((double) round.minDelayUs, meanDelayUs / MAX_MEAN_DELAY_FACTOR));
        slowStart &= factor >= 1;
        factor = Math.max(factor, harmlessBytes / windowBytes);
        if (round.minHoldUs > MIN_TIMEOUT_MS * 1000) {
            factor = 0;
        } else if (!round.filledWindow || round.minHoldUs > allowedDelayUs) {
            factor = Math.min(factor, 1);
        }
        windowBytes = Math.max(2 * MIN_PIECE_BYTES, windowBytes * Math.max(0.5, Math.min(2, factor)));
    }

    /** The pieces that were requested since the window was last resized. */
    private static final class Round {
        final long startUs;
        int sampleCount;
        long byteCount;
        long minDelayUs = Long.MAX_VALUE;
        long totalDelayUs;
        long minHoldUs = Long.MAX_VALUE;
        boolean filledWindow;

        Round(long startUs) {
            this.startUs = startUs;
        }

        void addSample(long delayUs, long holdUs) {
            sampleCount++;
            minDelayUs = Math.min(minDelayUs, delayUs);
            totalDelayUs += delayUs;
            minHoldUs = Math.min(minHoldUs, holdUs);
        }
    }
}
