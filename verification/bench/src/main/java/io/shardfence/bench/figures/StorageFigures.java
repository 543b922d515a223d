package io.shardfence.bench.figures;

import io.shardfence.bench.machine.ServerSample;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/** Computes the servers' use of disk space, memory and CPU during a phase. */
public record StorageFigures(PhaseRecord phase, Figures figures) {
    private static final double RETURNED_FRACTION = 0.9;

    public void addFigures() {
        Set<String> servers = phase.samples().getServers();
        double replicaBytes = phase.endRowBytes() * sumFractions(servers);
        double peakBytes = servers.stream()
                .mapToDouble(server -> (double) phase.samples().computeMaximum(server, ServerSample::diskUseBytes))
                .sum();
        figures.addNumber("rows_gib", phase.endRowBytes() / Figures.GIB);
        figures.addNumber("disk_bytes_per_row_byte", getDiskUse(servers, phase.endNs()) / replicaBytes);
        figures.addNumber("rows_share_of_peak_disk_use", replicaBytes / peakBytes);
        figures.addNumber("max_disk_use_gib", findMaximum(ServerSample::diskUseBytes) / Figures.GIB);
        figures.addNumber("min_disk_free_gib", -findMaximum(sample -> -sample.diskFreeBytes()) / Figures.GIB);
        figures.addNumber("max_resident_mib", findMaximum(ServerSample::residentBytes) / Figures.MIB);
        figures.addNumber("servers_cpu_cores", computeRate(ServerSample::processCpuMs) / 1e3);
        figures.addNumber("devices_write_mib_per_s", computeRate(ServerSample::deviceWriteBytes) / Figures.MIB);
    }

    /** Adds the time until the donors of the phase's one commit had freed the space of the rows that left them. */
    public void addSpaceReturnAfterCommit() {
        Map<String, Double> released = phase.placement().computeReleasedFractions();
        Set<String> donors = released.keySet();
        double releasedFraction =
                released.values().stream().mapToDouble(fraction -> fraction).sum();
        double compressionRatio =
                Math.min(1, getDiskUse(donors, phase.startNs()) / (phase.startRowBytes() * sumFractions(donors)));
        addSpaceReturn(
                donors, sumFractions(donors) - releasedFraction, phase.toBytes(releasedFraction) * compressionRatio);
    }

    /** Adds the time until the servers had freed the space that they had taken for an aborted job. */
    public void addSpaceReturnAfterAbort() {
        Set<String> servers = phase.samples().getServers();
        double fraction = sumFractions(servers);
        addSpaceReturn(
                servers,
                fraction,
                getNetDiskUse(servers, fraction, phase.workEndNs())
                        - getNetDiskUse(servers, fraction, phase.startNs()));
    }

    private void addSpaceReturn(Set<String> servers, double keptFraction, double garbageBytes) {
        if (!(garbageBytes > 0)) {
            return;
        }
        double initialBytes = getNetDiskUse(servers, keptFraction, phase.workEndNs());
        figures.addNumber("space_to_free_mib", garbageBytes / Figures.MIB);
        figures.addNumber(
                "space_freed_share",
                (initialBytes - getNetDiskUse(servers, keptFraction, phase.endNs())) / garbageBytes);
        figures.addDelay(
                "space_freed_after_s",
                phase.samples().getTimesNs().stream()
                        .filter(timeNs -> timeNs >= phase.workEndNs()
                                && initialBytes - getNetDiskUse(servers, keptFraction, timeNs)
                                        >= RETURNED_FRACTION * garbageBytes)
                        .mapToDouble(timeNs -> (timeNs - phase.workEndNs()) / 1e9)
                        .findFirst()
                        .orElse(Double.POSITIVE_INFINITY));
    }

    /** Subtracts the servers' {@code fraction} of the rows that users have inserted since the phase began. */
    private double getNetDiskUse(Set<String> servers, double fraction, long timeNs) {
        return getDiskUse(servers, timeNs) - fraction * (phase.getRowBytes(timeNs) - phase.startRowBytes());
    }

    private double getDiskUse(Collection<String> servers, long timeNs) {
        return (double) phase.samples().computeSum(servers, timeNs, ServerSample::diskUseBytes);
    }

    private double sumFractions(Set<String> servers) {
        return servers.stream()
                .mapToDouble(server -> phase.placement().initialFractions().getOrDefault(server, 0.0))
                .sum();
    }

    private double findMaximum(ToLongFunction<ServerSample> gauge) {
        return phase.samples().getServers().stream()
                .mapToDouble(server -> (double) phase.samples().computeMaximum(server, gauge))
                .max()
                .orElse(Double.NaN);
    }

    private double computeRate(ToLongFunction<ServerSample> counter) {
        return phase.samples().getServers().stream()
                        .mapToLong(server -> phase.samples().computeIncrease(server, counter))
                        .sum()
                / phase.getSeconds();
    }
}
