package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_TOO_LATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.Draws;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class NodeRemovalScenariosTest {
    private static final int KEY_COUNT = 500;

    /** Stops and an abort meet the changes of membership at random steps. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void serverLeavesIfAndOnlyIfItsJobCommitsAndNoRowIsLost(int seed) {
        Random random = new Random(seed);
        Simulation simulation =
                new Simulation(seed, ClusterShape.createStopped(4, 4, 16, 4, 8), RuleSet.PRODUCTION, KEY_COUNT);
        simulation.startCluster();
        SimulatedCluster cluster = simulation.getCluster();
        SimulatedNode server =
                cluster.getNode(cluster.getTopology().getShards(0).getReplicas(0));
        simulation.requireOutcome(
                Commands.createNodeChange(
                        "remove",
                        ChangeNodeCommand.newBuilder()
                                .setRemove(server.getInfo().getName())),
                OUTCOME_STATUS_OK);

        for (int round = 0; round < 2; round++) {
            simulation.runOperations(OperationType.SET, simulation.getAllKeys());
            simulation.requireOutcome(Commands.createStart("start-" + round), OUTCOME_STATUS_OK);
            simulation.getScheduler().runFor(Draws.drawLogUniform(random, 20, 3_000));
            simulation.requireOutcome(Commands.createStop("stop-" + round), OUTCOME_STATUS_OK);
        }
        simulation.requireOutcome(Commands.createAbort("abort", "remove"), OUTCOME_STATUS_OK, OUTCOME_STATUS_TOO_LATE);
        simulation.requireOutcome(Commands.createStart("start"), OUTCOME_STATUS_OK);
        simulation.waitWhile(() -> Optional.of("the cluster is not balanced")
                .filter(reason -> !simulation.readStatus().getBalanced()));

        boolean hasLeft =
                cluster.getTopology().getNodesList().stream().noneMatch(node -> node.getId() == server.getId());
        assertThat(simulation.readJob("remove").getState())
                .isEqualTo(hasLeft ? JobState.JOB_STATE_COMMITTED : JobState.JOB_STATE_ABORTED);
        simulation.waitWhile(() -> Quiescence.findPendingWork(simulation, List.of()));
        simulation.checkHistory();
    }

    static IntStream listSeeds() {
        return IntStream.rangeClosed(1, 20);
    }
}
