package io.shardfence.simulator;

import com.google.protobuf.ByteString;
import io.shardfence.checker.OperationType;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.env.BackupWorkers;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.BackupSpec;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobCall;
import io.shardfence.protocol.wire.LoadSpec;
import io.shardfence.protocol.wire.MergeSpec;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.PruneSpec;
import io.shardfence.protocol.wire.RepositoryTask;
import io.shardfence.protocol.wire.VerifySpec;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.cluster.Timeline;
import io.shardfence.simulator.cluster.Violation;
import io.shardfence.simulator.fault.NodeFaults;
import io.shardfence.simulator.workload.MemoryRepository;
import io.shardfence.simulator.workload.SlowWorkers;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * One job that outlasts the product's timers, while the coordinators' leader changes every 1 to 3 s. Slow work must commit, and repeat
 * nothing that was finished. Impossible work must fail, neither before its timeout nor long after it.
 */
final class LongJobRun implements SlowWorkers.Behavior {
    private static final String JOB = "long-job";
    private static final long MIN_LEADERSHIP_MS = 1_000;
    private static final long MAX_LEADERSHIP_MS = 3_000;
    private static final long TIMEOUT_MS = 20_000;
    /** Exceeds the job's timeout, and the time for which a server keeps a task that nobody polls. */
    private static final long TASK_DURATION_MS = 35_000;
    /** Of a probe or a vote, which the job's timeout bounds. */
    private static final long QUESTION_DURATION_MS = 5_000;
    /** Both the idle timeout of a cut and the stall timeout of the uploads. */
    private static final long UPLOAD_TIMEOUT_MS = 600_000;
    /** A load fails after this long without an advance. */
    private static final long LOAD_TIMEOUT_MS = 4 * TIMEOUT_MS;
    /** The job's clock stands during each election, and each leader's last increment is lost. */
    private static final int MAX_DELAY_FACTOR = 3;

    enum Scenario {
        SLOW_BACKUP,
        SLOW_UPLOADS,
        SLOW_SCHEDULED_BACKUP,
        SLOW_VERIFY,
        SLOW_MERGE,
        SLOW_PRUNE,
        SLOW_IMPORT,
        BACKUP_BESIDE_HUNG_SERVER,
        REFUSED_UPLOADS,
        STALLED_UPLOADS,
        UNANSWERED_CUT,
        UNANSWERED_PREPARATION,
        REFUSED_VERIFY,
        REFUSED_MERGE,
        REFUSED_PRUNE,
        KILLED_IMPORT
    }

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final MemoryRepository repository;
    private final Scenario scenario;
    private final boolean hasReliableLinks;
    private final Set<Long> completedTaskIds = new TreeSet<>();
    private final Set<String> uploadedBackupIds = new TreeSet<>();
    private AdminRequest lastRequest = AdminRequest.getDefaultInstance();
    private long submitTimeMs;
    private int uploadCount;

    /** The cluster of {@code simulation} must have started. Unless it {@code hasReliableLinks}, a lost or late call may repeat a task. */
    LongJobRun(Simulation simulation, Scenario scenario, boolean hasReliableLinks) {
        this.hasReliableLinks = hasReliableLinks;
        this.simulation = simulation;
        this.scenario = scenario;
        cluster = simulation.getCluster();
        random = cluster.getScheduler().createRandom();
        repository = new MemoryRepository(cluster, simulation.getRecorder());
    }

    /** Returns the ended job. Throws a {@link Violation} if it ends in the wrong way, or too late. */
    Job run() {
        cluster.getTimeline().addLine(() -> "LONG JOB: " + scenario);
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        for (String id : List.of("first", "second")) {
            sendRequest(repository.createRequest(id, createBackup(), Simulation.PROGRESS_TIMEOUT_MS));
            requireCommit(id, Simulation.PROGRESS_TIMEOUT_MS);
        }
        repository.wrapWorkers(workers -> new SlowWorkers(cluster.getScheduler(), workers, this));
        scheduleLeaderChange();
        submitTimeMs = cluster.getScheduler().getNowMs();
        return switch (scenario) {
            case SLOW_BACKUP, SLOW_UPLOADS -> requireCommit(submitJob(createBackup()));
            case SLOW_SCHEDULED_BACKUP -> requireCommit(beginSchedule());
            case SLOW_VERIFY -> requireCommit(submitJob(createVerify()));
            case SLOW_MERGE -> requireCommit(submitJob(createMerge()));
            case SLOW_PRUNE -> requireCommit(submitJob(createPrune()));
            case SLOW_IMPORT -> requireCommit(submitImport(false));
            case BACKUP_BESIDE_HUNG_SERVER -> {
                repository.hangServer(selectServerToHang());
                yield requireCommit(submitJob(createBackup()), MAX_DELAY_FACTOR * 2 * TIMEOUT_MS);
            }
            case REFUSED_UPLOADS -> requireFailure(submitJob(createBackup()), TIMEOUT_MS, "no replica could upload");
            case STALLED_UPLOADS -> requireFailure(submitJob(createBackup()), UPLOAD_TIMEOUT_MS, "made no progress");
            case UNANSWERED_CUT -> {
                dropCalls(call -> call.getQuery().getBackup().hasTakeCut());
                yield requireFailure(submitJob(createBackup()), TIMEOUT_MS, "has no leader that takes its cut");
            }
            case UNANSWERED_PREPARATION -> {
                dropCalls(call -> call.getTask().hasPrepareBackup());
                yield requireFailure(submitJob(createBackup()), TIMEOUT_MS, "does not answer");
            }
            case REFUSED_VERIFY -> requireFailure(submitJob(createVerify()), TIMEOUT_MS, "the store refuses");
            case REFUSED_MERGE -> requireFailure(submitJob(createMerge()), TIMEOUT_MS, "the store refuses");
            case REFUSED_PRUNE -> requireFailure(submitJob(createPrune()), TIMEOUT_MS, "the store refuses");
            case KILLED_IMPORT -> requireFailure(submitImport(true), LOAD_TIMEOUT_MS, "no shard has advanced");
        };
    }

    @Override
    public SlowWorkers.Work startTask(RepositoryTask task) {
        if (hasReliableLinks && completedTaskIds.contains(task.getId())) {
            throw new Violation("FinishedStepIsKept", "a finished task of kind " + task.getKindCase() + " runs again");
        }
        boolean isSlow = scenario.name().startsWith("SLOW_") && scenario != Scenario.SLOW_UPLOADS;
        boolean fails = scenario.name().startsWith("REFUSED_")
                && (task.hasVerifyItem() || task.hasMergeItem() || task.hasCheckLayers());
        long slowMs = task.hasProbe() || task.hasMark() ? QUESTION_DURATION_MS : TASK_DURATION_MS;
        return new SlowWorkers.Work(
                isSlow ? slowMs : 1 + random.nextLong(MAX_LEADERSHIP_MS / 10),
                false,
                fails,
                () -> completedTaskIds.add(task.getId()));
    }

    @Override
    public SlowWorkers.Work startUpload(String backupId, int shard) {
        if (uploadedBackupIds.add(backupId)
                && uploadedBackupIds.size() > 1
                && scenario != Scenario.SLOW_SCHEDULED_BACKUP) {
            throw new Violation("FinishedStepIsKept", "the job has lost its cut, and uploads " + uploadedBackupIds);
        }
        // The shards that find no free thread wait for longer than the idle timeout of their cuts.
        long durationMs = switch (scenario) {
            case SLOW_UPLOADS -> uploadCount++ < countUploadThreads() ? UPLOAD_TIMEOUT_MS + TIMEOUT_MS : 1;
            case STALLED_UPLOADS -> 2 * MAX_DELAY_FACTOR * UPLOAD_TIMEOUT_MS;
            default -> 1 + random.nextLong(2 * MAX_LEADERSHIP_MS);
        };
        return new SlowWorkers.Work(
                scenario == Scenario.REFUSED_UPLOADS ? 1 : durationMs,
                scenario != Scenario.STALLED_UPLOADS,
                scenario == Scenario.REFUSED_UPLOADS,
                () -> {});
    }

    private int countUploadThreads() {
        return BackupWorkers.MAX_UPLOAD_COUNT * cluster.getShape().serverCount();
    }

    /** Without a second replica no other server could upload, so the job then runs without a hung one. */
    private int selectServerToHang() {
        List<Integer> replicas = cluster.getTopology().getShards(0).getReplicasList();
        return replicas.size() > 1 ? replicas.get(random.nextInt(replicas.size())) : 0;
    }

    private void scheduleLeaderChange() {
        cluster.getScheduler().schedule(random.nextLong(MIN_LEADERSHIP_MS, MAX_LEADERSHIP_MS + 1), () -> {
            boolean areAllRecovered = cluster.getMembers().stream()
                    .filter(SimulatedNode::isCoordinator)
                    .allMatch(node -> node.isRecovered(cluster.getTopology()));
            if (areAllRecovered && random.nextInt(4) == 0) {
                cluster.findCoordinatorLeader()
                        .ifPresent(leader -> NodeFaults.crashNode(leader).run());
            } else {
                simulation.getOperator().requestStepDown(MIN_LEADERSHIP_MS);
            }
            scheduleLeaderChange();
        });
    }

    private void dropCalls(Predicate<JobCall> filter) {
        cluster.getNetwork()
                .addFilter((sender, receiver, lane, message) ->
                        message.getJob().getCalls().getCallsList().stream().noneMatch(filter));
    }

    private String submitJob(BeginRepositoryJobCommand.Builder spec) {
        sendRequest(repository.createRequest(JOB, spec, TIMEOUT_MS));
        return JOB;
    }

    private String beginSchedule() {
        sendRequest(repository.createScheduleRequest("schedule", 10 * UPLOAD_TIMEOUT_MS));
        simulation.waitWhile(
                () -> simulation.readStatus().getBackupSchedule().getBackupJob().isEmpty()
                        ? Optional.of("the schedule has begun no backup")
                        : Optional.empty());
        return simulation.readStatus().getBackupSchedule().getBackupJob();
    }

    private String submitImport(boolean isCommandKilled) {
        MemorySource source = new MemorySource(cluster, random, "imported");
        source.endFaults();
        if (isCommandKilled) {
            source.ignoreProbes();
        } else {
            source.delayReads(QUESTION_DURATION_MS);
        }
        LoadSpec.Builder spec =
                LoadSpec.newBuilder().setLoadId(1).setServedManifest(ByteString.copyFromUtf8("manifest"));
        Command.Builder command =
                source.createCommand(JOB, BeginRepositoryJobCommand.Builder::setImport, spec).toBuilder();
        command.getBeginRepositoryJobBuilder().getSubmissionBuilder().setTimeoutMs(TIMEOUT_MS);
        sendRequest(AdminRequest.newBuilder().setCommand(command).build());
        return JOB;
    }

    private void sendRequest(AdminRequest request) {
        AdminReply reply = simulation.awaitResult(
                done -> simulation.getOperator().getClient().client().sendAdminRequest(request, TIMEOUT_MS, done));
        if (Outcomes.getOutcome(reply).getStatus() != OutcomeStatus.OUTCOME_STATUS_OK) {
            throw new Violation("Liveness", "a job's command got " + Timeline.formatMessage(reply));
        }
        lastRequest = request;
    }

    private Job requireCommit(String id) {
        return requireCommit(id, 2 * UPLOAD_TIMEOUT_MS);
    }

    private Job requireCommit(String id, long maxDurationMs) {
        Job job = awaitEnd(id, maxDurationMs);
        if (!job.hasResult()) {
            throw new Violation("SlowJobCommits", Timeline.formatMessage(job));
        }
        return job;
    }

    private Job requireFailure(String id, long timeoutMs, String expectedReason) {
        Job job = awaitEnd(id, MAX_DELAY_FACTOR * (timeoutMs + TIMEOUT_MS / 2));
        if (!job.getFailure().getReason().contains(expectedReason)
                || cluster.getScheduler().getNowMs() - submitTimeMs < timeoutMs) {
            throw new Violation("JobFailsByItsTimeout", Timeline.formatMessage(job));
        }
        return job;
    }

    /** As a command does, it repeats its request if the only leader that had the secrets has lost them. */
    private Job awaitEnd(String id, long maxDurationMs) {
        long deadlineMs = cluster.getScheduler().getNowMs() + maxDurationMs;
        Job job = simulation.readJob(id);
        for (; !job.hasEndTimeUs(); job = simulation.readJob(id)) {
            if (cluster.getScheduler().getNowMs() >= deadlineMs) {
                throw new Violation("Liveness", "after " + maxDurationMs + " ms, " + Timeline.formatMessage(job));
            } else if (job.getNeedsSecrets()) {
                sendRequest(lastRequest);
            }
            cluster.getScheduler().runFor(MIN_LEADERSHIP_MS);
        }
        return job;
    }

    private static BeginRepositoryJobCommand.Builder createBackup() {
        return BeginRepositoryJobCommand.newBuilder()
                .setBackup(BackupSpec.newBuilder().setMaxPauseMs(200).setRaisesPause(true));
    }

    private static BeginRepositoryJobCommand.Builder createVerify() {
        return BeginRepositoryJobCommand.newBuilder().setVerify(VerifySpec.getDefaultInstance());
    }

    private static BeginRepositoryJobCommand.Builder createMerge() {
        return BeginRepositoryJobCommand.newBuilder()
                .setMerge(MergeSpec.newBuilder().setAll(true));
    }

    private static BeginRepositoryJobCommand.Builder createPrune() {
        return BeginRepositoryJobCommand.newBuilder()
                .setPrune(PruneSpec.newBuilder().setKeep(1));
    }
}
