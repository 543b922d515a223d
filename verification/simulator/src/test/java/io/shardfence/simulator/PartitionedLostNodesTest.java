package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.fakes.KnownBugs;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.routing.ClusterClient;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.SimulatedClient;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Two of three servers and a client are partitioned from the rest, and {@code recover --lost-nodes} names those servers. */
class PartitionedLostNodesTest {
    private static final ByteString KEY = LostNodesScript.createKey(0);

    private final LostNodesScript script = new LostNodesScript(1, ClusterShape.createStopped(3, 1, 8, 1, 4));

    @Test
    void writeThatIsAcknowledgedAfterTheRecoveryIsKept() {
        List<SimulatedNode> lostNodes = script.listServers().subList(0, 2);
        SimulatedClient oldClient = script.cluster.startClient();
        assertThat(execute(oldClient.client(), OperationKind.OPERATION_KIND_SET, "before")
                        .isFailure())
                .isFalse();
        Set<Integer> lostIds = Set.of(lostNodes.get(0).getId(), lostNodes.get(1).getId());
        FakeNetwork network = script.cluster.getNetwork();
        network.isolateNodes(lostIds);
        script.simulation.getScheduler().runFor(5_000);
        script.recoverNodes(lostNodes);

        // From here on clients reach only the lost nodes, which still reach no survivor.
        List<Integer> survivorIds = script.cluster.getAllNodes().stream()
                .map(SimulatedNode::getId)
                .filter(id -> !lostIds.contains(id))
                .toList();
        FakeNetwork.MessageFilter partition =
                (sender, receiver, lane, message) -> survivorIds.contains(sender) == survivorIds.contains(receiver);
        network.addFilter(partition);
        network.unblockAllLinks();
        DataResult write = execute(oldClient.client(), OperationKind.OPERATION_KIND_SET, "after");
        network.removeFilter(partition);
        script.simulation.getScheduler().runFor(10_000);

        DataResult read = execute(script.cluster.startClient().client(), OperationKind.OPERATION_KIND_GET, "");
        assertThat(read.status()).isEqualTo(DataResult.Status.OK);
        KnownBugs.expectFailure(
                "known-4",
                () -> assertThat(
                                write.isFailure() || read.value().toStringUtf8().equals("after"))
                        .as("the write returned %s, and the read %s", write, read)
                        .isTrue());
    }

    /** The notice of their loss is not durable, but they cannot verify each other. */
    @Test
    void nodesThatWereToldOfTheirLossServeNothingAfterARestartOutOfReach() {
        List<SimulatedNode> lostNodes = List.of(
                script.cluster.getNode(1),
                script.cluster.getNode(2),
                script.listServers().get(0),
                script.listServers().get(1));
        SimulatedClient oldClient = script.cluster.startClient();
        NodeFaults.powerOff(lostNodes);
        script.simulation.getScheduler().runFor(5_000);
        script.recoverNodes(lostNodes);
        script.restartNodes(lostNodes);
        script.simulation.getScheduler().runFor(10_000);

        List<Integer> survivorIds = List.of(3, script.listServers().get(2).getId());
        script.cluster
                .getNetwork()
                .addFilter((sender, receiver, lane, message) ->
                        survivorIds.contains(sender) == survivorIds.contains(receiver));
        script.restartNodes(lostNodes);
        script.simulation.getScheduler().runFor(10_000);

        DataResult write = execute(oldClient.client(), OperationKind.OPERATION_KIND_SET, "after");
        assertThat(write.isFailure()).isTrue();
        assertThat(write.reason()).contains("unverified");
    }

    private DataResult execute(ClusterClient client, OperationKind kind, String value) {
        return script.simulation.awaitResult(
                callback -> client.execute(kind, KEY, ByteString.copyFromUtf8(value), 30_000, callback));
    }
}
