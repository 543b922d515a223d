package io.shardfence.coordinator.space;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.ReplicaSize;
import it.unimi.dsi.fastutil.ints.Int2DoubleLinkedOpenHashMap;
import java.util.Arrays;

/** The bytes on disk for each byte of rows, as the live replicas of each shard report them. */
public final class StoredRatios {
    /** Stored bytes beyond this multiple of the rows are deleted or overwritten rows, which the store reclaims by itself. */
    static final double MAX_RATIO = 2;

    private static final double MIN_RATIO = 0.01;

    private final Int2DoubleLinkedOpenHashMap ratiosByShard = new Int2DoubleLinkedOpenHashMap();
    private final double medianRatio;

    /** A new replica receives no old versions, so the peer with the fewest of them is the best measure. */
    public StoredRatios(LeaderContext context) {
        for (NodeInfo node : context.state().getTopology().getNodesList()) {
            for (ReplicaSize size : context.liveness()
                    .getRecentHeartbeat(node.getId())
                    .getDisk()
                    .getReplicaSizesList()) {
                double ratio = (double) size.getStoredBytes() / (double) Math.max(1, size.getRowBytes());
                ratiosByShard.mergeDouble(size.getShard(), Math.max(MIN_RATIO, Math.min(MAX_RATIO, ratio)), Math::min);
            }
        }
        double[] ratios = ratiosByShard.values().toDoubleArray();
        Arrays.sort(ratios);
        medianRatio = ratios.length == 0 ? 1 : ratios[(ratios.length - 1) / 2];
    }

    public double getMedianRatio() {
        return medianRatio;
    }

    /** Returns the space that {@code rowBytes} of the shard's rows take. A shard too small to measure counts as the median one. */
    public long toStoredBytes(int shard, long rowBytes) {
        return (long) (ratiosByShard.getOrDefault(shard, medianRatio) * (double) rowBytes);
    }
}
