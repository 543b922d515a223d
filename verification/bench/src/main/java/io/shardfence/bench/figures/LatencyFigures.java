package io.shardfence.bench.figures;

import org.jspecify.annotations.Nullable;

/** Computes what users' writes saw during a phase. */
public record LatencyFigures(PhaseRecord phase, @Nullable Baseline baseline, Figures figures) {
    public void addFigures() {
        LatencyTimeline latencies = phase.latencies();
        double p99Ms = latencies.computeP99Ms(phase.startNs(), phase.workEndNs());
        double worstP99Ms = latencies
                .computeWindowP99sMs(phase.startNs(), phase.workEndNs())
                .max()
                .orElseThrow();
        figures.addNumber("write_p99_ms", p99Ms);
        figures.addNumber("worst_5s_write_p99_ms", worstP99Ms);
        if (baseline != null) {
            figures.addNumber("write_p99_over_stopped", p99Ms / baseline.getP99Ms());
            figures.addNumber("worst_5s_write_p99_over_stopped", worstP99Ms / baseline.getP99Ms());
        }
        figures.addNumber("longest_write_ms", latencies.computeMaxMs(phase.startNs(), phase.endNs()));
        figures.addNumbers("write_p99_ms_by_5s", latencies.computeWindowP99sMs(phase.startNs(), phase.endNs()));
    }

    /** Adds the time from the end of the work, such as an abort's OK, until write p99 was normal and stayed so. */
    public void addRecovery() {
        if (baseline != null) {
            figures.addDelay(
                    "write_p99_normal_after_s",
                    phase.latencies().computeRecoverySeconds(phase.workEndNs(), baseline.getNormalP99Ms()));
        }
    }
}
