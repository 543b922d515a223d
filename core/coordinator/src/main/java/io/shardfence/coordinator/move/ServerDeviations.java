package io.shardfence.coordinator.move;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.Topology;
import it.unimi.dsi.fastutil.ints.Int2DoubleLinkedOpenHashMap;
import java.util.function.IntToDoubleFunction;

/** Finds the imbalance that the shards' tolerance hides: a server whose shards all err the same way, or have small shares. */
final class ServerDeviations {
    private static final double MAX_DEVIATION = 0.045;

    /** Chunk moves must be able to remove this much of the deviation. */
    private static final double MIN_GAIN = 0.015;

    /** Smaller differences may be errors of the size samples. */
    private static final double MIN_GAIN_BYTES = 32 << 20;

    private ServerDeviations() {}

    /** {@code getShareBytes} gives the rows that a shard should have. */
    static boolean hasUnevenServer(LeaderContext context, IntToDoubleFunction getShareBytes) {
        Topology topology = context.state().getTopology();
        Int2DoubleLinkedOpenHashMap rowBytes = new Int2DoubleLinkedOpenHashMap();
        Int2DoubleLinkedOpenHashMap shareBytes = new Int2DoubleLinkedOpenHashMap();
        for (int shard : context.state().membership.getActiveShards()) {
            ShardInfo info = topology.getShards(shard);
            double byteCount = (double) context.reports().getByteCount(shard);
            double share = getShareBytes.applyAsDouble(shard);
            for (int index = 0; index < info.getTargetReplicasCount(); index++) {
                rowBytes.addTo(info.getTargetReplicas(index), byteCount);
                shareBytes.addTo(info.getTargetReplicas(index), share);
            }
        }
        IntToDoubleFunction disks = Topologies.getDiskWeights(topology);
        double meanBytes = rowBytes.values().doubleStream().sum()
                / rowBytes.keySet().intStream().mapToDouble(disks).sum();
        return rowBytes.keySet().intStream().anyMatch(server -> {
            double expectedBytes = meanBytes * disks.applyAsDouble(server);
            return Math.abs(rowBytes.get(server) - expectedBytes) > MAX_DEVIATION * expectedBytes
                    && Math.abs(rowBytes.get(server) - shareBytes.get(server))
                            > Math.max(MIN_GAIN_BYTES, MIN_GAIN * expectedBytes);
        });
    }
}
