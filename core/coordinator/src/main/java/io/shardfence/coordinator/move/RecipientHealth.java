package io.shardfence.coordinator.move;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.ServerStates;
import io.shardfence.protocol.Groups;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.wire.GroupHealth;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.Topology;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** Finds the shards that should receive no table files now, because a member that will return would miss them and be rebuilt, and those that have just let a freeze time out. */
public final class RecipientHealth {
    private static final long UPDATE_INTERVAL_MS = 250;
    /** Three times the timeout of a freeze, so a recipient that never prepares blocks chunks for at most a quarter of the time. */
    static final long STALL_BACKOFF_MS = 15_000;
    /** With the shard, which is also the record's number. */
    private static final String BACKOFF_RECORD_PREFIX = "stalled-freeze-";

    private final LeaderContext context;
    private final IntSortedSet avoidedShards = new IntRBTreeSet();
    private long updateTimeMs = Long.MIN_VALUE;

    RecipientHealth(LeaderContext context) {
        this.context = context;
    }

    public boolean isAvoided(int shard) {
        return getAvoidedShards().contains(shard);
    }

    /** Records that a donor's chunks were frozen until the timeout, because {@code recipient} did not prepare. */
    void recordStalledFreeze(int recipient) {
        context.timers().putExpiringRecord(BACKOFF_RECORD_PREFIX + recipient, recipient, STALL_BACKOFF_MS);
    }

    /** Returns whether a new move should go to another shard. Unlike {@link #isAvoided}, a stalled freeze does not affect open moves. */
    public boolean isUnfitRecipient(int shard) {
        return isAvoided(shard) || isBackingOff(shard) || isStalled(shard);
    }

    /** Returns whether the servers that report a stall, such as a hung disk, leave {@code shard} no quorum. While idle, it reports as usual. */
    boolean isStalled(int shard) {
        List<Integer> replicas = context.state().getTopology().getShards(shard).getReplicasList();
        int otherCount = 0;
        for (int server : replicas) {
            otherCount +=
                    context.liveness().isAlive(server) && !context.liveness().isWorking(server) ? 0 : 1;
        }
        return otherCount < Groups.getQuorumSize(replicas.size());
    }

    private boolean isBackingOff(int shard) {
        return context.timers().findRecord(BACKOFF_RECORD_PREFIX, shard).isPresent();
    }

    public Optional<String> explainWait() {
        return getAvoidedShards()
                .intStream()
                .mapToObj(WaitReasons::explainAbsentMember)
                .findFirst()
                .or(() -> context.timers().listRecords().stream()
                        .filter(record -> record.getId().startsWith(BACKOFF_RECORD_PREFIX))
                        .map(record ->
                                "the next attempt with shard " + record.getNumber() + ", whose last cutover timed out")
                        .findFirst());
    }

    private IntSortedSet getAvoidedShards() {
        if (context.getNowMs() >= updateTimeMs) {
            updateTimeMs = context.getNowMs() + UPDATE_INTERVAL_MS;
            avoidedShards.clear();
            Topology topology = context.state().getTopology();
            addShardsOfAbsentServers(topology);
            context.liveness().listDegradedShards(topology).stream()
                    .filter(this::isRebuilding)
                    .forEach(shard -> avoidedShards.add(shard.getId()));
            // This test comes last, because it visits the report of every shard, also in a healthy cluster.
            if (!avoidedShards.isEmpty() && topology.getShardsList().stream().noneMatch(this::sendsTables)) {
                avoidedShards.clear();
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
    private void addShardsOfAbsentServers(Topology topology) {
        IntSet absentServers = new IntLinkedOpenHashSet();
        for (NodeInfo node : topology.getNodesList()) {
            if (node.getRole() == NodeRole.NODE_ROLE_SERVER
                    && !context.liveness().isReachable(node.getId())
                    && !ServerStates.isLost(context, node.getId())) {
                absentServers.add(node.getId());
            }
        }
        for (int id = 0; id < topology.getShardsCount() && !absentServers.isEmpty(); id++) {
            if (!Collections.disjoint(absentServers, topology.getShards(id).getReplicasList())) {
                avoidedShards.add(id);
            }
        }
    }

    private boolean isRebuilding(ShardInfo shard) {
        GroupHealth health = context.liveness().findGroupHealth(shard.getId());
        return health != null && health.getMembersList().stream().anyMatch(Groups::isRebuildAdvancing);
    }
}
