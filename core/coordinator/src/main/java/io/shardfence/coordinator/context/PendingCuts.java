package io.shardfence.coordinator.context;

import com.google.protobuf.ByteString;
import io.shardfence.coordinator.state.ActiveJob;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.CutId;
import io.shardfence.protocol.wire.RepositoryJobRecord;
import io.shardfence.protocol.wire.ServerHeartbeat;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * The cuts that backups have yet to upload. A replica may fail to save its cut, a new replica has none, and an upload needs a second
 * replica that confirms it. A backup that loses the cut of one shard discards the uploads of all. See journal/bugs/aging-1.md.
 */
public final class PendingCuts {
    public static final int REQUIRED_REPLICA_COUNT = 2;

    private PendingCuts() {}

    /**
     * Returns a backup that may still be able to upload {@code shard}, but might not if {@code servers} restarted or gave up their replicas
     * of it. A silent server may have stalled or crashed, so its cut is protected, but does not replace that of another server.
     */
    public static Optional<ActiveJob> findDependentJob(LeaderContext context, int shard, Collection<Integer> servers) {
        List<Integer> replicas = Topologies.listReplicas(context.state().getTopology(), shard);
        if (Collections.disjoint(replicas, servers)) {
            return Optional.empty();
        }
        int requiredCount = getRequiredCount(context, shard);
        // The outgoing replica of a move in progress is about to lose its cut.
        List<Integer> targets = context.state().getTopology().getShards(shard).getTargetReplicasList();
        return context.state().jobs.listRepositoryJobs().stream()
                .filter(job -> findPendingCut(job.getRepositoryJob(), shard)
                        .map(cut -> replicas.stream()
                                .filter(server -> mayHaveCut(context, server, cut))
                                .toList())
                        .filter(holders -> holders.size() >= requiredCount
                                && !Collections.disjoint(holders, servers)
                                && holders.stream()
                                                .filter(holder -> targets.contains(holder) && !servers.contains(holder))
                                                .filter(context.liveness()::isReachable)
                                                .count()
                                        < requiredCount)
                        .isPresent())
                .findFirst();
    }

    /** Returns how many replicas of {@code shard} must have a cut for its upload. */
    public static int getRequiredCount(LeaderContext context, int shard) {
        return Math.min(
                REQUIRED_REPLICA_COUNT,
                context.state().getTopology().getShards(shard).getTargetReplicasCount());
    }

    /** Returns true until a heartbeat of {@code server} lacks {@code cut}, or its replicas are to be rebuilt. */
    public static boolean mayHaveCut(LeaderContext context, int server, CutId cut) {
        ServerHeartbeat heartbeat = context.liveness().findLatestHeartbeat(server);
        return (heartbeat == null || heartbeat.getPinnedCutsList().contains(cut))
                && !ServerStates.isLost(context, server);
    }

    private static Optional<CutId> findPendingCut(RepositoryJobRecord job, int shard) {
        ByteString indexes = job.getState().getBackup().getCutIndexes();
        if (shard >= indexes.size() / Long.BYTES
                || BitSet.valueOf(job.getFinishedItems().asReadOnlyByteBuffer()).get(shard)) {
            return Optional.empty();
        }
        return Optional.of(CutId.newBuilder()
                .setShard(shard)
                .setIndex(indexes.asReadOnlyByteBuffer().asLongBuffer().get(shard))
                .build());
    }
}
