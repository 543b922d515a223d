package io.shardfence.bench.figures;

import io.shardfence.bench.machine.ServerSample;
import java.util.Collection;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Computes how fast a phase moved rows, and at which cost.
 *
 * @param baseline null if the phase had no load, or if no phase measured that load alone
 */
public record TransferFigures(PhaseRecord phase, @Nullable Baseline baseline, Figures figures) {
    public void addRates(double limitBytesPerSecond) {
        DoubleSummaryStatistics rates = phase.placement().computeReceivedFractions().values().stream()
                .mapToDouble(fraction -> phase.toBytes(fraction) / phase.getWorkSeconds())
                .summaryStatistics();
        figures.addNumber("moving_s", phase.getWorkSeconds());
        figures.addNumber("committed_mib", getCommittedBytes() / Figures.MIB);
        figures.addNumber("committed_mib_per_s", phase.getCommittedBytesPerSecond() / Figures.MIB);
        if (rates.getCount() > 0) {
            figures.addNumber("recipients", (double) rates.getCount());
            figures.addNumber("recipient_mib_per_s", rates.getAverage() / Figures.MIB);
            figures.addNumber("slowest_recipient_mib_per_s", rates.getMin() / Figures.MIB);
            figures.addNumber("recipient_share_of_limit", rates.getAverage() / limitBytesPerSecond);
        }
    }

    public void addDiscardedBytes() {
        figures.addNumber("discarded_mib", Math.max(0, phase.sentCopyBytes() - getCommittedBytes()) / Figures.MIB);
    }

    /** Adds the costs, net of the baseline's, including the work that followed the last commit within the phase. */
    public void addCosts() {
        Map<String, Double> received = phase.placement().computeReceivedFractions();
        double receivedBytes = phase.toBytes(
                received.values().stream().mapToDouble(fraction -> fraction).sum());
        Set<String> servers = phase.samples().getServers();
        List<String> recipients = servers.stream().filter(received::containsKey).toList();
        List<String> others =
                servers.stream().filter(server -> !received.containsKey(server)).toList();
        double deviceBytes = computeNetIncrease(servers, ServerSample::deviceWriteBytes);
        figures.addNumber("device_write_mib", deviceBytes / Figures.MIB);
        figures.addNumber("device_bytes_per_moved_byte", deviceBytes / receivedBytes);
        figures.addNumber(
                "recipient_written_bytes_per_moved_byte",
                computeNetIncrease(recipients, ServerSample::processWriteBytes) / receivedBytes);
        figures.addNumber(
                "link_bytes_per_moved_byte",
                computeNetIncrease(servers, ServerSample::linkReceivedBytes) / receivedBytes);
        figures.addNumber(
                "recipient_cpu_s_per_gib", computeSecondsPerGib(recipients, ServerSample::processCpuMs, receivedBytes));
        figures.addNumber(
                "recipient_machine_cpu_s_per_gib",
                computeSecondsPerGib(recipients, ServerSample::machineCpuMs, receivedBytes));
        if (!others.isEmpty()) {
            figures.addNumber(
                    "other_servers_cpu_s_per_gib",
                    computeSecondsPerGib(others, ServerSample::processCpuMs, receivedBytes));
        }
    }

    private double getCommittedBytes() {
        return phase.toBytes(phase.placement().getCommittedFraction());
    }

    private double computeSecondsPerGib(List<String> servers, ToLongFunction<ServerSample> counterMs, double bytes) {
        return computeNetIncrease(servers, counterMs) / 1e3 / (bytes / Figures.GIB);
    }

    private double computeNetIncrease(Collection<String> servers, ToLongFunction<ServerSample> counter) {
        double increase = servers.stream()
                .mapToDouble(server -> (double) phase.samples().computeIncrease(server, counter))
                .sum();
        return baseline == null ? increase : increase - baseline.predictIncrease(phase, servers, counter);
    }
}
