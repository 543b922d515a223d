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
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StaleRouteTest {
    private final Simulation simulation =
            new Simulation(1, ClusterShape.createStopped(6, 6, 16, 1, 8), RuleSet.PRODUCTION, 16);
    private final SimulatedCluster cluster = simulation.getCluster();

    @Test
    void formerOwnerWithNearlyFullDisksRedirectsWrites() {
        simulation.startCluster();
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        List<Integer> fullNodes = cluster.getTopology().getShards(0).getReplicasList();
        int recipient = IntStream.range(1, 6)
                .filter(shard -> cluster.getTopology().getShards(shard).getReplicasList().stream()
                        .noneMatch(fullNodes::contains))
                .findFirst()
                .orElseThrow();
        simulation.requireOutcome(Commands.createReshard("job", "0%..100%", List.of(recipient)), OUTCOME_STATUS_OK);
        simulation.requireOutcome(Commands.createStartByHold("start", "default"), OUTCOME_STATUS_OK);
        simulation.waitWhile(() -> simulation.readJob("job").getState() == JobState.JOB_STATE_COMMITTED
                ? Optional.empty()
                : Optional.of("the job has not committed"));
        simulation.requireOutcome(Commands.createStop("stop", "default", true), OUTCOME_STATUS_OK);
        fullNodes.forEach(node -> cluster.getNode(node).getDisk().setCongested(true));
        // Without the map, only the former owner can correct the route.
        cluster.getNetwork()
                .addFilter((sender, receiver, lane, message) ->
                        !message.getAdminReply().hasRoutePage());

        assertThat(simulation.runOperations(OperationType.SET, simulation.getAllKeys()))
                .noneMatch(DataResult::isFailure);
    }

    @Test
    void clientWhoseCoordinatorsAreGoneLearnsOfANewShardFromAServer() {
        simulation.startCluster();
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        List<Integer> coordinators = Topologies.listCoordinators(cluster.getTopology());
        cluster.getNetwork()
                .addFilter((sender, receiver, lane, message) -> !coordinators.contains(sender)
                        || !message.getAdminReply().hasTopology());
        simulation.requireOutcome(
                Command.newBuilder()
                        .setId("add")
                        .setAddShards(AddShardsCommand.newBuilder().setCount(1))
                        .build(),
                OUTCOME_STATUS_OK);
        simulation.requireOutcome(Commands.createReshard("job", "0%..100%", List.of(6)), OUTCOME_STATUS_OK);
        simulation.requireOutcome(Commands.createStartByHold("start", "default"), OUTCOME_STATUS_OK);
        simulation.waitWhile(() -> Optional.of(simulation.readJob("job"))
                .filter(job -> job.getState() != JobState.JOB_STATE_COMMITTED)
                .map(String::valueOf));

        assertThat(simulation.runOperations(OperationType.SET, simulation.getAllKeys()))
                .noneMatch(DataResult::isFailure);
    }
}
