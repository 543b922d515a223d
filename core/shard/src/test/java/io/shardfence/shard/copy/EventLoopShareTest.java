package io.shardfence.shard.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.shardfence.fakes.FakeScheduler;
import io.shardfence.transfer.Pacer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EventLoopShareTest {
    @ParameterizedTest
    @CsvSource({"5000, true, 1000", "1000, true, 200", "5000, false, 10000", Pacer.UNLIMITED_BUDGET_US + ", true, 10000"
    })
    void movesGetAShareOfTenSecondsThatFollowsTheBudget(long budgetUs, boolean hasUsers, int expectedWorkMs) {
        FakeScheduler scheduler = new FakeScheduler(1);
        EventLoopShare share = new EventLoopShare(scheduler, () -> budgetUs);
        int workMs = 0;

        while (scheduler.getNowMs() < 10_000) {
            long startUs = scheduler.getNowUs();
            if (hasUsers) {
                share.recordUserWrite(startUs);
            }
            long delayMs = share.requestDelayMs();
            scheduler.runFor(Math.max(1, delayMs));
            if (delayMs == 0) {
                share.recordMoveWork(startUs);
                workMs++;
            }
        }

        assertThat(workMs).isCloseTo(expectedWorkMs, withinPercentage(5));
        assertThat(share.takeDelayedCopies()).isEqualTo(expectedWorkMs < 10_000);
    }

    @Test
    void copiesKeepTheirShareWhileDirectivesAloneExceedIt() {
        FakeScheduler scheduler = new FakeScheduler(1);
        EventLoopShare share = new EventLoopShare(scheduler, () -> 5_000);
        int admittedMs = 0;

        for (int timeMs = 0; timeMs < 11_000; timeMs++) {
            share.recordUserWrite(scheduler.getNowUs());
            if (timeMs % 25 == 0) {
                share.recordMoveWork(scheduler.getNowUs() - 5_000);
            }
            admittedMs += share.requestDelayMs() == 0 ? 1 : 0;
            scheduler.runFor(1);
        }

        assertThat(admittedMs).isBetween(900, 1_100);
    }
}
