package io.shardfence.server.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client reconnects after a lost reply, and sends its unanswered commands again. */
class ResentWriteTest {
    private static final String TRANSACTION = "MULTI\nSET key first\nEXEC\n";

    private final TestConnection connection = new TestConnection(1, null);

    @Test
    void resentInsertGetsBackItsOwnValue() {
        assertThat(connection.exchangeBytes("SET key mine NX GET\n")).isEqualTo("$-1\r\n");

        assertThat(resendCommands("SET key mine NX GET\n")).isEqualTo("$4\r\nmine\r\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "WATCH key\n"})
    void resentTransactionDoesNotRunAgain(String prefix) {
        connection.exchangeBytes("WATCH key\n");
        assertThat(connection.exchangeBytes(TRANSACTION)).endsWith("*1\r\n+OK\r\n");
        connection.exchangeBytes("SET key later\n");

        assertThat(resendCommands(prefix + TRANSACTION + "GET key\n"))
                .contains("-EXECABORT")
                .endsWith("$5\r\nlater\r\n");
    }

    private String resendCommands(String commands) {
        connection.channel.finishAndReleaseAll();
        EmbeddedChannel secondChannel = new EmbeddedChannel();
        connection.server.acceptConnection(secondChannel);
        secondChannel.writeInbound(Unpooled.copiedBuffer(commands, ISO_8859_1));
        for (int round = 0; round < 3; round++) {
            secondChannel.runPendingTasks();
            assertThat(connection.readReplies()).isEmpty();
        }
        StringBuilder output = new StringBuilder();
        secondChannel.outboundMessages().forEach(buffer -> output.append(((ByteBuf) buffer).toString(ISO_8859_1)));
        secondChannel.finishAndReleaseAll();
        return output.toString();
    }
}
