package io.shardfence.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.CopyModel;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CopyDirective;
import io.shardfence.protocol.wire.Forecast;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.PlanReply;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.protocol.wire.StatusReply;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Shard 0 has 40 chunks of 32 MiB, and each donor sends its oldest copy at 8 MiB/s. */
class ForecastTest {
    private static final long CHUNK_BYTES = 32 << 20;
    private static final long RATE = 8 << 20;

    private final CoordinatorCluster cluster =
            new CoordinatorCluster(Specs.createSpec(3, 40, 0).setMaxConcurrentMoves(8));

    ForecastTest() {
        IntStream.range(0, 40).forEach(chunk -> cluster.shards.bytesByChunk.put(chunk, CHUNK_BYTES));
        CopyModel model = new CopyModel(cluster);
        model.copiesPerDonor = 1;
        model.copyRates = (donor, recipient) -> RATE;
        cluster.scheduler.runFor(1_000);
    }

    @Test
    void balancerForecastsItsRateRemainingBytesAndFinishTime() {
        assertThat(cluster.getStatus().getBalancerWaitingFor()).isEqualTo("the release of every hold");
        cluster.releaseInitialHold();
        cluster.scheduler.runFor(30_000);

        StatusReply status = cluster.getStatus();
        Forecast forecast = status.getBalancerForecast();
        assertThat(forecast.getBytesPerSecond()).isCloseTo(RATE, withinPercentage(10));
        assertThat(forecast.getBytesRemaining()).isCloseTo(20 * CHUNK_BYTES - 30 * RATE, withinPercentage(10));
        assertThat(forecast.getFinishTimeUs() - status.getTimeUs()).isCloseTo(50_000_000L, withinPercentage(15));
    }

    @Test
    void forecastOfMovesThatCoverSeveralChunksMatchesTheirDuration() {
        CoordinatorCluster large = new CoordinatorCluster(
                Specs.createSpec(3, 4_000, 98_000, 98_000).setMaxConcurrentMoves(4));
        large.setSyncDelayMs(20);
        large.runSuccessfully(Commands.createDrain("job", 0));
        large.releaseInitialHold();
        large.waitUntil(() -> large.getView().getChunkCount(0) < 3_000);
        long finishTimeUs = large.getJob("job").getForecast().getFinishTimeUs();
        long startUs = large.scheduler.getWallTimeUs();

        large.waitUntilCommitted("job");

        assertThat(finishTimeUs - startUs).isCloseTo(large.scheduler.getWallTimeUs() - startUs, withinPercentage(25));
    }

    @Test
    void jobWithoutProgressHasNoRateAndNoFinishTime() {
        cluster.runSuccessfully(Commands.createDrain("job", 0));
        cluster.releaseInitialHold();
        cluster.scheduler.runFor(20_000);
        assertThat(cluster.getJob("job").getForecast().getBytesPerSecond()).isPositive();

        cluster.shards.deadServers.addAll(List.of(4, 5, 6));
        cluster.scheduler.runFor(12_000);

        assertThat(cluster.getJob("job").getForecast())
                .extracting(Forecast::getBytesPerSecond, Forecast::getFinishTimeUs)
                .containsOnly(0L);
    }

    @Test
    void drainCountsThePartOfAChunkThatIsCopied() {
        cluster.runSuccessfully(Commands.createDrain("job", 0));
        cluster.releaseInitialHold();
        cluster.scheduler.runFor(3_000);

        Job job = cluster.getJob("job");
        assertThat(job.getProgress().getChunksDone()).isZero();
        assertThat(job.getProgress().getBytesDone()).isBetween(2 * RATE, 3 * RATE + CHUNK_BYTES / 32);
        assertThat(job.getForecast().getBytesRemaining())
                .isEqualTo(40 * CHUNK_BYTES - job.getProgress().getBytesDone());
    }

    @Test
    void dryRunUsesTheRateThatAnEarlierLeaderMeasured() {
        Command drain = Commands.createDrain("job", 1);
        assertThat(getPlan(drain).getEstimateBasis()).startsWith("an assumed 100.0 MiB/s");
        cluster.releaseInitialHold();
        cluster.scheduler.runFor(90_000);
        cluster.stepDown();

        PlanReply plan = getPlan(drain);
        cluster.runSuccessfully(drain);
        cluster.scheduler.runFor(90_000);

        Job job = cluster.getJob("job");
        assertThat(plan.getEstimateBasis()).contains("measured");
        assertThat(plan.getEstimatedDurationMs())
                .isCloseTo((job.getEndTimeUs() - job.getBeginTimeUs()) / 1000, withinPercentage(10));
    }

    @Test
    void jobBeginsWithItsThrottleAndItsDryRunSaysSo() {
        Command.Builder drain = Commands.createDrain("job", 0).toBuilder();
        drain.getDrainBuilder().setBytesPerSecond(1 << 20);

        assertThat(getPlan(drain.build()))
                .extracting(PlanReply::getEstimatedDurationMs, PlanReply::getEstimateBasis)
                .containsExactly(1_280_000L, "the job's throttle of 1.0 MiB/s");
        cluster.runSuccessfully(drain.build());
        cluster.releaseInitialHold();
        cluster.waitUntil(() -> !cluster.shards.getOutgoingCopies(0).isEmpty());
        assertThat(cluster.shards.getOutgoingCopies(0).stream()
                        .mapToLong(CopyDirective::getBytesPerSecond)
                        .sum())
                .isEqualTo(1 << 20);
    }

    @Test
    void dryRunAppliesTheServerRateToCompressedBytes() {
        cluster.shards.storedRatiosByShard.put(0, 0.25);
        IntStream.rangeClosed(4, 6).forEach(server -> cluster.shards.diskBytesByServer.put(server, 1L << 40));
        cluster.runSuccessfully(
                Commands.createSettingsUpdate("rate", Settings.newBuilder().setServerBytesPerSecond(1 << 20)));
        cluster.scheduler.runFor(1_000);

        assertThat(getPlan(Commands.createDrain("job", 0)).getEstimatedDurationMs())
                .isEqualTo(320_000);
    }

    @Test
    void rateOfFullChunksIsNotAppliedToTinyOnes() {
        cluster.releaseInitialHold();
        cluster.waitUntilBalanced();
        cluster.shards.bytesByChunk.replaceAll((chunk, byteCount) -> 60_000L);
        cluster.scheduler.runFor(5_000);
        assertThat(getPlan(Commands.createDrain("job", 1)).getEstimateBasis()).startsWith("an assumed");

        cluster.shards.bytesByChunk.replaceAll((chunk, byteCount) -> CHUNK_BYTES);
        cluster.scheduler.runFor(5_000);

        assertThat(getPlan(Commands.createDrain("job", 1)).getEstimateBasis())
                .startsWith("8.0 MiB/s for each server, measured");
    }

    private PlanReply getPlan(Command command) {
        return cluster.runRequest(AdminRequest.newBuilder().setPlan(command)).getPlan();
    }
}
