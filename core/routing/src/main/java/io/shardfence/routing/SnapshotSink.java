package io.shardfence.routing;

import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.Row;
import java.util.List;

/** Receives one snapshot: {@code onOpen}, the pages, then {@code onComplete}. {@code onFailure} may end it at any point. */
public interface SnapshotSink {
    /**
     * What the shard owned at the cut, and the acknowledged stops, at least one, that were in effect before and after it.
     *
     * @param historyId 0 in a file of format 1
     * @param stopTimesUs the cluster time of the log entry of each of {@code stopIds}, which tells apart two uses of an id. All are 0 in a file of format 1.
     */
    record Header(
            String clusterId,
            int shard,
            int shardCount,
            int chunkCount,
            List<String> stopIds,
            long mapVersion,
            long timeUs,
            List<ChunkRange> chunks,
            long restoreVersion,
            long historyId,
            List<Long> stopTimesUs) {
        /** Returns the oldest of the stops. */
        public String stopId() {
            return stopIds.get(0);
        }
    }

    void onOpen(Header header);

    /** Receives a page in row order. Nothing more arrives until {@code resume} is run, on the client's thread. */
    void onRows(List<Row> rows, Runnable resume);

    void onComplete();

    /** The status is {@code rejected} without an acknowledged stop or if the shard has lost rows, {@code invalid} or {@code retryable}. */
    void onFailure(Outcome outcome);
}
