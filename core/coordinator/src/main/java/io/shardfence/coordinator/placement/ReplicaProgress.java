package io.shardfence.coordinator.placement;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.ServerStates;
import io.shardfence.coordinator.move.ProgressMeter;
import io.shardfence.coordinator.move.ShardLoads;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.MemberHealth;
import io.shardfence.protocol.wire.ReplicaState;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.StatusReply;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.List;
import java.util.stream.Stream;

/** Measures the rows that repairs, removals and optional replica moves have yet to copy. */
public final class ReplicaProgress {
    private static final long SAMPLE_INTERVAL_MS = 500;

    private final LeaderContext context;
    private final ReplicaRepair repair;
    private final ProgressMeter meter;

    /** By the pair of shard and server. A replica that applies its log after its snapshot reports no bytes, and keeps its entry. */
    private Long2LongMap copiedBytesByReplica = new Long2LongLinkedOpenHashMap();

    private long nextSampleMs = Long.MIN_VALUE;

    public ReplicaProgress(LeaderContext context, ReplicaRepair repair) {
        this.context = context;
        this.repair = repair;
        meter = new ProgressMeter(context);
    }

    /** Returns the part of the shard's {@code rowBytes} that a new member has. */
    static long getCopiedBytes(MemberHealth member, long rowBytes) {
        if (member.getVoter() || member.getState() == ReplicaState.REPLICA_STATE_USABLE) {
            return rowBytes;
        }
        double fraction = (double) member.getRebuild().getReceivedByteCount()
                / (double) Math.max(1, Math.max(rowBytes, member.getRebuild().getTotalByteCount()));
        return (long) (Math.min(1, fraction) * (double) rowBytes);
    }

    public void onTick() {
        if (context.getNowMs() < nextSampleMs) {
            return;
        }
        nextSampleMs = context.getNowMs() + SAMPLE_INTERVAL_MS;
        Long2LongMap previous = copiedBytesByReplica;
        copiedBytesByReplica = new Long2LongLinkedOpenHashMap();
        long addedBytes = 0;
        for (ShardInfo shard : listRunningChanges().toList()) {
            for (MemberHealth member : context.listNewMembers(shard).toList()) {
                long key = ShardLoads.getPairKey(shard.getId(), member.getNode());
                long reportedBytes = getCopiedBytes(member, getRowBytes(shard));
                long previousBytes = previous.getOrDefault(key, reportedBytes);
                addedBytes += Math.max(0, reportedBytes - previousBytes);
                copiedBytesByReplica.put(
                        key, member.hasRebuild() ? reportedBytes : Math.max(previousBytes, reportedBytes));
            }
        }
        meter.recordProgress(addedBytes, 0);
        if (copiedBytesByReplica.isEmpty()) {
            meter.restart();
        }
    }

    public void describeProgress(StatusReply.Builder status) {
        ServerStates servers =
                ServerStates.classifyServers(context, context.state().getTopology());
        long remainingBytes = context.state().getTopology().getShardsList().stream()
                .filter(shard -> Topologies.isChangingReplicas(shard)
                        || repair.getDeferredTargets().containsKey(shard.getId())
                        || servers.needsAnyReplacement(shard.getTargetReplicasList()))
                .mapToLong(shard -> getRemainingBytes(shard, servers))
                .sum();
        if (remainingBytes > 0) {
            status.setReplicaForecast(meter.createForecast(remainingBytes, 0));
            RebuildText.describeFirstRebuild(context, listRunningChanges()).ifPresent(status::setReplicaWaitingFor);
        }
    }

    private long getRemainingBytes(ShardInfo shard, ServerStates servers) {
        List<Integer> targets = shard.getTargetReplicasList();
        // A hold bars every move that is no repair, and that includes the deferred ones.
        boolean isHeld = context.state().holds.isHeld();
        if (isHeld && shard.getChangePaused()) {
            return 0;
        }
        long unstartedCount = (isHeld ? targets : repair.getDeferredTargets().getOrDefault(shard.getId(), targets))
                .stream()
                        .filter(server -> servers.needsReplacement(server) || !targets.contains(server))
                        .count();
        long rowBytes = getRowBytes(shard);
        return unstartedCount * rowBytes
                + context.listNewMembers(shard)
                        .mapToLong(member -> Math.max(
                                0,
                                rowBytes
                                        - Math.max(
                                                getCopiedBytes(member, rowBytes),
                                                copiedBytesByReplica.get(
                                                        ShardLoads.getPairKey(shard.getId(), member.getNode())))))
                        .sum();
    }

    private Stream<ShardInfo> listRunningChanges() {
        return context.state().membership.getTransitionalShards().stream()
                .filter(shard -> Topologies.isChangingReplicas(shard) && !shard.getChangePaused());
    }

    private long getRowBytes(ShardInfo shard) {
        return context.reports().getReport(shard.getId()).getByteCount();
    }
}
