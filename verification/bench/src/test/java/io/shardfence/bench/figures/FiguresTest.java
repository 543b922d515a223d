package io.shardfence.bench.figures;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.bench.machine.ServerSample;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

/** Phases of 20 s on two servers, in which half of 2 GiB of rows goes from the donor to the recipient after 10 s. */
class FiguresTest {
    private static final long SECOND_NS = 1_000_000_000;
    private static final long GIB = 1 << 30;
    private static final Map<String, Double> ON_DONOR = Map.of("donor", 1.0);
    private static final Placement UNMOVED = new Placement(ON_DONOR, List.of());
    private static final Placement MOVED = new Placement(
            ON_DONOR, List.of(new Placement.Transfer(10 * SECOND_NS, 0.5, List.of("donor"), List.of("recipient"))));

    private final Figures figures = new Figures();

    @Test
    void subtractsTheLoadThatFollowsTheRows() {
        // Each server routes for 100 ms a second, and serving all rows takes 400 ms more.
        Baseline baseline = new Baseline(createPhase(
                UNMOVED,
                second -> 100,
                second -> createSample(500L * second, 0, 0),
                second -> createSample(100L * second, 0, 0)));
        PhaseRecord phase = createPhase(
                MOVED,
                second -> 100,
                second -> createSample(500L * second - 200L * Math.max(0, second - 10), 0, 0),
                second -> createSample(
                        100L * second + 200L * Math.max(0, second - 10) + 700L * Math.min(second, 10),
                        3 * GIB * second / 20,
                        0));
        TransferFigures transfer = new TransferFigures(phase, baseline, figures);
        transfer.addRates(GIB / 5.0);
        transfer.addDiscardedBytes();
        transfer.addCosts();
        assertThat(figures.toMap())
                .containsEntry("recipient_mib_per_s", 102.0)
                .containsEntry("recipient_share_of_limit", 0.5)
                .containsEntry("discarded_mib", 256.0)
                .containsEntry("device_bytes_per_moved_byte", 3.0)
                .containsEntry("recipient_cpu_s_per_gib", 7.0)
                .containsEntry("other_servers_cpu_s_per_gib", 0.0);
    }

    @Test
    void countsNoNetDonorAsRecipient() {
        Placement placement = new Placement(
                ON_DONOR,
                List.of(
                        MOVED.transfers().get(0),
                        new Placement.Transfer(0, 0.01, List.of("recipient"), List.of("donor"))));
        assertThat(placement.computeReceivedFractions()).isEqualTo(Map.of("recipient", 0.5));
    }

    @Test
    void endsRecoveryOnlyAfterTheLastSlowSecond() {
        Baseline baseline = new Baseline(createLatencyPhase(second -> 100));
        LatencyFigures latency = new LatencyFigures(
                createLatencyPhase(second -> second == 7 ? 250 : second == 16 ? 200 : 100), baseline, figures);
        latency.addFigures();
        latency.addRecovery();
        assertThat(figures.toMap())
                .containsEntry("write_p99_ms_by_5s", List.of(0.1, 0.25, 0.1, 0.2))
                .containsEntry("worst_5s_write_p99_over_stopped", 2.5)
                .containsEntry("write_p99_normal_after_s", 7.0);

        new LatencyFigures(createLatencyPhase(second -> second == 19 ? 200 : 100), baseline, figures).addRecovery();
        assertThat(figures.toMap()).containsEntry("write_p99_normal_after_s", Figures.NEVER);
    }

    @Test
    void timesTheReturnOfSpace() {
        PhaseRecord committed = createPhase(
                MOVED,
                second -> 100,
                second -> createSample(0, 0, second < 12 ? 2 * GIB : second < 14 ? 3 * GIB / 2 : GIB),
                second -> createSample(0, 0, 0));
        new StorageFigures(committed, figures).addSpaceReturnAfterCommit();
        assertThat(figures.toMap()).containsEntry("space_freed_after_s", 4.0);

        PhaseRecord aborted = createPhase(
                UNMOVED,
                second -> 100,
                second -> createSample(0, 0, 2 * GIB),
                second -> createSample(0, 0, second <= 10 ? GIB * second / 10 : GIB / 2));
        new StorageFigures(aborted, figures).addSpaceReturnAfterAbort();
        assertThat(figures.toMap())
                .containsEntry("space_freed_share", 0.5)
                .containsEntry("space_freed_after_s", Figures.NEVER);
    }

    @Test
    void sumsCountersAcrossRestart() {
        SampleTimeline samples = new SampleTimeline();
        long[] cpuMs = {500, 700, 0, 30};
        for (int index = 0; index < cpuMs.length; index++) {
            samples.addSamples(index, Map.of("donor", createSample(cpuMs[index], 0, 0)));
        }
        assertThat(samples.computeIncrease("donor", ServerSample::processCpuMs)).isEqualTo(230);
    }

    private static PhaseRecord createLatencyPhase(IntToLongFunction latenciesUs) {
        return createPhase(UNMOVED, latenciesUs, second -> createSample(0, 0, 0), second -> createSample(0, 0, 0));
    }

    private static PhaseRecord createPhase(
            Placement placement,
            IntToLongFunction latenciesUs,
            IntFunction<ServerSample> donor,
            IntFunction<ServerSample> recipient) {
        LatencyTimeline latencies = new LatencyTimeline();
        SampleTimeline samples = new SampleTimeline();
        for (int second = 0; second <= 20; second++) {
            samples.addSamples(
                    second * SECOND_NS, Map.of("donor", donor.apply(second), "recipient", recipient.apply(second)));
        }
        for (int second = 0; second < 20; second++) {
            Histogram window = new Histogram(3);
            window.recordValue(latenciesUs.applyAsLong(second));
            latencies.addWindow(second * SECOND_NS, (second + 1) * SECOND_NS, window);
        }
        return new PhaseRecord(
                0, 10 * SECOND_NS, 20 * SECOND_NS, 2.0 * GIB, 2.0 * GIB, 1.25 * GIB, placement, latencies, samples);
    }

    private static ServerSample createSample(long cpuMs, long deviceWriteBytes, long diskUseBytes) {
        return new ServerSample(cpuMs, 0, 0, deviceWriteBytes, 0, 0, diskUseBytes, 0);
    }
}
