package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.state.ActiveJob;
import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.coordinator.state.JobPlan;
import io.shardfence.coordinator.state.JobPlanner;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CopyRate;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobProgress;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.PlanReply;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Describes jobs with their live progress, and estimates what a job would move. */
record JobQueries(LeaderContext context, JobDrivers drivers, CapacityCheck capacity, NodeRemovals removals) {
    /** For one server, until the cluster has measured its own rate. */
    private static final long ASSUMED_BYTES_PER_SECOND = 50 << 20;

    Job describeJob(Job job) {
        ActiveJob active = context.state().jobs.findActive(job.getId());
        if (active == null) {
            return job;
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
                    .or(() -> explainIdleJob(active, driver))
                    .ifPresent(described::setWaitingFor);
        }
        return described.build();
    }

    private Optional<String> explainIdleJob(ActiveJob job, JobDriver driver) {
        if (driver.opener.getSlotCount(job.getId()) > 0) {
            return Optional.empty();
        }
        if (driver.throttle.isOverdrawn()) {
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
        estimateDuration(reply, command, plan);
        return AdminReply.newBuilder().setPlan(reply);
    }

    private PlanReply.Builder describeDrain(int shard) {
        ClusterState state = context.state();
        Set<Integer> recipients = new TreeSet<>();
        int chunk = state.map.findNextChunk(shard, 0);
        while (chunk >= 0) {
            recipients.addAll(DrainDriver.getAllowedRecipients(state, chunk, shard));
            chunk = state.map.findNextChunk(shard, state.placementRules.findNextBoundary(chunk));
        }
        recipients.remove(shard);
        return PlanReply.newBuilder()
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

    /** The job lasts as long as its busiest server needs, or as long as the stricter of the two limits allows. */
    private void estimateDuration(PlanReply.Builder reply, Command command, JobPlan plan) {
        CopyRate measured = context.state().getCopyRate();
        boolean isMeasured = measured.getBytesPerSecond() > 0;
        applyRate(
                reply,
                computeMaxServerLoad(reply, command, plan, ShardLoads.CHUNK_COST_BYTES),
                isMeasured ? measured.getBytesPerSecond() : ASSUMED_BYTES_PER_SECOND,
                isMeasured
                        ? "%s for each server, measured over the latest " + Math.max(1, measured.getDurationMs() / 1000)
                                + " s of moves"
                        : "an assumed %s for each server, because no moves have been measured yet");
        applyRate(
                reply,
                computeMaxServerLoad(reply, command, plan, 0),
                context.state().getSettings().getServerBytesPerSecond(),
                "the limit of %s for each server");
        applyRate(reply, reply.getEstimatedBytes(), JobPlanner.getBytesPerSecond(command), "the job's throttle of %s");
    }

    private long computeMaxServerLoad(PlanReply.Builder reply, Command command, JobPlan plan, long moveCostBytes) {
        ServerTraffic traffic = new ServerTraffic(context);
        for (JobPlan.Transfer transfer : plan.transfers()) {
            traffic.addCopy(
                    transfer.donor(),
                    transfer.recipient(),
                    context.estimateByteCount(transfer.donor(), transfer.getChunkCount()) + moveCostBytes);
        }
        if (command.hasDrain()) {
            long load = reply.getEstimatedBytes() + moveCostBytes * reply.getChunkCount();
            for (int recipient : reply.getRecipientsList()) {
                traffic.addCopy(command.getDrain().getShard(), recipient, load / reply.getRecipientsCount());
            }
        }
        return traffic.getMaxLoad();
    }

    /** Lengthens the estimate to what {@code bytesPerSecond} needs. {@code basis} has a placeholder for that rate. */
    private static void applyRate(PlanReply.Builder reply, long byteCount, long bytesPerSecond, String basis) {
        long durationMs =
                bytesPerSecond == 0 ? -1 : (long) Math.ceil(1000.0 * (double) byteCount / (double) bytesPerSecond);
        if (durationMs >= reply.getEstimatedDurationMs()) {
            reply.setEstimatedDurationMs(durationMs)
                    .setEstimateBasis(basis.replace("%s", CapacityCheck.formatBytes(bytesPerSecond) + "/s"));
        }
    }
}
