package io.shardfence.cli.warmup;

import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.api.Test;

class WarmUpClusterTest {
    @Test
    void everyRequestOfEveryRoundSucceeds() {
        WarmUpCluster cluster = new WarmUpCluster();

        for (int round = 0; round < CoordinatorWarmUp.MAX_ROUND_COUNT; round++) {
            assertThatCode(cluster::runRound).as("round %d", round).doesNotThrowAnyException();
        }
    }
}
