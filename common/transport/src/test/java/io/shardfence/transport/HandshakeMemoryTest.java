package io.shardfence.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import io.shardfence.config.DescriptorLimits;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Test;

class HandshakeMemoryTest {
    @Test
    void incompleteRecordRetainsNoReadBuffer() throws Exception {
        UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(false);
        SSLEngine engine = SSLContext.getDefault().createSSLEngine();
        engine.setUseClientMode(false);
        SslHandler tlsHandler = new SslHandler(engine);
        EmbeddedChannel channel = new EmbeddedChannel();
        channel.pipeline().addLast(new HandshakeInput(tlsHandler, new TurnQueue(channel.eventLoop())), tlsHandler);

        channel.writeInbound(allocator.heapBuffer(256 << 10).writeMedium(0x160301));

        assertThat(allocator.metric().usedHeapMemory()).isLessThan(1 << 10);
        channel.finishAndReleaseAll();
    }

    @Test
    void oldestHandshakeIsClosedAtTheLimitOfMemory() {
        SocketBudget budget = new SocketBudget(new DescriptorLimits(Integer.MAX_VALUE), 2);
        List<EmbeddedChannel> channels =
                Stream.generate(EmbeddedChannel::new).limit(4).toList();
        budget.addChannel(channels.get(0));
        budget.admitChannel(channels.get(0));

        channels.subList(1, 4).forEach(budget::addChannel);

        assertThat(channels).extracting(EmbeddedChannel::isOpen).containsExactly(true, false, true, true);
    }
}
