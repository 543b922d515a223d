package io.shardfence.server.resp;

import static io.shardfence.server.resp.TestConnection.encodeBulk;
import static io.shardfence.server.resp.TestConnection.encodeCommand;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.shardfence.protocol.Limits;
import io.shardfence.transport.MemoryBudget;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RespConnectionTest {
    private final TestConnection connection = new TestConnection(1, null);

    @Test
    void longPipelineStopsReadingAndThenFinishes() {
        int commandCount = 3 * OperationWindow.MAX_OPERATION_COUNT;
        connection.sendBytes(IntStream.range(0, commandCount)
                .mapToObj(index -> encodeCommand("SET", "key" + index, "value"))
                .collect(Collectors.joining()));
        assertThat(connection.keyspace.getPendingCount()).isEqualTo(OperationWindow.MAX_OPERATION_COUNT);
        assertThat(connection.channel.config().isAutoRead()).isFalse();

        assertThat(connection.readReplies()).isEqualTo("+OK\r\n".repeat(commandCount));
        assertThat(connection.channel.config().isAutoRead()).isTrue();
    }

    @Test
    void consecutiveSetsOfOneKeyRunConcurrentlyAndOtherCommandsWaitForAllOfThem() {
        connection.sendBytes("SET a 1\r\nSET a 2\r\nSET a 3\r\nGET a\r\nSET a 4\r\nSET a 5\r\n");

        for (int expectedCount : new int[] {3, 2, 1, 1, 2}) {
            assertThat(connection.keyspace.getPendingCount()).isEqualTo(expectedCount);
            connection.keyspace.completeOneOperation();
        }
        assertThat(connection.readReplies()).isEqualTo("+OK\r\n".repeat(3) + encodeBulk("3") + "+OK\r\n".repeat(2));
    }

    @Test
    void conditionalWritesKeepTheirOrderAmongSets() {
        assertThat(connection.exchangeBytes(
                        "SET a 1\nSET a 2\nSET a 3 NX\nSET a 4\nDEL a\nSET a 5 XX\nSET a 6\nGET a\n"))
                .isEqualTo("+OK\r\n+OK\r\n$-1\r\n+OK\r\n:1\r\n$-1\r\n+OK\r\n" + encodeBulk("6"));
    }

    @Test
    void readingPausesOnlyAfterASmallAdditionToADeepPipeline() {
        connection.channel.freezeTime();
        for (int depth = 0; depth < RespConnection.MIN_DELAYED_DEPTH; depth++) {
            assertThat(connection.channel.config().isAutoRead()).isTrue();
            connection.sendBytes("SET a 1\r\n");
        }
        assertThat(connection.channel.config().isAutoRead()).isFalse();

        connection.channel.advanceTimeBy(RespConnection.READ_DELAY_US, TimeUnit.MICROSECONDS);
        connection.channel.runScheduledPendingTasks();
        assertThat(connection.channel.config().isAutoRead()).isTrue();

        connection.sendBytes("SET a 1\r\n".repeat(RespConnection.MIN_DELAYED_DEPTH));
        assertThat(connection.channel.config().isAutoRead()).isTrue();
    }

    @Test
    void clientThatNeverReadsStopsBeingServed() {
        connection.runCommand("SET", "large", "v".repeat(Limits.MAX_VALUE_BYTES));
        connection.blockOutput();
        connection.runCommand("GET", "large");
        connection.exchangeBytes("GET large\r\n".repeat(100) + "SET last 1\r\n");

        assertThat(connection.keyspace.rows).hasSize(1);
        assertThat(connection.channel.config().isAutoRead()).isFalse();
        connection.channel.finishAndReleaseAll();
    }

    @Test
    void longPipelineIsReadBeforeItsClientReadsAnyReply() {
        connection.blockOutput();

        connection.exchangeBytes("GET a\r\n".repeat(100_000) + "SET last 1\r\n");

        assertThat(connection.keyspace.rows).hasSize(1);
        assertThat(connection.channel.config().isAutoRead()).isTrue();
        connection.channel.finishAndReleaseAll();
    }

    @Test
    void unreadSmallRepliesStayWithinTheConnectionsShareOfTheBudget() {
        connection.blockOutput();

        while (connection.channel.config().isAutoRead()) {
            connection.exchangeBytes(encodeCommand("ECHO", "v".repeat(1_000)).repeat(100));
            assertThat(connection.budget.getUsedBytes()).isLessThan(connection.budget.getLimitBytes() / 5);
        }
        connection.channel.finishAndReleaseAll();
    }

    @Test
    void scanDoesNotWaitForMemoryThatOtherConnectionsHold() {
        for (int index = 0; index < 100; index++) {
            connection.keyspace.addRow("key" + index);
        }
        MemoryBudget.Account other = connection.budget.openAccount(() -> {}, () -> {});
        assertThat(other.reserveBytes(connection.budget.getLimitBytes())).isTrue();
        // The overdraft leaves the reserve free, so other bytes must fill that.
        connection.budget.openAccount(() -> {}, () -> {}).addBytes(connection.budget.getLimitBytes());

        assertThat(connection.runCommand("SCAN", "0")).startsWith("*2\r\n").contains("*16\r\n");
    }

    @Test
    void oversizedValueIsRefusedAtItsHeaderAndSkipped() {
        String value = "SET x 1\r\n".repeat(Limits.MAX_VALUE_BYTES / 9 + 1);
        assertThat(connection.exchangeBytes("*3\r\n$3\r\nSET\r\n$1\r\na\r\n$" + value.length() + "\r\n"))
                .startsWith("-ERR argument of " + value.length() + " bytes");

        assertThat(connection.exchangeBytes(value + "\r\nPING\r\n")).isEqualTo("+PONG\r\n");
        assertThat(connection.keyspace.rows).isEmpty();
    }

    @Test
    void largestValueIsStoredButAReplyOfTooManyIsRefused() {
        String value = "v".repeat(Limits.MAX_VALUE_BYTES);
        connection.runCommand("SET", "a", value);

        assertThat(connection.runCommand("GET", "a")).isEqualTo(encodeBulk(value));
        assertThat(connection.exchangeBytes("MGET" + " a".repeat(5_000) + "\n")).startsWith("-ERR the values exceed");
    }

    @Test
    void tooManyArgumentsAreRefusedAtTheHeader() {
        assertThat(connection.exchangeBytes("*" + (RequestParser.MAX_ARGUMENT_COUNT + 1) + "\r\n"))
                .startsWith("-ERR 65537 arguments");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "*1\r\n*1\r\n",
                "*-1\r\n",
                "*1\r\n$-1\r\n",
                "*1\r\n$99999999999\r\n",
                "*1\r\n$1\r\nabc\r\n",
                "ECHO \"open\r\n",
                "POST / HTTP/1.1\r\nHost: localhost\r\n\r\n",
                "GET /index.html HTTP/1.1\r\n",
                "Host: localhost\r\n"
            })
    void malformedInputOrHttpClosesAfterTheEarlierReplies(String input) {
        assertThat(connection.exchangeBytes("SET before 1\r\n" + input + "SET after 1\r\n"))
                .matches("\\+OK\r\n-ERR Protocol error: [^\r\n]+\r\n");
        assertThat(connection.channel.isOpen()).isFalse();
        assertThat(connection.keyspace.rows).hasSize(1);
    }

    @Test
    void endlessLineIsRefused() {
        assertThat(connection.exchangeBytes("a".repeat(RequestParser.MAX_INLINE_BYTES)))
                .startsWith("-ERR Protocol error");
    }

    @Test
    void blankLinesHoldNoMemory() {
        connection.sendBytes("\n".repeat(100_000) + " ".repeat(10_000));

        assertThat(connection.exchangeBytes("\r\n")).isEmpty();
        assertThat(connection.budget.getUsedBytes()).isZero();
    }

    @Test
    void inlineCommandBeforeAuthHasTheLimitsOfAnArray() {
        TestConnection guarded = new TestConnection(1, "secret");

        assertThat(guarded.exchangeBytes("QUIT" + " a".repeat(RequestParser.MAX_UNAUTHENTICATED_ARGUMENT_COUNT) + "\n"))
                .startsWith("-NOAUTH");
        assertThat(guarded.exchangeBytes("AUTH secret" + " ".repeat(RequestParser.MAX_UNAUTHENTICATED_BYTES)))
                .startsWith("-NOAUTH");
        assertThat(guarded.exchangeBytes("QUIT\nAUTH secret\n")).isEqualTo("+OK\r\n");
        assertThat(guarded.channel.isOpen()).isTrue();
    }

    @Test
    void quitRepliesInOrderAndRunsNothingAfterIt() {
        assertThat(connection.exchangeBytes("GET a\nQUIT\nSET a 1\n")).isEqualTo("$-1\r\n+OK\r\n");
        assertThat(connection.channel.isOpen()).isFalse();
    }

    @Test
    void halfClosedClientGetsItsReplies() {
        connection.sendBytes("SET a 1\nGET a\n");
        connection.channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);

        assertThat(connection.readReplies()).isEqualTo("+OK\r\n$1\r\n1\r\n");
        assertThat(connection.channel.isOpen()).isFalse();
    }

    @Test
    void writeThatFollowsAReplyAndEndsTheInputRunsAsAbandoned() {
        connection.sendBytes("PING\n");
        connection.readReplies();

        connection.sendLastBytes("SET a 1\n");

        assertThat(connection.readReplies()).isEqualTo("+OK\r\n");
        assertThat(connection.keyspace.abandonmentCount).isOne();
    }

    @Test
    void firstCommandsOfAConnectionRunAsAbandoned() {
        connection.sendLastBytes("SET a 1\n");

        assertThat(connection.readReplies()).isEqualTo("+OK\r\n");
        assertThat(connection.keyspace.abandonmentCount).isOne();
    }

    @Test
    void writeOfAConnectionThatWasNeverIdleIsAbandoned() {
        connection.sendBytes("DEL a\n");
        for (int tick = 0; tick < 4 * InputHistory.MIN_WAIT_TICK_COUNT; tick++) {
            connection.channel.advanceTimeBy(LoopMonitor.TICK_INTERVAL_MS, TimeUnit.MILLISECONDS);
            connection.sendBytes("GET b\n");
        }
        connection.keyspace.logicalTime = 1;

        connection.channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);

        assertThat(connection.keyspace.abandonmentTime).isOne();
    }

    @Test
    void abandonedPipelineRunsToItsEndAfterTheClose() {
        int commandCount = 3 * OperationWindow.MAX_OPERATION_COUNT;
        connection.sendLastBytes(IntStream.range(0, commandCount)
                .mapToObj(index -> encodeCommand("SET", "key" + index, "value"))
                .collect(Collectors.joining()));

        connection.channel.close().syncUninterruptibly();
        connection.readReplies();

        assertThat(connection.keyspace.rows).hasSize(commandCount);
        assertThat(connection.budget.getUsedBytes()).isZero();
    }

    @Test
    void closedConnectionsThatWaitForAShardStayWithinTheirShareOfTheBudget() {
        for (int index = 0; index < 500; index++) {
            EmbeddedChannel channel = new EmbeddedChannel();
            connection.server.acceptConnection(channel);
            channel.pipeline().fireChannelRead(Unpooled.copiedBuffer("DEL a\n".repeat(80_000), US_ASCII));
            channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
            channel.close().syncUninterruptibly();
            connection.channel.runPendingTasks();
        }

        assertThat(connection.keyspace.cancelledCount).isBetween(400, 499);
    }

    @Test
    void inputThatACloseForcesOnAConnectionBeforeAuthIsFreedUnderMemoryPressure() {
        TestConnection guarded = new TestConnection(1, "secret");
        long otherBytes = guarded.budget.getLimitBytes() / 4;
        guarded.budget.openAccount(() -> {}, () -> {}).addBytes(otherBytes);

        for (int index = 0; index < 8; index++) {
            guarded.channel.pipeline().fireChannelRead(Unpooled.copiedBuffer("a\n".repeat(8_192), US_ASCII));
        }

        assertThat(guarded.channel.isOpen()).isFalse();
        assertThat(guarded.budget.getUsedBytes()).isEqualTo(otherBytes);
    }

    @Test
    void longPatternsOfConfigGetAreRefused() {
        assertThat(connection.runCommand("CONFIG", "GET", "*[" + "0".repeat(600), "*[" + "0".repeat(600)))
                .startsWith("-ERR patterns of 1204 bytes");
    }

    @Test
    void closeCancelsTheRunningWriteAndThoseBehindIt() {
        connection.sendBytes("DEL a\nSET a 1\n");

        connection.channel.close().syncUninterruptibly();
        connection.readReplies();

        assertThat(connection.keyspace.cancelledCount).isEqualTo(1);
        assertThat(connection.keyspace.rows).isEmpty();
    }

    @Test
    void clientThatWaitedBeforeItsInputEndedHasGivenUp() {
        connection.sendBytes("DEL a\nSET a 1\n");
        for (int tick = 0; tick < InputHistory.MIN_WAIT_TICK_COUNT; tick++) {
            connection.channel.advanceTimeBy(LoopMonitor.TICK_INTERVAL_MS, TimeUnit.MILLISECONDS);
            connection.channel.runPendingTasks();
        }
        connection.channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);

        assertThat(connection.keyspace.cancelledCount).isEqualTo(1);
        assertThat(connection.readReplies()).contains("-UNAVAILABLE the write was not applied");
        assertThat(connection.keyspace.rows).isEmpty();
    }

    @Test
    void writeThatAPausedRouterReadsWithTheEndOfInputDoesNotRun() {
        connection.channel.advanceTimeBy(LoopMonitor.MIN_PAUSE_MS, TimeUnit.MILLISECONDS);
        connection.channel.runPendingTasks();

        connection.sendLastBytes("SET a 1\nGET a\n");

        assertThat(connection.readReplies()).matches("-UNAVAILABLE [^\r]+\r\n\\$-1\r\n");
    }

    @Test
    void drainWaitsForTheCommandsInFlight() {
        AtomicBoolean drained = new AtomicBoolean();
        connection.sendBytes("SET a 1\n");
        connection.server.drainConnections(() -> drained.set(true));
        connection.channel.runPendingTasks();
        assertThat(drained).isFalse();

        assertThat(connection.readReplies()).isEqualTo("+OK\r\n");
        assertThat(drained).isTrue();
    }

    @Test
    void socketProbesAnIdleClient() throws Exception {
        EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
        try {
            EpollSocketChannel socket = new EpollSocketChannel();
            group.register(socket).sync();

            group.submit(() -> connection.server.acceptConnection(socket)).sync();

            assertThat(socket.config().isKeepAlive()).isTrue();
            assertThat(socket.config().getTcpKeepIdle()).isOne();
            assertThat(socket.config().getTcpKeepIntvl()).isOne();
            assertThat(socket.config().getTcpKeepCnt()).isEqualTo(2);
        } finally {
            group.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newerConnectionsDisplaceOnlyOneThatHasNotAuthenticated(boolean authenticates) {
        TestConnection guarded = new TestConnection(1, "secret");
        guarded.runCommand("AUTH", authenticates ? "secret" : "wrong");

        for (int index = 0; index < 8_192; index++) {
            guarded.server.acceptConnection(new EmbeddedChannel());
        }

        assertThat(guarded.channel.isOpen()).isEqualTo(authenticates);
    }

    @Test
    void smallHeapLimitsTheAuthenticatedConnections() {
        TestConnection guarded = new TestConnection(1, "secret", 1 << 20);
        guarded.runCommand("AUTH", "secret");
        int openCount = 1;

        for (int index = 0; index < 100; index++) {
            EmbeddedChannel channel = new EmbeddedChannel();
            guarded.server.acceptConnection(channel);
            if (channel.isOpen()) {
                channel.writeInbound(Unpooled.copiedBuffer("AUTH secret\r\n", ISO_8859_1));
                guarded.runLoop(2);
                channel.releaseOutbound();
                openCount++;
            }
        }

        assertThat(openCount).isEqualTo(32);
    }

    @Test
    void connectionThatNeverAuthenticatesIsClosed() {
        TestConnection guarded = new TestConnection(1, "secret");
        guarded.channel.advanceTimeBy(RespConnection.AUTH_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        guarded.channel.runPendingTasks();

        assertThat(guarded.channel.isOpen()).isFalse();
    }
}
