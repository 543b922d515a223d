package io.shardfence.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.shardfence.protocol.env.Lane;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientInputMemoryTest {
    private static final int READ_BYTES = 64 << 10;

    @ParameterizedTest
    @ValueSource(ints = {1, READ_BYTES / 2})
    void budgetCountsTheReadBuffersThatWaitForATurn(int inputBytes) {
        EmbeddedChannel channel = new EmbeddedChannel();
        UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(false);
        PeerNetwork network = new PeerNetwork(
                channel.eventLoop(),
                new EventLoopScheduler(channel.eventLoop(), Assertions::fail),
                "cluster",
                1,
                ProcessId.NONE,
                null,
                SocketBudget.createUnlimited(),
                false);
        network.attachConnection(channel, null);
        byte[] hello = new Hello("cluster", Lane.DATA, 0, 1).encode();
        channel.writeInbound(allocator.heapBuffer().writeInt(hello.length).writeBytes(hello));

        for (int index = 0; index < 10; index++) {
            channel.pipeline().fireChannelRead(allocator.heapBuffer(READ_BYTES).writeZero(inputBytes));
        }

        assertThat(network.getBudget().getUsedBytes())
                .isPositive()
                .isGreaterThanOrEqualTo(allocator.metric().usedHeapMemory());
        channel.finishAndReleaseAll();
        assertThat(network.getBudget().getUsedBytes()).isZero();
    }
}
