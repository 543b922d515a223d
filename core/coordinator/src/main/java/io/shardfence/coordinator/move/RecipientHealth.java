package io.shardfence.coordinator.move;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.ServerStates;
import io.shardfence.protocol.Groups;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.wire.GroupHealth;
import io.shardfence.protocol.wire.ShardInfo;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Finds the shards that should receive no table files now, because a member that will return would miss them and be rebuilt. */
public final class RecipientHealth {
    private static final long UPDATE_INTERVAL_MS = 250;

    private final LeaderContext context;
    private final IntSortedSet avoidedShards = new IntRBTreeSet();
    private long updateTimeMs = Long.MIN_VALUE;

    RecipientHealth(LeaderContext context) {
        this.context = context;
    }

    public boolean isAvoided(int shard) {
        return getAvoidedShards().contains(shard);
    }

    public Optional<String> explainWait() {
        return getAvoidedShards()
                .intStream()
                .mapToObj(WaitReasons::explainAbsentMember)
                .findFirst();
    }

    private IntSortedSet getAvoidedShards() {
        if (context.getNowMs() >= updateTimeMs) {
            updateTimeMs = context.getNowMs() + UPDATE_INTERVAL_MS;
            avoidedShards.clear();
            List<ShardInfo> shards = context.state().getTopology().getShardsList();
            if (shards.stream().anyMatch(this::sendsTables)) {
                Set<Integer> lostServers = ServerStates.classifyServers(
                                context, context.state().getTopology())
                        .lost();
                shards.stream()
                        .filter(shard -> awaitsMember(shard, lostServers))
                        .forEach(shard -> avoidedShards.add(shard.getId()));
            }
        }
        return avoidedShards;
    }

    private boolean sendsTables(ShardInfo shard) {
        boolean hasRateLimit = context.state().getSettings().getServerBytesPerSecond() > 0;
        return context.reports().getMaxChunkBytes(shard.getId())
                >= (hasRateLimit ? Limits.MIN_RATE_LIMITED_TABLE_COPY_BYTES : Limits.MIN_TABLE_COPY_BYTES);
    }

    /** A lost server is given up, whether or not another can replace it. */
    private boolean awaitsMember(ShardInfo shard, Set<Integer> lostServers) {
        GroupHealth health = context.liveness().findGroupHealth(shard.getId());
        return shard.getReplicasList().stream()
                        .anyMatch(node -> !context.liveness().isReachable(node) && !lostServers.contains(node))
                || (health != null && health.getMembersList().stream().anyMatch(Groups::isRebuildAdvancing));
    }
}
