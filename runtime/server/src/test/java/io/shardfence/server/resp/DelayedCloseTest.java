package io.shardfence.server.resp;

import static io.shardfence.server.resp.TestConnection.encodeCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.transport.MemoryBudget;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Backlogs whose close the router itself has delayed. A write of the contended key becomes pending only once it is confirmed. */
class DelayedCloseTest {
    private static final String CONTENDED_WRITE = encodeCommand("SET", "contended", "v".repeat(1_000));
    /** The reply to its PING is a probe, which a half-closed socket accepts. */
    private static final String RECEIVE_BUFFER = "PING\n" + CONTENDED_WRITE.repeat(64);

    private final TestConnection connection = new TestConnection(1, null);
    private final FakeKeyspace keyspace = connection.keyspace;

    DelayedCloseTest() {
        keyspace.contendedKeys.add("contended");
        connection.runLoop(1);
    }

    @AfterEach
    void releaseBuffers() {
        connection.channel.finishAndReleaseAll();
    }

    /** 10 and 100 Mbit/s, in the segments of Ethernet and of a loopback device. */
    @ParameterizedTest
    @CsvSource({"1448, 1250, 1", "1448, 12500, 1", "65483, 65483, 52", "65483, 65483, 5"})
    void slowBacklogBehindAStallIsNotConfirmed(int segmentBytes, int burstBytes, long gapMs) {
        connection.tcpState = new TcpState(true, 0, false, false, 0, 0, segmentBytes, 0);
        connection.stallLoop(1_000);
        connection.sendBytes(RECEIVE_BUFFER);

        sendBursts(burstBytes, gapMs, 2_000_000);

        assertThat(keyspace.getPendingCount()).isZero();
    }

    @Test
    void slowBacklogBehindBackpressureIsNotConfirmed() {
        keyspace.contendedKeys.clear();
        // The GET stands for an operation on a shard without a quorum, and fills the window with the writes behind it.
        connection.sendBytes(
                "PING\nGET other\n" + encodeCommand("SET", "other", "v").repeat(2_000));
        MemoryBudget.Account other = connection.budget.openAccount(() -> {}, () -> {});
        other.addBytes(connection.budget.getLimitBytes() / 4);
        connection.sendBytes(RECEIVE_BUFFER);
        connection.runLoop(LoopMonitor.MIN_LAG_MS + 50);
        assertThat(connection.channel.config().isAutoRead()).isFalse();
        other.addBytes(-connection.budget.getLimitBytes() / 4);
        keyspace.contendedKeys.add("contended");
        connection.readReplies();

        sendBursts(12_500, 1, 2_000_000);

        assertThat(keyspace.getPendingCount()).isZero();
    }

    /** The client has half-closed, so its socket accepts the probe, and its close waits behind input that the router does not read. */
    @Test
    void backlogThatTheRouterHasNoMemoryToReadIsNotConfirmed() {
        connection.budget.openAccount(() -> {}, () -> {}).addBytes(connection.budget.getLimitBytes() / 4 * 3);
        // The GET stands for an operation on a shard without a quorum, and fills the window with the writes behind it.
        connection.sendBytes(
                "GET other\n" + encodeCommand("SET", "other", "v").repeat(2_000) + RECEIVE_BUFFER.repeat(40));
        connection.runLoop(LoopMonitor.MIN_LAG_MS + 50);
        connection.readReplies();

        connection.runLoop(200);

        assertThat(connection.channel.config().isAutoRead()).isFalse();
        assertThat(keyspace.getPendingCount()).isZero();
    }

    /** As above, but the router has not read for less than {@link LoopMonitor#MIN_LAG_MS}. */
    @Test
    void backlogThatTheRouterHasBrieflyNotReadIsNotConfirmed() {
        connection.budget.openAccount(() -> {}, () -> {}).addBytes(connection.budget.getLimitBytes() / 4 * 3);
        connection.sendBytes(
                "GET other\n" + encodeCommand("SET", "other", "v").repeat(2_000) + RECEIVE_BUFFER.repeat(40));
        connection.runLoop(LoopMonitor.MIN_LAG_MS / 5);
        connection.readReplies();

        connection.runLoop(LoopMonitor.MIN_LAG_MS / 2);

        assertThat(connection.channel.config().isAutoRead()).isFalse();
        assertThat(keyspace.getPendingCount()).isZero();
    }

    /** Other connections take and free the memory in turn. The client's kernel delivers 2 MB whenever the router reads. */
    @ParameterizedTest
    @ValueSource(longs = {3, 7, 15, 40})
    void backlogThatTheRouterReadsIntermittentlyIsNotConfirmed(long unreadMs) {
        MemoryBudget.Account other = connection.budget.openAccount(() -> {}, () -> {});
        long otherBytes = connection.budget.getLimitBytes() / 4 * 3;
        keyspace.operationLimit = 10;

        for (int pollIndex = 0; pollIndex < 30; pollIndex++) {
            other.addBytes(otherBytes);
            connection.sendBytes(RECEIVE_BUFFER);
            connection.runLoop(unreadMs);
            other.addBytes(-otherBytes);
            while (!connection.channel.config().isAutoRead() && keyspace.getPendingCount() == 0) {
                connection.runLoop(1);
            }

            assertThat(keyspace.getPendingCount()).isZero();
        }
    }

    /** The same input from a live client, which sends on whenever the router reads. Only reading past the backlog shows that. */
    @Test
    void livePipelineIsConfirmedWhileMemoryIsShort() {
        connection.budget.openAccount(() -> {}, () -> {}).addBytes(connection.budget.getLimitBytes() / 4);
        connection.sendBytes(
                "GET other\n" + encodeCommand("SET", "other", "v").repeat(2_000) + RECEIVE_BUFFER.repeat(40));
        connection.runLoop(LoopMonitor.MIN_LAG_MS + 50);
        connection.readReplies();

        for (int elapsedMs = 0; elapsedMs < 1_000; elapsedMs++) {
            connection.runLoop(1);
            if (connection.channel.config().isAutoRead()) {
                connection.sendBytes(RECEIVE_BUFFER);
            }
        }

        assertThat(keyspace.getPendingCount()).isPositive();
    }

    /** A busy connection is never silent, but no backlog arrives this slowly. */
    @ParameterizedTest
    @CsvSource({"1448, 0", "1448, 400", "65483, 0", "65483, 400"})
    void inputBelowTheSlowestLinkIsAProofAfterAStall(int segmentBytes, int bytesPerMs) {
        connection.tcpState = new TcpState(true, 0, false, false, 0, 0, segmentBytes, 0);
        connection.stallLoop(1_000);
        connection.sendBytes(RECEIVE_BUFFER);

        for (int elapsedMs = 0; elapsedMs < 150; elapsedMs++) {
            connection.runLoop(1);
            if (bytesPerMs > 0) {
                connection.sendBytes(encodeCommand("ECHO", "e".repeat(bytesPerMs)));
            }
        }

        assertThat(keyspace.getPendingCount()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(ints = {1_250, 12_500})
    void slowBacklogWithoutAStallIsTheNetworksDelay(int bytesPerMs) {
        connection.sendBytes(RECEIVE_BUFFER);

        sendBursts(bytesPerMs, 1, 100 * bytesPerMs);

        assertThat(keyspace.getPendingCount()).isPositive();
    }

    /** Returns when the last burst has arrived, which would carry the close. */
    private void sendBursts(int burstBytes, long gapMs, int totalBytes) {
        String input = CONTENDED_WRITE.repeat(totalBytes / CONTENDED_WRITE.length());
        for (int offset = 0; offset < input.length(); offset += burstBytes) {
            connection.runLoop(gapMs);
            connection.sendBytes(input.substring(offset, Math.min(input.length(), offset + burstBytes)));
        }
    }
}
