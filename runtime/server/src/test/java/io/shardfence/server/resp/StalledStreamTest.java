package io.shardfence.server.resp;

import static io.shardfence.server.resp.TestConnection.encodeCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.KnownBugs;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A stream of 110 kB/s whose router stalls. From a round trip of 46 ms, each interval of a proof has more than MIN_BACKLOG_BYTES of
 * it. See journal/bugs/resp-at-full-size.md.
 */
class StalledStreamTest {
    private static final String WRITE = encodeCommand("SET", "key", "v".repeat(1_180));
    private static final long WRITE_INTERVAL_MS = 11;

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
    @ValueSource(longs = {50, 76})
    void streamIsProvedAfterAStallAtALongRoundTrip(long roundTripMs) {
        requestProofAfterStall(roundTripMs, 300);

        KnownBugs.expectFailure("marker-2", () -> assertThat(isProved).isTrue());
    }

    /** Requests the proof 5 s after the stall, and streams on for a write's timeout. */
    private void requestProofAfterStall(long roundTripMs, long stallMs) {
        connection.roundTripMs = roundTripMs;
        connection.runLoop(1);
        connection.stallLoop(stallMs);
        connection.sendBytes(WRITE.repeat((int) (stallMs / WRITE_INTERVAL_MS)));
        streamWrites(5_000);
        connection.keyspace.lastCaller.runAfterProof(() -> isProved = true);
        streamWrites(Keyspace.TIMEOUT_MS);
    }

    private void streamWrites(long durationMs) {
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += WRITE_INTERVAL_MS) {
            connection.runLoop(WRITE_INTERVAL_MS);
            connection.sendBytes(WRITE);
            connection.readReplies();
        }
    }
}
