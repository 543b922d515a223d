package io.shardfence.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.KnownBugs;
import io.shardfence.protocol.wire.JobState;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A reshard of shard 0, whose recipient prepares a fixed time after each freeze. */
class CutoverTimeoutTest {
    private static final long STEP_MS = 100;
    private static final long DURATION_MS = 300_000;

    private final CoordinatorCluster cluster = new CoordinatorCluster(1, 1);
    private final Set<Long> frozenMoveIds = new HashSet<>();

    @Test
    void cutoverOfFourSecondsCommitsAtItsFirstFreeze() {
        runReshard(4_000);

        assertThat(cluster.getJob("job").getState()).isEqualTo(JobState.JOB_STATE_COMMITTED);
        assertThat(frozenMoveIds).hasSize(1);
    }

    @Test
    void reshardEndsAlthoughEveryCutoverNeedsSevenSeconds() {
        runReshard(7_000);
        assertThat(frozenMoveIds).isNotEmpty();
        JobState state = cluster.getJob("job").getState();

        KnownBugs.expectFailure(
                "cutover-1", () -> assertThat(state).isIn(JobState.JOB_STATE_COMMITTED, JobState.JOB_STATE_ABORTED));
    }

    private void runReshard(long prepareDelayMs) {
        cluster.shards.prepares = false;
        cluster.runSuccessfully(Commands.createReshard("job", "0%..50%", 1));
        cluster.releaseInitialHold();
        long freezeTimeMs = 0;
        for (long timeMs = 0; timeMs < DURATION_MS; timeMs += STEP_MS) {
            Set<Long> moveIds = cluster.shards.getFrozenMoves(0);
            if (frozenMoveIds.addAll(moveIds) || moveIds.isEmpty()) {
                freezeTimeMs = timeMs;
            }
            cluster.shards.prepares = timeMs - freezeTimeMs >= prepareDelayMs;
            cluster.scheduler.runFor(STEP_MS);
        }
    }
}
