package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.CanRestartQuery;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.raft.RaftLimits;
import io.shardfence.raft.RaftOptions;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.Draws;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.cluster.Timeline;
import io.shardfence.simulator.workload.OperatorClient;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A script that kills a node as soon as {@code can-restart} allows it, and never waits for anything else. */
class RollingRestartTest {
    private static final int RESTART_COUNT = 14;

    private Simulation simulation;
    private SimulatedCluster cluster;

    @ParameterizedTest
    @MethodSource("listSeeds")
    void scriptThatTrustsTheCheckNeverHaltsAGroup(int seed) {
        RandomGenerator random = new SplittableRandom(seed);
        startCluster(seed, random);
        for (int restart = 0; restart < RESTART_COUNT; restart++) {
            if (restart == 3 && random.nextBoolean()) {
                removeServer(cluster.getMembers().get(cluster.getMembers().size() - 1));
            }
            SimulatedNode node = Draws.pickOne(random, cluster.getMembers());
            simulation.waitWhile(() -> findObjection(node));
            if (random.nextBoolean()) {
                node.getProcess().crash();
            } else {
                node.getProcess().powerOff();
            }

            assertThat(simulation.runOperations(OperationType.SET, simulation.getAllKeys()))
                    .as("the writes while %s is down", node)
                    .noneMatch(DataResult::isFailure);
            simulation.requireOutcome(Commands.createStop("stop-" + restart, "default", true), OUTCOME_STATUS_OK);
            simulation.requireOutcome(
                    Commands.createStartByStopId("start-" + restart, "stop-" + restart), OUTCOME_STATUS_OK);

            // As with a service manager, the script goes on before the process runs, and the process recovers slowly.
            long delayMs = Draws.drawLogUniform(random, 1, 3_000);
            cluster.getScheduler().schedule(delayMs, () -> {
                node.start();
                node.getDisk().stall(Draws.drawLogUniform(random, 1, 3_000));
            });
        }
        simulation.startCluster();
        simulation.checkHistory();
    }

    @Test
    void idleDiskThatHangsIsNoticed() {
        startCluster(1, new SplittableRandom(1));
        simulation.requireOutcome(Commands.createStop("stop", "default", true), OUTCOME_STATUS_OK);
        List<Integer> replicas = cluster.getTopology().getShards(0).getReplicasList();
        SimulatedNode node = cluster.getNode(replicas.get(0));
        simulation.waitWhile(() -> findObjection(node));

        cluster.getNode(replicas.get(1)).getDisk().stall(Simulation.PROGRESS_TIMEOUT_MS);

        assertThat(findObjection(node)).get().asString().contains("shard 0");
    }

    @Test
    void peerThatWentSilentJustBeforeTheCheckIsNoticed() {
        startCluster(1, new SplittableRandom(1));
        List<Integer> replicas = cluster.getTopology().getShards(0).getReplicasList();
        SimulatedNode node = cluster.getNode(replicas.get(0));
        simulation.waitWhile(() -> findObjection(node));

        cluster.getNode(replicas.get(1)).getProcess().powerOff();

        assertThat(findObjection(node)).get().asString().contains("shard 0");
        assertThat(findObjection(cluster.getNode(replicas.get(1)))).isEmpty();
    }

    static IntStream listSeeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("restart.seedCount", 12));
    }

    private void startCluster(int seed, RandomGenerator random) {
        ClusterShape shape = new ClusterShape(
                Draws.pickInt(random, 3, 5),
                5,
                4,
                3,
                32,
                1,
                4,
                false,
                256,
                4_096,
                RaftOptions.DEFAULT.withLimits(RaftLimits.TINY));
        simulation = new Simulation(seed, shape, RuleSet.PRODUCTION, 32);
        cluster = simulation.getCluster();
        cluster.getAllNodes()
                .forEach(node -> node.getDisk().setSyncDelayUs(100, Draws.drawLogUniform(random, 200, 50_000)));
        simulation.startCluster();
    }

    private void removeServer(SimulatedNode node) {
        ChangeNodeCommand.Builder change =
                ChangeNodeCommand.newBuilder().setRemove(node.getInfo().getName());
        simulation.requireOutcome(Commands.createNodeChange("remove", change), OUTCOME_STATUS_OK);
    }

    /** A node that has left the cluster meanwhile is not found, and may be killed too. */
    private Optional<String> findObjection(SimulatedNode node) {
        AdminRequest.Builder request = AdminRequest.newBuilder()
                .setCanRestart(
                        CanRestartQuery.newBuilder().setNode(node.getInfo().getName()));
        AdminReply reply = simulation.requireReply(
                callback -> simulation.getOperator().sendRequest(request, OperatorClient.MAX_TIMEOUT_MS, callback));
        return reply.getCanRestart().getOk() || !cluster.getMembers().contains(node)
                ? Optional.empty()
                : Optional.of(Timeline.formatMessage(reply));
    }
}
