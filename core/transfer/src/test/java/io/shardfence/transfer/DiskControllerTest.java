package io.shardfence.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeScheduler;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bulk writer and a log share a disk that admits a quota of bytes in each slice of time, as a throttled virtual disk does. */
class DiskControllerTest {
    private static final int BLOCK_BYTES = 512 << 10;
    private static final long SLICE_MS = 100;

    private final FakeScheduler scheduler = new FakeScheduler(1);
    private final Pacer pacer = new Pacer(scheduler);
    private long sliceBytes = 6 << 20;
    private long sliceIndex;
    private long usedSliceBytes;
    private long writtenByteCount;
    private long syncCount;
    private long delayedSyncCount;
    private long storeRate = -1;

    DiskControllerTest() {
        pacer.start(rate -> storeRate = rate);
        writeBlock();
        scheduler.repeat(2, () -> {
            long delayMs = admitBytes(1_000);
            syncCount++;
            delayedSyncCount += delayMs > 5 ? 1 : 0;
            scheduler.schedule(delayMs, () -> pacer.recordLogSync(500 + 1000 * delayMs));
        });
    }

    @Test
    void saturatedDiskKeepsMostOfItsRateAndDelaysFewSyncs() {
        assertThat(measureMibPerSecond()).isBetween(45L, 57L);
        assertThat(delayedSyncCount).isLessThan(syncCount / 100);
        assertThat(storeRate).isZero();
    }

    @Test
    void unlimitedBudgetUsesTheWholeDisk() {
        pacer.setClusterBudgetUs(Pacer.UNLIMITED_BUDGET_US);

        assertThat(measureMibPerSecond()).isGreaterThanOrEqualTo(58);
        assertThat(delayedSyncCount).isGreaterThan(syncCount / 2);
        assertThat(storeRate).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void rateRecoversWhenTheLimitIsLifted() {
        measureMibPerSecond();
        sliceBytes = Long.MAX_VALUE;
        scheduler.runFor(45_000);

        assertThat(measureMibPerSecond()).isGreaterThanOrEqualTo(490);
    }

    @Test
    void cutInTheFirstSecondOfTheWorkIsSoonUndone() {
        scheduler.runFor(500);
        assertThat(pacer.getDiskCutCount()).isPositive();
        sliceBytes = Long.MAX_VALUE;

        scheduler.runFor(4_000);

        assertThat(pacer.disk.writes.bucket.getRate()).isGreaterThan(500.0 * (1 << 20));
    }

    @Test
    void stallsThatBulkWorkDoesNotCauseCostNothing() {
        sliceBytes = Long.MAX_VALUE;
        SplittableRandom random = new SplittableRandom(1);
        scheduler.repeat(10, () -> pacer.recordLogSync(random.nextLong(9_000)));
        scheduler.repeat(450, () -> pacer.recordLogSync(80_000));

        assertThat(measureMibPerSecond()).isGreaterThanOrEqualTo(490);
    }

    @Test
    void repeatedLongStallsCutTheRateOnlyOnce() {
        sliceBytes = Long.MAX_VALUE;
        scheduler.repeat(10, () -> pacer.recordLogSync(scheduler.getNowMs() % 3_000 > 2_600 ? 80_000 : 500));
        scheduler.runFor(29_000);
        assertThat(pacer.disk.writes.bucket.getRate()).isBetween(415.0 * (1 << 20), 445.0 * (1 << 20));
        assertThat(pacer.disk.reads.bucket.getRate()).isInfinite();
    }

    /** Such delays came from the host on virtual machines whose disks were a quarter busy. */
    @ParameterizedTest
    @ValueSource(doubles = {0.03, 0.1, 0.5})
    void frequentDelaysThatNoCutEndsCostLittle(double delayedShare) {
        sliceBytes = Long.MAX_VALUE;
        addForeignDelays(delayedShare);
        scheduler.runFor(120_000);

        assertThat(measureMibPerSecond()).isGreaterThanOrEqualTo(450);
    }

    @Test
    void longDelaysInEveryIntervalDoNotHoldTheRateAtItsMinimum() {
        sliceBytes = Long.MAX_VALUE;
        scheduler.repeat(100, () -> pacer.recordLogSync(90_000));
        scheduler.runFor(120_000);

        assertThat(measureMibPerSecond()).isGreaterThanOrEqualTo(200);
    }

    /** An unlimited rate would delay three quarters of the syncs. */
    @ParameterizedTest
    @ValueSource(doubles = {0.03, 0.1, 0.5})
    void saturationIsStillFoundAmongDelaysOfAnotherCause(double delayedShare) {
        addForeignDelays(delayedShare);

        assertThat(measureMibPerSecond()).isGreaterThanOrEqualTo(45);
        assertThat(delayedSyncCount).isLessThan(syncCount / 8);
    }

    @Test
    void rateMakesRoomForAnotherUserOfTheQuota() {
        scheduler.runFor(5_000);
        scheduler.repeat(10, () -> admitBytes(sliceBytes / 25));
        scheduler.runFor(5_000);
        syncCount = 0;
        delayedSyncCount = 0;

        assertThat(measureMibPerSecond()).isBetween(20L, 36L);
        assertThat(delayedSyncCount).isLessThan(syncCount / 20);
    }

    @Test
    void writesGoOnWhileTheLatencyOfLogSyncsRisesWithoutEnd() {
        sliceBytes = Long.MAX_VALUE;
        scheduler.repeat(1, () -> pacer.recordLogSync(10_000 + 50 * scheduler.getNowMs()));
        scheduler.runFor(60_000);

        assertThat(measureMibPerSecond()).isGreaterThanOrEqualTo(15);
        assertThat(pacer.getDiskCutCount()).isPositive();
    }

    @Test
    void rateFollowsADiskThatBecomesSlow() {
        sliceBytes = 60 << 20;
        scheduler.runFor(10_000);
        sliceBytes = 6 << 20;
        scheduler.runFor(2_000);
        syncCount = 0;
        delayedSyncCount = 0;
        scheduler.runFor(20_000);
        assertThat(delayedSyncCount).isLessThan(syncCount / 100);
    }

    @Test
    void waitsForAProcessorCostNothing() {
        sliceBytes = Long.MAX_VALUE;
        SplittableRandom random = new SplittableRandom(1);
        scheduler.repeat(10, () -> {
            pacer.recordLogSync(random.nextLong(35_000));
            pacer.disk.recordSchedulingDelay(random.nextLong(30_000));
        });

        assertThat(measureMibPerSecond()).isGreaterThanOrEqualTo(490);
    }

    @Test
    void largestJobBudgetHoldsUntilItsLeaseEnds() {
        pacer.leaseBudgetUs(20_000);
        pacer.leaseBudgetUs(1_000);
        scheduler.runFor(500);
        assertThat(pacer.getBudgetUs()).isEqualTo(20_000);

        scheduler.runFor(700);
        assertThat(pacer.getBudgetUs()).isEqualTo(5_000);

        pacer.leaseBudgetUs(1_000);
        scheduler.runFor(200);
        assertThat(pacer.getBudgetUs()).isEqualTo(1_000);
    }

    /** Reports ten log syncs in each interval, of which {@code delayedShare} take 12 to 35 ms. */
    private void addForeignDelays(double delayedShare) {
        SplittableRandom random = new SplittableRandom(1);
        scheduler.repeat(
                10,
                () -> pacer.recordLogSync(random.nextDouble() < delayedShare ? random.nextLong(12_000, 35_000) : 500));
    }

    private long measureMibPerSecond() {
        long startByteCount = writtenByteCount;
        scheduler.runFor(120_000);
        return ((writtenByteCount - startByteCount) >> 20) / 120;
    }

    private void writeBlock() {
        Grant.request(scheduler, pacer.disk.writes.bucket, BLOCK_BYTES, () -> {
            long durationMs = 1 + admitBytes(BLOCK_BYTES);
            scheduler.schedule(durationMs, () -> {
                writtenByteCount += BLOCK_BYTES;
                pacer.disk.writes.recordDuration(1000 * durationMs);
                writeBlock();
            });
        });
    }

    /** Returns the wait for the first slice whose quota is not used up. */
    private long admitBytes(long byteCount) {
        long nowMs = scheduler.getNowMs();
        if (nowMs / SLICE_MS > sliceIndex) {
            sliceIndex = nowMs / SLICE_MS;
            usedSliceBytes = 0;
        } else if (usedSliceBytes >= sliceBytes) {
            sliceIndex++;
            usedSliceBytes -= sliceBytes;
        }
        usedSliceBytes += byteCount;
        return Math.max(0, sliceIndex * SLICE_MS - nowMs);
    }
}
