package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.protocol.wire.BackupSpec;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.RepositoryTask;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import io.shardfence.simulator.workload.MemoryRepository;
import io.shardfence.simulator.workload.SlowWorkers;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas of the only shard crash while a backup uploads it. {@link PendingCutTest} has the planned restarts. */
class CrashedCutTest implements SlowWorkers.Behavior {
    private static final String JOB = "backup";

    /** Exceeds the age at which a replica saves its cut. */
    private static final long SAVED_CUT_AGE_MS = 65_000;

    private final Simulation simulation =
            new Simulation(1, ClusterShape.createStopped(3, 1, 4, 1, 4), RuleSet.PRODUCTION, 32);
    private final SimulatedCluster cluster = simulation.getCluster();
    private final MemoryRepository repository = new MemoryRepository(cluster, simulation.getRecorder());
    private boolean isUploadBlocked = true;

    @Override
    public SlowWorkers.Work startTask(RepositoryTask task) {
        return new SlowWorkers.Work(1, false, false, () -> {});
    }

    /** A blocked upload reads no row, so every row of the backup comes from a restarted replica. */
    @Override
    public SlowWorkers.Work startUpload(String backupId, int shard) {
        return new SlowWorkers.Work(isUploadBlocked ? 3_600_000 : 1, false, isUploadBlocked, () -> {});
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cutSurvivesCrashesOfAllItsReplicas(boolean isIncremental) {
        repository.wrapWorkers(workers -> new SlowWorkers(cluster.getScheduler(), workers, this));
        simulation.startCluster();
        List<Integer> keys = simulation.getAllKeys();
        simulation.runOperations(OperationType.SET, keys);
        if (isIncremental) {
            isUploadBlocked = false;
            beginBackup("base");
            waitForJob("base", Job::hasEndTimeUs);
            isUploadBlocked = true;
        }
        simulation.runOperations(OperationType.DELETE, keys.subList(0, 8));
        simulation.runOperations(OperationType.SET, keys.subList(8, 16));
        beginBackup(JOB);
        waitForJob(JOB, job -> job.getStage().equals("uploading"));
        simulation.runOperations(OperationType.SET, keys.subList(4, 12));
        simulation.runOperations(OperationType.DELETE, keys.subList(12, 20));
        simulation.getScheduler().runFor(SAVED_CUT_AGE_MS);

        List<SimulatedNode> servers = cluster.getTopology().getShards(0).getReplicasList().stream()
                .map(cluster::getNode)
                .toList();
        for (SimulatedNode server : servers) {
            server.getProcess().crash();
            simulation.startCluster();
            simulation.getScheduler().runFor(5_000);
        }
        NodeFaults.powerOff(servers);
        isUploadBlocked = false;
        simulation.startCluster();

        Job job = waitForJob(JOB, Job::hasEndTimeUs);
        assertThat(job.getResult().getBackup().getBackup())
                .as("%s", job)
                .isEqualTo(isIncremental ? "backup-00001" : "backup-00000");
        assertThat(simulation.checkHistory().getViolations()).isEmpty();
        simulation.getScheduler().runFor(5_000);
        assertThat(servers).allMatch(server -> server.getDisk().getCheckpointCount() == 0);
    }

    @Test
    void backupTakesANewCutIfTheStoresDeleteItsResumedCheckpoints() {
        repository.wrapWorkers(workers -> new SlowWorkers(cluster.getScheduler(), workers, this));
        simulation.startCluster();
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        beginBackup(JOB);
        waitForJob(JOB, job -> job.getStage().equals("uploading"));
        simulation.getScheduler().runFor(SAVED_CUT_AGE_MS);
        List<SimulatedNode> servers = cluster.getTopology().getShards(0).getReplicasList().stream()
                .map(cluster::getNode)
                .toList();
        NodeFaults.powerOff(servers);
        simulation.startCluster();
        simulation.getScheduler().runFor(5_000);
        assertThat(servers).allMatch(server -> server.getDisk().getCheckpointCount() == 2);

        servers.forEach(server -> server.getDisk().deleteCheckpoints());
        isUploadBlocked = false;

        Job job = waitForJob(JOB, Job::hasEndTimeUs);
        assertThat(job.getResult().getBackup().getBackup()).as("%s", job).isEqualTo("backup-00001");
        assertThat(simulation.checkHistory().getViolations()).isEmpty();
    }

    private void beginBackup(String job) {
        Operators.sendRequest(
                simulation,
                repository.createRequest(
                        job,
                        BeginRepositoryJobCommand.newBuilder()
                                .setBackup(BackupSpec.newBuilder().setMaxPauseMs(200)),
                        30_000),
                30_000);
    }

    private Job waitForJob(String id, Predicate<Job> condition) {
        simulation.waitWhile(() ->
                Optional.of(simulation.readJob(id)).filter(condition.negate()).map(Job::toString));
        return simulation.readJob(id);
    }
}
