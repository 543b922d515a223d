package io.shardfence.simulator.campaign;

import java.util.List;
import java.util.Map;

/**
 * The totals of the consecutive seeds that ran.
 *
 * @param traceHash a single seed's own hash, or a digest of those of all seeds in order
 * @param probeSeedCounts for each probe, the number of seeds that hit it
 * @param missedProbes they fail a campaign of at least {@link Campaign#MIN_SEEDS_FOR_PROBES} seeds
 */
public record CampaignReport(
        boolean ok,
        long firstSeed,
        long seedCount,
        String traceHash,
        long eventCount,
        long eventsPerSecond,
        double simulatedHours,
        long elapsedMs,
        long committedMoveCount,
        long operationCount,
        List<Failure> failures,
        List<String> missedProbes,
        Map<String, Long> probeSeedCounts) {

    /** One failed seed. */
    public record Failure(long seed, String violation, String replayCommand) {}
}
