package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.AddShardsCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.routing.QueryResult;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedClient;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node misses changes, and starts again when the coordinators have no quorum. Shard 0 begins with every chunk. */
class RoutingWithoutQuorumTest {
    private static final int SHARD_COUNT = 21;
    private static final long TIMEOUT_MS = 5_000;

    private final Simulation simulation =
            new Simulation(1, ClusterShape.createStopped(6, SHARD_COUNT, 2, 1, 8), RuleSet.PRODUCTION, 8);
    private final SimulatedCluster cluster = simulation.getCluster();
    private final List<SimulatedNode> coordinators;
    private int lastJobNumber;

    RoutingWithoutQuorumTest() {
        simulation.startCluster();
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        simulation.requireOutcome(Commands.createStartByHold("start", "default"), OUTCOME_STATUS_OK);
        coordinators = Topologies.listCoordinators(cluster.getTopology()).stream()
                .map(cluster::getNode)
                .toList();
    }

    @Test
    void clientLearnsOfAShardThatTheOnlyRunningCoordinatorHasMissed() {
        SimulatedNode coordinator = coordinators.get(0);
        coordinator.getProcess().crash();
        moveChunksToNewShard();
        restartWithoutQuorum(coordinator);

        assertRowsAreReadable(cluster.startClient());
    }

    @Test
    void routerThreadsLearnOfAShardThatTheirServerHasMissed() {
        SimulatedNode server =
                cluster.getNode(cluster.getTopology().getShards(0).getReplicas(0));
        server.getProcess().crash();
        simulation.getScheduler().runFor(5_000);
        moveChunksToNewShard();
        restartWithoutQuorum(server);

        server.getRouter().getThreads().forEach(thread -> assertRowsAreReadable(thread.client()));
        assertThat(server.getTopology().getShardsCount()).isEqualTo(SHARD_COUNT);
    }

    @Test
    void outdatedMapDoesNotInterruptALongChainOfHints() {
        SimulatedNode coordinator = coordinators.get(0);
        coordinator.getProcess().crash();
        for (int shard = 1; shard < SHARD_COUNT; shard++) {
            moveChunks(shard);
        }
        restartWithoutQuorum(coordinator);

        assertRowsAreReadable(cluster.startClient());
        assertRowsAreScannable(cluster.startClient());
    }

    /** The chunks return to the map's owner, and may leave it again. The clients are idle meanwhile, so their hints stay. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hintToADeadShardIsReplaced(boolean movesAgain) {
        List<Integer> deadServers = cluster.getTopology().getShards(0).getReplicasList();
        List<Integer> survivingShards = cluster.getTopology().getShardsList().stream()
                .filter(shard -> shard.getReplicasList().stream()
                                .filter(deadServers::contains)
                                .count()
                        <= 1)
                .map(ShardInfo::getId)
                .toList();
        moveChunks(survivingShards.get(0));
        SimulatedClient reader = cluster.startClient();
        SimulatedClient scanner = cluster.startClient();
        assertRowsAreReadable(reader);
        assertRowsAreReadable(scanner);
        simulation.getScheduler().runFor(2_000);
        coordinators.get(0).getProcess().crash();
        moveChunks(0);
        coordinators.subList(1, 3).forEach(node -> node.getProcess().pause());
        assertRowsAreReadable(reader);
        assertRowsAreReadable(scanner);
        simulation.getScheduler().runFor(5_000);
        coordinators.subList(1, 3).forEach(node -> node.getProcess().resume());
        moveChunks(survivingShards.get(0));
        if (movesAgain) {
            moveChunks(survivingShards.get(1));
        }
        restartWithoutQuorum(coordinators.get(0));
        deadServers.forEach(node -> cluster.getNode(node).getProcess().crash());
        simulation.getScheduler().runFor(5_000);

        assertRowsAreReadable(reader);
        assertRowsAreScannable(scanner);
    }

    private void assertRowsAreScannable(SimulatedClient client) {
        QueryResult page = simulation.awaitResult(
                callback -> client.client().scanKeys(RowCursor.getDefaultInstance(), 100, TIMEOUT_MS, callback));
        assertThat(page.reply().getRowsList()).as(page.reason()).isNotEmpty();
    }

    private void moveChunksToNewShard() {
        simulation.requireOutcome(
                Command.newBuilder()
                        .setId("add")
                        .setAddShards(AddShardsCommand.newBuilder().setCount(1))
                        .build(),
                OUTCOME_STATUS_OK);
        moveChunks(SHARD_COUNT);
    }

    private void moveChunks(int shard) {
        String jobId = "job-" + ++lastJobNumber;
        simulation.requireOutcome(Commands.createReshard(jobId, "0%..100%", shard), OUTCOME_STATUS_OK);
        simulation.waitWhile(() -> Optional.of(simulation.readJob(jobId))
                .filter(job -> job.getState() != JobState.JOB_STATE_COMMITTED)
                .map(String::valueOf));
    }

    private void restartWithoutQuorum(SimulatedNode node) {
        simulation.requireOutcome(Commands.createStop("stop", "default", true), OUTCOME_STATUS_OK);
        coordinators.stream()
                .filter(SimulatedNode::isRunning)
                .forEach(running -> running.getProcess().crash());
        node.start();
        simulation.getScheduler().runFor(5_000);
    }

    private void assertRowsAreReadable(SimulatedClient client) {
        for (int key : simulation.getAllKeys()) {
            DataResult result = simulation.awaitResult(callback ->
                    simulation.getRecorder().executeOperation(client, OperationType.GET, key, TIMEOUT_MS, callback));
            assertThat(result.status()).as(result.toString()).isEqualTo(DataResult.Status.OK);
        }
    }
}
