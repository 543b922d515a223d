package io.shardfence.server.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.shardfence.fakes.KnownBugs;
import org.junit.jupiter.api.Test;

class ResentWriteTest {
    private static final String COMMAND = TestConnection.encodeCommand("SET", "key", "value", "NX");

    private final TestConnection connection = new TestConnection(1, null);

    @Test
    void writeThatIsResentAfterALostReplyReturnsItsOriginalOutcome() {
        String lostReply = connection.exchangeBytes(COMMAND);
        assertThat(lostReply).isEqualTo("+OK\r\n");
        connection.channel.finishAndReleaseAll();

        EmbeddedChannel secondChannel = new EmbeddedChannel();
        connection.server.acceptConnection(secondChannel);
        secondChannel.writeInbound(Unpooled.copiedBuffer(COMMAND, ISO_8859_1));
        secondChannel.runPendingTasks();
        assertThat(connection.readReplies()).isEmpty();
        secondChannel.runPendingTasks();
        String secondReply = secondChannel.<ByteBuf>readOutbound().toString(ISO_8859_1);

        KnownBugs.expectFailure("resend-1", () -> assertThat(secondReply).isEqualTo(lostReply));
    }
}
