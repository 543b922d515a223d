package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.shard.state.ShardProbe;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.workload.RestoreProbe;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RestoreSeedsTest {
    private static final int SEED_COUNT = 120;
    private static final int KILLED_IMPORT_SEED_COUNT = 16;

    @Test
    void restoreSeedsPassAndHitEveryRestoreProbe() {
        List<RunResult> results = LongStream.iterate(1, seed -> seed + 1)
                .filter(SeededRun::isRestoreSeed)
                .limit(SEED_COUNT)
                .mapToObj(seed -> new SeededRun(seed, RuleSet.PRODUCTION).run())
                .toList();

        assertThat(results)
                .allSatisfy(result -> assertThat(result.describeFailure())
                        .as("seed %d", result.seed())
                        .isEmpty());
        assertThat(results.stream().<Object>flatMap(result -> result.probeCounts().keySet().stream()))
                .containsAll(List.of(RestoreProbe.values()))
                .contains(
                        ShardProbe.SEGMENT_SWITCHED_WITH_ROWS,
                        ShardProbe.SEGMENT_MERGED,
                        ShardProbe.LOADED_TABLE_ENDED_EARLY);
    }

    @Test
    void jobOfAKilledImportWritesNoRow() {
        List<RunResult> results = LongStream.iterate(1, seed -> seed + 1)
                .filter(SeededRun::isRestoreSeed)
                .limit(KILLED_IMPORT_SEED_COUNT)
                .mapToObj(seed -> {
                    SeededRun run = new SeededRun(seed, RuleSet.PRODUCTION);
                    run.killImportCommand();
                    return run.run();
                })
                .toList();

        assertThat(results)
                .allSatisfy(result -> assertThat(result.describeFailure())
                        .as("seed %d", result.seed())
                        .isEmpty());
        assertThat(results.stream().<Object>flatMap(result -> result.probeCounts().keySet().stream()))
                .contains(RestoreProbe.IMPORT_ABORTED)
                .doesNotContain(RestoreProbe.IMPORT_COMMITTED);
    }
}
