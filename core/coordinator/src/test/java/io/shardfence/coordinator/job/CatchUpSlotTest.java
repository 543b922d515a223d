package io.shardfence.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.CopyDirective;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.UpdateJobCommand;
import org.junit.jupiter.api.Test;

/** A reshard of shard 0 and a drain of shard 1 share one slot. */
class CatchUpSlotTest {
    private final CoordinatorCluster cluster =
            new CoordinatorCluster(Specs.createSpec(3, 1, 1, 0).setMaxConcurrentMoves(1));

    @Test
    void catchUpStartsOnlyAfterTheCommitThatFreesItsSlot() {
        cluster.shards.prepares = false;
        cluster.shards.donorLineEditor = (copy, line) -> {
            if (copy.getDonor() == 0) {
                line.setState(CopyState.COPY_STATE_COPYING).setScanned(true).setRemainingByteCount(8 << 20);
            }
        };
        cluster.runSuccessfully(Commands.createReshard("job", "0%..50%", 2));
        cluster.releaseInitialHold();
        cluster.scheduler.runFor(2_000);
        cluster.runSuccessfully(Commands.createJobUpdate(
                "pause", UpdateJobCommand.newBuilder().setJob("job").setPaused(true)));
        cluster.runSuccessfully(Commands.createDrain("drain", 1));
        cluster.waitUntil(() -> !cluster.shards.getFrozenMoves(1).isEmpty());
        cluster.runSuccessfully(Commands.createResume("resume", "job"));
        cluster.scheduler.runFor(200);
        cluster.setSyncDelayMs(50);
        cluster.shards.prepares = true;

        cluster.waitUntil(
                () -> cluster.shards.getOutgoingCopies(0).stream().noneMatch(CopyDirective::getCatchUpDeferred));

        assertThat(cluster.getView().getMovesCommitted()).isEqualTo(1);
    }
}
