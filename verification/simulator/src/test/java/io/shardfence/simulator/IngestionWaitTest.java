package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.env.IngestionCapacity;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.raft.RaftOptions;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

class IngestionWaitTest {
    @Test
    void reshardNamesTheServerThatCanIngestNoFile() {
        // With pages of 32 bytes, the rows travel as table files.
        Simulation simulation = new Simulation(
                1, new ClusterShape(3, 3, 2, 3, 2, 1, 4, true, 32, 4_096, RaftOptions.DEFAULT), RuleSet.PRODUCTION, 64);
        SimulatedCluster cluster = simulation.getCluster();
        simulation.startCluster();
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        simulation.getScheduler().runFor(5_000);
        SimulatedNode server = cluster.findShardLeader(1).orElseThrow();
        server.getDisk().setIngestionCapacity(IngestionCapacity.NONE);
        simulation.requireOutcome(Commands.createReshard("job", "0%..100%", 1), OUTCOME_STATUS_OK);
        simulation.requireOutcome(Commands.createStart("start"), OUTCOME_STATUS_OK);

        simulation.getScheduler().runFor(60_000);

        Job job = simulation.readJob("job");
        assertThat(job.hasEndTimeUs()).isFalse();
        server.getDisk().setIngestionCapacity(IngestionCapacity.UNLIMITED);
        simulation.getScheduler().runFor(60_000);
        assertThat(simulation.readJob("job").getState()).isEqualTo(JobState.JOB_STATE_COMMITTED);
        assertThat(job.getWaitingFor())
                .contains("a compaction on " + server.getInfo().getName());
    }
}
