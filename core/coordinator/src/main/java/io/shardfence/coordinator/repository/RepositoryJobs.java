package io.shardfence.coordinator.repository;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.Proposer;
import io.shardfence.coordinator.move.WaitReasons;
import io.shardfence.coordinator.state.ActiveJob;
import io.shardfence.coordinator.state.CommandActions;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.env.DeferredTask;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobMessage;
import io.shardfence.protocol.wire.OutcomeStatus;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Runs a driver for each active repository job during one leadership, and releases the holds that no driver needs. Holds pause no driver. */
public final class RepositoryJobs {
    private final LeaderContext context;
    private final Proposer proposer;
    private final SecretDistributor secrets;
    private final ServerCalls calls;
    private final CutRetainer cutRetainer;
    private final BackupScheduler scheduler;
    private final DeferredTask advanceTask;
    private final Map<String, Run> runsByJob = new LinkedHashMap<>();
    private final Set<String> releasedStopIds = new TreeSet<>();
    private boolean closed;

    private record Run(RunningJob job, RepositoryJobDriver driver) {}

    public RepositoryJobs(LeaderContext context, Proposer proposer) {
        this.context = context;
        this.proposer = proposer;
        secrets = new SecretDistributor(context);
        calls = new ServerCalls(context);
        cutRetainer = new CutRetainer(context, calls);
        scheduler = new BackupScheduler(context, proposer);
        advanceTask = new DeferredTask(context.env().scheduler(), this::advanceJobs);
    }

    /** Takes the secrets of a request whose command has just been applied, also as a replay. */
    public void onCommandLogged(AdminRequest request, CommandReply reply) {
        if (request.getCommand().hasBeginRepositoryJob()
                && reply.getOutcome().getStatus() == OutcomeStatus.OUTCOME_STATUS_OK) {
            ActiveJob job = context.state().jobs.findActive(reply.getId());
            if (request.hasJobSecrets() && job != null) {
                secrets.replaceSecrets(job, request.getJobSecrets());
            }
            advanceTask.request();
        }
    }

    public void onMessage(int server, JobMessage message) {
        if (message.hasSecrets()) {
            secrets.onSecrets(message.getJob(), message.getSecrets());
        } else if (message.hasReplies()) {
            calls.onReplies(server, message.getReplies());
        }
    }

    public void onTick() {
        scheduler.onTick();
        secrets.onTick(context.state().jobs.listRepositoryJobs());
        cutRetainer.onTick();
        advanceJobs();
    }

    public Job describeJob(ActiveJob job) {
        Run run = runsByJob.get(job.getId());
        if (job.isPaused()) {
            return job.getDescription().toBuilder()
                    .setWaitingFor(WaitReasons.OPERATOR)
                    .build();
        }
        return run == null ? job.getDescription() : run.job().describeJob();
    }

    public void close() {
        closed = true;
        runsByJob.values().forEach(run -> run.driver().close());
        calls.dropQueuedCalls();
    }

    private RepositoryJobDriver createDriver(RunningJob job) {
        return switch (job.getRecord().getCommand().getSpecCase()) {
            case RESTORE, IMPORT -> new LoadJobDriver(job, calls);
            case BACKUP -> new BackupDriver(job, calls);
            case VERIFY -> new VerifyDriver(job, calls);
            case MERGE -> new MergeDriver(job, calls);
            case PRUNE -> new PruneDriver(job, calls);
            case SPEC_NOT_SET -> () -> job.failJob(Outcomes.createRejected("this version has no driver for the job"));
        };
    }

    private void advanceJobs() {
        if (closed || context.state().isRolledBack()) {
            return;
        }
        Set<String> neededJobs = new TreeSet<>();
        for (ActiveJob active : context.state().jobs.listRepositoryJobs()) {
            neededJobs.add(active.getId());
            if (active.isPaused()) {
                Optional.ofNullable(runsByJob.remove(active.getId()))
                        .ifPresent(run -> run.driver().close());
                continue;
            }
            Run run = runsByJob.computeIfAbsent(active.getId(), id -> {
                RunningJob job = new RunningJob(context, proposer, secrets, active, advanceTask::request);
                return new Run(job, createDriver(job));
            });
            run.job().getRecords().advanceClock(!run.driver().suspendsClock());
            run.job().updateExpiredToken();
            if (run.job().canAdvance()) {
                run.driver().advanceJob();
            } else {
                run.driver().onBlocked();
            }
            run.job().logRecordsIfDue();
        }
        runsByJob.values().removeIf(run -> !neededJobs.contains(run.job().getId()) && cleanUp(run));
        neededJobs.addAll(runsByJob.keySet());
        secrets.retainJobs(neededJobs);
        releaseUnneededHolds();
    }

    private static boolean cleanUp(Run run) {
        run.job().releaseHold();
        run.job().getRecords().advanceClock(true);
        boolean isClean = run.driver().cleanUp(run.job().getDescription());
        if (isClean) {
            run.driver().close();
        }
        return isClean;
    }

    private void releaseUnneededHolds() {
        for (Hold hold : context.state().getHolds()) {
            Run owner = runsByJob.get(hold.getJob());
            if (hold.hasJob()
                    && (owner == null || !owner.job().needsHold(hold.getStopId()))
                    && releasedStopIds.add(hold.getStopId())) {
                Command.Builder start = Command.newBuilder()
                        .setId("release-"
                                + Long.toHexString(context.env().random().nextLong()))
                        .setCaller("job " + hold.getJob());
                start.getStartBuilder().setStopId(hold.getStopId());
                CoordinatorAction action = CommandActions.createAction(start.build());
                proposer.submitAction(
                        owner == null ? action.toBuilder() : owner.job().markIfScheduled(action),
                        result -> releasedStopIds.remove(hold.getStopId()));
            }
        }
    }
}
