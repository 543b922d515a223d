package io.shardfence.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.CopyWaitReason;
import io.shardfence.protocol.wire.Job;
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
    void reshardIsAbortedWithItsCauseIfEveryCutoverNeedsSevenSeconds() {
        runReshard(7_000);

        Job job = cluster.getJob("job");
        assertThat(job.getState()).isEqualTo(JobState.JOB_STATE_ABORTED);
        assertThat(job.getFailure().getReason())
                .contains("cutover took over 5 s in 10 attempts", "1 of 1 copies still waited for the shards 1.");
        assertThat(frozenMoveIds).hasSize(10);
        assertThat(cluster.shards.getFrozenMoves(0)).isEmpty();
        assertThat(cluster.getChunkCounts()).containsExactly(1, 1);
    }

    @Test
    void reshardOutlastsAFaultThatItsDonorReports() {
        cluster.shards.donorLineEditor =
                (copy, line) -> line.setWaitReason(CopyWaitReason.COPY_WAIT_REASON_RECIPIENT_UNREACHABLE);

        runReshard(7_000);

        assertThat(frozenMoveIds).hasSizeGreaterThan(10);
        cluster.shards.prepares = true;
        cluster.waitUntilCommitted("job");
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
