package io.shardfence.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.JobState;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Shards 0 to 2 give their chunks to shard 3, through one slot. Their scans end, but no change arrives. */
class StalledCatchUpTest {
    private static final int RECIPIENT = 3;

    private final CoordinatorCluster cluster =
            new CoordinatorCluster(Specs.createSpec(3, 1, 1, 1, 0, 1, 0).setMaxConcurrentMoves(1));
    private boolean isThrottled = true;

    StalledCatchUpTest() {
        cluster.shards.donorLineEditor = (copy, line) -> {
            if (copy.getDonor() < RECIPIENT) {
                line.setState(CopyState.COPY_STATE_COPYING)
                        .setScanned(true)
                        .setRemainingByteCount(8 << 20)
                        .setAwaitingCredit(isThrottled);
            }
        };
        cluster.runSuccessfully(Commands.createReshard("reshard", "0%..75%", RECIPIENT));
        cluster.releaseInitialHold();
        cluster.scheduler.runFor(5_000);
    }

    @Test
    void catchUpsOfASilentRecipientGiveUpTheSlotAfterOneTimeout() {
        isThrottled = false;
        cluster.shards.silentShards.add(RECIPIENT);
        cluster.runSuccessfully(Commands.createDrain("drain", 4));

        cluster.scheduler.runFor(15_000);

        assertThat(cluster.getJob("drain").getState()).isEqualTo(JobState.JOB_STATE_COMMITTED);
    }

    @Test
    void throttledCatchUpAndThoseThatAwaitItsSlotAreNotAborted() {
        List<Long> expectedMoveIds = cluster.getMoveIds();

        cluster.scheduler.runFor(60_000);

        assertThat(cluster.getMoveIds()).hasSize(3).isEqualTo(expectedMoveIds);
    }
}
