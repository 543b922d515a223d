package io.shardfence.simulator.cluster;

import java.util.List;
import java.util.random.RandomGenerator;

/** Seeded choices. */
public final class Draws {
    private Draws() {}

    public static <T> T pickOne(RandomGenerator random, List<T> candidates) {
        return candidates.get(random.nextInt(candidates.size()));
    }

    public static int pickInt(RandomGenerator random, int... candidates) {
        return candidates[random.nextInt(candidates.length)];
    }

    public static boolean drawChance(RandomGenerator random, double probability) {
        return random.nextDouble() < probability;
    }

    /** Returns a value from {@code min} to {@code max} whose order of magnitude is uniform. */
    public static long drawLogUniform(RandomGenerator random, long min, long max) {
        return Math.round(min * StrictMath.pow((double) max / min, random.nextDouble()));
    }
}
