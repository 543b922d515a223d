package io.shardfence.simulator;

import static io.shardfence.protocol.wire.DataLoss.DATA_LOSS_CERTAIN;
import static io.shardfence.protocol.wire.DataLoss.DATA_LOSS_NONE;
import static io.shardfence.protocol.wire.DataLoss.DATA_LOSS_NONE_IF_DISKS_ARE_CURRENT;
import static io.shardfence.protocol.wire.DataLoss.DATA_LOSS_POSSIBLE;
import static io.shardfence.protocol.wire.DataLoss.DATA_LOSS_TOTAL;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeDisk;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.DataLoss;
import io.shardfence.protocol.wire.LostNodesReply;
import io.shardfence.protocol.wire.StatusQuery;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted cases of {@code recover --lost-nodes} for a cluster's only shard. {@link LostNodesSeedsTest} has random ones. */
class LostNodesTest {
    private LostNodesScript script;
    private List<SimulatedNode> replicas;

    @Test
    void onlySurvivorServesRestartsAndGrowsToThreeAgain() {
        startCluster(3);
        List<SimulatedNode> lostNodes = loseNodes(replicas.get(0), replicas.get(1));
        assertThat(script.simulation.readStatus().getWarningsList())
                .anyMatch(warning ->
                        warning.startsWith("no quorum in shard 0") && warning.contains("recover --lost-nodes"));

        assertThat(getLoss(script.recoverNodes(lostNodes))).isEqualTo(DATA_LOSS_POSSIBLE);

        assertThat(script.countLostWrites()).isZero();
        script.restartNodes(List.of(replicas.get(2)));
        script.writeAllKeys();
        for (SimulatedNode node : lostNodes) {
            script.replaceNode(node);
        }
        script.waitUntilHealthy();
        assertThat(script.countLostWrites()).isZero();
    }

    @Test
    void bothWitnessesRuleOutALoss() {
        startCluster(5);

        assertThat(getLoss(script.recoverNodes(loseNodes(replicas.get(0), replicas.get(1)))))
                .isEqualTo(DATA_LOSS_NONE);

        script.waitUntilHealthy();
        assertThat(script.countLostWrites()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void laggingSurvivorIsNeverSaidToLoseNothing(int serverCount) {
        startCluster(serverCount);
        script.cluster.getNetwork().isolateNodes(List.of(replicas.get(2).getId()));
        script.writeAllKeys();
        List<SimulatedNode> lostNodes = loseNodes(replicas.get(0), replicas.get(1));
        script.cluster.getNetwork().unblockAllLinks();

        assertThat(getLoss(script.recoverNodes(lostNodes)))
                .isEqualTo(serverCount == 5 ? DATA_LOSS_CERTAIN : DATA_LOSS_POSSIBLE);

        assertThat(script.countLostWrites()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replicaAndBothWitnessesLeaveAQuorum(boolean restartsSurvivors) {
        startCluster(5);
        List<SimulatedNode> lostNodes = new ArrayList<>(script.listServers());
        lostNodes.removeAll(replicas.subList(1, 3));
        loseNodes(lostNodes.toArray(SimulatedNode[]::new));
        if (restartsSurvivors) {
            script.restartNodes(replicas.subList(1, 3));
        }

        assertThat(getLoss(script.recoverNodes(lostNodes)))
                .isEqualTo(restartsSurvivors ? DATA_LOSS_NONE_IF_DISKS_ARE_CURRENT : DATA_LOSS_NONE);

        assertThat(script.countLostWrites()).isZero();
        script.writeAllKeys();
    }

    @Test
    void refusesARunningNodeAndAnUnnamedSilentReplica() {
        startCluster(3);
        loseNodes(replicas.get(0), replicas.get(1));

        assertThat(script.requireRefusal(replicas).getReason())
                .contains(replicas.get(2).getInfo().getName() + " still runs");
        assertThat(script.requireRefusal(replicas.subList(0, 1)).getReason())
                .contains("also has a replica on " + replicas.get(1).getInfo().getName());

        replicas.get(0).start();
        replicas.get(1).start();
        script.waitUntilHealthy();
        assertThat(script.countLostWrites()).isZero();
    }

    @Test
    void shardWithoutASurvivorIsReported() {
        startCluster(4);

        LostNodesReply reply = script.recoverNodes(loseNodes(replicas.toArray(SimulatedNode[]::new)));

        assertThat(getLoss(reply)).isEqualTo(DATA_LOSS_TOTAL);
        assertThat(reply.getProblem()).contains("no replica of shard 0 survives");
        assertThat(script.simulation.readStatus().getWarningsList())
                .anyMatch(warning -> warning.startsWith("every voter of shard 0 is lost for good"))
                .noneMatch(warning -> warning.startsWith("no quorum"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostNodesThatReturnServeNothing(boolean wereOnlyCutOff) {
        startCluster(3);
        List<SimulatedNode> lostNodes =
                List.of(replicas.get(0), replicas.get(1), script.cluster.getNode(2), script.cluster.getNode(3));
        script.cluster
                .getNetwork()
                .isolateNodes(lostNodes.stream().map(SimulatedNode::getId).toList());
        if (!wereOnlyCutOff) {
            NodeFaults.powerOff(lostNodes);
        }
        assertThat(script.recoverNodes(lostNodes).hasProblem()).isFalse();
        script.writeAllKeys();

        script.cluster.getNetwork().unblockAllLinks();
        lostNodes.forEach(SimulatedNode::start);
        script.simulation.getScheduler().runFor(5_000);

        assertThat(lostNodes).noneMatch(node -> node.getHistory().isVerified());
        assertThat(script.countLostWrites()).isZero();
        script.writeAllKeys();
    }

    @Test
    void oldDiskOfTheOnlySurvivorCatchesUpAfterTheShardHasGrown() {
        startCluster(3);
        List<SimulatedNode> lostNodes = loseNodes(replicas.get(0), replicas.get(1));
        script.recoverNodes(lostNodes);
        script.simulation.getScheduler().runFor(20_000);
        SimulatedNode survivor = replicas.get(2);
        FakeDisk oldDisk = survivor.getDisk().copy();
        lostNodes.forEach(script::replaceNode);
        script.waitUntilHealthy();
        script.writeAllKeys();

        survivor.replaceDisk(oldDisk);
        survivor.start();
        long appliedIndex = script.cluster.getMembers().stream()
                .filter(node -> !node.isCoordinator() && !node.equals(survivor))
                .mapToLong(node -> node.getShardViews().get(0).appliedIndex())
                .min()
                .orElseThrow();
        script.simulation.waitUntil(
                "the survivor has recovered",
                () -> survivor.getRaftHost().getWaitingReplicas().isEmpty());

        assertThat(survivor.getRaftHost()
                        .describeSurvivors(List.of())
                        .getReplicas(0)
                        .getLastIndex())
                .isGreaterThanOrEqualTo(appliedIndex);
        assertThat(script.countLostWrites()).isZero();
    }

    @Test
    void onlySurvivingCoordinatorRestartsAndGrowsToThreeAgain() {
        startCluster(3);
        List<SimulatedNode> lostNodes = loseNodes(script.cluster.getNode(2), script.cluster.getNode(3));

        assertThat(script.recoverNodes(lostNodes).getGroups(0).getSurvivorsList())
                .containsExactly("coordinator-1");

        script.restartNodes(List.of(script.cluster.getNode(1)));
        assertThat(script.simulation.readStatus().getHoldsList()).hasSize(1);
        lostNodes.forEach(script::replaceNode);
        script.waitUntilHealthy();
        NodeFaults.powerOff(List.of(script.cluster.getNode(1)));
        assertThat(script.runRequest(AdminRequest.newBuilder().setStatus(StatusQuery.getDefaultInstance()))
                        .getStatus()
                        .getHoldsList())
                .hasSize(1);
    }

    private void startCluster(int serverCount) {
        script = new LostNodesScript(1, ClusterShape.createStopped(serverCount, 1, 4, 1, 4));
        replicas = script.cluster.getTopology().getShards(0).getReplicasList().stream()
                .map(script.cluster::getNode)
                .toList();
    }

    private List<SimulatedNode> loseNodes(SimulatedNode... nodes) {
        NodeFaults.powerOff(List.of(nodes));
        script.simulation.getScheduler().runFor(3_000);
        return List.of(nodes);
    }

    private static DataLoss getLoss(LostNodesReply reply) {
        assertThat(reply.getGroupsList()).hasSize(1);
        return reply.getGroups(0).getDataLoss();
    }
}
