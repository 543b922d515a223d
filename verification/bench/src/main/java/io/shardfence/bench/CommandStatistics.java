package io.shardfence.bench;

import java.util.List;
import java.util.function.Predicate;

/**
 * The figures of a phase's stops and aborts. Time to safe runs from the first send to the OK, retries included.
 *
 * @param nearFault the commands that were sent within 100 ms of a fault
 * @param fullSet the commands that met a full set of moves
 * @param abortRecovery from an abort's OK until write p99 was back to normal
 */
record CommandStatistics(
        LatencySummary timeToSafe,
        LatencySummary stop,
        LatencySummary abort,
        LatencySummary nearFault,
        LatencySummary fullSet,
        LatencySummary abortRecovery,
        LatencySummary backup,
        long meanMovesMet,
        long tooLateCount,
        int unansweredShardReadCount) {
    static CommandStatistics computeStatistics(Operator operator, List<Long> faultTimesNs, LoadStatistics load) {
        List<Operator.Sample> samples = operator.getSamples().stream()
                .filter(sample -> sample.call().isOk())
                .toList();
        Predicate<Operator.Sample> isAbort = sample -> sample.call().command().hasAbort();
        return new CommandStatistics(
                summarizeLatencies(samples, sample -> true),
                summarizeLatencies(samples, isAbort.negate()),
                summarizeLatencies(samples, isAbort),
                summarizeLatencies(
                        samples,
                        sample -> faultTimesNs.stream()
                                .anyMatch(faultNs ->
                                        Math.abs(faultNs - sample.call().invokeNs()) <= Operator.FAULT_WINDOW_NS)),
                summarizeLatencies(samples, Operator.Sample::isFullSet),
                LatencySummary.summarizeLatencies(samples.stream()
                        .filter(isAbort)
                        .map(sample -> load.computeRecoveryNs(sample.call().completeNs()))),
                LatencySummary.summarizeLatencies(operator.getBackupDurationsNs().stream()),
                Math.round(samples.stream()
                        .mapToInt(Operator.Sample::moveCount)
                        .average()
                        .orElse(0)),
                operator.getSamples().size() - samples.size(),
                operator.getUnansweredShardReadCount());
    }

    private static LatencySummary summarizeLatencies(List<Operator.Sample> samples, Predicate<Operator.Sample> filter) {
        return LatencySummary.summarizeLatencies(samples.stream()
                .filter(filter)
                .map(sample -> sample.call().completeNs() - sample.call().invokeNs()));
    }
}
