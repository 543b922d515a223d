package io.shardfence.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.storage.rocks.monitor.CompactionBacklog;
import io.shardfence.storage.rocks.monitor.UnlinkPacer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the store's rate formulas in closed loops, in steps of a simulated second. */
class BackgroundPacingTest {
    private static final long MIB = 1 << 20;
    private static final long FLUSH_BYTES = 64 * MIB;

    @ParameterizedTest
    @ValueSource(longs = {4, 8, 32, 128})
    void unlimitedWritesSlowDownToTheRateOfCompactionAndNeverStop(long compactedMibPerSecond) {
        double level0Bytes = 0;
        double inputBytes = 0;
        double remainingBytes = 0;
        double writtenBytes = 0;
        int durationS = 20_000;
        for (int second = 0; second < durationS; second++) {
            CompactionBacklog backlog = new CompactionBacklog(1, (int) (level0Bytes / FLUSH_BYTES), 0, 0);
            assertThat(backlog.computePressure()).isLessThan(1);
            double byteCount = Math.min(200 * MIB, backlog.computeWriteBytesPerSecond());
            level0Bytes += byteCount;
            writtenBytes += byteCount;
            // A compaction takes all files of level 0, and removes them only when it ends.
            remainingBytes -= (double) (compactedMibPerSecond * MIB);
            if (remainingBytes <= 0) {
                level0Bytes -= inputBytes;
                inputBytes = level0Bytes;
                remainingBytes = inputBytes;
            }
        }
        assertThat(writtenBytes / durationS).isGreaterThan(0.9 * compactedMibPerSecond * MIB);
    }

    @Test
    void lackOfSpaceSlowsWritesOnlyWhileACompactionIsDue() {
        assertThat(new CompactionBacklog(0, 0, 2, 2).computeWriteBytesPerSecond())
                .isInfinite();
        assertThat(new CompactionBacklog(1, 0, 0, 0.5).computeWriteBytesPerSecond())
                .isInfinite();
        assertThat(new CompactionBacklog(1, 0, 0, 0.7).computePressure()).isStrictlyBetween(0.0, 1.0);
        assertThat(new CompactionBacklog(1, 0, 1, 0).computePressure()).isEqualTo(1);
    }

    @Test
    void longRunOfMovesUnlinksNoFasterThanItsGarbageArises() {
        long garbageRate = 100 * MIB;
        long maxDeferredBytes = 2_048 * MIB;
        long obsoleteBytes = maxDeferredBytes;
        long rate = 0;
        for (int second = 0; second < 600; second++) {
            rate = UnlinkPacer.computeRate(true, obsoleteBytes, maxDeferredBytes, rate);
            assertThat(rate).isLessThanOrEqualTo(garbageRate);
            obsoleteBytes += garbageRate - rate;
        }
        assertThat(obsoleteBytes).isLessThan(2 * maxDeferredBytes);
    }
}
