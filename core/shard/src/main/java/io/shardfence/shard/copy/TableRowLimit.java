package io.shardfence.shard.copy;

/**
 * Converts the intended size of a table file into bytes of rows, from a shard's latest export. A confirmer writes no file, so only a
 * limit on the rows lets it end where the exporter does. See journal/decisions/move-cost.md.
 */
final class TableRowLimit {
    /** Bounds the memory of a file whose rows compress much worse than those before them. */
    private static final double MAX_COMPRESSION_RATIO = 6;

    /** A quarter of the time after which {@link ExportDelegator} gives up on a follower. */
    private static final long TARGET_BUILD_MS = 2_500;

    private double compressionRatio = 1;
    private double rowBytesPerTargetBuild;

    /** Never returns less than {@code fileBytes}. */
    int getMaxRowBytes(int fileBytes) {
        return (int) Math.max(fileBytes, Math.min(fileBytes * compressionRatio, rowBytesPerTargetBuild));
    }

    /** Ignores a small remainder of a copy, whose size and duration are mostly fixed costs. */
    void recordTable(int maxRowBytes, long rowBytes, long fileBytes, long durationMs) {
        if (rowBytes >= maxRowBytes / 4) {
            compressionRatio = Math.min(MAX_COMPRESSION_RATIO, (double) rowBytes / fileBytes);
            rowBytesPerTargetBuild = (double) rowBytes * TARGET_BUILD_MS / Math.max(1, durationMs);
        }
    }

    void recordFailure() {
        compressionRatio = 1;
    }
}
