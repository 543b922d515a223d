package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.fakes.KnownBugs;
import io.shardfence.protocol.wire.BackupSpec;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.RepositoryTask;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.workload.MemoryRepository;
import io.shardfence.simulator.workload.SlowWorkers;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Replicas of the only shard crash while a backup uploads it. {@link PendingCutTest} has the planned restarts. */
class CrashedCutTest implements SlowWorkers.Behavior {
    private static final String JOB = "backup";
    private static final long UPLOAD_DURATION_MS = 40_000;

    private final Simulation simulation =
            new Simulation(1, ClusterShape.createStopped(3, 1, 4, 1, 4), RuleSet.PRODUCTION, 32);
    private final SimulatedCluster cluster = simulation.getCluster();

    @Override
    public SlowWorkers.Work startTask(RepositoryTask task) {
        return new SlowWorkers.Work(1, false, false, () -> {});
    }

    @Override
    public SlowWorkers.Work startUpload(String backupId, int shard) {
        return new SlowWorkers.Work(UPLOAD_DURATION_MS, true, false, () -> {});
    }

    @Test
    void cutSurvivesTwoCrashesOneAfterAnother() {
        MemoryRepository repository = new MemoryRepository(cluster, simulation.getRecorder());
        repository.wrapWorkers(workers -> new SlowWorkers(cluster.getScheduler(), workers, this));
        simulation.startCluster();
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        Operators.sendRequest(
                simulation,
                repository.createRequest(
                        JOB,
                        BeginRepositoryJobCommand.newBuilder()
                                .setBackup(BackupSpec.newBuilder().setMaxPauseMs(200)),
                        30_000),
                30_000);
        waitForJob(job -> job.getStage().equals("uploading"));

        for (int server : cluster.getTopology().getShards(0).getReplicasList().subList(0, 2)) {
            cluster.getNode(server).getProcess().crash();
            simulation.startCluster();
            simulation.getScheduler().runFor(5_000);
        }

        simulation.getScheduler().runFor(2 * UPLOAD_DURATION_MS);
        String backupId = waitForJob(Job::hasEndTimeUs).getResult().getBackup().getBackup();
        assertThat(backupId).isNotEmpty();
        KnownBugs.expectFailure("aging-1", () -> assertThat(backupId).isEqualTo("backup-00000"));
    }

    private Job waitForJob(Predicate<Job> condition) {
        simulation.waitWhile(() ->
                Optional.of(simulation.readJob(JOB)).filter(condition.negate()).map(Job::toString));
        return simulation.readJob(JOB);
    }
}
