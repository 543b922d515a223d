package io.shardfence.server.resp;

import static io.shardfence.server.resp.TestConnection.encodeCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A stream of 110 kB/s whose router stalls. From a round trip of 46 ms, each interval of a proof has more than MIN_BACKLOG_BYTES of
 * it. See journal/bugs/resp-at-full-size.md.
 */
class StalledStreamTest {
    private static final String WRITE = encodeCommand("SET", "key", "v".repeat(1_180));
    private static final long WRITE_INTERVAL_MS = 11;
    private static final int SEGMENT_BYTES = 1_448;

    private final TestConnection connection = new TestConnection(1, null);
    private boolean isProved;

    @AfterEach
    void releaseBuffers() {
        connection.channel.finishAndReleaseAll();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 10, 40})
    void streamIsProvedAfterAStallAtAShortRoundTrip(long roundTripMs) {
        requestProofAfterStall(roundTripMs, 300);

        assertThat(isProved).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {50, 76})
    void streamIsProvedAfterAShortStallAtALongRoundTrip(long roundTripMs) {
        requestProofAfterStall(roundTripMs, 200);

        assertThat(isProved).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {50, 76, 120, 288})
    void streamIsProvedAfterAStallAtALongRoundTrip(long roundTripMs) {
        requestProofAfterStall(roundTripMs, 300);

        assertThat(isProved).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 50, 76, 120})
    void firstWriteAfterAStallIsProvedBeforeItsTimeout(long roundTripMs) {
        stallRouter(roundTripMs, 300);
        connection.keyspace.lastCaller.runAfterProof(() -> isProved = true);
        assertThat(isProved).isFalse();

        streamWrites(Keyspace.TIMEOUT_MS * 2 / 3);

        assertThat(isProved).isTrue();
    }

    /** A congestion window limits it to 130 to 530 kB/s. In the last case, each kernel buffer of 15 segments ends with a short one. */
    @ParameterizedTest
    @CsvSource({"50, 1, 11, 0", "76, 2, 11, 0", "120, 4, 11, 0", "76, 1, 6, 15"})
    void slowBacklogInFullSegmentsIsNotProved(long roundTripMs, int segmentCount, long gapMs, int bufferSegmentCount) {
        stallRouter(roundTripMs, 300);
        connection.keyspace.lastCaller.runAfterProof(() -> isProved = true);
        String backlog = WRITE.repeat(2_000);

        for (int pollIndex = 1, offset = 0; pollIndex <= 400; pollIndex++) {
            boolean isShort = bufferSegmentCount > 0 && pollIndex % bufferSegmentCount == 0;
            int endOffset = offset + (isShort ? SEGMENT_BYTES / 2 : segmentCount * SEGMENT_BYTES);
            connection.runLoop(gapMs);
            connection.exchangeBytes(backlog.substring(offset, endOffset));
            offset = endOffset;
        }

        assertThat(isProved).isFalse();
    }

    /** A link of 10 Mbit/s can deliver a backlog in short segments too, if its client has written each command by itself. */
    @ParameterizedTest
    @ValueSource(longs = {10, 50, 120})
    void backlogInShortSegmentsAtTheSlowestLinkRateIsNotProved(long roundTripMs) {
        stallRouter(roundTripMs, 300);
        connection.keyspace.lastCaller.runAfterProof(() -> isProved = true);

        for (int elapsedMs = 0; elapsedMs < 3_000; elapsedMs++) {
            connection.runLoop(1);
            connection.exchangeBytes(WRITE);
        }

        assertThat(isProved).isFalse();
    }

    /**
     * Linux fills a buffer with 17 writes if their thread writes to other sockets in between, and a slow link limits the backlog to
     * 200 kB/s. Every write has a conflict, so the router has no output with which to draw the reset of the closed socket.
     */
    @ParameterizedTest
    @CsvSource({"40, ''", "60, ''", "120, ''", "60, PING"})
    void slowBacklogOfTinyWritesIsNotConfirmedWithoutOutput(long roundTripMs, String commandBeforeStall) {
        String segment = encodeCommand("SET", "contended", "old").repeat(17);
        connection.keyspace.contendedKeys.add("contended");
        setTcpState(roundTripMs, 0);
        connection.exchangeBytes(commandBeforeStall + "\n");
        connection.runLoop(1);
        connection.stallLoop(300);
        connection.sendBytes(segment.repeat(64));

        for (int elapsedMs = 0; elapsedMs < Keyspace.TIMEOUT_MS; elapsedMs += 3) {
            connection.runLoop(3);
            connection.sendBytes(segment);
        }

        assertThat(connection.keyspace.executedCount).isPositive();
        assertThat(connection.keyspace.getPendingCount()).isZero();
    }

    /** The same backlog on a fast link that loses 1% of its segments. Its socket is half-closed, and accepts the replies. */
    @ParameterizedTest
    @ValueSource(longs = {40, 60, 120})
    void backlogOfTinyWritesOnALossyLinkIsNotProved(long roundTripMs) {
        String segment = encodeCommand("SET", "key", "old").repeat(17);
        stallRouter(roundTripMs, 300);
        connection.keyspace.lastCaller.runAfterProof(() -> isProved = true);

        for (int segmentIndex = 0; segmentIndex < 2_500; segmentIndex++) {
            setTcpState(roundTripMs, 1 + segmentIndex / 100);
            connection.runLoop(3);
            connection.exchangeBytes(segment);
        }

        assertThat(isProved).isFalse();
    }

    @Test
    void streamIsProvedOnceItsLastLossIsOld() {
        stallRouter(60, 300);
        setTcpState(60, 1);
        connection.keyspace.lastCaller.runAfterProof(() -> isProved = true);

        streamWrites(CloseDetector.LOSS_MEMORY_MS + Keyspace.TIMEOUT_MS);

        assertThat(isProved).isTrue();
    }

    /** Requests the proof 5 s after the stall, and streams on for a write's timeout. */
    private void requestProofAfterStall(long roundTripMs, long stallMs) {
        stallRouter(roundTripMs, stallMs);
        streamWrites(5_000);
        connection.keyspace.lastCaller.runAfterProof(() -> isProved = true);
        streamWrites(Keyspace.TIMEOUT_MS);
    }

    /** Ends when the router has started the writes that arrived during the stall. */
    private void stallRouter(long roundTripMs, long stallMs) {
        setTcpState(roundTripMs, 0);
        connection.runLoop(1);
        connection.stallLoop(stallMs);
        connection.exchangeBytes(WRITE.repeat((int) (stallMs / WRITE_INTERVAL_MS)));
    }

    private void setTcpState(long roundTripMs, int outOfOrderCount) {
        long roundTripUs = TimeUnit.MILLISECONDS.toMicros(roundTripMs);
        connection.tcpState = new TcpState(true, roundTripUs, false, false, 0, 0, SEGMENT_BYTES, outOfOrderCount);
    }

    private void streamWrites(long durationMs) {
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += WRITE_INTERVAL_MS) {
            connection.runLoop(WRITE_INTERVAL_MS);
            connection.sendBytes(WRITE);
            connection.readReplies();
        }
    }
}
