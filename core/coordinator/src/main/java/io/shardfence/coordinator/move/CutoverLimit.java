package io.shardfence.coordinator.move;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.Proposer;
import io.shardfence.coordinator.state.CommandActions;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CoordinatorAction;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Aborts a reshard whose cutover keeps timing out without a fault. Each attempt freezes all copies again, so it needs as long as the
 * last one, and blocks the range's users meanwhile. See journal/bugs/cutover-timeout.md.
 */
record CutoverLimit(LeaderContext context, Proposer proposer) {
    /** These take about three minutes, so a brief overload does not discard the job's copies. */
    private static final int MAX_TIMEOUT_COUNT = 10;

    private static final int MAX_NAMED_SHARD_COUNT = 10;

    /** Must run before the moves of {@code job}, which this leader has kept frozen for {@code timeoutMs}, are aborted. */
    void onTimeout(JobDriver job, long timeoutMs) {
        if (hasFault(job.copies) || new JobBackoffs(context).recordUnexplainedTimeout(job.id) < MAX_TIMEOUT_COUNT) {
            return;
        }
        Command.Builder abort = Command.newBuilder()
                .setId("cutover-" + Long.toHexString(context.env().random().nextLong()))
                .setCaller("the coordinator, after " + MAX_TIMEOUT_COUNT + " timeouts of the cutover");
        abort.getAbortBuilder().setJob(job.id);
        CoordinatorAction.Builder action = CommandActions.createAction(abort.build()).toBuilder();
        if (Topologies.getClusterVersion(context.state().getTopology()) >= VersionRange.VERSION_9) {
            action.setJobFailure(Outcomes.createRejected(describeCause(job.copies, timeoutMs)));
        }
        proposer.submitAction(action);
    }

    /** A job waits for the end of a fault, however long that takes. */
    private boolean hasFault(Collection<TrackedCopy> copies) {
        return !context.isLeadershipWitnessed()
                || copies.stream()
                        .anyMatch(tracked -> WaitReasons.isFault(tracked.waitReason)
                                || context.reports().getLeaderNode(tracked.copy.getDonor()) == 0
                                || context.reports().getLeaderNode(tracked.copy.getRecipient()) == 0);
    }

    private static String describeCause(Collection<TrackedCopy> copies, long timeoutMs) {
        List<TrackedCopy> unprepared = copies.stream()
                .filter(tracked -> tracked.donor.receipt == null || tracked.recipient.receipt == null)
                .toList();
        int[] lateShards = unprepared.stream()
                .mapToInt(tracked ->
                        tracked.donor.receipt == null ? tracked.copy.getDonor() : tracked.copy.getRecipient())
                .distinct()
                .sorted()
                .toArray();
        return "its cutover took over " + timeoutMs / 1_000 + " s in " + MAX_TIMEOUT_COUNT
                + " attempts. In the last one, "
                + unprepared.size() + " of " + copies.size() + " copies still waited for the shards "
                + IntStream.of(lateShards)
                        .limit(MAX_NAMED_SHARD_COUNT)
                        .mapToObj(String::valueOf)
                        .collect(Collectors.joining(", "))
                + (lateShards.length > MAX_NAMED_SHARD_COUNT ? " and others" : "")
                + ". The map is unchanged. Reshard smaller ranges, or lower the load on those shards";
    }
}
