package io.shardfence.server.resp;

import static io.shardfence.server.resp.TestConnection.encodeCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Input that follows a stall of the router, on a link that loses segments. See journal/bugs/segments-1.md. */
class LossyBacklogTest {
    private static final String SEGMENT = encodeCommand("SET", "key", "old").repeat(17);
    private static final long MIN_RETRANSMISSION_TIMEOUT_MS = 200;
    private static final long DELAYED_ACKNOWLEDGMENT_MS = 40;

    private final TestConnection connection = new TestConnection(1, null);
    private long roundTripMs;
    private int outOfOrderCount;
    private boolean isProved;

    @AfterEach
    void releaseBuffers() {
        connection.channel.finishAndReleaseAll();
    }

    /** A congestion window of six segments delivers less than MIN_BACKLOG_BYTES in each interval. */
    @ParameterizedTest
    @ValueSource(longs = {10, 60, 100})
    void backlogWithASmallCongestionWindowIsNotProved(long roundTripMs) {
        requestProofAfterStall(roundTripMs);

        for (int windowIndex = 0; windowIndex < 50; windowIndex++) {
            if (windowIndex % 10 == 0) {
                receiveOutOfOrderSegment();
            }
            connection.runLoop(roundTripMs);
            connection.exchangeBytes(SEGMENT.repeat(6));
        }

        assertThat(isProved).isFalse();
    }

    /** The first retransmission is lost too, and the timeout doubles. */
    @ParameterizedTest
    @ValueSource(longs = {0, 10, 60, 100})
    void backlogThatWaitsForTwoRetransmissionTimeoutsIsNotProved(long roundTripMs) {
        requestProofAfterStall(roundTripMs);

        for (int lossIndex = 0; lossIndex < 5; lossIndex++) {
            receiveOutOfOrderSegment();
            connection.runLoop(3 * (MIN_RETRANSMISSION_TIMEOUT_MS + roundTripMs));
            connection.exchangeBytes(SEGMENT);
        }

        assertThat(isProved).isFalse();
    }

    /** The window restarts at one segment and grows by half a segment in each round trip, as CUBIC's does at least. Each is one poll. */
    @ParameterizedTest
    @ValueSource(longs = {10, 40, 100})
    void backlogWhoseCongestionWindowGrowsAfterEachTimeoutIsNotProved(long roundTripMs) {
        requestProofAfterStall(roundTripMs);

        for (int lossIndex = 0; lossIndex < 5; lossIndex++) {
            receiveOutOfOrderSegment();
            connection.runLoop(MIN_RETRANSMISSION_TIMEOUT_MS + roundTripMs + lossIndex);
            for (int windowIndex = 0; windowIndex < 16; windowIndex++) {
                int segmentCount = (windowIndex + 3) / 2;
                // The router's kernel delays the acknowledgment of less than a full segment.
                connection.runLoop(roundTripMs + (segmentCount <= 2 ? DELAYED_ACKNOWLEDGMENT_MS : 0));
                for (int segmentIndex = 0; segmentIndex < segmentCount; segmentIndex++) {
                    connection.exchangeBytes(SEGMENT);
                }
            }
        }

        assertThat(isProved).isFalse();
    }

    @ParameterizedTest
    @ValueSource(longs = {10, 40, 100})
    void backlogWhoseLossesKeepItsCongestionWindowAtTwoSegmentsIsNotProved(long roundTripMs) {
        requestProofAfterStall(roundTripMs);

        for (int windowIndex = 0; windowIndex < 60; windowIndex++) {
            if (windowIndex % 4 == 0) {
                receiveOutOfOrderSegment();
            }
            connection.runLoop(roundTripMs);
            connection.exchangeBytes(SEGMENT);
            connection.exchangeBytes(SEGMENT);
        }

        assertThat(isProved).isFalse();
    }

    @Test
    void segmentsThatArriveBehindAMissingOneAreNoSilence() {
        requestProofAfterStall(10);

        for (int segmentIndex = 0; segmentIndex < 20; segmentIndex++) {
            receiveOutOfOrderSegment();
            connection.runLoop(100);
        }

        assertThat(isProved).isFalse();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 10, 60, 100})
    void clientThatWaitsForItsRepliesIsProvedBeforeItsTimeout(long roundTripMs) {
        requestProofAfterStall(roundTripMs);
        receiveOutOfOrderSegment();

        connection.runLoop(Keyspace.TIMEOUT_MS - 200);

        assertThat(isProved).isTrue();
    }

    /** It sends 100 writes a second, and loses one segment a second. */
    @ParameterizedTest
    @ValueSource(longs = {0, 10, 40})
    void slowLiveStreamIsProvedBeforeItsTimeout(long roundTripMs) {
        requestProofAfterStall(roundTripMs);

        for (int writeIndex = 0; writeIndex < (Keyspace.TIMEOUT_MS - 200) / 10; writeIndex++) {
            if (writeIndex % 100 == 0) {
                receiveOutOfOrderSegment();
            }
            connection.runLoop(10);
            connection.exchangeBytes(encodeCommand("SET", "key", "new"));
        }

        assertThat(isProved).isTrue();
    }

    private void requestProofAfterStall(long roundTripMs) {
        this.roundTripMs = roundTripMs;
        updateTcpState();
        connection.runLoop(1);
        connection.stallLoop(300);
        connection.exchangeBytes(SEGMENT.repeat(64));
        connection.keyspace.lastCaller.runAfterProof(() -> isProved = true);
    }

    private void receiveOutOfOrderSegment() {
        outOfOrderCount++;
        updateTcpState();
    }

    private void updateTcpState() {
        long roundTripUs = TimeUnit.MILLISECONDS.toMicros(roundTripMs);
        connection.tcpState = new TcpState(true, roundTripUs, false, false, 0, 0, 1_448, outOfOrderCount);
    }
}
