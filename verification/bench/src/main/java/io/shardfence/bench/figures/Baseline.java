package io.shardfence.bench.figures;

import io.shardfence.bench.machine.ServerSample;
import java.util.Collection;
import java.util.List;
import java.util.function.ToLongFunction;

/** What the users' load costs by itself, taken from a phase in which nothing moved. */
public record Baseline(PhaseRecord stopped) {
    private static final double NORMAL_P99_FACTOR = 1.5;
    /** Below this variance over the squared mean, the servers' fractions are too alike to fit a line. */
    private static final double MIN_RELATIVE_VARIANCE = 0.05;

    double getP99Ms() {
        return stopped.latencies().computeP99Ms(stopped.startNs(), stopped.endNs());
    }

    double getNormalP99Ms() {
        return Math.max(NORMAL_P99_FACTOR * getP99Ms(), stopped.latencies().computeWorstSecondP99Ms());
    }

    /**
     * Returns by how much the same load alone would have increased {@code counter} on {@code servers} during
     * {@code phase}. Moves shift the load, so a server's rate is modelled as a line over its fraction of the rows.
     */
    double predictIncrease(PhaseRecord phase, Collection<String> servers, ToLongFunction<ServerSample> counter) {
        List<String> measured = List.copyOf(stopped.samples().getServers());
        double[] fractions = measured.stream()
                .mapToDouble(server -> getMeanFraction(stopped, server))
                .toArray();
        double[] rates = measured.stream()
                .mapToDouble(server -> stopped.samples().computeIncrease(server, counter) / stopped.getSeconds())
                .toArray();
        double meanFraction = 0;
        double meanRate = 0;
        double meanSquare = 0;
        double meanProduct = 0;
        for (int index = 0; index < rates.length; index++) {
            meanFraction += fractions[index] / rates.length;
            meanRate += rates[index] / rates.length;
            meanSquare += fractions[index] * fractions[index] / rates.length;
            meanProduct += fractions[index] * rates[index] / rates.length;
        }
        double variance = meanSquare - meanFraction * meanFraction;
        double slope = variance > MIN_RELATIVE_VARIANCE * meanFraction * meanFraction
                ? (meanProduct - meanFraction * meanRate) / variance
                : meanRate / meanFraction;
        double intercept = meanRate - slope * meanFraction;
        return phase.getSeconds()
                * servers.stream()
                        .mapToDouble(server -> intercept + slope * getMeanFraction(phase, server))
                        .sum();
    }

    private static double getMeanFraction(PhaseRecord phase, String server) {
        return phase.placement().computeMeanFraction(server, phase.startNs(), phase.endNs());
    }
}
