package io.shardfence.coordinator.query;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.job.CapacityCheck;
import io.shardfence.coordinator.job.DrainDriver;
import io.shardfence.coordinator.job.DurationEstimator;
import io.shardfence.coordinator.job.JobDrivers;
import io.shardfence.coordinator.move.JobBackoffs;
import io.shardfence.coordinator.move.JobDriver;
import io.shardfence.coordinator.move.TransferLimits;
import io.shardfence.coordinator.move.WaitReasons;
import io.shardfence.coordinator.placement.NodeRemovals;
import io.shardfence.coordinator.repository.RepositoryJobs;
import io.shardfence.coordinator.state.ActiveJob;
import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.coordinator.state.JobPlan;
import io.shardfence.coordinator.state.JobPlanner;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobProgress;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.PlanReply;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.roaringbitmap.RoaringBitmap;

/** Describes jobs with their live progress, and estimates what a job would move. */
public record JobQueries(
        LeaderContext context,
        JobDrivers drivers,
        CapacityCheck capacity,
        NodeRemovals removals,
        RepositoryJobs repositoryJobs) {
    Job describeJob(Job job) {
        ActiveJob active = context.state().jobs.findActive(job.getId());
        if (active == null) {
            return job;
        }
        if (active.isRepositoryJob()) {
            return repositoryJobs.describeJob(active);
        }
        if (active.isNodeRemoval()) {
            return removals.describeJob(active);
        }
        JobDriver driver = drivers.getDriver(active);
        JobProgress progress = driver.getProgress(active);
        Job.Builder described = job.toBuilder()
                .setProgress(progress)
                .setForecast(driver.meter.createForecast(
                        progress.getBytesTotal() - progress.getBytesDone(), driver.getRemainingCopyCount(active)));
        if (active.isPaused()) {
            described.setWaitingFor(WaitReasons.OPERATOR);
        } else if (context.state().holds.isHeld()) {
            described.setState(JobState.JOB_STATE_PAUSED).setWaitingFor(WaitReasons.HOLDS);
        } else {
            WaitReasons.explainShards(context, driver.getRequiredShards(active))
                    .or(() -> WaitReasons.explainMoves(driver.copies))
                    .or(() -> TransferLimits.explainLimit(
                            context,
                            driver.copies,
                            active.findLatencyBudgetUs()
                                    .orElse(context.state().getSettings().getLatencyBudgetUs())))
                    .or(() -> WaitReasons.explainCompaction(context, driver.copies))
                    .or(() -> explainIdleJob(active, driver))
                    .ifPresent(described::setWaitingFor);
        }
        return described.build();
    }

    private Optional<String> explainIdleJob(ActiveJob job, JobDriver driver) {
        if (driver.opener.getSlotCount(job.getId()) > 0) {
            return Optional.empty();
        }
        if (new JobBackoffs(context).delaysCutover(job.getId())) {
            return Optional.of("the next attempt at the cutover, whose last ones timed out");
        }
        if (driver.throttle.isLimitExceeded()) {
            return Optional.of(WaitReasons.THROTTLE);
        }
        if (driver.opener.getFreeSlotCount() <= 0) {
            return Optional.of(WaitReasons.FREE_SLOT);
        }
        if (driver instanceof DrainDriver drain && drain.lacksDiskSpace(job.getShard())) {
            return Optional.of("disk space on the shards that could take its chunks");
        }
        return job.isDrain()
                ? WaitReasons.explainShards(context, context.state().membership.getActiveShards())
                : Optional.empty();
    }

    AdminReply.Builder planJob(Command command) {
        JobPlan plan = new JobPlanner(context.state()).planJob(command);
        if (plan.refusal() != null) {
            return AdminReply.newBuilder().setError(plan.refusal());
        }
        Optional<String> refusal = capacity.findRefusal(command, plan);
        if (refusal.isPresent()) {
            return AdminReply.newBuilder().setError(Outcomes.createRejected(refusal.orElseThrow()));
        }
        PlanReply.Builder reply =
                command.hasDrain() ? describeDrain(command.getDrain().getShard()) : describeReshard(plan);
        new DurationEstimator(context, command, plan, reply).estimateDuration();
        return AdminReply.newBuilder().setPlan(reply);
    }

    private PlanReply.Builder describeDrain(int shard) {
        ClusterState state = context.state();
        RoaringBitmap recipients = new RoaringBitmap();
        int chunk = state.map.findNextChunk(shard, 0);
        while (chunk >= 0) {
            DrainDriver.getAllowedRecipients(state, chunk, shard).forEach(recipients::add);
            chunk = state.map.findNextChunk(shard, state.placementRules.findNextBoundary(chunk));
        }
        recipients.remove(shard);
        return PlanReply.newBuilder()
                .addAllRules(state.placementRules.describeDrainRules(state.map, shard))
                .setChunkCount(state.map.getChunkCount(shard))
                .setEstimatedBytes(context.reports().getReport(shard).getByteCount())
                .addDonors(shard)
                .addAllRecipients(recipients);
    }

    private PlanReply.Builder describeReshard(JobPlan plan) {
        PlanReply.Builder reply = PlanReply.newBuilder();
        Set<Integer> donors = new TreeSet<>();
        Set<Integer> recipients = new TreeSet<>();
        for (JobPlan.Transfer transfer : plan.transfers()) {
            reply.setChunkCount(reply.getChunkCount() + transfer.getChunkCount());
            reply.setEstimatedBytes(
                    reply.getEstimatedBytes() + context.estimateByteCount(transfer.donor(), transfer.getChunkCount()));
            donors.add(transfer.donor());
            recipients.add(transfer.recipient());
        }
        return reply.addAllDonors(donors).addAllRecipients(recipients);
    }
}
