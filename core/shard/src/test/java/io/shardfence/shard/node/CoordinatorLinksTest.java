package io.shardfence.shard.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeNetwork;
import io.shardfence.fakes.FakeScheduler;
import io.shardfence.protocol.env.Tracer;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.ServerHeartbeat;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.shard.context.ShardDirectory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class CoordinatorLinksTest {
    private final FakeScheduler scheduler = new FakeScheduler(1);
    private final FakeNetwork network = new FakeNetwork(scheduler);

    @Test
    void serverWithAnOldTopologyContactsTheNewCoordinatorOfItsClusterFile() {
        assertThat(listHeartbeatReceivers(3, 2)).containsExactlyInAnyOrder(2, 3);
    }

    @Test
    void serverWithAnOldClusterFileDoesNotContactTheRemovedCoordinator() {
        assertThat(listHeartbeatReceivers(2, 3)).containsExactly(3);
    }

    @Test
    void runningServerContactsTheNewCoordinatorOfItsChangedClusterFile() {
        assertThat(listHeartbeatReceivers(
                        2,
                        2,
                        links -> links.setClusterFileNodes(createTopology(3).getNodesList())))
                .containsExactlyInAnyOrder(2, 3);
    }

    private List<Integer> listHeartbeatReceivers(int clusterFileCoordinator, int storedCoordinator) {
        return listHeartbeatReceivers(clusterFileCoordinator, storedCoordinator, links -> {});
    }

    private List<Integer> listHeartbeatReceivers(
            int clusterFileCoordinator, int storedCoordinator, Consumer<CoordinatorLinks> afterStart) {
        List<Integer> receivers = new ArrayList<>();
        for (int node : List.of(2, 3)) {
            network.connect(node, scheduler.createProcess()).addEndpoint((peer, message) -> receivers.add(node));
        }
        ShardDirectory directory = new ShardDirectory(createTopology(clusterFileCoordinator));
        CoordinatorLinks links = new CoordinatorLinks(
                network.connect(1, scheduler.createProcess()).createEnvironment(Tracer.NONE), directory, () -> 0);
        directory.setTopology(createTopology(storedCoordinator));
        links.setNodes(directory.getTopology().getNodesList());
        afterStart.accept(links);

        links.sendHeartbeat(ServerHeartbeat.newBuilder());
        scheduler.runFor(100);
        return receivers;
    }

    private static Topology createTopology(int coordinator) {
        return Topology.newBuilder()
                .addNodes(NodeInfo.newBuilder().setId(1).setRole(NodeRole.NODE_ROLE_SERVER))
                .addNodes(NodeInfo.newBuilder().setId(coordinator).setRole(NodeRole.NODE_ROLE_COORDINATOR))
                .build();
    }
}
