package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.state.ActiveJob;
import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.coordinator.state.JobPlan;
import io.shardfence.coordinator.state.JobPlanner;
import io.shardfence.coordinator.state.Membership;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.PlanReply;
import java.util.Set;
import java.util.TreeSet;

/** Describes jobs with their live progress, and estimates what a job would move. */
record JobQueries(LeaderContext context, JobDrivers drivers) {
    /** Rough rates for dry runs, for one shard that donates or receives. */
    private static final long ESTIMATED_BYTES_PER_SECOND = 50 << 20;

    private static final long ESTIMATED_MOVES_PER_SECOND = 2_000;

    Job describeJob(Job job) {
        ActiveJob active = context.state().jobs.findActive(job.getId());
        if (active == null) {
            return job;
        }
        JobDriver driver = drivers.getDriver(active);
        Job.Builder described = job.toBuilder().setProgress(driver.getProgress(active));
        if (active.isPaused()) {
            described.setWaitingFor("the operator to resume it");
        } else if (context.state().holds.isHeld()) {
            described.setState(JobState.JOB_STATE_PAUSED).setWaitingFor("the release of every hold");
        } else {
            driver.getRequiredShards(active).stream()
                    .filter(shard -> context.reports().getLeaderNode(shard) == 0)
                    .findFirst()
                    .ifPresent(shard -> described.setWaitingFor("shard " + shard + ", which does not report"));
        }
        return described.build();
    }

    AdminReply.Builder planJob(Command command) {
        JobPlan plan = new JobPlanner(context.state()).planJob(command);
        if (plan.refusal() != null) {
            return AdminReply.newBuilder().setError(plan.refusal());
        }
        PlanReply.Builder reply =
                command.hasDrain() ? describeDrain(command.getDrain().getShard()) : describeReshard(plan);
        int moveCount =
                command.hasDrain() ? reply.getChunkCount() : plan.transfers().size();
        return AdminReply.newBuilder().setPlan(reply.setEstimatedDurationMs(estimateDurationMs(reply, moveCount)));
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

    private long estimateDurationMs(PlanReply.Builder plan, int moveCount) {
        int serverCount = Membership.getMembers(context.state().getTopology(), NodeRole.NODE_ROLE_SERVER)
                .size();
        int streamCount =
                Math.max(1, Math.min(serverCount, Math.min(plan.getDonorsCount(), plan.getRecipientsCount())));
        long limit = context.state().getSettings().getServerBytesPerSecond();
        long streamBytesPerSecond =
                limit == 0 ? ESTIMATED_BYTES_PER_SECOND : Math.min(limit, ESTIMATED_BYTES_PER_SECOND);
        double seconds = (double) plan.getEstimatedBytes() / (streamCount * streamBytesPerSecond)
                + (double) moveCount / ESTIMATED_MOVES_PER_SECOND;
        return (long) Math.ceil(1000 * seconds);
    }
}
