package io.shardfence.routing;

import io.shardfence.protocol.Topologies;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import java.util.List;
import java.util.Set;

/** The presumed leader of each shard. */
final class LeaderCache {
    static final int NO_NODE = 0;

    private final TopologyCache topology;
    private final PeerHealth health;
    private final Int2IntLinkedOpenHashMap leaders = new Int2IntLinkedOpenHashMap();

    LeaderCache(TopologyCache topology, PeerHealth health) {
        this.topology = topology;
        this.health = health;
    }

    /** Returns the node to send to, or {@link #NO_NODE} while the topology names no replica of {@code shard}. */
    int getLeader(int shard) {
        if (!topology.hasShard(shard) || topology.getTopology().getShards(shard).getReplicasCount() == 0) {
            topology.requestRefresh();
            return NO_NODE;
        }
        int leader = leaders.get(shard);
        if (leader == NO_NODE || !topology.hasNode(leader)) {
            leader = Topologies.getPreferredLeader(topology.getTopology().getShards(shard));
            leaders.put(shard, leader);
        }
        if (health.isSuspected(leader)) {
            leader = getNextReplica(shard, leader);
            leaders.put(shard, leader);
        }
        return leader;
    }

    /** Records that {@code node} did not serve {@code shard}, and named {@code leaderHint} or {@link #NO_NODE}. */
    void onRefusal(int shard, int node, int leaderHint) {
        if (leaderHint != NO_NODE && topology.hasNode(leaderHint)) {
            // Followers name a dead leader until they have elected the next, so keep asking them.
            if (!health.isSuspected(leaderHint)) {
                leaders.put(shard, leaderHint);
                return;
            }
        } else {
            topology.requestRefresh();
        }
        if (leaders.get(shard) == node && topology.hasShard(shard)) {
            leaders.put(shard, getNextReplica(shard, node));
        }
    }

    /**
     * Records that {@code node} does not know the client's password, and returns whether another replica may. {@code refusingNodes}
     * collects such nodes for one request.
     */
    boolean onLoginRefusal(int shard, int node, Set<Integer> refusingNodes) {
        refusingNodes.add(node);
        onRefusal(shard, node, NO_NODE);
        return topology.hasShard(shard)
                && topology.getTopology().getShards(shard).getReplicasList().stream()
                        .anyMatch(replica -> !refusingNodes.contains(replica) && !health.isSuspected(replica));
    }

    void clearLeaders() {
        leaders.clear();
    }

    void setLeader(int shard, int node) {
        leaders.put(shard, node);
    }

    List<Integer> listReplicas(int shard) {
        return Topologies.listReplicas(topology.getTopology(), shard);
    }

    /** Returns the first replica after {@code node} that is not suspected, or the very next if all are. */
    private int getNextReplica(int shard, int node) {
        List<Integer> replicas = topology.getTopology().getShards(shard).getReplicasList();
        return Topologies.getNextNode(replicas, replicas.indexOf(node), candidate -> !health.isSuspected(candidate));
    }
}
