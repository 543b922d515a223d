package io.shardfence.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FailureDetectionTest {
    private static final long TEN_MINUTES_MS = 600_000;

    @ParameterizedTest
    @EnumSource(names = {"BUSY", "SLOW_LOSSY_NETWORK"})
    void keepsHealthyLeaderForTenMinutes(FailureDetectionScenario.Conditions conditions) {
        assertThat(new FailureDetectionScenario(1, conditions, RaftOptions.DEFAULT).countElections(TEN_MINUTES_MS))
                .isZero();
    }

    @Test
    void repeatedPausesDoNotRaiseTheTimeoutUntilNoneIsDetected() {
        TestCluster cluster = TestCluster.createFormed(3);
        for (long pauseMs : List.of(600L, 600L, 600L, 1_500L, 1_500L, 1_500L, 1_500L, 1_500L, 1_500L)) {
            TestNode leader = cluster.waitForLeader();
            leader.process.pause();
            cluster.scheduler.runFor(pauseMs);
            assertThat(pauseMs < 1_500 || cluster.findLeader(TestCluster.GROUP) != null)
                    .as("a new leader after a pause of %d ms", pauseMs)
                    .isTrue();
            leader.process.resume();
            cluster.scheduler.runFor(1_000);
        }
    }

    @Test
    void adaptiveTimeoutReplacesFewerHealthyLeadersOnOverloadedMachine() {
        assertThat(countOverloadedElections(RaftOptions.FailureDetection.ADAPTIVE))
                .isLessThan(countOverloadedElections(RaftOptions.FailureDetection.FIXED) / 4);
    }

    private static int countOverloadedElections(RaftOptions.FailureDetection detection) {
        RaftOptions options = RaftOptions.DEFAULT.withFailureDetection(detection);
        return new FailureDetectionScenario(1, FailureDetectionScenario.Conditions.OVERLOADED, options)
                .countElections(TEN_MINUTES_MS);
    }
}
