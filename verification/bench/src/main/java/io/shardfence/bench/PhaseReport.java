package io.shardfence.bench;

import java.util.Map;

/**
 * The figures of one phase.
 *
 * @param writes timed from the scheduled send, failed ones included; the maximum is the longest stall
 * @param restart from a killed node's launch until it had recovered
 * @param reshard from a reshard's send until its commit was seen
 * @param coordinatorTerms how far the term advanced; less than faultCount if some faults changed no leader
 * @param unprovokedCoordinatorElections terms that no injected fault accounts for
 * @param shardElections the elections that the servers counted, or -1 if it could not be read from all of them
 * @param cpuCores the mean cores in use by role, on a local cluster
 * @param figures the figures of a workload with preloaded rows, which verification/bench/README.md defines
 */
record PhaseReport(
        String name,
        Phase.Fault fault,
        String compareTo,
        double seconds,
        long writesPerSecond,
        LatencySummary writes,
        LatencySummary reads,
        Map<String, Long> errors,
        CommandStatistics commands,
        long movesPerSecond,
        double movedMibPerSecond,
        int faultCount,
        long coordinatorTerms,
        long unprovokedCoordinatorElections,
        long shardElections,
        LatencySummary restart,
        LatencySummary reshard,
        Map<String, Double> cpuCores,
        Map<String, Object> figures) {}
