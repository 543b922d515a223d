package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.shardfence.coordinator.state.CoordinatorRules;
import io.shardfence.simulator.cluster.RuleSet;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Runs {@link CoordinatorLossRun}. {@code -Dloss.firstSeed} and {@code -Dloss.seedCount} choose other seeds. */
class CoordinatorLossTest {
    private static final long FIRST_SEED = Long.getLong("loss.firstSeed", 1);
    private static final long SEED_COUNT = Long.getLong("loss.seedCount", 40);
    private static final long MAX_RACE_SEED = 200;

    @Test
    void lostAndRolledBackCoordinatorsAreRecovered() {
        Set<CoordinatorLossRun.Event> events = EnumSet.noneOf(CoordinatorLossRun.Event.class);
        List<String> failures = new ArrayList<>();
        for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
            try {
                events.addAll(new CoordinatorLossRun(seed, RuleSet.PRODUCTION).run(2));
            } catch (RuntimeException | AssertionError e) {
                failures.add("seed " + seed + ": " + e + " at "
                        + List.of(e.getStackTrace()).subList(0, 4));
            }
        }
        assertThat(failures).isEmpty();
        assertThat(events).containsExactly(CoordinatorLossRun.Event.values());
    }

    @Test
    void withoutWitnessShardsAMoveCommitsAfterALostStop() {
        RuleSet unwitnessed = new RuleSet() {
            @Override
            public CoordinatorRules createCoordinatorRules() {
                return new CoordinatorRules() {
                    @Override
                    public boolean isWitnessQuorum(int acceptedCount, int witnessCount) {
                        return true;
                    }
                };
            }
        };

        assertThat(LongStream.range(1, MAX_RACE_SEED)
                        .mapToObj(seed -> catchThrowable(() -> new CoordinatorLossRun(seed, unwitnessed).run(1)))
                        .filter(failure -> String.valueOf(failure).contains("WitnessedStopHolds"))
                        .findFirst())
                .isPresent();
    }
}
