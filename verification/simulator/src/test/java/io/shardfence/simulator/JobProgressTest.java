package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.env.Tracer;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.BackupSpec;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.CheckLayers;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.DriverRecord;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobCall;
import io.shardfence.protocol.wire.MergeSpec;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.PruneSpec;
import io.shardfence.protocol.wire.RepositoryTask;
import io.shardfence.protocol.wire.TakeCut;
import io.shardfence.raft.RaftOptions;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.workload.MemoryRepository;
import io.shardfence.simulator.workload.NodeProvisioner;
import io.shardfence.simulator.workload.SlowWorkers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a backup keeps through changes of the leader and through pauses. */
class JobProgressTest implements SlowWorkers.Behavior {
    private static final String JOB = "job";
    private static final int SHARD_COUNT = 8;

    private final Simulation simulation = new Simulation(
            1,
            new ClusterShape(3, 3, SHARD_COUNT, 3, 16, SHARD_COUNT, 4, false, 256, 4_096, RaftOptions.DEFAULT),
            RuleSet.PRODUCTION,
            32);
    private final SimulatedCluster cluster = simulation.getCluster();
    private final MemoryRepository repository = new MemoryRepository(cluster, simulation.getRecorder());
    private final List<DriverRecord> loggedRecords = new ArrayList<>();
    private final List<Integer> uploadedShards = new ArrayList<>();
    private final List<CheckLayers> startedShares = new ArrayList<>();
    private final List<String> discardedMerges = new ArrayList<>();
    private final List<Integer> prunedMergeCounts = new ArrayList<>();
    private RepositoryTask.KindCase failingMergeStep = RepositoryTask.KindCase.KIND_NOT_SET;
    private Predicate<JobCall> dropsCall = call -> false;
    private long uploadDurationMs = 1;
    private long longShareDurationMs = 90_000;
    private long mergeDurationMs = 1;
    private int remainingErrorCount;
    private boolean failsUploads;
    private long loggedClockMs;

    private void startCluster() {
        cluster.addTracer(new Tracer() {
            @Override
            public void onCoordinatorAction(
                    long index, int ordinal, long term, CoordinatorAction action, boolean accepted) {
                loggedRecords.addAll(action.getJobStep().getDriverUpdate().getRecordsList());
                loggedClockMs = Math.max(
                        loggedClockMs, action.getJobStep().getDriverUpdate().getClockMs());
            }
        });
        cluster.getNetwork()
                .addFilter((sender, receiver, lane, message) ->
                        message.getJob().getCalls().getCallsList().stream().noneMatch(dropsCall));
        repository.wrapWorkers(workers -> new SlowWorkers(cluster.getScheduler(), workers, this));
        simulation.startCluster();
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
    }

    @Override
    public SlowWorkers.Work startTask(RepositoryTask task) {
        if (task.hasAbandonedMerge()) {
            discardedMerges.add(task.getAbandonedMerge().getBackupId());
        } else if (task.hasExecutePrune()) {
            prunedMergeCounts.add(task.getExecutePrune().getAbandonedMergesCount());
        } else if (task.hasMergeItem() || task.hasPublishMerge()) {
            return new SlowWorkers.Work(mergeDurationMs, false, task.getKindCase() == failingMergeStep, () -> {});
        } else if (task.hasCheckLayers()) {
            startedShares.add(task.getCheckLayers());
        }
        return task.getCheckLayers().getIndex() == 1
                ? new SlowWorkers.Work(longShareDurationMs, false, remainingErrorCount-- > 0, () -> {})
                : new SlowWorkers.Work(1, false, false, () -> {});
    }

    @Override
    public SlowWorkers.Work startUpload(String backupId, int shard) {
        return new SlowWorkers.Work(uploadDurationMs, true, failsUploads, () -> uploadedShards.add(shard));
    }

    @Test
    void interruptedCutKeepsItsBackupIdAndItsDelay() {
        startCluster();
        Map<Integer, Long> startTimesMsByAttempt = new TreeMap<>();
        dropsCall = call -> {
            TakeCut cut = call.getQuery().getBackup().getTakeCut();
            if (cut.getAttempt() > 0) {
                startTimesMsByAttempt.putIfAbsent(
                        cut.getAttempt(), cluster.getScheduler().getNowMs());
            }
            return cut.getAttempt() == 1;
        };
        submitBackup("");
        simulation.waitUntil("the first attempt", () -> !startTimesMsByAttempt.isEmpty());

        simulation.getOperator().requestStepDown(1_000);

        assertThat(waitForJob(Job::hasEndTimeUs).getResult().getBackup().getBackup())
                .isEqualTo("backup-00000");
        assertThat(startTimesMsByAttempt).containsOnlyKeys(1, 2);
        assertThat(startTimesMsByAttempt.get(2) - startTimesMsByAttempt.get(1)).isGreaterThan(4 * 1_000);
        simulation.checkHistory();
    }

    @Test
    void newLeaderLeavesEachUploadOnItsServer() {
        startCluster();
        uploadDurationMs = 20_000;
        submitBackup("");
        waitForJob(job -> job.getStage().equals("uploading"));
        simulation.getScheduler().runFor(2_000);

        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            moveShardLeader(shard);
        }
        simulation.getScheduler().repeat(2_000, () -> simulation.getOperator().requestStepDown(2_000));

        assertThat(waitForJob(Job::hasEndTimeUs).hasResult()).isTrue();
        assertThat(repository.getStartedUploadCount()).isEqualTo(SHARD_COUNT);
    }

    @Test
    void cutOfAnotherHistoryUnderTheSameIdCostsANewId() {
        startCluster();
        dropsCall = call -> call.getQuery().getBackup().hasTakeCut();
        submitBackup("");
        waitForJob(job -> job.getStage().equals("cutting"));

        repository.claimForLostCut("backup-00000");
        dropsCall = call -> false;

        assertThat(waitForJob(Job::hasEndTimeUs).getResult().getBackup().getBackup())
                .isEqualTo("backup-00001");
        assertThat(repository.getStartedUploadCount()).isEqualTo(SHARD_COUNT);
    }

    @Test
    void sharesThatEndedLongBeforeAFailoverAreNotRepeated() {
        startCluster();
        submitPrune();
        simulation.getScheduler().runFor(60_000);
        assertThat(simulation.readJob(JOB).hasEndTimeUs()).isFalse();

        simulation.getOperator().requestStepDown(1_000);

        assertThat(waitForJob(Job::hasEndTimeUs).hasResult()).isTrue();
        assertThat(startedShares).hasSizeGreaterThan(2).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @CsvSource({"2, true", "10, false"})
    void longTaskOutlastsRollingRestartsUnlessTheyNeverEnd(int restartCount, boolean expectsResult) {
        startCluster();
        submitPrune();

        for (int count = 0; count < restartCount; count++) {
            restartServersInTurn();
        }

        assertThat(waitForJob(Job::hasEndTimeUs).hasResult()).isEqualTo(expectsResult);
    }

    @Test
    void longTaskOutlastsTheReplacementOfAllServers() {
        startCluster();
        cluster.addObserver(new NodeProvisioner(cluster));
        List<SimulatedNode> servers = cluster.getAllNodes().stream()
                .filter(node -> !node.isCoordinator())
                .toList();
        longShareDurationMs = 600_000;
        submitPrune();

        for (SimulatedNode server : servers) {
            String name = server.getInfo().getName();
            ChangeNodeCommand.Builder change = ChangeNodeCommand.newBuilder()
                    .setRemove(name)
                    .setNode(server.getInfo().toBuilder().clearId().setName("new-" + name));
            simulation.requireOutcome(Commands.createNodeChange(name, change), OutcomeStatus.OUTCOME_STATUS_OK);
            simulation.waitUntil(name + " has left", () -> !cluster.getMembers().contains(server));
            server.retire();
        }
        simulation.getScheduler().runFor(longShareDurationMs);

        assertThat(waitForJob(Job::hasEndTimeUs).getFailure().getReason()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"310000, 4, true", "310000, 14, false", "90000, 4, false"})
    void errorsOfALongTaskAddUpUnlessTheyAreFarApartAndEnd(long intervalMs, int errorCount, boolean expectsResult) {
        startCluster();
        longShareDurationMs = intervalMs;
        remainingErrorCount = errorCount;
        submitPrune();

        for (int count = 0; count <= errorCount && !simulation.readJob(JOB).hasEndTimeUs(); count++) {
            simulation.getScheduler().runFor(intervalMs);
        }

        assertThat(waitForJob(Job::hasEndTimeUs).hasResult()).isEqualTo(expectsResult);
    }

    @Test
    void uploadThatStoresNoRowsKeepsItsCutThroughARollingRestart() {
        startCluster();
        uploadDurationMs = 200_000;
        submitBackup("");
        waitForJob(job -> job.getStage().equals("uploading"));
        simulation.getScheduler().runFor(70_000);
        uploadDurationMs = 40_000;

        restartServersInTurn();

        assertThat(waitForJob(Job::hasEndTimeUs).getResult().getBackup().getBackup())
                .isEqualTo("backup-00000");
    }

    @ParameterizedTest
    @CsvSource({"MERGE_ITEM, 1", "PUBLISH_MERGE, 0"})
    void failedMergeIsDiscardedUnlessItHasCommitted(RepositoryTask.KindCase failingStep, int expectedCount) {
        startCluster();
        sendRequest(repository.createRequest(
                "base", BeginRepositoryJobCommand.newBuilder().setBackup(BackupSpec.getDefaultInstance()), 30_000));
        simulation.waitUntil(
                "a backup exists", () -> !repository.listPublishedIds().isEmpty());
        failingMergeStep = failingStep;

        sendRequest(repository.createRequest(
                JOB,
                BeginRepositoryJobCommand.newBuilder()
                        .setMerge(MergeSpec.newBuilder().setAll(true)),
                2_000));
        assertThat(waitForJob(Job::hasEndTimeUs).hasFailure()).isTrue();
        simulation.getScheduler().runFor(10_000);

        assertThat(discardedMerges).hasSize(expectedCount);
    }

    @Test
    void mergeThatWasAbortedInAPauseIsDiscardedByPrunesUntilNoServerCanWriteItsFiles() {
        startCluster();
        longShareDurationMs = 1;
        mergeDurationMs = 90_000;
        submitBackup("");
        waitForJob(Job::hasEndTimeUs);
        sendRequest(repository.createRequest(
                "merge",
                BeginRepositoryJobCommand.newBuilder()
                        .setMerge(MergeSpec.newBuilder().setAll(true)),
                30_000));
        simulation.getScheduler().runFor(5_000);
        Command.Builder pause = Command.newBuilder().setId("pause");
        pause.getUpdateJobBuilder().setJob("merge").setPaused(true);
        simulation.requireOutcome(pause.build(), OutcomeStatus.OUTCOME_STATUS_OK);
        simulation.getScheduler().runFor(1_000);
        Command.Builder abort = Command.newBuilder().setId("abort");
        abort.getAbortBuilder().setJob("merge");
        simulation.requireOutcome(abort.build(), OutcomeStatus.OUTCOME_STATUS_OK);
        cluster.getAllNodes().forEach(node -> node.getProcess().crash());
        simulation.startCluster();

        for (int index = 0; index < 3; index++) {
            sendRequest(repository.createRequest(
                    "prune-" + index,
                    BeginRepositoryJobCommand.newBuilder()
                            .setPrune(PruneSpec.newBuilder().setKeep(1)),
                    30_000));
            simulation.getScheduler().runFor(70_000);
        }

        assertThat(prunedMergeCounts).containsExactly(1, 1, 0);
    }

    @Test
    void outageDuringAScheduledVerificationDoesNotDelayTheNext() {
        startCluster();
        dropsCall = call -> call.getTask().hasVerifyItem();
        sendRequest(repository.createScheduleRequest("schedule", 5_000));
        simulation.waitWhile(() -> readVerifyJobId().isEmpty() ? Optional.of("no verification") : Optional.empty());
        String interruptedId = readVerifyJobId();

        cluster.getAllNodes().forEach(node -> node.getProcess().crash());
        simulation.getScheduler().runFor(600_000);
        dropsCall = call -> false;
        simulation.startCluster();
        simulation.getScheduler().runFor(100_000);

        assertThat(simulation.readJob(interruptedId).hasResult()).isTrue();
        assertThat(readVerifyJobId()).isNotEqualTo(interruptedId);
    }

    @Test
    void retriedFailureIsShownAsTheWait() {
        startCluster();
        failsUploads = true;
        submitBackup("");

        assertThat(waitForJob(job -> job.getWaitingFor().contains("the store refuses"))
                        .hasEndTimeUs())
                .isFalse();
    }

    @Test
    void waitForANewTokenHasOneStartForAllLeaders() {
        startCluster();
        repository.expireToken("old");
        submitBackup("old");
        waitForJob(Job::getHasExpiredToken);

        simulation.getScheduler().repeat(2_000, () -> simulation.getOperator().requestStepDown(2_000));
        simulation.getScheduler().runFor(60_000);

        assertThat(loggedRecords.stream()
                        .filter(record -> record.getId().equals("expired-token"))
                        .distinct())
                .singleElement()
                .matches(record -> loggedClockMs - record.getStartMs() > 40_000);
        submitBackup("new");
        assertThat(waitForJob(Job::hasEndTimeUs).getResult().getBackup().getBackup())
                .isEqualTo("backup-00000");
    }

    @Test
    void pauseSuspendsTheUploadsAndKeepsTheCut() {
        startCluster();
        uploadDurationMs = 10_000;
        submitBackup("");
        waitForJob(job -> job.getProgress().getItemsDone() > 0);
        simulation.getScheduler().runFor(2_000);
        List<Integer> uploadedBeforePause = List.copyOf(uploadedShards);

        Command.Builder pause = Command.newBuilder().setId("pause");
        pause.getUpdateJobBuilder().setJob(JOB).setPaused(true);
        simulation.requireOutcome(pause.build(), OutcomeStatus.OUTCOME_STATUS_OK);
        simulation.getScheduler().runFor(620_000);
        assertThat(uploadedShards).isEqualTo(uploadedBeforePause).hasSizeLessThan(SHARD_COUNT);
        simulation.requireOutcome(Commands.createResume("resume", JOB), OutcomeStatus.OUTCOME_STATUS_OK);

        assertThat(waitForJob(Job::hasEndTimeUs).getResult().getBackup().getBackup())
                .isEqualTo("backup-00000");
        assertThat(uploadedShards).hasSize(SHARD_COUNT);
        simulation.checkHistory();
    }

    @Test
    void version8LogsNoRecordAndKeepsTheCutOfALongBackup() {
        cluster.getAllNodes().forEach(node -> node.installRelease(new VersionRange(8, 8)));
        startCluster();
        uploadDurationMs = 620_000;
        submitBackup("");
        waitForJob(job -> job.getStage().equals("uploading"));
        simulation.getScheduler().runFor(1_000);
        uploadDurationMs = 1;

        simulation.getScheduler().repeat(3_000, () -> simulation.getOperator().requestStepDown(3_000));
        simulation.getScheduler().runFor(610_000);

        assertThat(waitForJob(Job::hasEndTimeUs).getResult().getBackup().getBackup())
                .isEqualTo("backup-00000");
        assertThat(loggedRecords).isEmpty();
        assertThat(loggedClockMs).isZero();
    }

    private String readVerifyJobId() {
        return simulation.readStatus().getBackupSchedule().getVerifyJob();
    }

    private void moveShardLeader(int shard) {
        List<Integer> replicas = cluster.getTopology().getShards(shard).getReplicasList();
        cluster.findShardLeader(shard).ifPresent(node -> {
            int successor = replicas.get((replicas.indexOf(node.getId()) + 1) % replicas.size());
            node.getProcess().defer(() -> node.getRaftHost().transferLeadership(shard, successor));
        });
    }

    private void restartServersInTurn() {
        for (SimulatedNode node : cluster.getAllNodes()) {
            if (!node.isCoordinator()) {
                simulation.getScheduler().runFor(10_000);
                node.getProcess().crash();
                simulation.getScheduler().runFor(6_000);
                simulation.startCluster();
            }
        }
    }

    private void submitPrune() {
        sendRequest(repository.createRequest(
                JOB,
                BeginRepositoryJobCommand.newBuilder()
                        .setPrune(PruneSpec.newBuilder().setKeep(1)),
                30_000));
    }

    private void submitBackup(String sessionToken) {
        AdminRequest.Builder request = repository
                .createRequest(
                        JOB,
                        BeginRepositoryJobCommand.newBuilder()
                                .setBackup(BackupSpec.newBuilder().setMaxPauseMs(1_000)),
                        30_000)
                .toBuilder();
        request.getJobSecretsBuilder().setS3SessionToken(sessionToken);
        sendRequest(request.build());
    }

    private void sendRequest(AdminRequest request) {
        AdminReply reply = simulation.awaitResult(
                done -> simulation.getOperator().getClient().client().sendAdminRequest(request, 30_000, done));
        assertThat(Outcomes.getOutcome(reply).getStatus()).isEqualTo(OutcomeStatus.OUTCOME_STATUS_OK);
    }

    private Job waitForJob(Predicate<Job> condition) {
        simulation.waitWhile(() ->
                Optional.of(simulation.readJob(JOB)).filter(condition.negate()).map(Job::toString));
        return simulation.readJob(JOB);
    }
}
