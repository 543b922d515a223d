package io.shardfence.simulator.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.shardfence.model.ModelChecker;
import io.shardfence.model.Step;
import io.shardfence.simulator.Race;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.Violation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays the counterexamples that Spin finds in this very run, so a change to the model changes the replays. */
class CounterexampleReplayTest {
    private static final Map<String, List<Step>> COUNTEREXAMPLES = new HashMap<>();

    static Stream<Race> listStopAndAbortRaces() {
        return Stream.of(
                Race.STOP_WITHOUT_DRAIN,
                Race.MEMORY_ONLY_DRAIN,
                Race.ABORT_LOST_AT_STEP_UP,
                Race.VOLATILE_STOP,
                Race.STALE_LEADER_REPLY,
                Race.ACK_BEFORE_APPLY,
                Race.RETRY_RUNS_TWICE,
                Race.STOP_SKIPS_JOBS);
    }

    @BeforeAll
    static void findCounterexamples() {
        new ModelChecker()
                .runSearches(
                        listStopAndAbortRaces()
                                .map(race -> io.shardfence.model.Race.valueOf(race.name()))
                                .map(modelRace -> modelRace.createSearch())
                                .toList(),
                        result -> COUNTEREXAMPLES.put(result.name(), result.counterexample()));
    }

    @ParameterizedTest
    @MethodSource("listStopAndAbortRaces")
    void counterexampleBreaksTheCodeWithTheSwitchOn(Race race) {
        CounterexampleReplay replay = new CounterexampleReplay(COUNTEREXAMPLES.get(race.getName()), race);

        assertThatExceptionOfType(Violation.class)
                .isThrownBy(replay::run)
                .extracting(Violation::getProperty)
                .isNotEqualTo("Liveness");
        assertThat(replay.getSkippedSteps()).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("listStopAndAbortRaces")
    void counterexampleIsHarmlessWithTheSwitchOff(Race race) {
        CounterexampleReplay replay = new CounterexampleReplay(COUNTEREXAMPLES.get(race.getName()), RuleSet.PRODUCTION);

        assertThatNoException().isThrownBy(replay::run);
    }
}
