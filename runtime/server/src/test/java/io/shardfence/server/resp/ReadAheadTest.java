package io.shardfence.server.resp;

import static io.shardfence.server.resp.TestConnection.encodeCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.shardfence.transport.MemoryBudget;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each call of sendBytes is one poll, and a step of the clock without ticks is a stall of the event loop. */
class ReadAheadTest {
    private static final int COMMAND_COUNT = 200;
    /** Fills a receive window, so that a close may wait behind it. */
    private static final String PIPELINE = IntStream.range(0, COMMAND_COUNT)
            .mapToObj(index -> encodeCommand("SET", "key" + index, "v".repeat(1_000)))
            .collect(Collectors.joining());

    private static final long STALL_MS = 300;

    private final TestConnection connection = new TestConnection(1, null);

    @AfterEach
    void releaseBuffers() {
        connection.channel.finishAndReleaseAll();
    }

    @Test
    void backlogOfAPauseDoesNotRunIfItEndsWithAClose() {
        stallLoop(LoopMonitor.MIN_PAUSE_MS);

        connection.sendBytes(PIPELINE);
        assertThat(connection.channel.config().isAutoRead()).isTrue();
        connection.sendLastBytes(PIPELINE);
        connection.readReplies();

        assertThat(connection.keyspace.rows).isEmpty();
    }

    @Test
    void backlogOfAShortStallThatEndsWithACloseIsAbandonedAsOfTheStall() {
        stallLoop(STALL_MS);
        connection.sendBytes(PIPELINE);
        assertThat(connection.keyspace.getPendingCount()).isZero();
        connection.keyspace.logicalTime = 1;

        connection.sendLastBytes(PIPELINE);

        assertThat(connection.readReplies()).isEqualTo("+OK\r\n".repeat(2 * COMMAND_COUNT));
        assertThat(connection.keyspace.firstAbandonmentTime).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {STALL_MS, LoopMonitor.MIN_PAUSE_MS})
    void backlogOfAWaitingClientRunsOnceTheSocketStaysEmpty(long stallMs) {
        stallLoop(stallMs);
        for (int index = 0; index < 3; index++) {
            connection.sendBytes(PIPELINE);
            runLoop(ReadAhead.MIN_DRAIN_INTERVAL_MS / 2);
            assertThat(connection.keyspace.getPendingCount()).isZero();
        }

        runLoop(2 * ReadAhead.MIN_DRAIN_INTERVAL_MS);

        assertThat(connection.readReplies()).isEqualTo("+OK\r\n".repeat(3 * COMMAND_COUNT));
    }

    @Test
    void smallCommandAfterAStallDoesNotWait() {
        stallLoop(STALL_MS);

        assertThat(connection.exchangeBytes("SET a 1\n")).isEqualTo("+OK\r\n");
        assertThat(connection.exchangeBytes(PIPELINE)).isEqualTo("+OK\r\n".repeat(COMMAND_COUNT));
    }

    @Test
    void backlogOfAPauseWithoutAnEndClosesTheConnection() {
        stallLoop(LoopMonitor.MIN_PAUSE_MS);

        for (int index = 0; index < 60; index++) {
            connection.sendBytes(PIPELINE);
            runLoop(ReadAhead.MIN_DRAIN_INTERVAL_MS / 2);
        }

        assertThat(connection.channel.isOpen()).isFalse();
        assertThat(connection.keyspace.getPendingCount()).isZero();
    }

    @Test
    void stallSuspendsTheRunningWritesOfAConnectionThatWasNotReading() {
        connection.sendBytes(PIPELINE.repeat(7));
        assertThat(connection.channel.config().isAutoRead()).isFalse();

        stallLoop(STALL_MS);

        assertThat(connection.keyspace.abandonmentCount).isOne();
        assertThat(connection.channel.config().isAutoRead()).isTrue();
    }

    @Test
    void connectionThatWaitsForAShardReadsOnAndSeesTheClose() {
        connection.sendBytes(PIPELINE.repeat(7));
        assertThat(connection.channel.config().isAutoRead()).isFalse();

        runLoop(2 * LoopMonitor.MIN_STALL_MS);
        assertThat(connection.channel.config().isAutoRead()).isTrue();
        connection.channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);

        assertThat(connection.keyspace.cancelledCount).isEqualTo(OperationWindow.MAX_OPERATION_COUNT);
    }

    @Test
    void connectionThatCanNeitherReadNorReplyIsAbandonedUntilAReplyDrawsNoReset() {
        connection.budget.openAccount(() -> {}, () -> {}).addBytes(connection.budget.getLimitBytes() / 4);
        for (int round = 0; round < 2; round++) {
            // The incomplete line keeps the input from being exhausted, which would end the suspicion too.
            connection.sendBytes(PIPELINE.repeat(7) + " ");

            runLoop(LoopMonitor.MIN_PAUSE_MS - 2 * LoopMonitor.MIN_STALL_MS);
            assertThat(connection.keyspace.abandonmentCount).isEqualTo(round);
            runLoop(4 * LoopMonitor.MIN_STALL_MS);
            assertThat(connection.keyspace.abandonmentCount).isEqualTo(round + 1);

            assertThat(connection.readReplies()).isEqualTo("+OK\r\n".repeat(7 * COMMAND_COUNT));
            runLoop(2 * LoopMonitor.MIN_STALL_MS);
            assertThat(connection.exchangeBytes("PING\n")).isEqualTo("+PONG\r\n");
        }
    }

    @Test
    void stallBeforeTheFirstReadCountsTowardTheClientsTimeout() {
        connection.budget.openAccount(() -> {}, () -> {}).addBytes(connection.budget.getLimitBytes() / 4);
        stallLoop(1_000);
        connection.sendBytes(PIPELINE.repeat(7));
        runLoop(200);
        int drainCount = connection.keyspace.abandonmentCount;

        runLoop(400);

        assertThat(connection.keyspace.abandonmentCount).isEqualTo(drainCount + 1);
    }

    @Test
    void timeBeforeReadingStopsCountsTowardTheClientsTimeout() {
        connection.budget.openAccount(() -> {}, () -> {}).addBytes(connection.budget.getLimitBytes() / 4);
        connection.sendBytes("SET a 1\n");
        runLoop(1_000);
        connection.sendBytes(PIPELINE.repeat(7));

        runLoop(600);

        assertThat(connection.keyspace.abandonmentCount).isOne();
    }

    @Test
    void singleWriteThatWaitedForMemoryStartsOnceItsSocketStaysEmpty() {
        MemoryBudget.Account other = connection.budget.openAccount(() -> {}, () -> {});
        assertThat(other.reserveBytes(connection.budget.getLimitBytes())).isTrue();
        connection.sendBytes(encodeCommand("SET", "a", "v".repeat(50_000)));
        runLoop(2_000);

        other.addBytes(-connection.budget.getLimitBytes());
        runLoop(1);
        assertThat(connection.keyspace.getPendingCount()).isZero();
        runLoop(4 * ReadAhead.MIN_DRAIN_INTERVAL_MS);

        assertThat(connection.readReplies()).isEqualTo("+OK\r\n");
    }

    @Test
    void clientThatReadsNothingMaySendBeyondItsRepliesAndIsThenDisconnected() {
        connection.blockOutput();
        String commands = encodeCommand("ECHO", "v".repeat(10_000)).repeat(100);
        while (connection.channel.config().isAutoRead()) {
            connection.exchangeBytes(commands);
        }

        runLoop(3 * LoopMonitor.MIN_STALL_MS);
        int aheadBytes = 0;
        for (; connection.channel.config().isAutoRead(); aheadBytes += commands.length()) {
            connection.exchangeBytes(commands);
        }
        assertThat(aheadBytes).isCloseTo(ReadAhead.MAX_BACKLOG_BYTES, within(2 * commands.length()));

        runLoop(ReadAhead.DEADLOCK_TIMEOUT_MS - 2 * LoopMonitor.MIN_STALL_MS);
        assertThat(connection.channel.isOpen()).isTrue();
        runLoop(4 * LoopMonitor.MIN_STALL_MS);
        assertThat(connection.channel.isOpen()).isFalse();
    }

    private void stallLoop(long durationMs) {
        connection.channel.advanceTimeBy(durationMs, TimeUnit.MILLISECONDS);
        connection.channel.runPendingTasks();
        connection.channel.runPendingTasks();
    }

    private void runLoop(long durationMs) {
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            stallLoop(1);
        }
    }
}
