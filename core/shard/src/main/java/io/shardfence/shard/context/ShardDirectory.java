package io.shardfence.shard.context;

import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.LegacyPlacement;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.Topology;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The newest topology, and a guess at each shard's leader. */
public final class ShardDirectory {
    private final Map<Integer, Integer> leaders = new LinkedHashMap<>();
    private final Map<Integer, Long> lastCopyReplyTimesMs = new LinkedHashMap<>();
    private Topology topology;
    private List<Integer> coordinators;
    private LegacyPlacement legacyPlacement;

    public ShardDirectory(Topology topology) {
        setTopology(topology);
    }

    public Topology getTopology() {
        return topology;
    }

    public void setTopology(Topology topology) {
        this.topology = topology;
        this.coordinators = Topologies.listCoordinators(topology);
        this.legacyPlacement = Topologies.getLegacyPlacement(topology);
    }

    public LegacyPlacement getLegacyPlacement() {
        return legacyPlacement;
    }

    public List<Integer> getCoordinators() {
        return coordinators;
    }

    public List<Integer> getReplicas(int shard) {
        return shard < topology.getShardsCount() ? topology.getShards(shard).getReplicasList() : List.of();
    }

    /** Returns the nodes that could forward between {@code source} and {@code destination}, with the coordinators last. */
    public List<Integer> listForwarders(int source, int destination) {
        return topology.getNodesList().stream()
                .map(NodeInfo::getId)
                .filter(node -> node != source && node != destination)
                .sorted(Comparator.comparing(coordinators::contains))
                .toList();
    }

    public void recordCopyReply(int node, long nowMs) {
        lastCopyReplyTimesMs.put(node, nowMs);
    }

    public long getLastCopyReplyMs(int node) {
        return lastCopyReplyTimesMs.getOrDefault(node, Long.MIN_VALUE);
    }

    /** Returns 0 if the shard is not in the topology yet. */
    public int guessLeader(int shard) {
        if (shard >= topology.getShardsCount()) {
            return 0;
        }
        return leaders.getOrDefault(shard, Topologies.getPreferredLeader(topology.getShards(shard)));
    }

    /** Records that {@code node} did not act as the leader, and named {@code hintedLeader} instead unless that is 0. */
    public void correctLeader(int shard, int node, int hintedLeader) {
        if (hintedLeader != 0) {
            leaders.put(shard, hintedLeader);
        } else if (node != 0 && guessLeader(shard) == node) {
            List<Integer> replicas = topology.getShards(shard).getReplicasList();
            leaders.put(shard, Topologies.getNextNode(replicas, replicas.indexOf(node), candidate -> true));
        }
    }
}
