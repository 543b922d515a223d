package io.shardfence.bench;

import io.shardfence.checker.CheckReport;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of a run.
 *
 * @param passed whether the run completed and its history kept every promise; if not, its figures do not count
 * @param failure why the run did not complete, or null
 * @param check null if the run did not complete
 * @param figures the figures that belong to no phase
 */
record BenchReport(
        String workload,
        boolean passed,
        @Nullable String failure,
        List<PhaseReport> phases,
        Map<String, Long> figures,
        @Nullable CheckReport check) {}
