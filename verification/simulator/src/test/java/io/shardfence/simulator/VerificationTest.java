package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.fakes.FakeProcess;
import io.shardfence.fakes.FakeScheduler;
import io.shardfence.protocol.NodeHistory;
import io.shardfence.protocol.Verification;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Tracer;
import io.shardfence.protocol.wire.ClusterHistory;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.Topology;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A reply proves only that the history was in use after its request. Node 1 asks, and the test replies as node 2. */
class VerificationTest {
    private static final int PEER = 2;
    private static final long HISTORY_ID = 7;

    private final FakeScheduler scheduler = new FakeScheduler(1);
    private final FakeNetwork network = new FakeNetwork(scheduler);
    private final FakeDisk disk = new FakeDisk(scheduler);
    private FakeProcess process;
    private NodeHistory history;
    private Verification verification;
    private long lastRequestId;

    @BeforeEach
    void startNode() {
        disk.saveHistory(ClusterHistory.newBuilder().setId(HISTORY_ID).build());
        network.connect(PEER, scheduler.createProcess());
        network.addFilter((sender, receiver, lane, message) -> {
            lastRequestId = message.getVerificationRequest().getRequestId();
            return false;
        });
        startProcess();
    }

    @Test
    void replyToAnEarlierProcessVerifiesNothing() {
        long earlierRequestId = lastRequestId;
        process.crash();
        startProcess();

        checkOnlyTheLastRequestVerifies(earlierRequestId);
    }

    @Test
    void replyFromTheParentHistoryVerifiesNothing() {
        long earlierRequestId = lastRequestId;
        history.adoptChild(
                ClusterHistory.newBuilder().setId(8).setParentId(HISTORY_ID).build());
        scheduler.runFor(1_000);

        checkOnlyTheLastRequestVerifies(earlierRequestId);
    }

    private void checkOnlyTheLastRequestVerifies(long earlierRequestId) {
        deliverReply(earlierRequestId);
        assertThat(history.isVerified()).isFalse();

        deliverReply(lastRequestId);
        assertThat(history.isVerified()).isTrue();
    }

    private void startProcess() {
        process = scheduler.createProcess();
        Environment env = network.connect(1, process).createEnvironment(Tracer.NONE);
        history = new NodeHistory(disk, env.network());
        verification = new Verification(env, history, node -> false);
        verification.setTopology(Topology.newBuilder()
                .addNodes(NodeInfo.newBuilder().setId(PEER).setRole(NodeRole.NODE_ROLE_COORDINATOR))
                .build());
        verification.start();
        scheduler.runFor(1_000);
    }

    private void deliverReply(long requestId) {
        Envelope.Builder message = Envelope.newBuilder();
        message.getVerificationReplyBuilder().setRequestId(requestId).setVerifies(true);
        verification.filterMessage(PEER, message.build());
    }
}
