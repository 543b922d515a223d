package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.coordinator.state.ScheduledRecords;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.env.Tracer;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.AuditQuery;
import io.shardfence.protocol.wire.BackupQuery;
import io.shardfence.protocol.wire.BackupScheduleState;
import io.shardfence.protocol.wire.BackupSpec;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.CheckLayers;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.CutAction;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobCall;
import io.shardfence.protocol.wire.JobCalls;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.PageQuery;
import io.shardfence.protocol.wire.PruneSpec;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.protocol.wire.TakeCut;
import io.shardfence.raft.RaftOptions;
import io.shardfence.routing.ClusterClient;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import io.shardfence.simulator.workload.MemoryRepository;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backup and prune jobs meet one fault at a chosen stage. The history checker judges every backup's rows. */
class RepositoryJobTest {
    private static final int SHARD_COUNT = 12;
    private static final int SERVER_COUNT = 4;
    private static final String JOB = "job";

    private final Simulation simulation = new Simulation(
            1,
            new ClusterShape(
                    3, SERVER_COUNT, SHARD_COUNT, 3, 48, SHARD_COUNT, 4, false, 256, 4_096, RaftOptions.DEFAULT),
            RuleSet.PRODUCTION,
            64);
    private final SimulatedCluster cluster = simulation.getCluster();
    private final MemoryRepository repository = new MemoryRepository(cluster, simulation.getRecorder());
    private final ClusterClient client = cluster.startClient().client();
    private final List<JobCalls> sentMessages = new ArrayList<>();
    private final Map<Integer, Integer> firstReadersByShare = new TreeMap<>();
    private Predicate<JobCall> dropsCall = call -> false;

    @BeforeEach
    void startCluster() {
        cluster.addTracer(new Tracer() {
            @Override
            public void onCoordinatorAction(
                    long index, int ordinal, long term, CoordinatorAction action, boolean accepted) {
                assertThat(new String(action.toByteArray(), StandardCharsets.ISO_8859_1))
                        .doesNotContain(MemoryRepository.SECRETS.getKey().toStringUtf8());
            }
        });
        cluster.getNetwork().addFilter((sender, receiver, lane, message) -> {
            sentMessages.add(message.getJob().getCalls());
            message.getJob().getCalls().getCallsList().stream()
                    .map(call -> call.getTask().getCheckLayers())
                    .filter(CheckLayers::getReadsRows)
                    .forEach(share -> firstReadersByShare.putIfAbsent(share.getIndex(), receiver));
            return message.getJob().getCalls().getCallsList().stream().noneMatch(dropsCall);
        });
        simulation.startCluster();
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
    }

    @Test
    void cutSendsOneMessageToEachServer() {
        submitBackup(JOB);

        assertThat(awaitEnd(JOB).getState()).isEqualTo(JobState.JOB_STATE_COMMITTED);

        List<Integer> batchSizes = sentMessages.stream()
                .map(calls -> (int) calls.getCallsList().stream()
                        .filter(call -> call.getQuery().getBackup().hasTakeCut())
                        .count())
                .filter(size -> size > 0)
                .toList();
        assertThat(batchSizes).hasSizeLessThanOrEqualTo(SERVER_COUNT);
        assertThat(batchSizes.stream().mapToInt(Integer::intValue).sum()).isEqualTo(SHARD_COUNT);
        simulation.checkHistory();
    }

    @Test
    void newLeaderGetsTheSecretsFromTheServersAndRepeatsNoUpload() {
        dropsCall = call -> call.getTask().hasAssembleBackup();
        submitBackup(JOB);
        waitForJob(JOB, job -> job.getProgress().getItemsDone() == SHARD_COUNT);
        simulation.getScheduler().runFor(1_000);

        crashCoordinatorLeader();
        dropsCall = call -> false;

        assertThat(awaitEnd(JOB).getResult().getBackup().getBackup()).isIn(repository.listPublishedIds());
        assertThat(repository.getStartedUploadCount()).isEqualTo(SHARD_COUNT);
        simulation.checkHistory();
    }

    @Test
    void incrementKeepsItsCutAfterBothLeadersCrash() {
        submitBackup("base");
        awaitEnd("base");
        simulation.runOperations(OperationType.SET, simulation.getAllKeys().subList(0, 16));
        simulation.runOperations(OperationType.DELETE, simulation.getAllKeys().subList(16, 32));
        dropsCall = call -> call.getQuery().getBackup().hasUpload();
        submitBackup(JOB);
        waitForJob(JOB, job -> job.getStage().equals("uploading"));
        simulation.getScheduler().runFor(1_000);

        cluster.findShardLeader(0).orElseThrow().getProcess().crash();
        crashCoordinatorLeader();
        dropsCall = call -> false;

        assertThat(awaitEnd(JOB).getResult().getBackup().getBackup()).isEqualTo("backup-00001");
        assertThat(repository.listFullBackupIds()).containsExactly("backup-00000");
        simulation.checkHistory();
    }

    @Test
    void taskThatOutlastsEveryLeadershipEnds() {
        repository.delayMerge("backup-00003", 10_000);
        sendRequest(repository.createScheduleRequest("on", 10_000));
        simulation.getScheduler().repeat(3_000, () -> simulation.getOperator().requestStepDown(3_000));

        simulation.getScheduler().runFor(100_000);

        assertThat(repository.listMergedIds()).contains("backup-00003");
    }

    @Test
    void backupEndsUnderLeaderChangesBesideAServerThatGetsNoCall() {
        dropsCall = call -> call.getQuery().getBackup().hasUpload();
        submitBackup(JOB);
        waitForJob(JOB, job -> job.getStage().equals("uploading"));

        int silentServer = cluster.findShardLeader(0).orElseThrow().getId();
        cluster.getNetwork()
                .addFilter((sender, receiver, lane, message) ->
                        receiver != silentServer || !message.getJob().hasCalls());
        simulation.getScheduler().repeat(3_000, () -> simulation.getOperator().requestStepDown(3_000));
        dropsCall = call -> false;

        assertThat(awaitEnd(JOB).getState()).isEqualTo(JobState.JOB_STATE_COMMITTED);
        simulation.checkHistory();
    }

    @Test
    void uploadLeavesAServerWhoseDiskHangs() {
        dropsCall = call -> call.getQuery().getBackup().hasUpload();
        submitBackup(JOB);
        waitForJob(JOB, job -> job.getStage().equals("uploading"));

        var unused = NodeFaults.stallDisk(cluster.findShardLeader(0).orElseThrow(), 3_600_000);
        dropsCall = call -> false;

        assertThat(awaitEnd(JOB).getState()).isEqualTo(JobState.JOB_STATE_COMMITTED);
        simulation.checkHistory();
    }

    @Test
    void failoverDuringTheCutLeavesNoHold() {
        dropsCall = call -> call.getQuery().getBackup().hasTakeCut();
        submitBackup(JOB);
        simulation.waitUntil(
                "the job holds",
                () -> !cluster.findCoordinatorLeader()
                        .orElseThrow()
                        .getCoordinator()
                        .getView()
                        .getHolds()
                        .isEmpty());

        crashCoordinatorLeader();
        dropsCall = call -> false;

        assertThat(awaitEnd(JOB).getState()).isEqualTo(JobState.JOB_STATE_COMMITTED);
        assertThat(simulation.readStatus().getHoldsList()).isEmpty();
    }

    @Test
    void jobWhoseSecretsEveryNodeHasLostWaitsForTheRepeatedCommand() {
        dropsCall = call -> call.getQuery().getBackup().hasUpload();
        submitBackup(JOB);
        waitForJob(JOB, job -> job.getStage().equals("uploading"));

        cluster.getAllNodes().forEach(node -> node.getProcess().crash());
        dropsCall = call -> false;
        simulation.startCluster();
        simulation.getScheduler().runFor(60_000);
        assertThat(simulation.readJob(JOB).getNeedsSecrets()).isTrue();
        submitBackup(JOB);

        assertThat(awaitEnd(JOB).getState()).isEqualTo(JobState.JOB_STATE_COMMITTED);
    }

    @Test
    void jobWithAnExpiredTokenKeepsItsCutUntilAnotherCommandBringsANewOne() {
        repository.expireToken("old");
        submitBackupWithToken(JOB, "old");
        waitForJob(JOB, Job::getHasExpiredToken);
        simulation.getScheduler().runFor(60_000);

        submitBackupWithToken("later", "new");

        assertThat(awaitEnd(JOB).getResult().getBackup().getBackup()).isEqualTo("backup-00000");
        assertThat(awaitEnd("later").getState()).isEqualTo(JobState.JOB_STATE_COMMITTED);
    }

    @Test
    void abortIsOkBeforeTheCommitAndTooLateAfterIt() {
        dropsCall = call -> call.getTask().hasAssembleBackup();
        submitBackup("aborted");
        waitForJob("aborted", job -> job.getProgress().getItemsDone() == SHARD_COUNT);
        assertThat(abortJob("aborted")).isEqualTo(OutcomeStatus.OUTCOME_STATUS_OK);
        repository.recordAbort("aborted");

        dropsCall = call -> call.getTask().hasPublishBackup();
        submitBackup(JOB);
        waitForJob(JOB, job -> job.getStage().equals("publishing"));
        crashCoordinatorLeader();
        assertThat(abortJob(JOB)).isEqualTo(OutcomeStatus.OUTCOME_STATUS_TOO_LATE);
        dropsCall = call -> false;

        assertThat(List.of(awaitEnd(JOB).getResult().getBackup().getBackup())).isEqualTo(repository.listPublishedIds());
    }

    @Test
    void pruneReadsOnEveryServerAndDeletesNothingBeforeTheLastShare() {
        for (String job : List.of("first", "second")) {
            submitBackup(job);
            awaitEnd(job);
        }
        dropsCall = call -> call.getTask().getCheckLayers().getIndex() == 1;
        submitJob(
                JOB,
                BeginRepositoryJobCommand.newBuilder()
                        .setPrune(PruneSpec.newBuilder().setKeep(1)));
        waitForJob(JOB, job -> job.getWaitingFor().contains("read the unverified files"));
        simulation.getScheduler().runFor(10_000);
        assertThat(repository.listPublishedIds()).hasSize(2);

        crashCoordinatorLeader();
        dropsCall = call -> false;

        assertThat(awaitEnd(JOB).getResult().getPrune().getDeletedList()).hasSize(1);
        assertThat(Set.copyOf(firstReadersByShare.values())).hasSize(SERVER_COUNT);
    }

    @Test
    void pruneDeletesItsLoggedListAfterAFailover() {
        for (String job : List.of("first", "second")) {
            submitBackup(job);
            awaitEnd(job);
        }
        List<String> ids = repository.listPublishedIds();
        dropsCall = call -> call.getTask().hasExecutePrune();
        submitJob(
                JOB,
                BeginRepositoryJobCommand.newBuilder()
                        .setPrune(PruneSpec.newBuilder().setKeep(1)));
        waitForJob(JOB, job -> job.getStage().equals("deleting"));

        crashCoordinatorLeader();
        assertThat(abortJob(JOB)).isEqualTo(OutcomeStatus.OUTCOME_STATUS_TOO_LATE);
        dropsCall = call -> false;

        assertThat(awaitEnd(JOB).getResult().getPrune().getDeletedList()).containsExactly(ids.get(0));
        assertThat(repository.listPublishedIds()).containsExactly(ids.get(1));
    }

    @Test
    void backupFailsIfLiveReplicasConfirmNoPage() {
        cluster.getNetwork()
                .addFilter(
                        (sender, receiver, lane, message) -> !message.getScrub().hasCutPage());
        submitBackup(JOB);
        simulation.getScheduler().runFor(150_000);

        assertThat(awaitEnd(JOB).getFailure().getReason()).contains("no second replica has confirmed");
        assertThat(repository.listPublishedIds()).isEmpty();
    }

    @Test
    void shardsWithOneLiveReplicaAreUploadedAndNamedInTheResult() {
        dropsCall = call -> call.getQuery().getBackup().hasUpload();
        submitBackup(JOB);
        waitForJob(JOB, job -> job.getStage().equals("uploading"));
        simulation.getScheduler().runFor(1_000);
        List<Integer> deadServers =
                cluster.getTopology().getShards(0).getReplicasList().subList(0, 2);
        List<Integer> expectedShards = cluster.getTopology().getShardsList().stream()
                .filter(shard -> shard.getReplicasList().containsAll(deadServers))
                .map(ShardInfo::getId)
                .toList();

        deadServers.forEach(server -> cluster.getNode(server).getProcess().crash());
        dropsCall = call -> false;
        simulation.getScheduler().runFor(15_000);
        simulation.startCluster();

        assertThat(awaitEnd(JOB).getResult().getBackup().getUnconfirmedShardsList())
                .isEqualTo(expectedShards);
    }

    @Test
    void scheduleKeepsItsRecoveryPointThroughFailoversAndPrunes() {
        long everyMs = 20_000;
        assertThat(sendRequest(repository.createScheduleRequest("on", everyMs)))
                .isEqualTo(OutcomeStatus.OUTCOME_STATUS_OK);
        simulation.waitWhile(() -> {
            simulation.getScheduler().runFor(100);
            return simulation.readStatus().getBackupSchedule().getCutTimeUs() == 0
                    ? Optional.of("the first backup is not published")
                    : Optional.empty();
        });

        for (int second = 1; second <= 100; second++) {
            if (second % 13 == 0) {
                SimulatedNode node =
                        (second % 2 == 0 ? cluster.findCoordinatorLeader() : cluster.findShardLeader(0)).orElseThrow();
                node.getProcess().crash();
                cluster.getScheduler().schedule(3_000, node::start);
            }
            simulation.getScheduler().runFor(1_000);
            StatusReply status = simulation.readStatus();
            assertThat(status.getTimeUs() - status.getBackupSchedule().getCutTimeUs())
                    .isLessThan(1_000 * everyMs);
        }

        assertThat(repository.listPublishedIds()).hasSizeBetween(1, 3);
        assertThat(sendRequest(repository.createScheduleRequest("off", 0))).isEqualTo(OutcomeStatus.OUTCOME_STATUS_OK);
        simulation.getScheduler().runFor(everyMs);
        int uploadCount = repository.getStartedUploadCount();
        simulation.getScheduler().runFor(2 * everyMs);
        assertThat(repository.getStartedUploadCount()).isEqualTo(uploadCount);
        simulation.checkHistory();
    }

    @Test
    void damageInAFullBackupMakesExactlyTheNextScheduledBackupFull() {
        repository.damageFullBackup("backup-00000");
        assertThat(sendRequest(repository.createScheduleRequest("on", 20_000)))
                .isEqualTo(OutcomeStatus.OUTCOME_STATUS_OK);
        dropsCall = call -> call.getTask().getPrepareBackup().getFull();
        simulation.getScheduler().runFor(12_000);
        assertThat(simulation.readStatus().getBackupSchedule().getProblemsList())
                .satisfiesExactly(
                        problem -> assertThat(problem).contains("newest backup is damaged"),
                        problem -> assertThat(problem).contains("backup-00000 is corrupt"));
        // Without a later verification, only the full backup itself can end the need for one.
        dropsCall = call -> call.getTask().hasPlanVerify();
        crashCoordinatorLeader();

        simulation.getScheduler().runFor(45_000);

        assertThat(repository.listPublishedIds()).hasSizeGreaterThan(3).startsWith("backup-00000");
        assertThat(repository.listFullBackupIds()).containsExactly("backup-00000", "backup-00001");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void scheduleGoesOnWithoutAServerThatSeesALaterCopy(int serverIndex) {
        sendRequest(repository.createScheduleRequest("on", 20_000));
        String before = awaitIdleScheduleAfter("").getBackup();

        repository.showCopy(listServers().get(serverIndex));
        BackupScheduleState after =
                awaitIdleScheduleAfter(awaitIdleScheduleAfter(before).getBackup());

        assertThat(after.getProblemsList()).isEmpty();
        assertThat(repository.listPublishedIds()).contains(after.getBackup());
        assertThat(simulation.readJob(after.getBackupJob()).getNoticesList())
                .anyMatch(notice -> notice.contains("this is a copy"));
        simulation.checkHistory();
    }

    @Test
    void scheduleFailsIfNoMajoritySeesOneRepository() {
        sendRequest(repository.createScheduleRequest("on", 20_000));
        awaitIdleScheduleAfter("");

        listServers().subList(0, 2).forEach(repository::showCopy);
        dropsCall = call -> call.getTask().hasCleanUp();
        simulation.getScheduler().runFor(40_000);

        assertThat(simulation.readStatus().getBackupSchedule().getBackupFailure())
                .contains("do some see a copy");
    }

    @Test
    void recordsOfOldScheduledJobsAreDeleted() {
        submitBackup("manual");
        awaitEnd("manual");
        sendRequest(repository.createScheduleRequest("on", 1_000));
        String firstJob = awaitIdleScheduleAfter("").getBackupJob();

        while (simulation.readStatus().getBackupSchedule().getBackup().compareTo("backup-00400") < 0) {
            simulation.getScheduler().runFor(10_000);
            assertThat(simulation.readStatus().getBackupSchedule().getProblemsList())
                    .isEmpty();
        }
        sendRequest(repository.createScheduleRequest("off", 0));
        crashCoordinatorLeader();
        simulation.getScheduler().runFor(15_000);

        List<String> jobIds = listIds(
                page -> AdminRequest.newBuilder().setJobs(page),
                reply -> reply.getJobs().getJobsList().stream().map(Job::getId).toList(),
                reply -> reply.getJobs().getNext());
        List<String> commandIds = listIds(
                page -> AdminRequest.newBuilder()
                        .setAudit(AuditQuery.newBuilder()
                                .setCursor(page.getCursor())
                                .setLimit(page.getLimit())),
                reply -> reply.getAudit().getCommandsList().stream()
                        .map(record -> record.getCommand().getId())
                        .toList(),
                reply -> reply.getAudit().getNext());
        assertThat(jobIds).startsWith("manual").doesNotContain(firstJob).doesNotHaveDuplicates();
        assertThat(commandIds).contains("manual", "on", "off").doesNotHaveDuplicates();
        assertThat(jobIds.size() + commandIds.size())
                .isBetween(ScheduledRecords.MAX_RECORD_COUNT, ScheduledRecords.MAX_RECORD_COUNT + 32);
        assertThat(abortJob(firstJob)).isEqualTo(OutcomeStatus.OUTCOME_STATUS_REJECTED);
    }

    @Test
    void backupIsIncrementalAfterManyAbortedOnes() {
        submitBackup("base");
        awaitEnd("base");
        simulation.runOperations(OperationType.DELETE, simulation.getAllKeys().subList(0, 16));
        dropsCall = call -> call.getQuery().getBackup().hasUpload();
        for (int index = 0; index < 20; index++) {
            submitBackup("aborted-" + index);
            waitForJob("aborted-" + index, job -> job.getStage().equals("uploading"));
            abortJob("aborted-" + index);
        }
        dropsCall = call -> false;

        submitBackup(JOB);

        assertThat(awaitEnd(JOB).getResult().getBackup().getIncremental()).isTrue();
        simulation.checkHistory();
    }

    private List<String> listIds(
            Function<PageQuery, AdminRequest.Builder> requestFactory,
            Function<AdminReply, List<String>> idReader,
            Function<AdminReply, String> cursorReader) {
        List<String> ids = new ArrayList<>();
        String cursor = "";
        do {
            AdminRequest request = requestFactory
                    .apply(PageQuery.newBuilder()
                            .setCursor(cursor)
                            .setLimit(100)
                            .build())
                    .build();
            AdminReply reply = simulation.awaitResult(done -> client.sendAdminRequest(request, 30_000, done));
            ids.addAll(idReader.apply(reply));
            cursor = cursorReader.apply(reply);
        } while (!cursor.isEmpty());
        return ids;
    }

    @Test
    void backupsAndASecondMergeGoOnDuringALongMerge() {
        repository.delayMerge("backup-00003", 90_000);
        sendRequest(repository.createScheduleRequest("on", 10_000));

        simulation.getScheduler().runFor(100_000);
        StatusReply status = simulation.readStatus();
        assertThat(status.getTimeUs() - status.getBackupSchedule().getCutTimeUs())
                .isLessThan(10_000_000);
        assertThat(repository.listMergedIds()).hasSizeGreaterThan(1).doesNotContain("backup-00003");

        simulation.getScheduler().runFor(40_000);
        assertThat(repository.listMergedIds()).startsWith("backup-00003");
        assertThat(repository.listFullBackupIds()).containsExactly("backup-00000");
        assertThat(simulation.readStatus().getBackupSchedule().getProblemsList())
                .isEmpty();
    }

    @Test
    void scheduledBackupIsFullIfAFileOfItsBaseIsMissing() {
        sendRequest(repository.createScheduleRequest("on", 20_000));
        String base = awaitIdleScheduleAfter("").getBackup();
        repository.loseBaseFile();

        String next = awaitIdleScheduleAfter(base).getBackup();

        assertThat(repository.listFullBackupIds()).containsExactly(base, next);
    }

    @Test
    void missingFileOfTheBaseLeadsToAFullBackupAlsoAfterAFailover() {
        submitBackup("base");
        awaitEnd("base");
        repository.loseBaseFile();
        dropsCall = call -> call.getTask().getPrepareBackup().getFull();
        submitBackup(JOB);
        waitForJob(JOB, job -> job.getNoticesList().contains("taking a full backup, because a file is missing"));

        crashCoordinatorLeader();
        dropsCall = call -> false;

        assertThat(awaitEnd(JOB).getResult().getBackup().getBackup()).isEqualTo("backup-00002");
        assertThat(repository.listPublishedIds())
                .isEqualTo(repository.listFullBackupIds())
                .hasSize(2);
        simulation.checkHistory();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tooShortPauseGrowsOnlyIfTheCallerGaveNoLimit(boolean raisesPause) {
        BackupSpec.Builder spec = BackupSpec.newBuilder().setMaxPauseMs(1).setRaisesPause(raisesPause);
        // Each attempt with a short pause loses a message once, so a write always precedes its confirmation.
        Set<Integer> delayedAttempts = new TreeSet<>();
        dropsCall = call -> {
            TakeCut cut = call.getQuery().getBackup().getTakeCut();
            return cut.getAttempt() > 0 && cut.getMaxPauseMs() < 8 && delayedAttempts.add(cut.getAttempt());
        };
        submitJob(JOB, BeginRepositoryJobCommand.newBuilder().setBackup(spec));

        Job job = simulation.readJob(JOB);
        for (; !job.hasEndTimeUs(); job = simulation.readJob(JOB)) {
            simulation.runOperations(OperationType.SET, simulation.getAllKeys());
            simulation.getScheduler().runFor(300);
        }

        if (raisesPause) {
            assertThat(job.getState()).isEqualTo(JobState.JOB_STATE_COMMITTED);
            assertThat(job.getNoticesList()).anyMatch(notice -> notice.contains("the cut needed a pause of up to"));
        } else {
            assertThat(job.getFailure().getReason()).contains("raise --max-pause from 1ms");
        }
        simulation.checkHistory();
    }

    @Test
    void laterBackupBeginsWithTheRaisedPauseAlsoAfterAFailover() {
        List<TakeCut> requests = new ArrayList<>();
        Set<String> delayedAttempts = new TreeSet<>();
        dropsCall = call -> {
            TakeCut cut = call.getQuery().getBackup().getTakeCut();
            if (cut.getAttempt() > 0) {
                requests.add(cut);
            }
            return cut.getMaxPauseMs() == 200 && delayedAttempts.add(cut.getBackupId() + cut.getAttempt());
        };
        BackupSpec.Builder spec = BackupSpec.newBuilder().setMaxPauseMs(200).setRaisesPause(true);
        assertThat(runBackupUnderWrites("first", spec).getState()).isEqualTo(JobState.JOB_STATE_COMMITTED);
        int raisedPauseMs = requests.get(requests.size() - 1).getMaxPauseMs();
        assertThat(raisedPauseMs).isEqualTo(Limits.MAX_RAISED_CUT_PAUSE_MS);
        assertThat(requests).extracting(TakeCut::getAttempt).containsOnly(1, 2, 3);

        crashCoordinatorLeader();
        requests.clear();
        assertThat(runBackupUnderWrites("second", spec).getState()).isEqualTo(JobState.JOB_STATE_COMMITTED);

        assertThat(requests).extracting(TakeCut::getAttempt).containsOnly(1);
        assertThat(simulation.readJob("first").getNoticesList()).anyMatch(notice -> notice.contains("needed a pause"));
        assertThat(simulation.readJob("second").getNoticesList())
                .noneMatch(notice -> notice.contains("needed a pause"));
        assertThat(requests.get(0).getMaxPauseMs()).isBetween(raisedPauseMs / 2, raisedPauseMs);
        simulation.checkHistory();
    }

    @Test
    void attemptOutlastsAShardLeaderThatStallsBeforeItsConfirmation() {
        int stalledServer = cluster.findShardLeader(0).orElseThrow().getId();
        Set<Integer> attempts = new TreeSet<>();
        boolean[] isStalled = {false};
        cluster.getNetwork().addFilter((sender, receiver, lane, message) -> {
            for (JobCall call : message.getJob().getCalls().getCallsList()) {
                BackupQuery query = call.getQuery().getBackup();
                if (query.hasTakeCut()) {
                    attempts.add(query.getTakeCut().getAttempt());
                }
                isStalled[0] |= query.getAction() == CutAction.CUT_ACTION_CONFIRM;
            }
            return !isStalled[0] || (sender != stalledServer && receiver != stalledServer);
        });
        submitJob(
                JOB,
                BeginRepositoryJobCommand.newBuilder()
                        .setBackup(BackupSpec.newBuilder().setMaxPauseMs(4_000)));
        simulation.waitWhile(() -> isStalled[0] ? Optional.empty() : Optional.of("no confirmation was sent"));

        simulation.runOperations(OperationType.SET, simulation.getAllKeys());

        assertThat(awaitEnd(JOB).getState()).isEqualTo(JobState.JOB_STATE_COMMITTED);
        assertThat(attempts).containsExactly(1);
        simulation.checkHistory();
    }

    private Job runBackupUnderWrites(String id, BackupSpec.Builder spec) {
        submitJob(id, BeginRepositoryJobCommand.newBuilder().setBackup(spec));
        Job job = simulation.readJob(id);
        for (; !job.hasEndTimeUs(); job = simulation.readJob(id)) {
            simulation.runOperations(OperationType.SET, simulation.getAllKeys());
            simulation.getScheduler().runFor(300);
        }
        return job;
    }

    private List<Integer> listServers() {
        return cluster.getTopology().getNodesList().stream()
                .filter(node -> node.getRole() == NodeRole.NODE_ROLE_SERVER)
                .map(NodeInfo::getId)
                .toList();
    }

    /** Waits until the schedule has published a backup after {@code backupId}, and no job is active. */
    private BackupScheduleState awaitIdleScheduleAfter(String backupId) {
        simulation.waitWhile(() -> {
            simulation.getScheduler().runFor(100);
            StatusReply status = simulation.readStatus();
            return status.getBackupSchedule().getBackup().compareTo(backupId) > 0 && status.getActiveJobsCount() == 0
                    ? Optional.empty()
                    : Optional.of(Protos.formatMessage(status.getBackupSchedule()));
        });
        return simulation.readStatus().getBackupSchedule();
    }

    private void submitBackup(String job) {
        submitJob(
                job,
                BeginRepositoryJobCommand.newBuilder()
                        .setBackup(BackupSpec.newBuilder().setMaxPauseMs(200)));
    }

    private void submitBackupWithToken(String job, String sessionToken) {
        AdminRequest.Builder request = repository
                .createRequest(
                        job, BeginRepositoryJobCommand.newBuilder().setBackup(BackupSpec.getDefaultInstance()), 5_000)
                .toBuilder();
        request.getJobSecretsBuilder().setS3SessionToken(sessionToken);
        assertThat(sendRequest(request.build())).isEqualTo(OutcomeStatus.OUTCOME_STATUS_OK);
    }

    private void submitJob(String job, BeginRepositoryJobCommand.Builder spec) {
        assertThat(sendRequest(repository.createRequest(job, spec, 30_000))).isEqualTo(OutcomeStatus.OUTCOME_STATUS_OK);
    }

    private OutcomeStatus abortJob(String job) {
        return sendRequest(AdminRequest.newBuilder()
                .setCommand(Commands.createAbort("abort-" + job, job, false))
                .build());
    }

    private OutcomeStatus sendRequest(AdminRequest request) {
        AdminReply reply = simulation.awaitResult(done -> client.sendAdminRequest(request, 30_000, done));
        return Outcomes.getOutcome(reply).getStatus();
    }

    private void crashCoordinatorLeader() {
        cluster.findCoordinatorLeader().orElseThrow().getProcess().crash();
    }

    private Job awaitEnd(String job) {
        waitForJob(job, Job::hasEndTimeUs);
        return simulation.readJob(job);
    }

    private void waitForJob(String id, Predicate<Job> condition) {
        simulation.waitWhile(() -> {
            simulation.getScheduler().runFor(50);
            Job job = simulation.readJob(id);
            return condition.test(job) ? Optional.empty() : Optional.of(Protos.formatMessage(job));
        });
    }
}
