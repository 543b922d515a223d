package io.shardfence.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RaceTest {
    private static final Map<String, SearchResult> RESULTS = new HashMap<>();

    @BeforeAll
    static void searchAllRaces() {
        new ModelChecker()
                .runSearches(
                        Arrays.stream(Race.values()).map(Race::createSearch).toList(),
                        result -> RESULTS.put(result.name(), result));
    }

    @ParameterizedTest
    @EnumSource(Race.class)
    void raceBreaksItsNamedProperty(Race race) {
        SearchResult result = RESULTS.get(race.getName());

        assertThat(result.violation()).isEqualTo(race.getBrokenProperty());
        assertThat(result.counterexample()).isNotEmpty();
    }

    @Test
    void counterexampleIsTheShortestInterleaving() {
        assertThat(RESULTS.get(Race.RETRY_RUNS_TWICE.getName()).counterexample())
                .extracting(Step::action)
                .containsExactly("Start", "Stop", "Start");
    }
}
