package io.shardfence.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CrossTrafficEstimatorTest {
    private static final long BASE_DELAY_US = 2_000;

    @ParameterizedTest
    @CsvSource({"0, 10000, true, 0", "10000, 0, true, 10000", "6000, 4000, true, 6000", "10000, 0, false, 0"})
    void estimateExcludesTheWindowsOwnQueue(long otherUs, long ownUs, boolean isWindowLimited, long expectedUs) {
        CrossTrafficEstimator estimator = new CrossTrafficEstimator();
        SplittableRandom random = new SplittableRandom(1);
        for (long timeUs = 0; timeUs < 5_000_000; timeUs += 1_000) {
            long delayUs = random.nextLong(2 * otherUs + 1) + (long) (ownUs * estimator.getGain(BASE_DELAY_US));
            estimator.recordDelay(BASE_DELAY_US + delayUs, isWindowLimited, timeUs);
        }
        assertThat(estimator.getAddedDelayUs(BASE_DELAY_US)).isCloseTo(expectedUs, within(1_000L));
    }
}
