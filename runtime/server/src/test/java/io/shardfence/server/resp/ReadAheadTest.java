package io.shardfence.server.resp;

import static io.shardfence.server.resp.TestConnection.encodeCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Each call of sendBytes is one poll. */
class ReadAheadTest {
    private static final int COMMAND_COUNT = 200;
    /** Fills a receive window, so that a close may wait behind it. */
    private static final String PIPELINE = IntStream.range(0, COMMAND_COUNT)
            .mapToObj(index -> encodeCommand("SET", "key" + index, "v".repeat(1_000)))
            .collect(Collectors.joining());

    private final TestConnection connection = new TestConnection(1, null);

    @AfterEach
    void releaseBuffers() {
        connection.channel.finishAndReleaseAll();
    }

    @Test
    void connectionThatWaitsForAShardReadsOnAndSeesTheClose() {
        connection.sendBytes(PIPELINE.repeat(7));
        assertThat(connection.channel.config().isAutoRead()).isFalse();

        connection.runLoop(2 * ReadAhead.CHECK_INTERVAL_MS);
        assertThat(connection.channel.config().isAutoRead()).isTrue();
        connection.channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);

        assertThat(connection.keyspace.cancelledCount).isEqualTo(OperationWindow.MAX_OPERATION_COUNT);
    }

    @Test
    void clientThatReadsNothingMaySendBeyondItsRepliesAndIsThenDisconnected() {
        connection.blockOutput();
        String commands = encodeCommand("ECHO", "v".repeat(10_000)).repeat(100);
        while (connection.channel.config().isAutoRead()) {
            connection.exchangeBytes(commands);
        }

        connection.runLoop(3 * ReadAhead.CHECK_INTERVAL_MS);
        int aheadBytes = 0;
        for (; connection.channel.config().isAutoRead(); aheadBytes += commands.length()) {
            connection.exchangeBytes(commands);
        }
        assertThat(aheadBytes).isCloseTo(ReadAhead.MAX_BACKLOG_BYTES, within(2 * commands.length()));

        connection.runLoop(ReadAhead.DEADLOCK_TIMEOUT_MS - 2 * ReadAhead.CHECK_INTERVAL_MS);
        assertThat(connection.channel.isOpen()).isTrue();
        connection.runLoop(4 * ReadAhead.CHECK_INTERVAL_MS);
        assertThat(connection.channel.isOpen()).isFalse();
    }
}
