package io.shardfence.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.CopyDirective;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.UpdateJobCommand;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatchUpSlotTest {
    private static final int SLOT_COUNT = 20;

    /** Shard 0 gives a chunk to each of 40 shards. */
    @ParameterizedTest
    @CsvSource({"8388608, 8", "100, " + SLOT_COUNT})
    void catchUpsTakeOnlyTheSlotsThatTheirServerCanUse(long backlogBytes, int expectedSendingCount) {
        int[] chunkCounts = new int[42];
        chunkCounts[0] = 40;
        chunkCounts[1] = 40;
        CoordinatorCluster cluster =
                new CoordinatorCluster(Specs.createSpec(3, chunkCounts).setMaxConcurrentMoves(SLOT_COUNT));
        boolean[] catchesUp = {false};
        cluster.shards.donorLineEditor = (copy, line) -> {
            if (copy.getDonor() == 0
                    && line.getState() == CopyState.COPY_STATE_CAUGHT_UP
                    && (!catchesUp[0] || copy.getCatchUpDeferred())) {
                line.setState(CopyState.COPY_STATE_COPYING)
                        .setScanned(true)
                        .setRemainingByteCount(backlogBytes)
                        .setAwaitingCredit(true);
            }
        };
        cluster.runSuccessfully(Commands.createReshard(
                "job", "0%..50%", IntStream.range(2, 42).boxed().toList()));
        cluster.releaseInitialHold();
        cluster.scheduler.runFor(5_000);

        assertThat(cluster.shards.getOutgoingCopies(0))
                .hasSize(40)
                .filteredOn(copy -> !copy.getCatchUpDeferred())
                .hasSize(expectedSendingCount);
        catchesUp[0] = true;
        cluster.waitUntilCommitted("job");
    }

    /** A reshard of shard 0 and a drain of shard 1 share one slot. */
    @Test
    void catchUpStartsOnlyAfterTheCommitThatFreesItsSlot() {
        CoordinatorCluster cluster =
                new CoordinatorCluster(Specs.createSpec(3, 1, 1, 0).setMaxConcurrentMoves(1));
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
