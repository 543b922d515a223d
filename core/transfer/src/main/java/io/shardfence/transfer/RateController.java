package io.shardfence.transfer;

/**
 * The control law. Cuts are multiplicative. Afterwards the rate returns quickly to somewhat below the throughput that
 * was too high, stays near that for a while, and then grows ever faster, as in TCP CUBIC.
 */
final class RateController {
    private static final double INITIAL_RATE = 16 << 20;
    /** The rate stays above this fraction of the capacity, so that every job ends. */
    private static final double MIN_FRACTION = 1.0 / 16;
    /** The same while a replica is rebuilt, because its group may be one failure from losing its quorum. */
    private static final double MIN_URGENT_FRACTION = 1.0 / 4;

    private static final double DECREASE_FACTOR = 0.75;
    /** Lowers the plateau for a cut that follows another, which may only be due to the backlog of the earlier rate. */
    private static final double REPEATED_DECREASE_FACTOR = 0.95;

    private static final double MAX_GROWTH_PER_TICK = 0.25;
    /** Above the plateau, the growth per tick rises by this much with each tick. */
    private static final double GROWTH_ACCELERATION = 0.0005;
    /** A rate that is far above the throughput has not been tried, and would admit a burst. */
    private static final double MAX_HEADROOM = 2;

    private static final double THROUGHPUT_WEIGHT = 0.2;
    private static final double SUSTAINED_THROUGHPUT_WEIGHT = 0.1;

    private double rate = INITIAL_RATE;
    private double plateauRate = Double.POSITIVE_INFINITY;
    private double growthPerTick;
    private boolean decreasing;
    /** Whether the work used the rate at the first of the present cuts. */
    private boolean rateWasTried = true;

    private double throughput;
    private double sustainedThroughput;
    private double peakThroughput;

    double getRate() {
        return rate;
    }

    double getUrgentRate() {
        return Math.max(rate, Math.max(INITIAL_RATE, MIN_URGENT_FRACTION * peakThroughput));
    }

    /** Returns the bytes per second of which the hardware is known to be capable. */
    double estimateCapacity() {
        return Math.max(INITIAL_RATE, peakThroughput);
    }

    boolean isAtMinimum() {
        return rate <= getMinRate();
    }

    /** Records the bytes per second of the busiest direction, in a tick with background work. */
    void recordThroughput(double bytesPerSecond) {
        throughput += THROUGHPUT_WEIGHT * (bytesPerSecond - throughput);
        sustainedThroughput += SUSTAINED_THROUGHPUT_WEIGHT * (throughput - sustainedThroughput);
        peakThroughput = Math.max(peakThroughput, sustainedThroughput);
    }

    void decreaseRate() {
        double newRate =
                Math.max(getMinRate(), DECREASE_FACTOR * Math.max(rate / MAX_HEADROOM, Math.min(rate, throughput)));
        if (decreasing) {
            plateauRate *= REPEATED_DECREASE_FACTOR;
        } else {
            // When work has only begun, the throughput says nothing about the hardware.
            rateWasTried = throughput >= rate / (2 * MAX_HEADROOM);
            plateauRate = rateWasTried ? newRate : Math.min(plateauRate, rate);
        }
        rate = newRate;
        decreasing = true;
        growthPerTick = 0;
    }

    /** Undoes cuts of a rate that was hardly used, although the error budget is still in debt. */
    void restoreRate() {
        if (decreasing && !rateWasTried) {
            raiseRate(Math.min(plateauRate, rate * (1 + MAX_GROWTH_PER_TICK)));
        }
    }

    void increaseRate() {
        decreasing = false;
        if (rate < plateauRate) {
            raiseRate(Math.min(plateauRate, rate * (1 + MAX_GROWTH_PER_TICK)));
        } else {
            growthPerTick = Math.min(MAX_GROWTH_PER_TICK, growthPerTick + GROWTH_ACCELERATION);
            raiseRate(rate * (1 + growthPerTick));
        }
    }

    /** Forgets the earlier cuts. */
    void restartGrowth() {
        plateauRate = Double.POSITIVE_INFINITY;
        decreasing = false;
    }

    private void raiseRate(double newRate) {
        rate = Math.max(rate, Math.min(newRate, MAX_HEADROOM * throughput));
    }

    private double getMinRate() {
        return MIN_FRACTION * estimateCapacity();
    }
}
