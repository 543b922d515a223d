package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.ClusterHistory;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.StatusQuery;
import io.shardfence.raft.RaftOptions;
import io.shardfence.routing.ClusterClient;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The beginning of a history. There are three coordinators, and three servers with one single replica each. */
class BootstrapTest {
    private static final ByteString KEY = ByteString.copyFromUtf8("key");

    private final Simulation simulation = new Simulation(
            1, new ClusterShape(3, 3, 3, 1, 16, 3, 8, true, 256, 4096, RaftOptions.DEFAULT), RuleSet.PRODUCTION, 1);
    private final SimulatedCluster cluster = simulation.getCluster();
    private final List<SimulatedNode> nodes = cluster.getAllNodes();
    private final List<SimulatedNode> coordinators = nodes.subList(0, 3);
    private final ClusterClient client = cluster.startClient().client();

    @ParameterizedTest
    @ValueSource(ints = {2, 5})
    void noHistoryBeginsUntilEveryNodeHasAnswered(int lateIndex) {
        SimulatedNode late = nodes.get(lateIndex);
        nodes.stream().filter(node -> !node.equals(late)).forEach(SimulatedNode::start);
        simulation.getScheduler().runFor(60_000);

        assertThat(nodes)
                .filteredOn(SimulatedNode::isRunning)
                .allMatch(node -> node.getHistory().getId() == 0);
        assertThat(readStatus().getError().getReason())
                .endsWith("start " + late.getInfo().getName());

        simulation.startCluster();
        long historyId = readStatus().getHistoryId();
        assertThat(historyId).isNotZero();
        assertThat(nodes).allMatch(node -> node.getHistory().getId() == historyId);
    }

    @Test
    void emptyShardsDoNotFormBesideAServerWithRows() {
        simulation.startCluster();
        assertThat(execute(OperationKind.OPERATION_KIND_SET).status()).isEqualTo(DataResult.Status.OK);
        SimulatedNode kept = nodes.get(5);
        kept.getProcess().crash();

        bootstrapAgain(nodes.subList(0, 5));
        assertThat(readStatus().getError().getReason())
                .endsWith("start " + kept.getInfo().getName());
        kept.start();
        simulation.getScheduler().runFor(20_000);

        assertThat(readStatus().getError().getReason()).contains(kept.getInfo().getName(), "recover --coordinators");
        assertThat(nodes.subList(0, 5)).allMatch(node -> node.getHistory().getId() == 0);
        assertThat(execute(OperationKind.OPERATION_KIND_GET).status()).isEqualTo(DataResult.Status.UNAVAILABLE);

        bootstrapAgain(List.of(kept));
        assertThat(readStatus().getStatus().getServingShardCount()).isEqualTo(3);
    }

    /** With a first entry each, the two would count as old disks, and a third old disk would complete a quorum. */
    @Test
    void flagIsIgnoredBesideACoordinatorWithAHistory() {
        simulation.startCluster();
        long historyId = readStatus().getHistoryId();

        bootstrapAgain(coordinators.subList(0, 1));
        assertThat(coordinators.get(0).getHistory().getId()).isEqualTo(historyId);
        assertThat(readStatus().getStatus().getWaitingGroupsList()).isEmpty();

        coordinators.get(2).getProcess().crash();
        bootstrapAgain(coordinators.subList(0, 2));
        coordinators.get(2).start();
        simulation.getScheduler().runFor(20_000);
        assertThat(coordinators.get(0).getRaftHost().getWaitingReplicas().get(0).getEmptyNodesList())
                .containsExactly(1, 2);
    }

    @Test
    void clientKeepsItsHistoryAndNoticesThatAnotherHasReplacedIt() {
        List<String> reasons = new ArrayList<>();
        client.setHistoryChangeListener(reasons::add);
        simulation.startCluster();
        execute(OperationKind.OPERATION_KIND_SET);
        long historyId = client.getHistoryId();
        assertThat(historyId).isEqualTo(nodes.get(0).getHistory().getId());

        bootstrapAgain(nodes);

        assertThat(execute(OperationKind.OPERATION_KIND_GET).isFailure()).isTrue();
        assertThat(reasons).isNotEmpty();
        assertThat(client.getHistoryId()).isEqualTo(historyId);
    }

    @Test
    void nodesOfAnotherHistoryEndNoClientWhoseOwnStillAnswers() {
        List<String> reasons = new ArrayList<>();
        client.setHistoryChangeListener(reasons::add);
        simulation.startCluster();
        execute(OperationKind.OPERATION_KIND_SET);

        for (SimulatedNode server : nodes.subList(3, 6)) {
            server.getHistory()
                    .adoptChild(ClusterHistory.newBuilder()
                            .setId(7)
                            .setParentId(client.getHistoryId())
                            .build());
            server.getHistory().setVerified(true);
        }

        assertThat(execute(OperationKind.OPERATION_KIND_GET).isFailure()).isTrue();
        assertThat(reasons).isEmpty();
    }

    @Test
    void runningClusterMovesToAChildHistoryThatAnEmptiedNodeJoins() {
        simulation.startCluster();
        execute(OperationKind.OPERATION_KIND_SET);
        ClusterHistory child = ClusterHistory.newBuilder()
                .setId(7)
                .setParentId(client.getHistoryId())
                .build();

        assertThat(nodes).allMatch(node -> node.getHistory().adoptChild(child));
        bootstrapAgain(coordinators.subList(0, 1));

        assertThat(nodes)
                .allMatch(node -> node.getHistory().getHistory().equals(child)
                        && node.getHistory().isVerified());
        assertThat(nodes.get(0)
                        .getHistory()
                        .adoptChild(child.toBuilder().setId(8).build()))
                .isFalse();
    }

    private void bootstrapAgain(List<SimulatedNode> emptiedNodes) {
        cluster.allowRollback();
        emptiedNodes.forEach(node -> node.replaceDisk(new FakeDisk(simulation.getScheduler())));
        // In the simulator a message outlives its sender's connection.
        simulation.getScheduler().runFor(1_000);
        emptiedNodes.forEach(SimulatedNode::startWithBootstrap);
        simulation.getScheduler().runFor(20_000);
    }

    /** It uses a new client, which belongs to no history yet. */
    private AdminReply readStatus() {
        AdminRequest request = AdminRequest.newBuilder()
                .setStatus(StatusQuery.getDefaultInstance())
                .build();
        return simulation.awaitResult(
                callback -> cluster.startClient().client().sendAdminRequest(request, 10_000, callback));
    }

    private DataResult execute(OperationKind kind) {
        return simulation.awaitResult(callback -> client.execute(kind, KEY, ByteString.EMPTY, 10_000, callback));
    }
}
