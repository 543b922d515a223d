package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.raft.RaftProbe;
import io.shardfence.raft.volume.VolumeProbe;
import io.shardfence.simulator.VolumeRestoreRun.Procedure;
import java.util.HashSet;
import java.util.Set;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class VolumeRestoreTest {
    private static final long FIRST_SEED = Long.getLong("volumes.firstSeed", 0);
    private static final long SEED_COUNT = Long.getLong("volumes.seedCount", 30);

    @Test
    void restoredClusterKeepsLaterWritesAndStopsAndStillMoves() {
        assertThat(runSeeds(Procedure.MARKED))
                .contains(
                        VolumeProbe.RESTORED_DISK_STARTED,
                        VolumeProbe.CRASH_IN_WINDOW_RELEASED,
                        RaftProbe.BRANCH_STARTED);
    }

    @Test
    void powerCutInTheWindowLosesNothing() {
        assertThat(runSeeds(Procedure.POWER_CUT)).contains(VolumeProbe.NODE_PARKED);
    }

    @ParameterizedTest
    @EnumSource(names = {"UNANNOUNCED", "UNMARKED"})
    void volumesWithoutMarkersKeepLaterWritesAndStopsAndStillMove(Procedure procedure) {
        assertThat(runSeeds(procedure)).contains(RaftProbe.BRANCH_STARTED, RaftProbe.DIVERGED_LOG_REPLACED);
    }

    /** Returns the probes that the seeds have hit. */
    private static Set<Enum<?>> runSeeds(Procedure procedure) {
        Set<Enum<?>> probes = new HashSet<>();
        SoftAssertions assertions = new SoftAssertions();
        for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
            VolumeRestoreRun run = new VolumeRestoreRun(seed, procedure);
            assertions
                    .assertThatCode(() -> probes.addAll(run.run().keySet()))
                    .as("seed %d", seed)
                    .doesNotThrowAnyException();
        }

        assertions.assertAll();
        return probes;
    }
}
