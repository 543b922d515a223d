package io.shardfence.coordinator.context;

import com.google.protobuf.ByteString;
import io.shardfence.coordinator.state.ActiveJob;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.CutId;
import io.shardfence.protocol.wire.RepositoryJobRecord;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * The cuts that backups have yet to upload. A replica keeps its cut only in memory, a new replica has none, and an upload needs a second
 * replica that confirms it. A backup that loses the cut of one shard discards the uploads of all. See journal/bugs/aging-1.md.
 */
public final class PendingCuts {
    private static final int REQUIRED_REPLICA_COUNT = 2;

    private PendingCuts() {}

    /** Returns a backup that can still upload {@code shard}, but could not if {@code servers} restarted or gave up their replicas of it. */
    public static Optional<ActiveJob> findDependentJob(LeaderContext context, int shard, Collection<Integer> servers) {
        List<Integer> replicas = Topologies.listReplicas(context.state().getTopology(), shard);
        if (Collections.disjoint(replicas, servers)) {
            return Optional.empty();
        }
        int requiredCount = Math.min(
                REQUIRED_REPLICA_COUNT,
                context.state().getTopology().getShards(shard).getTargetReplicasCount());
        return context.state().jobs.listRepositoryJobs().stream()
                .filter(job -> findPendingCut(job.getRepositoryJob(), shard)
                        .map(cut -> listHolders(context, cut, replicas))
                        .filter(holders -> holders.size() >= requiredCount
                                && holders.stream()
                                                .filter(holder -> !servers.contains(holder))
                                                .count()
                                        < requiredCount)
                        .isPresent())
                .findFirst();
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

    private static List<Integer> listHolders(LeaderContext context, CutId cut, List<Integer> replicas) {
        return replicas.stream()
                .filter(server -> context.liveness()
                        .getRecentHeartbeat(server)
                        .getPinnedCutsList()
                        .contains(cut))
                .toList();
    }
}
