package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The server rate is so low that one chunk takes longer than the time between two stops. */
class KeptProgressTest {
    private static final long STOP_INTERVAL_MS = 4_000;
    private static final long STEP_MS = 100;
    private static final int MOVE_COUNT = 4;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stopEveryFourSecondsKeepsFourFifthsOfTheProgress(boolean isDrain) {
        long undisturbedMs = measureMoveTimeMs(isDrain, false);

        assertThat(undisturbedMs).isGreaterThan(MOVE_COUNT * STOP_INTERVAL_MS);
        assertThat(measureMoveTimeMs(isDrain, true)).isLessThanOrEqualTo(undisturbedMs * 5 / 4);
    }

    private static long measureMoveTimeMs(boolean isDrain, boolean stops) {
        Simulation simulation =
                new Simulation(1, ClusterShape.createStopped(6, 2, 10, 1, 8), RuleSet.PRODUCTION, 20_000);
        simulation.startCluster();
        for (int start = 0; start < 20_000; start += 1_000) {
            simulation.runOperations(OperationType.SET, simulation.getAllKeys().subList(start, start + 1_000));
        }
        simulation.requireOutcome(
                Commands.createSettingsUpdate("rate", Settings.newBuilder().setServerBytesPerSecond(30_000)),
                OUTCOME_STATUS_OK);
        if (isDrain) {
            simulation.requireOutcome(Commands.createDrain("job", 0), OUTCOME_STATUS_OK);
        }
        simulation.getScheduler().runFor(2_000);
        simulation.requireOutcome(Commands.createStart("start"), OUTCOME_STATUS_OK);
        long elapsedMs = 0;
        while (simulation.getCommittedState().getMapVersion() < MOVE_COUNT
                && elapsedMs < Simulation.PROGRESS_TIMEOUT_MS) {
            simulation.getScheduler().runFor(STEP_MS);
            elapsedMs += STEP_MS;
            if (stops && elapsedMs % STOP_INTERVAL_MS == 0) {
                simulation.requireOutcome(Commands.createStop("stop-" + elapsedMs, "default", true), OUTCOME_STATUS_OK);
                simulation.requireOutcome(Commands.createStart("start-" + elapsedMs), OUTCOME_STATUS_OK);
            }
        }
        assertThat(simulation.getCommittedState().getMapVersion()).isGreaterThanOrEqualTo(MOVE_COUNT);
        simulation.requireOutcome(Commands.createStop("final"), OUTCOME_STATUS_OK);
        simulation.checkHistory();
        return elapsedMs;
    }
}
