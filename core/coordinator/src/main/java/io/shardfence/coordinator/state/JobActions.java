package io.shardfence.coordinator.state;

import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommitJob;
import io.shardfence.protocol.wire.CommitMove;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobProgress;
import io.shardfence.protocol.wire.JobRecord;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.ReshardCommand;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.UpdateJobCommand;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The model's BeginJob, CommitJob and Abort, and the operator's changes to an active job. */
final class JobActions {
    /** Leaves room for a drain for every hold and every job. Only a repeated abort can be refused. */
    private static final int MAX_DRAIN_COUNT = 4096;

    private static final Logger LOG = LoggerFactory.getLogger(JobActions.class);

    private final ClusterState state;
    private final StateContext context;

    JobActions(ClusterState state, StateContext context) {
        this.state = state;
        this.context = context;
    }

    Outcome beginJob(Command command, CoordinatorAction action) {
        JobPlan plan = new JobPlanner(state, action.getReservesRules()).planJob(command);
        String capacityRefusal = action.getCapacityRefusal();
        boolean isInvalid =
                plan.refusal() != null && plan.refusal().getStatus() == OutcomeStatus.OUTCOME_STATUS_INVALID;
        // A later shard or split could make the command valid, so its refusal must be recorded under its id.
        if (plan.refusal() != null && isInvalid && action.getRejectsAbsentTarget()) {
            return Outcomes.createRejected(plan.refusal().getReason());
        }
        if (state.jobs.isBarred(command.getId()) && !isInvalid) {
            return createBarredOutcome(command.getId());
        }
        if (plan.refusal() != null) {
            return plan.refusal();
        }
        if (!capacityRefusal.isEmpty()) {
            return Outcomes.createRejected(capacityRefusal);
        }
        Job.Builder job = Job.newBuilder()
                .setId(command.getId())
                .setState(JobState.JOB_STATE_RUNNING)
                .setBytesPerSecond(JobPlanner.getBytesPerSecond(command))
                .setBeginTimeUs(context.timeUs);
        JobPlanner.findLatencyBudgetUs(command).ifPresent(job::setLatencyBudgetUs);
        int abortedCount = command.hasDrain()
                ? beginDrain(job, command.getDrain().getShard())
                : beginReshard(job, command.getReshard(), plan);
        state.jobs.beginJob(new ActiveJob(
                JobRecord.newBuilder().setJob(job).setChunks(plan.chunks()).build()));
        context.hitProbeIf(abortedCount > 0, CoordinatorProbe.JOB_ABORTS_OVERLAPPING_MOVE);
        return Outcomes.createOk().setMovesAborted(abortedCount).build();
    }

    boolean commitJob(CommitJob commit) {
        ActiveJob job = state.jobs.findActive(commit.getJob());
        if (job == null || job.isRepositoryJob() || !state.canOpenMoves(job.getId())) {
            return false;
        }
        return job.isDrain() ? commitDrainIfEmpty(job) : commitReshard(job, commit.getMovesList());
    }

    /** A drain commits in the same step as its last move. */
    void recordDrainProgress(Copy copy) {
        ActiveJob job = state.jobs.findActive(copy.getJob());
        if (job != null) {
            addProgress(job, List.of(copy));
            commitDrainIfEmpty(job);
        }
    }

    /** Returns the outcome, or null while the abort drains. */
    @Nullable
    Outcome abort(Command command, CoordinatorAction action) {
        String id = state.operationIds.resolveAbortedJobId(command.getAbort().getJob());
        Job job = state.jobs.findJob(id);
        if (job == null) {
            context.tracer.hitProbe(CoordinatorProbe.ABORT_BARS_JOB);
            state.jobs.barJobId(id);
            return state.schedule.records.mayBeDeleted(id)
                    ? Outcomes.createRejected("job " + id
                            + " is not active, and may have committed: the records of old scheduled jobs are deleted")
                    : state.nodes
                            .findAbortRefusal(id)
                            .or(() -> state.operationIds.findAbortRefusal(id))
                            .orElseGet(() ->
                                    Outcomes.createNotFound("job " + id + " does not exist, and can no longer begin"));
        }
        if (job.getState() == JobState.JOB_STATE_COMMITTED) {
            context.tracer.hitProbe(CoordinatorProbe.ABORT_TOO_LATE);
            return createTooLate(id);
        }
        ActiveJob active = state.jobs.findActive(id);
        if (active != null && active.repositoryJob.getCommitTimeUs() != 0) {
            context.tracer.hitProbe(CoordinatorProbe.ABORT_TOO_LATE);
            return createTooLate(id);
        }
        if (job.getState() == JobState.JOB_STATE_FAILED
                && job.getStage().equals(RepositoryJobActions.FAILED_AFTER_COMMIT)) {
            return createTooLate(id);
        }
        if (active == null && state.holds.getDrainCount() >= MAX_DRAIN_COUNT) {
            return Outcomes.createRetryable(MAX_DRAIN_COUNT + " commands are already draining");
        }
        boolean endsJob = context.rules.endsJobOnAbort(context.timeUs - context.termStartTimeUs);
        Outcome.Builder outcome =
                Outcomes.createOk().setMovesAborted(active != null && endsJob ? endAsAborted(active, action) : 0);
        if (active != null
                && OperationIds.getRestoreId(active.repositoryJob.getCommand())
                        .equals(command.getAbort().getJob())
                && !id.equals(command.getAbort().getJob())) {
            // A repetition of the restore with this id would otherwise commit it after the OK.
            state.jobs.barJobId(command.getAbort().getJob());
            state.loads.recordAbortedRestore(active.repositoryJob.getCommand(), command);
        }
        NodeInfo keptNode = job.hasNode() ? state.membership.findNode(job.getNode()) : null;
        if (keptNode != null && !keptNode.getLeaving()) {
            outcome.setNodeId(keptNode.getId());
        }
        if (job.hasShard()) {
            outcome.setMovesCommitted(job.getProgress().getChunksDone());
        }
        return state.holds.beginDrain(command.getId(), belongsTo(id), outcome);
    }

    Outcome updateJob(UpdateJobCommand update) {
        String id = state.operationIds.resolveJobId(update.getJob());
        ActiveJob active = state.jobs.findActive(id);
        if (active == null) {
            Job ended = state.jobs.findJob(id);
            if (ended == null) {
                return Outcomes.createNotFound("job " + id + " does not exist");
            }
            return ended.getState() == JobState.JOB_STATE_COMMITTED
                    ? createTooLate(id)
                    : Outcomes.createRejected("job " + id + (ended.hasFailure() ? " has failed" : " was aborted"));
        }
        if (active.isNodeRemoval() && (update.getBytesPerSecond() != 0 || update.getMaxConcurrentMoves() != 0)) {
            return Outcomes.createRejected(
                    "job " + id + " rebuilds replicas, which only `balancer set --server-rate` limits");
        }
        if (update.getPaused() && LoadJobActions.isLoad(active.repositoryJob.getCommand())) {
            return Outcomes.createRejected("job " + id + " cannot be paused; abort it, and repeat its command later");
        }
        if (active.isRepositoryJob()
                && (update.getBytesPerSecond() != 0
                        || update.getMaxConcurrentMoves() != 0
                        || update.hasLatencyBudgetUs())) {
            return Outcomes.createRejected(
                    "job " + id + " has no limits of its own; see `balancer set --latency-budget`");
        }
        Job.Builder job = active.job.toBuilder();
        if (update.hasPaused()) {
            job.setState(update.getPaused() ? JobState.JOB_STATE_PAUSED : JobState.JOB_STATE_RUNNING);
        }
        if (update.hasBytesPerSecond()) {
            job.setBytesPerSecond(update.getBytesPerSecond());
        }
        if (update.hasMaxConcurrentMoves()) {
            job.setMaxConcurrentMoves(update.getMaxConcurrentMoves());
        }
        if (update.hasLatencyBudgetUs()) {
            job.setLatencyBudgetUs(update.getLatencyBudgetUs());
        }
        active.job = job.build();
        return Outcomes.createOk()
                .setMovesAborted(active.isPaused() ? state.moves.abortMovesKeepingCopies(belongsTo(id)) : 0)
                .build();
    }

    private int beginDrain(Job.Builder job, int shard) {
        job.setKind(ActiveJob.DRAIN)
                .setShard(shard)
                .getProgressBuilder()
                .setChunksTotal(state.map.getChunkCount(shard));
        state.membership.setStatus(shard, ShardStatus.SHARD_STATUS_DRAINING);
        return state.moves.abortMoves(copy -> copy.getDonor() == shard || copy.getRecipient() == shard);
    }

    private int beginReshard(Job.Builder job, ReshardCommand reshard, JobPlan plan) {
        int abortedCount = state.moves.abortMoves(copy ->
                copy.overlapsRange(plan.chunks().getStart(), plan.chunks().getEnd()));
        int chunkCount = 0;
        for (JobPlan.Transfer transfer : plan.transfers()) {
            Copy copy = new Copy(
                    state.copies.allocateCopyId(),
                    transfer.donor(),
                    transfer.recipient(),
                    transfer.bounds().toIntArray(),
                    job.getId(),
                    true);
            state.copies.add(copy);
            chunkCount += copy.getChunkCount();
        }
        job.setKind(ActiveJob.RESHARD)
                .setRange(reshard.getRange())
                .addAllTo(reshard.getToList())
                .getProgressBuilder()
                .setChunksTotal(chunkCount);
        return abortedCount;
    }

    /** Every copy of the job must have an open move with valid receipts. Otherwise nothing changes. */
    private boolean commitReshard(ActiveJob job, List<CommitMove> commits) {
        Set<Copy> moves = new LinkedHashSet<>();
        for (CommitMove commit : commits) {
            Copy copy = state.copies.findOpenMove(commit.getMoveId());
            if (copy == null
                    || !copy.getJob().equals(job.getId())
                    || !state.moves.canCommit(copy, commit)
                    || !moves.add(copy)) {
                return false;
            }
        }
        if (moves.size() != state.copies.getJobCopies(job.getId()).size()) {
            return false;
        }
        if (!moves.isEmpty()) {
            state.moves.transferOwnership(List.copyOf(moves), commits);
        }
        addProgress(job, moves);
        state.placementRules.addRule(job.getId(), job.getChunks(), job.job.getToList());
        endJob(job, JobState.JOB_STATE_COMMITTED);
        return true;
    }

    private boolean commitDrainIfEmpty(ActiveJob job) {
        if (state.map.getChunkCount(job.getShard()) > 0) {
            return false;
        }
        state.membership.setStatus(job.getShard(), ShardStatus.SHARD_STATUS_RETIRED);
        state.placementRules.removeShard(job.getShard());
        endJob(job, JobState.JOB_STATE_COMMITTED);
        return true;
    }

    private int endAsAborted(ActiveJob job, CoordinatorAction action) {
        int abortedCount = state.moves.abortMoves(belongsTo(job.getId()));
        context.hitProbeIf(abortedCount > 0, CoordinatorProbe.ABORT_ENDS_OPEN_MOVES);
        if (job.isDrain()) {
            state.membership.setStatus(job.getShard(), ShardStatus.SHARD_STATUS_ACTIVE);
        } else if (job.isNodeRemoval()) {
            state.nodes.cancelRemoval(job, action.getAlwaysKeepsServer());
        } else {
            List.copyOf(state.copies.getJobCopies(job.getId())).forEach(state.copies::remove);
        }
        if (action.hasJobFailure()) {
            job.job = job.job.toBuilder().setFailure(action.getJobFailure()).build();
        }
        endJob(job, JobState.JOB_STATE_ABORTED);
        state.timeline.addEvent("abort", job.getId());
        return abortedCount;
    }

    private void endJob(ActiveJob job, JobState endState) {
        state.jobs.endJob(job, endState);
        LOG.info(
                "job ended: term={} job={} state={} map_version={}",
                context.term,
                job.getId(),
                endState,
                state.map.getVersion());
    }

    private static Predicate<Copy> belongsTo(String job) {
        return copy -> copy.getJob().equals(job);
    }

    private static void addProgress(ActiveJob job, Collection<Copy> committed) {
        JobProgress.Builder progress = job.job.getProgress().toBuilder();
        for (Copy copy : committed) {
            progress.setChunksDone(progress.getChunksDone() + copy.getChunkCount());
            progress.setBytesDone(progress.getBytesDone() + copy.getByteCount());
        }
        job.job = job.job.toBuilder()
                .setProgress(progress.setBytesTotal(progress.getBytesDone()))
                .build();
    }

    static Outcome createBarredOutcome(String job) {
        return Outcomes.createRejected("job " + job + " was aborted before it began");
    }

    private static Outcome createTooLate(String job) {
        return Outcomes.createOutcome(OutcomeStatus.OUTCOME_STATUS_TOO_LATE, "job " + job + " has committed");
    }
}
