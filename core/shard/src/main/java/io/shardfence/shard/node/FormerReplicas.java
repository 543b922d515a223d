package io.shardfence.shard.node;

import io.shardfence.protocol.Protos;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.FormerReplicaList;
import io.shardfence.protocol.wire.ScrubMessage;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.raft.host.RaftHost;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The voters that this server has lost without a comparison with their successors, as it does while it is down. A successor's source
 * may lack a row, so their rows stay among the discarded stores until the shard's leader gives its verdict. See journal/bugs/known-9.md.
 */
final class FormerReplicas {
    private static final Logger LOG = LoggerFactory.getLogger(FormerReplicas.class);
    private static final byte[] STORE_KEY = {'f'};
    private static final long REQUEST_INTERVAL_MS = 1_000;

    private final ServerServices server;
    private final HostedShards shards;
    private final RaftHost raftHost;
    /** See {@link FormerReplicaList}. */
    private final Map<Integer, Long> stepCountsByShard = new TreeMap<>();

    /** A verdict cannot take effect before the rows are among the discarded stores. */
    private int pendingRetentionCount;

    private long nextRequestTimeMs = Long.MIN_VALUE;

    FormerReplicas(ServerServices server, HostedShards shards, RaftHost raftHost) {
        this.server = server;
        this.shards = shards;
        this.raftHost = raftHost;
    }

    /** Must precede the start of the Raft host. */
    void load() {
        byte[] stored = raftHost.getNodeStore().get(STORE_KEY);
        if (stored != null) {
            stepCountsByShard.putAll(
                    Protos.parse(FormerReplicaList.parser(), stored).getSingleOriginStepCountsMap());
        }
        raftHost.setDiscardedStoresPinned(!stepCountsByShard.isEmpty());
    }

    /** Must precede the write of {@code topology} to the store, because a restart with it deletes those replicas at once. */
    void retainUncomparedRows(Topology topology) {
        if (server.env().version().getReport().getActiveVersion() < VersionRange.VERSION_9) {
            return;
        }
        for (ShardReplica replica : shards.getAll()) {
            int shard = replica.getState().getShard();
            List<Integer> successors = listReplicas(topology, shard);
            int self = server.env().nodeId();
            if (!successors.contains(self)
                    && listReplicas(server.directory().getTopology(), shard).contains(self)
                    && !replica.isComparedWith(successors)
                    && raftHost.canRetainRows(shard)) {
                LOG.info(
                        "shard={} has replaced this replica without a comparison, so its rows stay in discarded/ until one",
                        shard);
                stepCountsByShard.putIfAbsent(
                        shard, replica.getState().getScrub().getSingleOriginStepCount());
                save();
                pendingRetentionCount++;
                raftHost.retainRows(shard, () -> pendingRetentionCount--);
            }
        }
    }

    void onTick(long nowMs) {
        if (stepCountsByShard.isEmpty() || nowMs < nextRequestTimeMs) {
            return;
        }
        nextRequestTimeMs = nowMs + REQUEST_INTERVAL_MS;
        List.copyOf(stepCountsByShard.keySet()).forEach(this::requestVerdict);
    }

    void onVerdict(ScrubMessage verdict) {
        Long stepCount = stepCountsByShard.get(verdict.getShard());
        if (stepCount != null) {
            releaseRows(verdict.getShard(), stepCount != verdict.getSingleOriginStepCount());
        }
    }

    private void releaseRows(int shard, boolean mayBeLastCopy) {
        if (pendingRetentionCount > 0) {
            return;
        } else if (mayBeLastCopy) {
            raftHost.archiveDiscardedStores();
        }
        stepCountsByShard.remove(shard);
        save();
    }

    private void requestVerdict(int shard) {
        ScrubMessage.Builder request = ScrubMessage.newBuilder().setShard(shard);
        List<Integer> replicas = listReplicas(server.directory().getTopology(), shard);
        ShardReplica ownReplica = shards.find(shard);
        if (replicas.size() < 2) {
            // No comparison will follow. A shard without replicas has moved its rows away, and two replicas confirm
            // each move.
            releaseRows(shard, !replicas.isEmpty());
            return;
        } else if (ownReplica != null) {
            ownReplica.findComparisonVerdict().ifPresent(this::onVerdict);
        }
        replicas.stream()
                .filter(node -> node != server.env().nodeId())
                .forEach(node ->
                        server.send(node, Lane.DATA, Envelope.newBuilder().setScrub(request.setRequestsVerdict(true))));
    }

    private void save() {
        raftHost.getNodeStore()
                .put(
                        STORE_KEY,
                        FormerReplicaList.newBuilder()
                                .putAllSingleOriginStepCounts(stepCountsByShard)
                                .build()
                                .toByteArray());
        raftHost.setDiscardedStoresPinned(!stepCountsByShard.isEmpty());
    }

    private static List<Integer> listReplicas(Topology topology, int shard) {
        return shard < topology.getShardsCount() ? topology.getShards(shard).getReplicasList() : List.of();
    }
}
