package io.shardfence.transfer;

/**
 * Estimates the round trip that a link would have without pieces. On a busy network that is far above its shortest one. The
 * window alternates between two sizes, and the two mean delays are extrapolated to a size of 0. The phases follow the wall
 * clock, so that windows which share a queue change together. Clocks that differ only make the estimate too high.
 */
final class CrossTrafficEstimator {
    private static final long PHASE_US = 125_000;
    private static final double AMPLITUDE = 0.25;

    /** The weight that a phase leaves to the earlier ones. */
    private static final double DECAY = 0.85;

    private final double[] totalDelaysUs = new double[2];
    private final double[] weights = new double[2];
    private long phaseIndex;
    private long phaseDelayUs;
    private int phaseSampleCount;
    private int phaseLimitedCount;

    /** Returns the factor for the window's size. On a long link a smaller window would only lose throughput. */
    double getGain(long baseDelayUs) {
        if (isLongLink(baseDelayUs)) {
            return 1;
        }
        return phaseIndex % 2 == 0 ? 1 - AMPLITUDE : 1 + AMPLITUDE;
    }

    /** Only phases in which the window is mostly the limit count. A piece of the previous phase counts for neither. */
    void recordDelay(long delayUs, boolean isWindowLimited, long wallTimeUs) {
        if (wallTimeUs / PHASE_US != phaseIndex) {
            endPhase();
            phaseIndex = wallTimeUs / PHASE_US;
        }
        if (delayUs <= wallTimeUs % PHASE_US) {
            phaseDelayUs += delayUs;
            phaseSampleCount++;
            phaseLimitedCount += isWindowLimited ? 1 : 0;
        }
    }

    /** Returns what other traffic adds to the shortest round trip, or 0 until both sizes have been tried twice. */
    long getAddedDelayUs(long baseDelayUs) {
        if (isLongLink(baseDelayUs) || Math.min(weights[0], weights[1]) <= 1) {
            return 0;
        }
        double lowDelayUs = totalDelaysUs[0] / weights[0];
        double slope = Math.max(0, totalDelaysUs[1] / weights[1] - lowDelayUs) / (2 * AMPLITUDE);
        return Math.max(0, (long) (lowDelayUs - slope * (1 - AMPLITUDE)) - baseDelayUs);
    }

    private static boolean isLongLink(long baseDelayUs) {
        return baseDelayUs > PHASE_US / 8;
    }

    private void endPhase() {
        int index = Math.floorMod(phaseIndex, 2);
        if (2 * phaseLimitedCount > phaseSampleCount) {
            totalDelaysUs[index] = DECAY * totalDelaysUs[index] + (double) phaseDelayUs / phaseSampleCount;
            weights[index] = DECAY * weights[index] + 1;
        }
        phaseDelayUs = 0;
        phaseSampleCount = 0;
        phaseLimitedCount = 0;
    }
}
