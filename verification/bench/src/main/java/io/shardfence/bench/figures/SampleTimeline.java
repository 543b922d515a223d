package io.shardfence.bench.figures;

import io.shardfence.bench.machine.ServerSample;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** A phase's samples of every server. Thread-safe. */
public final class SampleTimeline {
    private final Map<String, NavigableMap<Long, ServerSample>> samplesByServer = new TreeMap<>();

    public synchronized void addSamples(long timeNs, Map<String, ServerSample> samples) {
        samples.forEach((server, sample) -> samplesByServer
                .computeIfAbsent(server, unused -> new TreeMap<>())
                .put(timeNs, sample));
    }

    public synchronized Set<String> getServers() {
        return Set.copyOf(samplesByServer.keySet());
    }

    public synchronized List<Long> getTimesNs() {
        return samplesByServer.values().stream()
                .flatMap(samples -> samples.keySet().stream())
                .distinct()
                .sorted()
                .toList();
    }

    /** Returns how much a cumulative counter grew. A decrease means that the server's process ended. */
    public synchronized long computeIncrease(String server, ToLongFunction<ServerSample> counter) {
        long[] values = getSamples(server).values().stream().mapToLong(counter).toArray();
        long increase = 0;
        for (int index = 1; index < values.length; index++) {
            increase += values[index] >= values[index - 1] ? values[index] - values[index - 1] : values[index];
        }
        return increase;
    }

    public synchronized long computeMaximum(String server, ToLongFunction<ServerSample> gauge) {
        return getSamples(server).values().stream().mapToLong(gauge).max().orElseThrow();
    }

    /** Sums the servers' last samples up to {@code timeNs}, or their first if they have none by then. */
    public synchronized long computeSum(Collection<String> servers, long timeNs, ToLongFunction<ServerSample> gauge) {
        return servers.stream()
                .filter(samplesByServer::containsKey)
                .map(this::getSamples)
                .map(samples -> Objects.requireNonNullElse(samples.floorEntry(timeNs), samples.firstEntry()))
                .mapToLong(entry -> gauge.applyAsLong(entry.getValue()))
                .sum();
    }

    private NavigableMap<Long, ServerSample> getSamples(String server) {
        return Objects.requireNonNull(samplesByServer.get(server));
    }
}
