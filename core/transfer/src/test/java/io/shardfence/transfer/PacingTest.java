package io.shardfence.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.transfer.PacingScenario.Result;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.EnumSource.Mode;

/** The targets of the pacer and the windows together, in simulated time. */
class PacingTest {
    private static final long SEED = 1;

    @ParameterizedTest
    @EnumSource(
            mode = Mode.MATCH_NONE,
            names = {".*WITHOUT_USERS", "WRITES_STALL_THE_DISK", "USERS_ARRIVE_DURING_THE_WORK"})
    void transfersUseTheHardwareWithoutDelayingUsers(PacingScenario scenario) {
        Result result = scenario.run(SEED);

        assertThat(result.share()).isGreaterThanOrEqualTo(0.6);
        assertThat(result.firstWindowShare()).isGreaterThanOrEqualTo(0.45);
        assertThat(result.p99Ratio()).isLessThanOrEqualTo(1.5);
        assertThat(result.worstWindowP99Ratio()).isLessThanOrEqualTo(2);
    }

    @ParameterizedTest
    @EnumSource(mode = Mode.MATCH_ANY, names = ".*WITHOUT_USERS")
    void transfersReachTheLimitWithoutUsers(PacingScenario scenario) {
        assertThat(scenario.run(SEED).firstWindowShare()).isGreaterThanOrEqualTo(0.9);
    }

    /** Two stalls in one window exceed 1% of it, so only the p99 of the phase can be held. */
    @Test
    void rateFallsUntilTheStallsThatItCausesAreRare() {
        Result result = PacingScenario.WRITES_STALL_THE_DISK.run(SEED);

        assertThat(result.p99Ratio()).isLessThanOrEqualTo(1.5);
        assertThat(result.share()).isGreaterThanOrEqualTo(0.1);
    }

    @Test
    void workThatIsAlreadyRunningYieldsToNewUsers() {
        Result result = PacingScenario.USERS_ARRIVE_DURING_THE_WORK.run(SEED);

        assertThat(result.worstWindowP99Ratio()).isLessThanOrEqualTo(2);
        assertThat(result.share()).isGreaterThanOrEqualTo(0.6);
    }
}
