package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.KnownBugs;
import io.shardfence.protocol.wire.BackupSpec;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.RepositoryTask;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.workload.MemoryRepository;
import io.shardfence.simulator.workload.SlowWorkers;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A long backup loses the cut of a shard whose upload is still queued. {@link CrashedCutTest} has the cuts that survive. */
class LostCutTest implements SlowWorkers.Behavior {
    private static final String JOB = "backup";
    private static final String FIRST_BACKUP = "backup-00000";
    private static final long CUT_SAVE_DELAY_MS = 60_000;

    private final Simulation simulation =
            new Simulation(1, ClusterShape.createStopped(9, 36, 36, 36, 4), RuleSet.PRODUCTION, 32);
    private final SimulatedCluster cluster = simulation.getCluster();
    private final MemoryRepository repository = new MemoryRepository(cluster, simulation.getRecorder());
    private final Set<Integer> startedShards = new TreeSet<>();

    @Override
    public SlowWorkers.Work startTask(RepositoryTask task) {
        return new SlowWorkers.Work(1, false, false, () -> {});
    }

    @Override
    public SlowWorkers.Work startUpload(String backupId, int shard) {
        startedShards.add(shard);
        return new SlowWorkers.Work(backupId.equals(FIRST_BACKUP) ? 3_600_000 : 1, true, false, () -> {});
    }

    @BeforeEach
    void beginUploads() {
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
        simulation.runOperations(OperationType.DELETE, simulation.getAllKeys().subList(0, 8));
        simulation.getScheduler().runFor(1_000);
    }

    @Test
    void crashesBeforeTheCutIsSavedCostOnlyTheWorkUntilThen() {
        for (SimulatedNode server : findServersThatShareOnlyQueuedShards()) {
            server.getProcess().crash();
            simulation.startCluster();
        }

        Job job = waitForExactBackup();

        assertThat(job.getResult().getBackup().getBackup()).isEqualTo("backup-00001");
        assertThat(job.getEndTimeUs() - job.getBeginTimeUs()).isLessThan(CUT_SAVE_DELAY_MS * 1_000);
    }

    @Test
    void backupKeepsItsUploadsIfTwoReplicasOfAShardAreRebuilt() {
        simulation.getScheduler().runFor(2 * CUT_SAVE_DELAY_MS);
        for (SimulatedNode server : findServersThatShareOnlyQueuedShards()) {
            server.replaceDisk(new FakeDisk(cluster.getScheduler()));
            simulation.getScheduler().runFor(1_000);
            simulation.startCluster();
        }

        String backup = waitForExactBackup().getResult().getBackup().getBackup();

        KnownBugs.expectFailure("aging-1", () -> assertThat(backup).isEqualTo(FIRST_BACKUP));
    }

    @Test
    void oneCrashKeepsTheCut() {
        findServersThatShareOnlyQueuedShards().get(0).getProcess().crash();
        simulation.startCluster();

        simulation.getScheduler().runFor(CUT_SAVE_DELAY_MS);

        assertThat(simulation.readJob(JOB).getStage()).isEqualTo("uploading");
        assertThat(simulation.readJob(JOB).getNoticesList()).noneMatch(notice -> notice.contains("new cut"));
    }

    /** No upload that has started would notice that both have lost their cuts. */
    private List<SimulatedNode> findServersThatShareOnlyQueuedShards() {
        List<ShardInfo> shards = cluster.getTopology().getShardsList();
        return shards.stream()
                .flatMap(shard -> Stream.of(List.of(0, 1), List.of(0, 2), List.of(1, 2))
                        .map(indexes -> indexes.stream().map(shard::getReplicas).toList()))
                .filter(pair -> startedShards.stream()
                        .noneMatch(shard -> shards.get(shard).getReplicasList().containsAll(pair)))
                .findFirst()
                .orElseThrow()
                .stream()
                .map(cluster::getNode)
                .toList();
    }

    private Job waitForExactBackup() {
        Job job = waitForJob(Job::hasEndTimeUs);
        assertThat(job.hasResult()).as("%s", job).isTrue();
        assertThat(simulation.checkHistory().getViolations()).isEmpty();
        return job;
    }

    private Job waitForJob(Predicate<Job> condition) {
        simulation.waitWhile(() ->
                Optional.of(simulation.readJob(JOB)).filter(condition.negate()).map(Job::toString));
        return simulation.readJob(JOB);
    }
}
