package io.shardfence.simulator.scale;

import java.util.Locale;

/**
 * What one phase of {@link ScaleBenchmark} cost. Processor times are real, and include the encoding of messages and the
 * simulator's stores and invariants, but neither sockets nor parsing. The figures of a coordinator are the highest among them.
 *
 * @param durationMs simulated
 * @param messageCount sent and received
 * @param serverCpuUsPerSecond the mean of a sample of the servers, for each simulated second
 */
public record PhaseCost(
        String name,
        long durationMs,
        long electionCount,
        long topologyCount,
        long coordinatorCpuUs,
        long longestTurnUs,
        long messageCount,
        long sentBytes,
        long serverCpuUsPerSecond) {
    private static final String FORMAT = "%-32s %8s %9s %10s %8s %15s %9s %9s %15s";
    public static final String HEADER = String.format(
            Locale.ROOT,
            FORMAT,
            "phase",
            "ms",
            "elections",
            "topologies",
            "CPU ms",
            "longest turn ms",
            "messages",
            "sent kB",
            "server CPU us/s");

    @Override
    public String toString() {
        return String.format(
                Locale.ROOT,
                FORMAT,
                name,
                durationMs,
                electionCount,
                topologyCount,
                coordinatorCpuUs / 1_000,
                longestTurnUs / 1_000,
                messageCount,
                sentBytes / 1_000,
                serverCpuUsPerSecond);
    }
}
