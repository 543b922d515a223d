package io.shardfence.shard.node;

import io.shardfence.protocol.env.InheritedTable;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.raft.Replica;
import io.shardfence.raft.StateMachine;
import io.shardfence.raft.host.RaftHost;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.Arrays;
import java.util.Collection;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the set of shard replicas on this server equal to what the topology assigns to it. */
final class HostedShards implements StateMachine.Factory {
    private static final Logger LOG = LoggerFactory.getLogger(HostedShards.class);

    private final ServerServices server;
    private final Int2ObjectLinkedOpenHashMap<ShardReplica> replicas = new Int2ObjectLinkedOpenHashMap<>();
    private Topology appliedTopology = Topology.getDefaultInstance();
    private long closedDamagedCount;

    HostedShards(ServerServices server) {
        this.server = server;
    }

    @Override
    public StateMachine open(int group, KeyValueStore store, Replica replica) {
        ShardReplica shard = new ShardReplica(
                server,
                group,
                store,
                replica,
                () -> closedDamagedCount += replicas.remove(group).isDamaged() ? 1 : 0);
        replicas.put(group, shard);
        // After a snapshot this instance replaces one that already had its targets.
        server.env().scheduler().defer(() -> setTargetMembers(group));
        return shard;
    }

    @Nullable
    ShardReplica find(int shard) {
        return replicas.get(shard);
    }

    Collection<ShardReplica> getAll() {
        return replicas.values();
    }

    @Override
    public void onDamagedState(int group) {
        closedDamagedCount++;
        LOG.error("shard={} does not open here, because a table file is damaged", group);
    }

    /** Damage outside every replica is in deleted rows, or in a rebuild whose replica will meet it again. */
    void onCorruption(KeyRange range, RaftHost raftHost) {
        if (!raftHost.isStoreDamaged() && Arrays.compareUnsigned(range.start(), RaftHost.getGroupPrefix(0)) < 0) {
            LOG.error("a table file that all replicas share is damaged, so none serves here; `status` has the remedy");
            raftHost.markStoreDamaged();
        }
        replicas.forEach((shard, replica) -> {
            if (raftHost.isStoreDamaged() || RaftHost.getGroupRange(shard).overlaps(range)) {
                replica.markDamaged("a table file is damaged");
            }
        });
    }

    long getDamageCount() {
        return closedDamagedCount
                + replicas.values().stream().filter(ShardReplica::isDamaged).count();
    }

    /** Returns whether {@code topology} assigns this server other shards than it has. */
    boolean isChangedBy(Topology topology) {
        return topology.getShardsList().stream()
                .anyMatch(info -> isAssigned(info) != replicas.containsKey(info.getId()));
    }

    void applyTopology(Topology topology, RaftHost raftHost) {
        if (topology.getVersion() <= appliedTopology.getVersion()) {
            return;
        }
        appliedTopology = topology;
        raftHost.setWitnessCandidates(new WitnessCandidates(topology));
        for (ShardInfo info : topology.getShardsList()) {
            if (!isAssigned(info)) {
                raftHost.removeGroupUnlessAddedAgain(info.getId(), topology.getVersion());
                continue;
            }
            if (info.getStatus() == ShardStatus.SHARD_STATUS_FORMING && !info.getReplacedFounder()) {
                raftHost.bootstrapGroup(info.getId(), info.getReplicasList());
            } else {
                raftHost.joinGroup(info.getId(), info.getReplicasList());
            }
            setTargetMembers(info.getId());
        }
        for (InheritedTable file : server.tableFiles().listInherited()) {
            if (!raftHost.hasGroup(file.group())) {
                server.tableFiles().delete(file.table().getId());
            }
        }
    }

    private void setTargetMembers(int shard) {
        ShardReplica replica = replicas.get(shard);
        if (replica != null && shard < appliedTopology.getShardsCount()) {
            replica.setTargetMembers(appliedTopology.getShards(shard), appliedTopology.getVersion());
        }
    }

    private boolean isAssigned(ShardInfo info) {
        return info.getReplicasList().contains(server.env().nodeId());
    }
}
