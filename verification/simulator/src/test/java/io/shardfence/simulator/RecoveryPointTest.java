package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.BackupSpec;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobCall;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.raft.RaftOptions;
import io.shardfence.routing.ClusterClient;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.workload.MemoryRepository;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The cluster counts only an intact backup as its recovery point, dates it by the clocks, and replaces one that is not intact. */
class RecoveryPointTest {
    private static final int SHARD_COUNT = 12;
    private static final long DAY_MS = TimeUnit.DAYS.toMillis(1);

    private final Simulation simulation = new Simulation(
            1,
            new ClusterShape(3, 4, SHARD_COUNT, 3, 48, SHARD_COUNT, 4, false, 256, 4_096, RaftOptions.DEFAULT),
            RuleSet.PRODUCTION,
            64);
    private final SimulatedCluster cluster = simulation.getCluster();
    private final MemoryRepository repository = new MemoryRepository(cluster, simulation.getRecorder());
    private final ClusterClient client = cluster.startClient().client();
    private final List<JobCall> calls = new ArrayList<>();
    private Predicate<JobCall> dropsCall = call -> false;

    @BeforeEach
    void startCluster() {
        cluster.getNetwork().addFilter((sender, receiver, lane, message) -> {
            calls.addAll(message.getJob().getCalls().getCallsList());
            return message.getJob().getCalls().getCallsList().stream().noneMatch(dropsCall);
        });
        simulation.startCluster();
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
    }

    @Test
    void dailyScheduleReplacesADamagedBackupAtOnceButOnlyTwice() {
        List<String> ids = List.of("backup-00000", "backup-00001", "backup-00002");
        ids.forEach(repository::damageFullBackup);
        sendRequest(repository.createScheduleRequest("on", DAY_MS));

        simulation.getScheduler().runFor(180_000);

        assertThat(repository.listFullBackupIds()).isEqualTo(ids);
        assertThat(repository.listPublishedIds()).isEqualTo(ids);
        assertThat(simulation.readStatus().getBackupSchedule().getCutTimeUs()).isZero();
        assertThat(simulation.readStatus().hasLastBackup()).isFalse();
    }

    @Test
    void unconfirmedBackupIsNotTheLastOneAndItsShardsAreUploadedAgain() {
        dropsCall = call -> call.getQuery().getBackup().hasUpload();
        submitBackup("unconfirmed");
        waitForJob("unconfirmed", job -> job.getStage().equals("uploading"));
        simulation.getScheduler().runFor(1_000);
        cluster.getTopology()
                .getShards(0)
                .getReplicasList()
                .subList(0, 2)
                .forEach(server -> cluster.getNode(server).getProcess().crash());
        dropsCall = call -> false;
        simulation.getScheduler().runFor(15_000);
        simulation.startCluster();
        List<Integer> unconfirmedShards = waitForJob("unconfirmed", Job::hasEndTimeUs)
                .getResult()
                .getBackup()
                .getUnconfirmedShardsList();
        assertThat(unconfirmedShards).contains(0).hasSizeLessThan(SHARD_COUNT);
        assertThat(simulation.readStatus().hasLastBackup()).isFalse();

        calls.clear();
        submitBackup("next");
        Job next = waitForJob("next", Job::hasEndTimeUs);

        assertThat(calls.stream()
                        .map(JobCall::getQuery)
                        .filter(query -> query.getBackup().hasUpload()
                                && query.getBackup().getUpload().getBaseRowVersion() == 0)
                        .map(query -> query.getShard())
                        .distinct())
                .containsExactlyInAnyOrderElementsOf(unconfirmedShards);
        assertThat(simulation.readStatus().getLastBackup().getBackup())
                .isEqualTo(next.getResult().getBackup().getBackup());
        simulation.checkHistory();
    }

    @Test
    void backupAfterACorrectedClockErrorHasTheTimeOfTheClocks() {
        long errorUs = TimeUnit.HOURS.toMicros(8);
        for (long offsetUs : List.of(errorUs, 0L)) {
            cluster.getAllNodes().forEach(node -> {
                node.getProcess().crash();
                node.setWallClockOffsetUs(offsetUs);
            });
            simulation.startCluster();
            simulation.getScheduler().runFor(15_000);
        }

        submitBackup("backup");
        Job job = waitForJob("backup", Job::hasResult);

        long maxTimeUs = job.getBeginTimeUs() - errorUs / 2;
        assertThat(calls)
                .map(JobCall::getTask)
                .filteredOn(task -> task.hasPrepareBackup() || task.hasAssembleBackup())
                .map(task -> task.hasPrepareBackup()
                        ? task.getPrepareBackup().getTimeUs()
                        : task.getAssembleBackup().getClockTimeUs())
                .hasSizeGreaterThanOrEqualTo(2)
                .allMatch(timeUs -> timeUs > 0 && timeUs < maxTimeUs);
    }

    private void submitBackup(String job) {
        sendRequest(repository.createRequest(
                job,
                BeginRepositoryJobCommand.newBuilder()
                        .setBackup(BackupSpec.newBuilder().setMaxPauseMs(200)),
                30_000));
    }

    private void sendRequest(AdminRequest request) {
        AdminReply reply = simulation.awaitResult(done -> client.sendAdminRequest(request, 30_000, done));
        assertThat(Outcomes.getOutcome(reply).getStatus()).isEqualTo(OutcomeStatus.OUTCOME_STATUS_OK);
    }

    private Job waitForJob(String id, Predicate<Job> condition) {
        simulation.waitWhile(() -> {
            simulation.getScheduler().runFor(50);
            Job job = simulation.readJob(id);
            return condition.test(job) ? Optional.empty() : Optional.of(Protos.formatMessage(job));
        });
        return simulation.readJob(id);
    }
}
