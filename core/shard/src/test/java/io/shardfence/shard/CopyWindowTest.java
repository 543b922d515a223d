package io.shardfence.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CopyWindowTest {
    private static final int FAST_BYTES_PER_MS = 150_000;

    @Test
    void isolatedPausesDoNotShrinkWindow() {
        ModelledPath path = new ModelledPath(FAST_BYTES_PER_MS, 2);
        ModelledPath.Result result = path.runFor(5_000, timeMs -> Math.max(2, 40 - timeMs % 200));
        assertThat(result.mibPerSecond()).isGreaterThan(100);
    }

    @Test
    void saturatedPathKeepsTargetDelay() {
        ModelledPath.Result result = new ModelledPath(FAST_BYTES_PER_MS, 2).runFor(5_000, timeMs -> 2);
        assertThat(result.mibPerSecond()).isGreaterThan(135);
        assertThat(result.meanDelayMs()).isLessThan(12);
    }

    @Test
    void pathLatencyDoesNotLimitThroughput() {
        ModelledPath.Result result = new ModelledPath(FAST_BYTES_PER_MS, 10).runFor(5_000, timeMs -> 10);
        assertThat(result.mibPerSecond()).isGreaterThan(130);
    }

    @Test
    void slowLinkKeepsShortQueue() {
        ModelledPath path = new ModelledPath(1_250, 2);
        path.runFor(3_000, timeMs -> 2);
        assertThat(path.runFor(20_000, timeMs -> 2).meanDelayMs()).isLessThan(28);
        assertThat(path.window.getLimitBytes()).isEqualTo(CopyWindow.MIN_BYTES);
    }

    @Test
    void constantBackgroundDelayLimitsCopyToLoadedRate() {
        ModelledPath.Result result = new ModelledPath(FAST_BYTES_PER_MS, 4).runFor(20_000, timeMs -> 30);
        assertThat(result.mibPerSecond()).isBetween(25.0, 40.0);
    }

    @Test
    void varyingBackgroundDelayDoesNotStarveCopy() {
        ModelledPath.Result result = new ModelledPath(FAST_BYTES_PER_MS, 4)
                .runFor(20_000, timeMs -> new SplittableRandom(timeMs / 20).nextLong(10, 60));
        assertThat(result.mibPerSecond()).isBetween(20.0, 40.0);
    }

    @Test
    void copyRaisesBackgroundDelayByAboutHalf() {
        ModelledPath.Result result = new ModelledPath(10_000, 4).runFor(20_000, timeMs -> 30);
        assertThat(result.mibPerSecond()).isGreaterThan(7);
        assertThat(result.meanDelayMs()).isLessThan(50);
    }

    @Test
    void backgroundDelayExpiresAfterLoadEnds() {
        ModelledPath path = new ModelledPath(12_500, 2);
        path.runFor(2_000, timeMs -> 40);
        path.runFor(6_000, timeMs -> 2);
        assertThat(path.runFor(5_000, timeMs -> 2).meanDelayMs()).isLessThan(12);
    }

    @Test
    void unusedWindowDoesNotGrow() {
        CopyWindow window = new CopyWindow();
        long limitBytes = window.getLimitBytes();
        for (long timeMs = 0; timeMs < 1_000; timeMs++) {
            window.onAcknowledgement(new CopyWindow.Transfer(1, 1_000, 0, timeMs), timeMs + 1);
        }
        assertThat(window.getLimitBytes()).isEqualTo(limitBytes);
    }
}
