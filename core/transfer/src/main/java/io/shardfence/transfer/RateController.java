package io.shardfence.transfer;

/** The control law: cuts the rate when users' latency is too high, and otherwise raises it while it is in use. */
final class RateController {
    static final double MIN_RATE = 256 << 10;

    private static final double INITIAL_RATE = 16 << 20;
    /** The rate stays above this fraction of the highest throughput seen, so that every job ends. */
    private static final double MIN_FRACTION_OF_PEAK = 1.0 / 16;

    private static final double DECREASE_FACTOR = 0.75;
    private static final double MAX_GROWTH_PER_TICK = 0.25;
    /** The growth per tick rises by this much with each tick since the last cut. */
    private static final double GROWTH_ACCELERATION = 0.0005;

    private static final double THROUGHPUT_WEIGHT = 0.2;

    private double rate = INITIAL_RATE;
    private double growthPerTick = MAX_GROWTH_PER_TICK;
    private double throughput;
    private double peakThroughput;

    double getRate() {
        return rate;
    }

    boolean isAtMinimum() {
        return rate <= getMinRate();
    }

    /** Records the bytes per second of the busiest direction, in a tick with background work. */
    void recordThroughput(double bytesPerSecond) {
        throughput += THROUGHPUT_WEIGHT * (bytesPerSecond - throughput);
        peakThroughput = Math.max(peakThroughput, throughput);
    }

    void decreaseRate() {
        rate = Math.max(getMinRate(), DECREASE_FACTOR * Math.min(rate, throughput));
        growthPerTick = 0;
    }

    void increaseRate() {
        growthPerTick = Math.min(MAX_GROWTH_PER_TICK, growthPerTick + GROWTH_ACCELERATION);
        rate *= 1 + growthPerTick;
    }

    private double getMinRate() {
        return Math.max(MIN_RATE, MIN_FRACTION_OF_PEAK * peakThroughput);
    }
}
