package io.shardfence.coordinator.repository;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.PendingCuts;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.BackupQuery;
import io.shardfence.protocol.wire.CutAction;
import io.shardfence.protocol.wire.CutId;
import io.shardfence.protocol.wire.ResultCode;
import java.nio.LongBuffer;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * Finds a shard that has lost its cut while its upload is still queued. A new cut discards the uploads of all shards, so every upload
 * between the loss and that shard's turn would be wasted. See journal/bugs/aging-1.md.
 */
final class LostCutDetector {
    /** Heartbeats that were sent before the cut lack it. */
    private static final long START_DELAY_MS = 2_000;

    private static final long INTERVAL_MS = 250;
    /** Bounds the time of one turn, because each shard takes a search in the heartbeats of its servers. */
    private static final int MAX_SHARDS_PER_TURN = 64;

    private final CallScope scope;
    private final LeaderContext context;
    private final String backupId;
    private final LongBuffer cutIndexes;
    private final IntPredicate isQueued;
    private final IntConsumer onCutLost;
    private int nextShard;

    LostCutDetector(
            CallScope scope, String backupId, LongBuffer cutIndexes, IntPredicate isQueued, IntConsumer onCutLost) {
        this.scope = scope;
        context = scope.getContext();
        this.backupId = backupId;
        this.cutIndexes = cutIndexes;
        this.isQueued = isQueued;
        this.onCutLost = onCutLost;
    }

    /** The heartbeats of release 0.7.0 list no cuts. */
    void start() {
        if (Topologies.getClusterVersion(context.state().getTopology()) >= VersionRange.VERSION_9) {
            // Short leaderships must not all check the same shards.
            nextShard = Math.floorMod(context.leadershipId(), cutIndexes.limit());
            scope.scheduleAction(START_DELAY_MS, this::checkNextShards);
        }
    }

    private void checkNextShards() {
        for (int count = Math.min(MAX_SHARDS_PER_TURN, cutIndexes.limit()); count > 0; count--) {
            if (isQueued.test(nextShard)) {
                checkShard(nextShard);
            }
            nextShard = (nextShard + 1) % cutIndexes.limit();
        }
        scope.scheduleAction(INTERVAL_MS, this::checkNextShards);
    }

    /** A heartbeat also lacks a cut that its replica has yet to apply, so only the replica's own answer proves a loss. */
    private void checkShard(int shard) {
        CutId cut = CutId.newBuilder()
                .setShard(shard)
                .setIndex(cutIndexes.get(shard))
                .build();
        List<Integer> replicas = scope.listReplicas(shard);
        List<Integer> suspects = replicas.stream()
                .filter(server -> !PendingCuts.mayHaveCut(context, server, cut))
                .toList();
        int spareCount = replicas.size() - PendingCuts.getRequiredCount(context, shard);
        if (suspects.size() <= spareCount) {
            return;
        }
        BackupQuery.Builder query = BackupQuery.newBuilder()
                .setBackupId(backupId)
                .setCutIndex(cut.getIndex())
                .setAction(CutAction.CUT_ACTION_OPEN_SNAPSHOT);
        int[] lossCount = {0};
        for (int server : suspects) {
            scope.sendCall(server, CallScope.createCall(shard, query), RemoteWork.CALL_TIMEOUT_MS, reply -> {
                if (reply != null
                        && reply.getCode() == ResultCode.RESULT_CODE_SNAPSHOT_EXPIRED
                        && ++lossCount[0] > spareCount
                        && isQueued.test(shard)) {
                    onCutLost.accept(shard);
                }
            });
        }
    }
}
