package io.shardfence.coordinator.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.CopyDirective;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeptCopiesTest {
    private final CoordinatorCluster cluster =
            new CoordinatorCluster(Specs.createSpec(3, 40, 0).setMaxConcurrentMoves(4));

    @Test
    void startResumesTheKeptCopiesWithinMillisecondsAlsoUnderANewLeader() {
        List<Long> copyIds = stopUnfinishedCopies();
        cluster.stepDown();

        cluster.runSuccessfully(Commands.createStart("start"));
        cluster.scheduler.runFor(20);

        assertThat(cluster.shards.getOutgoingCopies(0))
                .allMatch(copy -> copy.getMoveId() > 4)
                .extracting(CopyDirective::getCopyId)
                .isEqualTo(copyIds);
    }

    @Test
    void copiesAreDroppedAfterAnHour() {
        stopUnfinishedCopies();
        cluster.scheduler.runFor(3_590_000);
        assertThat(cluster.shards.getOutgoingCopies(0)).hasSize(4);

        cluster.scheduler.runFor(15_000);

        assertThat(cluster.shards.getOutgoingCopies(0)).isEmpty();
    }

    @Test
    void youngestCopiesBeyondTheByteBudgetAreDropped() {
        IntStream.range(0, 40).forEach(chunk -> cluster.shards.bytesByChunk.put(chunk, 2L << 30));
        cluster.scheduler.runFor(1_000);
        List<Long> copyIds = stopUnfinishedCopies();

        cluster.scheduler.runFor(2_000);

        assertThat(cluster.shards.getOutgoingCopies(0))
                .extracting(CopyDirective::getCopyId)
                .isEqualTo(copyIds.subList(0, 2));
    }

    @Test
    void drainRunsBesideTheBalancersKeptCopiesOutsideTheDailyWindows() {
        CoordinatorCluster large =
                new CoordinatorCluster(Specs.createSpec(3, 1_200, 0, 600).setMaxConcurrentMoves(300));
        large.shards.prepares = false;
        large.releaseInitialHold();
        large.waitUntil(() -> large.shards.getFrozenMoves(0).size() == 256);
        large.runSuccessfully(Commands.createStop("stop", "default", true));
        large.runSuccessfully(Commands.createScheduleUpdate("schedule", "11:11-11:12"));
        large.shards.prepares = true;
        large.runSuccessfully(Commands.createStart("start"));
        large.scheduler.runFor(1_000);
        assertThat(large.shards.getOutgoingCopies(0)).hasSize(256);

        large.runSuccessfully(Commands.createDrain("drain", 2));

        large.waitUntil(() -> !large.shards.getOutgoingCopies(2).isEmpty());
    }

    /** The recipient has staged every row, but no move prepares. */
    private List<Long> stopUnfinishedCopies() {
        cluster.shards.prepares = false;
        cluster.releaseInitialHold();
        cluster.waitUntil(() -> cluster.shards.getFrozenMoves(0).size() == 4);
        List<Long> copyIds = cluster.shards.getOutgoingCopies(0).stream()
                .map(CopyDirective::getCopyId)
                .toList();
        cluster.runSuccessfully(Commands.createStop("stop", "default", true));
        assertThat(cluster.shards.getFrozenMoves(0)).isEmpty();
        assertThat(cluster.getMoveIds()).isEmpty();
        return copyIds;
    }
}
