package io.shardfence.bench;

import io.shardfence.bench.figures.LatencyTimeline;
import io.shardfence.client.DataResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntToLongFunction;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** The latencies and errors of one phase's load. A failed write is timed too, so that it cannot hide a stall. */
final class LoadStatistics {
    private static final int MAX_ERROR_KINDS = 8;
    /** A window's p99 is normal up to this multiple of the median window's. */
    private static final double NORMAL_P99_FACTOR = 1.5;

    private record Window(long startNs, long p99Us) {}

    private final Recorder writeRecorder = new Recorder(LatencySummary.SIGNIFICANT_DIGITS);
    private final Recorder readRecorder = new Recorder(LatencySummary.SIGNIFICANT_DIGITS);
    private final Histogram writesUs = new Histogram(LatencySummary.SIGNIFICANT_DIGITS);
    private final Histogram readsUs = new Histogram(LatencySummary.SIGNIFICANT_DIGITS);
    private final LongAdder acknowledgedWrites = new LongAdder();
    private final Map<String, Long> errorCounts = new ConcurrentHashMap<>();
    private final List<Window> windows = new ArrayList<>();
    private final LatencyTimeline timeline = new LatencyTimeline();
    private final AtomicReference<EventLog.@Nullable SlowWrite> slowestWrite = new AtomicReference<>();
    private final AtomicLong windowFailureCount = new AtomicLong();
    private final EventLog events;
    private final IntToLongFunction keyPositions;
    private long windowStartNs = RunClock.getNowNs();
    private boolean areTotalsFinal;

    LoadStatistics(EventLog events, IntToLongFunction keyPositions) {
        this.events = events;
        this.keyPositions = keyPositions;
    }

    void recordResult(boolean isWrite, int key, long scheduledNs, DataResult result) {
        long latencyUs = (RunClock.getNowNs() - scheduledNs) / 1_000;
        (isWrite ? writeRecorder : readRecorder).recordValue(latencyUs);
        // updateAndGet writes even an unchanged value, to a cache line that all connections' threads share.
        EventLog.SlowWrite present = slowestWrite.get();
        if (isWrite && (present == null || present.latencyUs() < latencyUs)) {
            slowestWrite.updateAndGet(slowest -> slowest != null && slowest.latencyUs() >= latencyUs
                    ? slowest
                    : new EventLog.SlowWrite(scheduledNs, latencyUs, keyPositions.applyAsLong(key)));
        }
        if (result.isFailure()) {
            recordError(result.status() + " " + result.reason().replaceAll("\\d+", "N"));
        } else if (isWrite) {
            acknowledgedWrites.increment();
        }
    }

    void recordError(String kind) {
        windowFailureCount.incrementAndGet();
        errorCounts.merge(
                errorCounts.size() < MAX_ERROR_KINDS || errorCounts.containsKey(kind) ? kind : "other", 1L, Long::sum);
    }

    /** Ends the current window and adds it to the totals. Only the phase's own thread calls this and what follows. */
    void closeWindow() {
        Histogram window = writeRecorder.getIntervalHistogram();
        if (!areTotalsFinal) {
            writesUs.add(window);
            readsUs.add(readRecorder.getIntervalHistogram());
        }
        windows.add(new Window(
                windowStartNs, window.getTotalCount() == 0 ? Long.MAX_VALUE : window.getValueAtPercentile(99)));
        long endNs = RunClock.getNowNs();
        timeline.addWindow(windowStartNs, endNs, window);
        events.recordWindow(endNs, window, windowFailureCount.getAndSet(0), slowestWrite.getAndSet(null));
        windowStartNs = endNs;
    }

    /** Discards the latencies and the count of writes so far, but not the errors. */
    void discardLeadIn() {
        writeRecorder.reset();
        readRecorder.reset();
        acknowledgedWrites.reset();
        windowStartNs = RunClock.getNowNs();
    }

    /** Adds later windows only to the timeline. */
    void endTotals() {
        areTotalsFinal = true;
    }

    LatencyTimeline getTimeline() {
        return timeline;
    }

    long getAcknowledgedWriteCount() {
        return acknowledgedWrites.sum();
    }

    double getLastWindowP99Ms() {
        long p99Us = windows.get(windows.size() - 1).p99Us();
        return p99Us == Long.MAX_VALUE ? Double.NaN : p99Us / 1e3;
    }

    Map<String, Long> getErrorCounts() {
        return new TreeMap<>(errorCounts);
    }

    LatencySummary summarizeWrites() {
        return LatencySummary.summarizeLatencies(writesUs);
    }

    LatencySummary summarizeReads() {
        return LatencySummary.summarizeLatencies(readsUs);
    }

    /** Returns the time from {@code sinceNs} until the start of the first later window with a normal write p99. */
    long computeRecoveryNs(long sinceNs) {
        long medianUs = windows.stream().mapToLong(Window::p99Us).sorted().toArray()[windows.size() / 2];
        return windows.stream()
                        .filter(window -> window.startNs() >= sinceNs && window.p99Us() <= NORMAL_P99_FACTOR * medianUs)
                        .mapToLong(Window::startNs)
                        .findFirst()
                        .orElse(Math.max(sinceNs, windowStartNs))
                - sinceNs;
    }
}
