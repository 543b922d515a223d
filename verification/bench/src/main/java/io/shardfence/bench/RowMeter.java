package io.shardfence.bench;

import io.shardfence.bench.figures.Baseline;
import io.shardfence.bench.figures.Figures;
import io.shardfence.bench.figures.LatencyFigures;
import io.shardfence.bench.figures.LatencyTimeline;
import io.shardfence.bench.figures.PhaseRecord;
import io.shardfence.bench.figures.Placement;
import io.shardfence.bench.figures.SampleTimeline;
import io.shardfence.bench.figures.StorageFigures;
import io.shardfence.bench.figures.TransferFigures;
import io.shardfence.bench.machine.SampleSource;
import io.shardfence.bench.machine.ServerSample;
import io.shardfence.config.NodeEntry;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Measures the phases of a workload with preloaded rows, and keeps what later phases are compared with. */
final class RowMeter {
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(500);
    private static final Duration QUIET_PERIOD = Duration.ofSeconds(1);
    private static final Duration QUIET_TIMEOUT = Duration.ofMinutes(1);
    private static final long MAX_QUIET_WRITE_BYTES = 4 << 20;
    private static final String SENT_BYTES_METRIC = "shardfence_copy_sent_bytes_total";

    private final RunContext run;
    private final PreloadedRows rows;
    private final SampleSource source;
    private final SampleSource.Limits limits;
    private final ServerMetrics metrics;
    private final Map<Integer, Baseline> baselinesByWriteRate = new HashMap<>();
    private final Map<String, Double> committedRatesByPhase = new HashMap<>();

    RowMeter(RunContext run, PreloadedRows rows, SampleSource source, SampleSource.Limits limits) {
        this.run = run;
        this.rows = rows;
        this.source = source;
        this.limits = limits;
        metrics = new ServerMetrics(run.file());
    }

    /** Waits until no server writes, so that a phase is not charged for the compactions of what came before it. */
    void waitUntilQuiet() {
        if (!RunClock.waitUntil(this::areServersQuiet, Duration.ZERO, QUIET_TIMEOUT)) {
            run.progress().accept("the idle servers are still writing after " + QUIET_TIMEOUT.toSeconds() + " s");
        }
    }

    /** Call it under the hold that precedes the phase. */
    Measurement beginPhase(Phase phase, List<NodeEntry> servers) {
        return new Measurement(phase, servers);
    }

    private boolean areServersQuiet() {
        SampleTimeline samples = new SampleTimeline();
        addSamples(samples);
        RunClock.sleepFor(QUIET_PERIOD);
        addSamples(samples);
        return samples.getServers().stream()
                .allMatch(server ->
                        samples.computeIncrease(server, ServerSample::processWriteBytes) <= MAX_QUIET_WRITE_BYTES);
    }

    private void addSamples(SampleTimeline samples) {
        samples.addSamples(RunClock.getNowNs(), source.readSamples());
    }

    /** The measurement of one phase. */
    final class Measurement {
        private final Phase phase;
        private final List<NodeEntry> servers;
        private final PlacementReader placementReader = new PlacementReader(run);
        private final SampleTimeline samples = new SampleTimeline();
        private final double startSentBytes;
        private final double startRowBytes;

        private Measurement(Phase phase, List<NodeEntry> servers) {
            this.phase = phase;
            this.servers = servers;
            startSentBytes = metrics.readSum(servers, SENT_BYTES_METRIC);
            addSamples(samples);
            startRowBytes = rows.getClusterBytes();
        }

        /** Samples until the thread is interrupted. */
        void runSampling() {
            while (true) {
                RunClock.sleepFor(SAMPLE_INTERVAL);
                addSamples(samples);
            }
        }

        /**
         * Returns the phase's figures.
         *
         * @param workEndNs when the moves were seen to have finished, or were ended
         * @param isBalanced whether the balancer finished, in which case its last commit is the end of the work
         */
        Map<String, Object> finishPhase(
                long startNs,
                long workEndNs,
                boolean isBalanced,
                ReshardDriver.@Nullable TimedJob job,
                LatencyTimeline latencies) {
            addSamples(samples);
            long endNs = RunClock.getNowNs();
            Placement placement = placementReader.readPlacement(workEndNs);
            long lastCommitNs = placement.transfers().stream()
                    .mapToLong(Placement.Transfer::timeNs)
                    .max()
                    .orElse(workEndNs);
            PhaseRecord record = new PhaseRecord(
                    startNs,
                    job != null ? job.endNs() : isBalanced ? lastCommitNs : workEndNs,
                    endNs,
                    startRowBytes,
                    rows.getClusterBytes(),
                    metrics.readSum(servers, SENT_BYTES_METRIC) - startSentBytes,
                    placement,
                    latencies,
                    samples);
            return computeFigures(record, job).toMap();
        }

        private Figures computeFigures(PhaseRecord record, ReshardDriver.@Nullable TimedJob job) {
            Figures figures = new Figures();
            boolean isMoving = phase.balancer() || phase.rebuild();
            Baseline baseline = isMoving ? baselinesByWriteRate.get(phase.writeRate()) : null;
            if (isMoving) {
                addTransferFigures(record, baseline, figures);
            } else if (phase.fault() == Phase.Fault.NONE && phase.peakConcurrency() == 0) {
                baselinesByWriteRate.put(phase.writeRate(), new Baseline(record));
            }
            if (phase.hasLoad()) {
                LatencyFigures latency = new LatencyFigures(record, baseline, figures);
                latency.addFigures();
                if (!phase.observation().isZero()) {
                    latency.addRecovery();
                }
            }
            StorageFigures storage = new StorageFigures(record, figures);
            if (job != null && job.isAborted()) {
                figures.addNumber("abort_ms", job.abortNs() / 1e6);
                storage.addSpaceReturnAfterAbort();
            } else if (job != null) {
                figures.addNumber("dry_run_s", job.estimateMs() / 1e3);
                figures.addNumber("dry_run_error", job.estimateMs() * 1e6 / (job.endNs() - job.startNs()) - 1);
                storage.addSpaceReturnAfterCommit();
            }
            storage.addFigures();
            return figures;
        }

        private void addTransferFigures(PhaseRecord record, @Nullable Baseline baseline, Figures figures) {
            TransferFigures transfer = new TransferFigures(record, baseline, figures);
            transfer.addRates(limits.getRecipientBytesPerSecond());
            committedRatesByPhase.put(phase.name(), record.getCommittedBytesPerSecond());
            figures.addNumber(
                    "committed_over_compared_phase",
                    record.getCommittedBytesPerSecond()
                            / committedRatesByPhase.getOrDefault(phase.compareTo(), Double.NaN));
            if (!phase.rebuild()) {
                transfer.addDiscardedBytes();
            }
            if (baseline != null || !phase.hasLoad()) {
                transfer.addCosts();
            }
        }
    }
}
