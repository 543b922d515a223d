package io.shardfence.shard.node;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.wire.ReplicaSize;
import io.shardfence.raft.host.RaftHost;
import io.shardfence.shard.context.ServerContext;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Measures the space that each of a server's replicas takes, from which the coordinator sizes a new replica. */
final class ReplicaSizes {
    private static final long SAMPLE_INTERVAL_MS = 2_000;

    /** Metadata and uncommitted writes distort the ratio of stored bytes to rows in a smaller replica. */
    private static final long MIN_ROW_BYTES = 4 << 20;

    private final ServerContext server;
    private final Map<Integer, ReplicaSize> sizesByShard = new TreeMap<>();
    private long nextSampleMs = Long.MIN_VALUE;
    private int pendingEstimateCount;

    ReplicaSizes(ServerContext server) {
        this.server = server;
    }

    /** Returns the latest sizes of {@code replicas}, and begins the next measurement if it is due. */
    List<ReplicaSize> collectSizes(List<ShardView> replicas) {
        List<ShardView> measurable = replicas.stream()
                .filter(replica -> replica.state().getByteCount() >= MIN_ROW_BYTES)
                .toList();
        sizesByShard
                .keySet()
                .retainAll(measurable.stream().map(ShardView::shard).collect(Collectors.toCollection(TreeSet::new)));
        if (pendingEstimateCount == 0 && server.getNowMs() >= nextSampleMs) {
            nextSampleMs = server.getNowMs() + SAMPLE_INTERVAL_MS;
            measurable.forEach(
                    replica -> measureReplica(replica.shard(), replica.state().getByteCount()));
        }
        return List.copyOf(sizesByShard.values());
    }

    private void measureReplica(int shard, long rowBytes) {
        pendingEstimateCount++;
        KeyRange range = new KeyRange(RaftHost.getGroupPrefix(shard), RaftHost.getGroupPrefix(shard + 1));
        server.store().estimateStoredBytes(range, storedBytes -> {
            pendingEstimateCount--;
            sizesByShard.put(
                    shard,
                    ReplicaSize.newBuilder()
                            .setShard(shard)
                            .setRowBytes(rowBytes)
                            .setStoredBytes(storedBytes)
                            .build());
        });
    }
}
