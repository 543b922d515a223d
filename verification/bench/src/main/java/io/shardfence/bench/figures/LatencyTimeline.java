package io.shardfence.bench.figures;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;

/** A phase's write latencies in consecutive short windows, each holding the writes that completed in it. */
public final class LatencyTimeline {
    private static final int SIGNIFICANT_DIGITS = 2;
    private static final long SECOND_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long REPORT_WINDOW_NS = 5 * SECOND_NS;

    private record Window(long startNs, long endNs, Histogram latenciesUs) {}

    private final List<Window> windows = new ArrayList<>();

    public void addWindow(long startNs, long endNs, Histogram latenciesUs) {
        Histogram copy = new Histogram(SIGNIFICANT_DIGITS);
        copy.add(latenciesUs);
        windows.add(new Window(startNs, endNs, copy));
    }

    public double computeP99Ms(long startNs, long endNs) {
        return mergeWindows(startNs, endNs).getValueAtPercentile(99) / 1e3;
    }

    public double computeMaxMs(long startNs, long endNs) {
        return mergeWindows(startNs, endNs).getMaxValue() / 1e3;
    }

    /** Returns the p99 of each 5 s. A last period of less than half that length is merged into the one before it. */
    public DoubleStream computeWindowP99sMs(long startNs, long endNs) {
        long count = Math.max(1, (endNs - startNs + REPORT_WINDOW_NS / 2) / REPORT_WINDOW_NS);
        return LongStream.range(0, count)
                .mapToDouble(index -> computeP99Ms(
                        startNs + index * REPORT_WINDOW_NS,
                        index == count - 1 ? endNs : startNs + (index + 1) * REPORT_WINDOW_NS));
    }

    /** Returns the highest p99 of any one second in which writes completed. */
    public double computeWorstSecondP99Ms() {
        return listSecondStartsNs(0)
                .mapToDouble(this::computeSecondP99Ms)
                .filter(Double::isFinite)
                .max()
                .orElse(0);
    }

    /**
     * Returns the seconds from {@code sinceNs} until no later second has a p99 above {@code normalP99Ms}, or infinity if
     * the last second has.
     */
    public double computeRecoverySeconds(long sinceNs, double normalP99Ms) {
        long[] startsNs = listSecondStartsNs(sinceNs).toArray();
        int index = startsNs.length;
        while (index > 0 && computeSecondP99Ms(startsNs[index - 1]) <= normalP99Ms) {
            index--;
        }
        return index == startsNs.length ? Double.POSITIVE_INFINITY : (startsNs[index] - sinceNs) / 1e9;
    }

    /** A second in which no write completed is a stall. */
    private double computeSecondP99Ms(long startNs) {
        Histogram second = mergeWindows(startNs, startNs + SECOND_NS);
        return second.getTotalCount() == 0 ? Double.POSITIVE_INFINITY : second.getValueAtPercentile(99) / 1e3;
    }

    private LongStream listSecondStartsNs(long sinceNs) {
        long endNs = windows.get(windows.size() - 1).endNs();
        return windows.stream()
                .mapToLong(Window::startNs)
                .filter(startNs -> startNs >= sinceNs && startNs + SECOND_NS <= endNs);
    }

    private Histogram mergeWindows(long startNs, long endNs) {
        Histogram merged = new Histogram(SIGNIFICANT_DIGITS);
        windows.stream()
                .filter(window -> window.startNs() >= startNs && window.startNs() < endNs)
                .forEach(window -> merged.add(window.latenciesUs()));
        return merged;
    }
}
