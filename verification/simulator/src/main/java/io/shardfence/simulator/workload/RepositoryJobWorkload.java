package io.shardfence.simulator.workload;

import io.shardfence.fakes.Commands;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.routing.ClusterClient;
import io.shardfence.simulator.cluster.Draws;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.Violation;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Submits backup, verify, merge and prune jobs beside the other workloads, several at a time, and aborts or pauses some. */
public final class RepositoryJobWorkload {
    private static final long REQUEST_TIMEOUT_MS = 5_000;
    private static final long POLL_INTERVAL_MS = 200;
    private static final int MAX_ACTIVE_COUNT = 3;

    /** The outcomes that a campaign must reach. */
    public enum Probe {
        BACKUP_JOB_COMMITTED,
        VERIFY_JOB_COMMITTED,
        MERGE_JOB_COMMITTED,
        PRUNE_JOB_COMMITTED,
        REPOSITORY_JOB_ABORTED,
        REPOSITORY_JOB_ABORT_TOO_LATE
    }

    private final SimulatedCluster cluster;
    private final Recorder recorder;
    private final RandomGenerator random;
    private final ClusterClient client;
    private final MemoryRepository repository;
    private int activeCount;
    private boolean stopped;

    public RepositoryJobWorkload(SimulatedCluster cluster, Recorder recorder) {
        this.cluster = cluster;
        this.recorder = recorder;
        random = cluster.getScheduler().createRandom();
        client = cluster.startClient().client();
        repository = new MemoryRepository(cluster, recorder);
        runLater(this::submitJobs);
    }

    /** Submits, aborts and pauses no further job. An unanswered submission is still repeated. */
    public void stop() {
        stopped = true;
    }

    private void submitJobs() {
        runLater(this::submitJobs);
        if (activeCount == MAX_ACTIVE_COUNT) {
            return;
        }
        activeCount++;
        BeginRepositoryJobCommand.Builder spec = BeginRepositoryJobCommand.newBuilder();
        switch (random.nextInt(7)) {
            case 0 -> spec.getVerifyBuilder().setOnlyNew(random.nextBoolean());
            case 1 -> spec.getPruneBuilder().setKeep(1);
            case 2 -> spec.getMergeBuilder().setAll(true);
            default ->
                spec.getBackupBuilder()
                        .setHold("backup")
                        .setFull(Draws.drawChance(random, 0.2))
                        .setMaxPauseMs(Draws.pickInt(random, 0, 200, 200));
        }
        String job = recorder.createCommandId("repository-job");
        submitJob(repository.createRequest(job, spec, Draws.pickInt(random, 2_000, 30_000)));
        if (Draws.drawChance(random, 0.3)) {
            runLater(() -> abortJob(job));
        } else if (Draws.drawChance(random, 0.2)) {
            runLater(() -> pauseJob(job));
        }
    }

    private void submitJob(AdminRequest request) {
        client.sendAdminRequest(request, REQUEST_TIMEOUT_MS, reply -> {
            switch (Outcomes.getOutcome(reply).getStatus()) {
                case OUTCOME_STATUS_OK -> pollJob(request);
                // Also after stop, because the job may have begun, and then waits for the secrets in this request.
                case OUTCOME_STATUS_RETRYABLE ->
                    cluster.getScheduler().schedule(drawDelayMs(), () -> submitJob(request));
                default -> activeCount--;
            }
        });
    }

    private void pollJob(AdminRequest submission) {
        AdminRequest.Builder query = AdminRequest.newBuilder();
        query.getJobBuilder().setJob(submission.getCommand().getId());
        client.sendAdminRequest(query.build(), REQUEST_TIMEOUT_MS, reply -> {
            Job job = reply.getJob();
            if (job.hasEndTimeUs()) {
                activeCount--;
                checkResult(job);
            } else {
                cluster.getScheduler()
                        .schedule(
                                POLL_INTERVAL_MS,
                                job.getNeedsSecrets() ? () -> submitJob(submission) : () -> pollJob(submission));
            }
        });
    }

    private void checkResult(Job job) {
        if (!job.hasResult()) {
            return;
        }
        cluster.hitProbe(Probe.valueOf(job.getKind().toUpperCase(Locale.ROOT) + "_JOB_COMMITTED"));
        // Each item of a verification reads one row.
        if (job.getKind().equals("verify")
                && job.getResult().getRowCount() != job.getProgress().getItemsTotal()) {
            throw new Violation("EachItemCountsOnce", Protos.formatMessage(job));
        }
    }

    private void abortJob(String job) {
        sendCommand(Commands.createAbort(recorder.createCommandId("abort"), job, false), status -> {
            if (status == OutcomeStatus.OUTCOME_STATUS_OK || status == OutcomeStatus.OUTCOME_STATUS_NOT_FOUND) {
                cluster.hitProbe(Probe.REPOSITORY_JOB_ABORTED);
                repository.recordAbort(job);
            } else if (status == OutcomeStatus.OUTCOME_STATUS_TOO_LATE) {
                cluster.hitProbe(Probe.REPOSITORY_JOB_ABORT_TOO_LATE);
            }
        });
    }

    private void pauseJob(String job) {
        Command.Builder pause = Command.newBuilder().setId(recorder.createCommandId("pause"));
        pause.getUpdateJobBuilder().setJob(job).setPaused(true);
        sendCommand(
                pause.build(),
                status -> cluster.getScheduler()
                        .schedule(
                                Draws.drawLogUniform(random, 1, 1_000),
                                () -> sendCommand(
                                        Commands.createResume(recorder.createCommandId("resume"), job),
                                        resumed -> {})));
    }

    /** Repeats {@code command} until its outcome is definite. */
    private void sendCommand(Command command, Consumer<OutcomeStatus> callback) {
        client.sendAdminRequest(AdminRequest.newBuilder().setCommand(command).build(), REQUEST_TIMEOUT_MS, reply -> {
            OutcomeStatus status = Outcomes.getOutcome(reply).getStatus();
            if (status == OutcomeStatus.OUTCOME_STATUS_RETRYABLE) {
                cluster.getScheduler().schedule(POLL_INTERVAL_MS, () -> sendCommand(command, callback));
            } else {
                callback.accept(status);
            }
        });
    }

    private long drawDelayMs() {
        return Draws.drawLogUniform(random, 20, 2_000);
    }

    private void runLater(Runnable step) {
        cluster.getScheduler().schedule(drawDelayMs(), () -> {
            if (!stopped) {
                step.run();
            }
        });
    }
}
