package io.shardfence.shard;

import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.env.TableFiles;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.raft.RaftHost;
import io.shardfence.raft.Replica;
import io.shardfence.raft.StateMachine;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Keeps the set of shard replicas on this server equal to what the topology assigns to it. */
final class HostedShards implements StateMachine.Factory {
    private final ServerContext server;
    private final Int2ObjectLinkedOpenHashMap<ShardReplica> replicas = new Int2ObjectLinkedOpenHashMap<>();
    private Topology appliedTopology = Topology.getDefaultInstance();

    HostedShards(ServerContext server) {
        this.server = server;
    }

    @Override
    public StateMachine open(int group, KeyValueStore store, Replica replica) {
        ShardReplica shard = new ShardReplica(server, group, store, replica, () -> replicas.remove(group));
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
        for (ShardInfo info : topology.getShardsList()) {
            if (!isAssigned(info)) {
                raftHost.removeGroup(info.getId());
                continue;
            }
            if (info.getStatus() == ShardStatus.SHARD_STATUS_FORMING) {
                raftHost.bootstrapGroup(info.getId(), info.getReplicasList());
            } else {
                raftHost.joinGroup(info.getId(), info.getReplicasList());
            }
            setTargetMembers(info.getId());
        }
        for (TableFiles.LabelledTable file : server.tableFiles().list()) {
            if (!raftHost.hasGroup(file.label().group())) {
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
