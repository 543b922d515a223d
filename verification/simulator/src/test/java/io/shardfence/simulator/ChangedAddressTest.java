package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.CanRestartDomainQuery;
import io.shardfence.protocol.wire.ClusterSpec;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.workload.OperatorClient;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The topology follows an edit of the addresses in the cluster file. */
class ChangedAddressTest {
    private static final int FIRST_SERVER = 4;

    private final Simulation simulation =
            new Simulation(1, ClusterShape.createStopped(3, 3, 3, 3, 8), RuleSet.PRODUCTION, 50);
    private final SimulatedCluster cluster = simulation.getCluster();

    @Test
    void everyNodeLearnsTheNewAddressesAndLaterTheOriginalOnes() {
        startCluster();
        ClusterSpec originalFile = cluster.getClusterFile();
        ClusterSpec editedFile =
                editClusterFile(node -> node.setHost("new-" + node.getHost()).setHttpPort(9001));

        for (ClusterSpec file : List.of(editedFile, originalFile)) {
            restartNodes(cluster.getAllNodes(), file);

            assertThat(cluster.getAllNodes())
                    .allSatisfy(node -> assertThat(node.getTopology().getNodesList())
                            .isEqualTo(file.getTopology().getNodesList()));
        }
    }

    @Test
    void addressThatOnlyTheNodeOrOnlyTheCoordinatorsHaveIsNotRecorded() {
        startCluster();
        List<NodeInfo> originalNodes = cluster.getTopology().getNodesList();

        restartNodes(List.of(cluster.getNode(FIRST_SERVER)), moveFirstServer("clone.invalid"));
        assertThat(cluster.getTopology().getNodesList()).isEqualTo(originalNodes);
        restartNodes(
                cluster.getAllNodes().stream()
                        .filter(SimulatedNode::isCoordinator)
                        .toList(),
                moveFirstServer("proxy.invalid"));

        assertThat(cluster.getTopology().getNodesList()).isEqualTo(originalNodes);
    }

    @Test
    void version8RecordsNoAddressButItsRestartCheckCountsTheMovedServer() {
        cluster.getAllNodes().forEach(node -> node.installRelease(new VersionRange(8, 8)));
        startCluster();
        List<NodeInfo> originalNodes = cluster.getTopology().getNodesList();
        String host = cluster.getNode(FIRST_SERVER + 1).getInfo().getHost();

        restartNodes(cluster.getAllNodes(), moveFirstServer(host));

        assertThat(cluster.getTopology().getNodesList()).isEqualTo(originalNodes);
        AdminRequest request = AdminRequest.newBuilder()
                .setCanRestartDomain(CanRestartDomainQuery.newBuilder().setHost(host))
                .build();
        AdminReply reply = simulation.requireReply(done -> simulation
                .getOperator()
                .getClient()
                .client()
                .sendAdminRequest(request, OperatorClient.MAX_TIMEOUT_MS, done));
        assertThat(reply.getCanRestartDomain().getOk()).isFalse();
        assertThat(reply.getCanRestartDomain().getSummary()).contains("(2 nodes)");
    }

    private void startCluster() {
        simulation.startCluster();
        simulation.getScheduler().runFor(10_000);
    }

    private ClusterSpec moveFirstServer(String host) {
        return editClusterFile(node -> node.setHost(node.getId() == FIRST_SERVER ? host : node.getHost()));
    }

    private ClusterSpec editClusterFile(Consumer<NodeInfo.Builder> edit) {
        ClusterSpec.Builder file = cluster.getClusterFile().toBuilder();
        file.getTopologyBuilder().getNodesBuilderList().forEach(edit);
        return file.build();
    }

    private void restartNodes(List<SimulatedNode> nodes, ClusterSpec file) {
        nodes.forEach(node -> node.getProcess().crash());
        cluster.setClusterFile(file);
        nodes.forEach(SimulatedNode::start);
        simulation.getScheduler().runFor(20_000);
    }
}
