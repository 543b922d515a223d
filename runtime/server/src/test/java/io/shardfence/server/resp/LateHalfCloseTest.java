package io.shardfence.server.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.shardfence.fakes.KnownBugs;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A script half-closes some time after its last command, while a slow shard has answered none. See journal/bugs/known-45.md. */
class LateHalfCloseTest {
    private static final int COMMAND_COUNT = OperationWindow.MAX_OPERATION_COUNT + 10;
    private static final String SCRIPT = IntStream.range(0, COMMAND_COUNT)
            .mapToObj(index -> "SET k" + index + " v\n")
            .collect(Collectors.joining());

    private final TestConnection connection = new TestConnection(1, null);

    @AfterEach
    void releaseBuffers() {
        connection.channel.finishAndReleaseAll();
    }

    @Test
    void writesBeforeAHalfCloseWithin50MsAreApplied() {
        String replies = runScript(SCRIPT, 50);

        assertThat(replies).isEqualTo("+OK\r\n".repeat(COMMAND_COUNT));
        assertThat(connection.keyspace.rows).hasSize(COMMAND_COUNT);
    }

    @Test
    void writesBeforeALaterHalfCloseAreApplied() {
        String replies = runScript(SCRIPT, 200);

        assertThat(replies.lines()).hasSize(COMMAND_COUNT);
        assertThat(connection.keyspace.rows)
                .hasSize((int) replies.lines().filter("+OK"::equals).count());
        KnownBugs.expectFailure(
                "known-45", () -> assertThat(connection.keyspace.rows).hasSize(COMMAND_COUNT));
    }

    private String runScript(String script, long closeDelayMs) {
        connection.sendBytes(script);
        connection.runLoop(closeDelayMs);
        connection.channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
        return connection.readReplies();
    }
}
