package io.shardfence.bench.figures;

/**
 * What was observed during one phase of a workload with preloaded rows.
 *
 * @param workEndNs when the moves had finished or were ended; the load went on until {@code endNs}
 * @param startRowBytes the bytes of all rows' values in the cluster at {@code startNs}, each counted once
 * @param sentCopyBytes what the donors counted as sent for moves; NaN if a server did not say
 */
public record PhaseRecord(
        long startNs,
        long workEndNs,
        long endNs,
        double startRowBytes,
        double endRowBytes,
        double sentCopyBytes,
        Placement placement,
        LatencyTimeline latencies,
        SampleTimeline samples) {
    double getSeconds() {
        return (endNs - startNs) / 1e9;
    }

    double getWorkSeconds() {
        return (workEndNs - startNs) / 1e9;
    }

    double getRowBytes(long timeNs) {
        return startRowBytes + (endRowBytes - startRowBytes) * (timeNs - startNs) / (endNs - startNs);
    }

    /** Converts a transferred fraction of the rows to bytes, at the size that the rows had halfway through the moves. */
    double toBytes(double fraction) {
        return fraction * getRowBytes(startNs + (workEndNs - startNs) / 2);
    }

    public double getCommittedBytesPerSecond() {
        return toBytes(placement.getCommittedFraction()) / getWorkSeconds();
    }
}
