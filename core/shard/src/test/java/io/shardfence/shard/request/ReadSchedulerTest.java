package io.shardfence.shard.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeScheduler;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.Network;
import io.shardfence.protocol.env.Tracer;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.NodeInfo;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadSchedulerTest implements Network {
    private static final int BLOCKED_PEER = 9;

    private final FakeScheduler scheduler = new FakeScheduler(1);
    private final ReadScheduler reads =
            new ReadScheduler(new Environment(1, scheduler, this, scheduler.createRandom(), Tracer.NONE));
    private final List<Integer> servedPeers = new ArrayList<>();
    private final List<Integer> refusedPeers = new ArrayList<>();

    @Test
    void readsPastTheLimitOfATurnWaitAndTakeTurnsByPeer() {
        List.of(2, 2, 2, 2, 3, 3).forEach(this::scheduleLargeRead);
        assertThat(servedPeers).containsExactly(2);

        scheduler.runFor(10);

        assertThat(servedPeers).containsExactly(2, 2, 3, 2, 3, 2);
    }

    @Test
    void peerWithAFullQueueIsRefusedAndDelaysNobody() {
        List.of(BLOCKED_PEER, 2, 2).forEach(this::scheduleLargeRead);
        scheduler.runFor(10);
        assertThat(servedPeers).containsExactly(2, 2);
        assertThat(refusedPeers).isEmpty();

        scheduler.runFor(ReadScheduler.MAX_WAIT_MS);

        assertThat(refusedPeers).containsExactly(BLOCKED_PEER);
    }

    private void scheduleLargeRead(int peer) {
        Runnable read = () -> {
            servedPeers.add(peer);
            reads.recordReadBytes(ReadScheduler.MAX_TURN_BYTES);
        };
        reads.scheduleRead(peer, Lane.DATA, read, () -> refusedPeers.add(peer));
    }

    @Override
    public boolean canSendReply(int peer, Lane lane) {
        return peer != BLOCKED_PEER;
    }

    @Override
    public void send(int peer, Lane lane, Envelope message) {}

    @Override
    public void setNodes(List<NodeInfo> nodes) {}
}
