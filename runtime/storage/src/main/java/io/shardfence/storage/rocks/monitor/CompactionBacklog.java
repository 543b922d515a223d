package io.shardfence.storage.rocks.monitor;

/**
 * How far compaction is behind, and the write rate that follows. One compaction can take a minute, so a threshold would stop
 * writes for that long. Instead they slow down until compaction keeps up. See journal/decisions/write-throttle.md.
 *
 * @param level0SpaceShare the size of the next compaction of level 0, over {@code StoreSizes.getMaxLevel0CompactionBytes}
 * @param upperLevelSpaceShare the levels above the last, over the space that the last level and the reserve leave. They may be
 *     all old versions, and aim at half of it.
 */
public record CompactionBacklog(
        long debtBytes, int level0FileCount, double level0SpaceShare, double upperLevelSpaceShare) {
    private static final int THROTTLING_LEVEL0_FILE_COUNT = 16;
    private static final int MAX_LEVEL0_FILE_COUNT = 56;
    private static final double THROTTLING_UPPER_LEVEL_SHARE = 0.6;
    private static final double MAX_UPPER_LEVEL_SHARE = 0.8;
    private static final double MAX_DEBT_BYTES = 64L << 30;

    /** The write rate at a pressure of one half. */
    private static final double MIDDLE_BYTES_PER_SECOND = 8 << 20;

    /** Bounds the wait after one large log entry. */
    private static final double MIN_BYTES_PER_SECOND = 1 << 20;

    /** Returns 0 while compaction keeps up, and up to 1, at which the writer must wait for it. */
    public double computePressure() {
        double levelPressure = interpolate(level0FileCount, THROTTLING_LEVEL0_FILE_COUNT, MAX_LEVEL0_FILE_COUNT);
        double spacePressure = Math.max(
                interpolate(level0SpaceShare, 0.5, 1),
                interpolate(upperLevelSpaceShare, THROTTLING_UPPER_LEVEL_SHARE, MAX_UPPER_LEVEL_SHARE));
        double debtPressure = interpolate((double) debtBytes, MAX_DEBT_BYTES / 2, MAX_DEBT_BYTES);
        // Without debt no compaction runs that could lower the pressure.
        return debtBytes == 0 ? 0 : Math.max(levelPressure, Math.max(spacePressure, debtPressure));
    }

    /** The result is infinite without pressure. */
    public double computeWriteBytesPerSecond() {
        double pressure = computePressure();
        return Math.max(MIN_BYTES_PER_SECOND, MIDDLE_BYTES_PER_SECOND * (1 - pressure) / pressure);
    }

    private static double interpolate(double value, double start, double end) {
        return Math.max(0, Math.min(1, (value - start) / (end - start)));
    }
}
