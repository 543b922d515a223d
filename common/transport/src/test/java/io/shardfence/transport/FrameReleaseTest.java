package io.shardfence.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.shardfence.protocol.env.Lane;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FrameReleaseTest extends PeerFixture {
    @Test
    void closeFreesAFrameThatWaitsForAConnection() throws InterruptedException {
        TestPeer client = startPeer(createCluster("cluster", false), 0);
        CountDownLatch released = new CountDownLatch(1);
        ByteBuf frame = new UnpooledHeapByteBuf(UnpooledByteBufAllocator.DEFAULT, 0, 0) {
            @Override
            protected void deallocate() {
                released.countDown();
            }
        };
        PeerNetwork network = (PeerNetwork) client.runtime.getEnvironment().network();

        client.runtime.execute(() -> {
            network.getInboundLink(new Hello("cluster", Lane.DATA, 1, 0)).enqueue(createRequest(1, 0), frame);
            client.close();
        });

        assertThat(released.await(1, TimeUnit.MINUTES)).isTrue();
    }
}
