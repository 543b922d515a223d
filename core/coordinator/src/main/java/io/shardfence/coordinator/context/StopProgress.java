package io.shardfence.coordinator.context;

import io.shardfence.protocol.wire.AuditRecord;
import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.VolumeSnapshots;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Decides whether a hold makes snapshots safe. A stop waits, in this order, for its drain, for the witness shards, for shards that contradict the map, for the cleanup if
 * it has asked for that, and for the volume markers. The stop's reply passes through the same conditions, and {@code status}, the
 * metrics and the page show only what {@link #describeHold} returns.
 */
public final class StopProgress {
    private static final int MAX_NAMED_SHARD_COUNT = 10;

    private final LeaderContext context;
    private final HoldReceipts receipts;

    /** The stops whose cleanup has ended in this term. Each has a hold. */
    private final Set<String> cleanedStopIds = new LinkedHashSet<>();

    /** By stop id, the monotonic time at which this leader proposed the hold. */
    private final Map<String, Long> proposalTimesMs = new LinkedHashMap<>();

    private final long startMs;

    public StopProgress(LeaderContext context, HoldReceipts receipts) {
        this.receipts = receipts;
        this.context = context;
        startMs = context.getNowMs();
    }

    /** A window with a problem is of no use for a restore, which the start reports, so the stop does not wait for its markers. */
    public static boolean awaitsMarkers(Hold hold) {
        VolumeSnapshots snapshots = hold.getVolumeSnapshots();
        return hold.hasVolumeSnapshots() && !snapshots.getReady() && !snapshots.hasProblem();
    }

    /** Does nothing unless the command {@code id}, which has just been applied, has placed a hold. */
    public void recordProposalTime(String id, long proposalMs) {
        Hold hold = context.state().holds.findHold(id);
        if (hold != null && hold.getSinceUs() == context.state().getTimeUs()) {
            proposalTimesMs.put(id, proposalMs);
        }
    }

    public void markCleaned(String stopId) {
        if (context.state().holds.hasHold(stopId)) {
            cleanedStopIds.add(stopId);
        }
    }

    /** No move begins under a hold, so a cleanup that has ended under any leader need not be repeated. A window opens only after it. */
    public boolean isCleaned(String stopId) {
        Hold hold = context.state().holds.findHold(stopId);
        return cleanedStopIds.contains(stopId)
                || context.state().holds.isFinished(stopId)
                || (hold != null && hold.getVolumeSnapshots().hasWindowId());
    }

    public void onTick() {
        cleanedStopIds.removeIf(stopId -> !context.state().holds.hasHold(stopId));
        proposalTimesMs.keySet().removeIf(stopId -> !context.state().holds.hasHold(stopId));
    }

    /** Returns what the stop of the logged {@code hold} waits for, as a phrase that follows "the stop is". */
    public Optional<String> findWait(Hold hold) {
        Optional<String> ownershipWait = new ShardRanges(context).findOwnershipWait();
        if (!hold.getAcknowledged()) {
            return ownershipWait.or(
                    () -> Optional.of("still draining the committed moves of shards " + listDrainingShards(hold)));
        } else if (!context.getWitnesses().isWitnessed(hold.getSinceUs())) {
            return Optional.of(context.getWitnesses().explainWait(hold.getSinceUs()));
        }
        if (ownershipWait.isPresent()) {
            return ownershipWait;
        } else if (awaitsCleanup(hold)) {
            return Optional.of("waiting for shards to acknowledge their lists, or to pause their replica moves");
        }
        return awaitsMarkers(hold)
                ? Optional.of("waiting for the nodes to write their volume markers")
                : Optional.empty();
    }

    /**
     * Returns the logged {@code hold} as an operator may see it. A stop that the log has as finished stays acknowledged under a new
     * leader. It is safe only once the witness shards have accepted that leader, whose log may otherwise lack the hold's release.
     */
    public Hold describeHold(Hold hold) {
        boolean isRolledBack = context.state().isRolledBack();
        boolean isWitnessed = context.getWitnesses().isWitnessed(hold.getSinceUs());
        boolean isFinished = context.state().holds.isFinished(hold.getStopId()) && !isRolledBack;
        Hold.Builder described = hold.toBuilder()
                .setAgeUs(getAgeUs(hold))
                .setAcknowledged(isFinished
                        || (hold.getAcknowledged()
                                && isWitnessed
                                && !awaitsMarkers(hold)
                                && new ShardRanges(context).findOwnershipWait().isEmpty()))
                .setAwaitsWitnesses(hold.getAcknowledged() && !isWitnessed && !isRolledBack);
        if (isRolledBack) {
            described.setUnsafeReason("the coordinators have lost entries, which may include its release");
        } else if (hold.hasJob()) {
            described.setUnsafeReason("it belongs to a job, which may release it at any moment");
        } else if (isFinished && !isWitnessed) {
            described.setUnsafeReason(
                    "the stop has succeeded, but most witness shards have yet to confirm it to the new leader");
        } else {
            findWait(hold).ifPresent(wait -> described.setUnsafeReason("the stop is " + wait));
        }
        return described.build();
    }

    /** The age is rounded up, so that a start which follows its stop within a millisecond finds the hold older than itself. */
    private long getAgeUs(Hold hold) {
        Long proposalMs = proposalTimesMs.get(hold.getStopId());
        if (proposalMs != null) {
            return 1_000 * (context.getNowMs() - proposalMs + 1);
        }
        // An operator's hold is then from an earlier term. The cluster time is no lower bound, because it can jump
        // ahead.
        long nowMs = context.getNowMs();
        long minAgeMs = Math.max(receipts.getMinAgeMs(hold.getStopId(), nowMs), hold.hasJob() ? 0 : nowMs - startMs);
        return 1_000 * Math.max(minAgeMs, context.state().holds.getLoggedAgeMs(hold.getStopId()));
    }

    private boolean awaitsCleanup(Hold hold) {
        if (isCleaned(hold.getStopId())) {
            return false;
        }
        AuditRecord record = context.state().findCommand(hold.getStopId());
        return hold.hasVolumeSnapshots()
                || (record != null && record.getCommand().getStop().getWaitCleanup());
    }

    private List<Integer> listDrainingShards(Hold hold) {
        return context.state().holds.getBlockers(hold.getStopId()).stream()
                .flatMap(blocker -> blocker.getShardsList().stream())
                .distinct()
                .sorted()
                .limit(MAX_NAMED_SHARD_COUNT)
                .toList();
    }
}
