package io.shardfence.coordinator.move;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.CopyWaitReason;
import io.shardfence.protocol.wire.ServerHeartbeat;
import java.util.Collection;
import java.util.Comparator;
import java.util.Optional;

/** Says what a move, or a set of moves, waits for. Each text completes "waiting for". */
public final class WaitReasons {
    public static final String HOLDS = "the release of every hold";
    public static final String OPERATOR = "the operator to resume it";
    public static final String THROTTLE = "the job's throttle";
    public static final String FREE_SLOT = "a free slot; see max_concurrent_moves";

    private WaitReasons() {}

    public static Optional<String> explainMove(TrackedCopy tracked) {
        if (tracked.stage != MoveStage.COPYING) {
            return Optional.empty();
        }
        if (tracked.catchUpDeferred && tracked.copy.isScanned()) {
            return Optional.of("the job's other copies");
        }
        int donor = tracked.copy.getDonor();
        int recipient = tracked.copy.getRecipient();
        return Optional.ofNullable(
                switch (tracked.waitReason) {
                    case COPY_WAIT_REASON_QUEUED -> "older copies from the server that leads shard " + donor;
                    case COPY_WAIT_REASON_THROTTLED -> THROTTLE;
                    case COPY_WAIT_REASON_RECIPIENT_UNREACHABLE ->
                        "shard " + recipient + ", which shard " + donor + " cannot reach";
                    case COPY_WAIT_REASON_RECIPIENT_MEMBER_ABSENT -> explainAbsentMember(recipient);
                    case COPY_WAIT_REASON_RECIPIENT_DISK_FULL -> "disk space on shard " + recipient;

                    case COPY_WAIT_REASON_BATCHES_FAILING ->
                        "rows that shard " + donor + " repeatedly fails to export, or shard " + recipient + " to fetch";
                    case COPY_WAIT_REASON_DONOR_REPLICAS_DIFFER ->
                        "the repair of shard " + donor
                                + ", whose replicas differ in these rows; see `shardfence scrub status`";
                    case COPY_WAIT_REASON_HOT_ROWS ->
                        "rows of shard " + donor
                                + " that change faster than they are copied; their writes are being slowed";
                    default -> null;
                });
    }

    /** Names the most serious wait. Queueing is no wait of the set, because older copies are being sent meanwhile. */
    public static Optional<String> explainMoves(Collection<TrackedCopy> copies) {
        return copies.stream()
                .filter(tracked -> tracked.stage == MoveStage.COPYING && getSeverity(tracked.waitReason) > 0)
                .max(Comparator.comparingInt(tracked -> getSeverity(tracked.waitReason)))
                .flatMap(WaitReasons::explainMove);
    }

    public static Optional<String> explainShards(LeaderContext context, Collection<Integer> shards) {
        for (int shard : shards) {
            if (context.reports().getLeaderNode(shard) == 0) {
                return Optional.of("shard " + shard + ", which does not report");
            }
            if (context.laggingShards().contains(shard)) {
                return Optional.of("shard " + shard + ", which does not apply its directives");
            }
        }
        return Optional.empty();
    }

    /** Names a server that takes no file of {@code copies} for now. One such replica stops the copies to its shard. */
    public static Optional<String> explainCompaction(LeaderContext context, Collection<TrackedCopy> copies) {
        return copies.stream()
                .filter(tracked -> tracked.stage == MoveStage.COPYING)
                .map(tracked -> tracked.copy.getRecipient())
                .distinct()
                .flatMap(shard -> Topologies.listReplicas(context.state().getTopology(), shard).stream()
                        .filter(server -> awaitsCompaction(context, server, shard))
                        .map(server -> "a compaction on " + context.liveness().getNodeName(server)
                                + ", which has a replica of shard " + shard))
                .findFirst();
    }

    private static boolean awaitsCompaction(LeaderContext context, int server, int shard) {
        ServerHeartbeat heartbeat = context.liveness().findLatestHeartbeat(server);
        return heartbeat != null
                && context.liveness().isAlive(server)
                && heartbeat.getShardsAwaitingCompactionList().contains(shard);
    }

    static String explainAbsentMember(int shard) {
        return "a replica of shard " + shard + " that is absent or being rebuilt";
    }

    static boolean isFault(CopyWaitReason reason) {
        return getSeverity(reason) > getSeverity(CopyWaitReason.COPY_WAIT_REASON_HOT_ROWS);
    }

    private static int getSeverity(CopyWaitReason reason) {
        return switch (reason) {
            case COPY_WAIT_REASON_RECIPIENT_DISK_FULL, COPY_WAIT_REASON_DONOR_REPLICAS_DIFFER -> 4;
            case COPY_WAIT_REASON_RECIPIENT_UNREACHABLE,
                    COPY_WAIT_REASON_RECIPIENT_MEMBER_ABSENT,
                    COPY_WAIT_REASON_BATCHES_FAILING -> 3;
            case COPY_WAIT_REASON_HOT_ROWS -> 2;
            case COPY_WAIT_REASON_THROTTLED -> 1;
            default -> 0;
        };
    }
}
