package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.Commands;
import io.shardfence.fakes.KnownBugs;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** Most witness shards take part in no move, and start on disks from before the coordinators' last election. */
class IdleWitnessOldDiskTest extends OutageScenario {
    @Test
    void reshardCommitsAfterAStartOfAllServersOnOldDisks() {
        startCluster(ClusterShape.createStopped(3, 5, 10, 5, 4));
        requireOk(Commands.createScheduleUpdate("windows", "12:00-12:05"));
        requireOk(Commands.createStart("start"));
        cluster.getScheduler().runFor(5_000);
        var oldDisks = script.copyServerDisks();
        restartCoordinatorLeader();
        script.startServersOnDisks(oldDisks);

        requireOk(Commands.createReshard("job", "0%..10%", 1));
        cluster.getScheduler().runFor(2 * TIMEOUT_MS);

        JobState state = script.simulation.readJob("job").getState();
        restartCoordinatorLeader();
        assertThat(script.simulation.readJob("job").getState()).isEqualTo(JobState.JOB_STATE_COMMITTED);
        KnownBugs.expectFailure("staged-2", () -> assertThat(state).isEqualTo(JobState.JOB_STATE_COMMITTED));
    }

    private void restartCoordinatorLeader() {
        SimulatedNode leader = cluster.findCoordinatorLeader().orElseThrow();
        leader.getProcess().crash();
        leader.start();
        cluster.getScheduler().runFor(15_000);
    }
}
