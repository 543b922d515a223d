package io.shardfence.coordinator.leader;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import java.util.stream.IntStream;

/** Adds up the load that copies put on each server: a donor's leader sends it, and each replica of a recipient receives it. */
final class ServerTraffic {
    private final LeaderContext context;
    private final Int2LongLinkedOpenHashMap sentByNode = new Int2LongLinkedOpenHashMap();
    private final Int2LongLinkedOpenHashMap receivedByNode = new Int2LongLinkedOpenHashMap();
    private long maxLoad;

    ServerTraffic(LeaderContext context) {
        this.context = context;
    }

    void addCopy(int donor, int recipient, long load) {
        addSent(donor, load);
        addReceived(recipient, load);
    }

    void addSent(int donor, long load) {
        maxLoad = Math.max(maxLoad, sentByNode.addTo(getLeaderNode(donor), load) + load);
    }

    void addReceived(int recipient, long load) {
        for (int node : context.state().getTopology().getShards(recipient).getReplicasList()) {
            maxLoad = Math.max(maxLoad, receivedByNode.addTo(node, load) + load);
        }
    }

    long getSentLoad(int donor) {
        return sentByNode.get(getLeaderNode(donor));
    }

    /** Returns what the most loaded replica of {@code recipient} receives. */
    long getReceivedLoad(int recipient) {
        long load = 0;
        for (int node : context.state().getTopology().getShards(recipient).getReplicasList()) {
            load = Math.max(load, receivedByNode.get(node));
        }
        return load;
    }

    /** Returns the servers that send or receive. */
    IntStream streamNodes() {
        return IntStream.concat(
                        sentByNode.keySet().intStream(), receivedByNode.keySet().intStream())
                .distinct();
    }

    /** Returns the load of {@code node} in its busier direction. */
    long getNodeLoad(int node) {
        return Math.max(sentByNode.get(node), receivedByNode.get(node));
    }

    /** Returns the load of the busiest server, in its busier direction. */
    long getMaxLoad() {
        return maxLoad;
    }

    private int getLeaderNode(int shard) {
        int leaderNode = context.reports().getLeaderNode(shard);
        return leaderNode != 0
                ? leaderNode
                : context.state().getTopology().getShards(shard).getTargetReplicas(0);
    }
}
