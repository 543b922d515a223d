package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.raft.RaftOptions;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** {@link LongJobRun} judges each scenario. There are more shards than upload threads, so some shards wait. */
class LongJobTest {
    @ParameterizedTest
    @EnumSource(LongJobRun.Scenario.class)
    void jobCommitsOrTimesOutUnderLeaderChanges(LongJobRun.Scenario scenario) {
        Simulation simulation = new Simulation(
                1,
                new ClusterShape(3, 3, 8, 3, 16, 8, 4, false, 256, 4_096, RaftOptions.DEFAULT),
                RuleSet.PRODUCTION,
                32);
        simulation.startCluster();

        new LongJobRun(simulation, scenario, true).run();

        assertThat(simulation.checkHistory().isPassed()).isTrue();
    }
}
