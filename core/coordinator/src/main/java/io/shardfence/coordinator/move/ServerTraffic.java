package io.shardfence.coordinator.move;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.protocol.wire.CopyBottleneck;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import java.util.stream.IntStream;

/** Adds up the load that copies put on each server: a donor's leader sends it, and each replica of a recipient receives it. */
public final class ServerTraffic {
    private final LeaderContext context;
    private final Int2LongLinkedOpenHashMap sentByNode = new Int2LongLinkedOpenHashMap();
    private final Int2LongLinkedOpenHashMap receivedByNode = new Int2LongLinkedOpenHashMap();
    private long maxSentLoad;
    private long maxReceivedLoad;
    private long totalLoad;

    public ServerTraffic(LeaderContext context) {
        this.context = context;
    }

    public void addCopy(int donor, int recipient, long load) {
        addSent(donor, load);
        addReceived(recipient, load);
    }

    public void addSent(int donor, long load) {
        totalLoad += load;
        maxSentLoad = Math.max(maxSentLoad, sentByNode.addTo(getLeaderNode(donor), load) + load);
    }

    public void addReceived(int recipient, long load) {
        for (int node : context.state().getTopology().getShards(recipient).getReplicasList()) {
            maxReceivedLoad = Math.max(maxReceivedLoad, receivedByNode.addTo(node, load) + load);
        }
    }

    public long getSentLoad(int donor) {
        return sentByNode.get(getLeaderNode(donor));
    }

    /** Returns what the most loaded replica of {@code recipient} receives. */
    public long getReceivedLoad(int recipient) {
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
    public long getMaxLoad() {
        return Math.max(maxSentLoad, maxReceivedLoad);
    }

    /** The loads must include the fixed cost of {@code moveCount} moves. */
    public CopyBottleneck findBottleneck(long moveCount) {
        if (2 * moveCount * ShardLoads.CHUNK_COST_BYTES > totalLoad) {
            return CopyBottleneck.COPY_BOTTLENECK_MOVE_COUNT;
        }
        return maxSentLoad >= maxReceivedLoad
                ? CopyBottleneck.COPY_BOTTLENECK_DONOR
                : CopyBottleneck.COPY_BOTTLENECK_RECIPIENT;
    }

    private int getLeaderNode(int shard) {
        int leaderNode = context.reports().getLeaderNode(shard);
        return leaderNode != 0
                ? leaderNode
                : context.state().getTopology().getShards(shard).getTargetReplicas(0);
    }
}
