package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_GET;
import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_SET_IF_ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.client.DataResult.Status;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.routing.QueryResult;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedClient;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.fault.NodeFaults;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client cannot reach the leader of the only shard, but both followers can. */
class CutLeaderLinkTest {
    private static final ByteString KEY = ByteString.copyFromUtf8("row");
    private static final long TIMEOUT_MS = 10_000;

    private final Simulation simulation =
            new Simulation(1, ClusterShape.createStopped(3, 3, 16, 1, 8), RuleSet.PRODUCTION, 8);
    private final SimulatedCluster cluster = simulation.getCluster();
    private final SimulatedClient client = cluster.startClient();
    private final int leader;
    private boolean dropsRequests = true;
    private boolean dropsReplies = true;
    private int forwarder;

    CutLeaderLinkTest() {
        simulation.startCluster();
        simulation.getScheduler().runFor(10_000);
        leader = cluster.findShardLeader(0).orElseThrow().getId();
        cluster.getNetwork().addFilter((sender, receiver, lane, message) -> {
            if (sender == client.address() && message.hasDataRelay()) {
                forwarder = receiver;
            }
            return !(dropsRequests && sender == client.address() && receiver == leader)
                    && !(dropsReplies && sender == leader && receiver == client.address());
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writeIsAppliedOnceThroughAFollower(boolean losesOnlyReplies) {
        dropsRequests = !losesOnlyReplies;

        assertThat(runOperation(OPERATION_KIND_SET_IF_ABSENT).status()).isEqualTo(Status.OK);

        assertThat(runOperation(OPERATION_KIND_GET).value()).isEqualTo(KEY);
        assertThat(cluster.findShardLeader(0).orElseThrow().getId()).isEqualTo(leader);
    }

    @Test
    void scanSucceedsThroughAFollower() {
        QueryResult result = simulation.awaitResult(
                callback -> client.client().scanKeys(RowCursor.getDefaultInstance(), 10, TIMEOUT_MS, callback));

        assertThat(result.isOk()).isTrue();
    }

    @Test
    void otherFollowerReplacesADeadForwarder() {
        runOperation(OPERATION_KIND_SET_IF_ABSENT);

        NodeFaults.crashNode(cluster.getNode(forwarder));

        assertThat(runOperation(OPERATION_KIND_GET).value()).isEqualTo(KEY);
    }

    @Test
    void relayEndsOnceTheLinkWorks() {
        assertThat(runOperation(OPERATION_KIND_SET_IF_ABSENT).status()).isEqualTo(Status.OK);
        dropsRequests = false;
        dropsReplies = false;
        simulation.getScheduler().runFor(500);
        runOperation(OPERATION_KIND_GET);
        simulation.getScheduler().runFor(100);
        forwarder = 0;

        assertThat(runOperation(OPERATION_KIND_GET).value()).isEqualTo(KEY);
        assertThat(forwarder).isZero();
    }

    private DataResult runOperation(OperationKind kind) {
        return simulation.awaitResult(callback -> client.client().execute(kind, KEY, KEY, TIMEOUT_MS, callback));
    }
}
