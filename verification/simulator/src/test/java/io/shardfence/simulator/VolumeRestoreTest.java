package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.raft.RaftProbe;
import java.util.HashSet;
import java.util.Set;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

class VolumeRestoreTest {
    private static final long FIRST_SEED = Long.getLong("volumes.firstSeed", 0);
    private static final long SEED_COUNT = Long.getLong("volumes.seedCount", 30);

    @Test
    void restoredClusterKeepsLaterWritesAndStopsAndStillMoves() {
        Set<Enum<?>> probes = new HashSet<>();
        SoftAssertions assertions = new SoftAssertions();
        for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
            VolumeRestoreRun run = new VolumeRestoreRun(seed);
            assertions
                    .assertThatCode(() -> probes.addAll(run.run().keySet()))
                    .as("seed %d", seed)
                    .doesNotThrowAnyException();
        }

        assertions.assertAll();
        assertThat(probes).contains(RaftProbe.BRANCH_STARTED, RaftProbe.DIVERGED_LOG_REPLACED);
    }
}
