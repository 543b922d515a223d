package io.shardfence.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;

/** The handshakes never end, and each of their steps takes 1 ms. */
class HandshakeInputTest {
    private final EmbeddedChannel eventLoopOwner = new EmbeddedChannel();
    private final TurnQueue turns = new TurnQueue(eventLoopOwner.eventLoop());
    private final List<String> inputs = new ArrayList<>();

    @Test
    void burstOfHandshakesRunsInSlices() throws Exception {
        eventLoopOwner.freezeTime();
        for (int index = 0; index < 1_000; index++) {
            writeInput(openChannel(), "hello");
        }

        eventLoopOwner.runPendingTasks();

        assertThat(inputs).hasSizeBetween(1, 25);
        for (int sliceCount = 0; sliceCount < 1_000; sliceCount++) {
            eventLoopOwner.runPendingTasks();
        }
        assertThat(inputs).hasSize(1_000);
    }

    @Test
    void inputKeepsItsOrderAndPrecedesTheClose() throws Exception {
        EmbeddedChannel channel = openChannel();
        writeInput(channel, "first");
        writeInput(channel, "second");

        channel.close().syncUninterruptibly();
        eventLoopOwner.runPendingTasks();

        assertThat(inputs).containsExactly("first", "second");
    }

    private EmbeddedChannel openChannel() throws NoSuchAlgorithmException {
        SslHandler tlsHandler = new SslHandler(SSLContext.getDefault().createSSLEngine());
        return new EmbeddedChannel(new HandshakeInput(tlsHandler, turns), new SimpleChannelInboundHandler<ByteBuf>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
                inputs.add(input.toString(UTF_8));
                eventLoopOwner.advanceTimeBy(1, TimeUnit.MILLISECONDS);
            }
        });
    }

    private static void writeInput(EmbeddedChannel channel, String text) {
        channel.writeInbound(Unpooled.copiedBuffer(text, UTF_8));
    }
}
