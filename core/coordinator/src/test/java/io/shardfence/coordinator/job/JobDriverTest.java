package io.shardfence.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CopyRecord;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.PlanReply;
import io.shardfence.protocol.wire.UpdateJobCommand;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JobDriverTest {
    private static final Command RESHARD = Commands.createReshard("job", "0%..75%", 3);

    private final CoordinatorCluster cluster =
            new CoordinatorCluster(Specs.createSpec(3, 20, 20, 20, 20).setMaxConcurrentMoves(2));

    @Test
    void reshardWithMoreCopiesThanSlotsCommits() {
        cluster.runSuccessfully(RESHARD);
        assertThat(cluster.getJob("job").getState()).isEqualTo(JobState.JOB_STATE_PAUSED);
        cluster.releaseInitialHold();
        cluster.waitUntilCommitted("job");
        assertThat(cluster.getChunkCounts()).containsExactly(0, 0, 0, 80);
        assertThat(cluster.getJob("job").getProgress().getChunksDone()).isEqualTo(60);
    }

    @Test
    void runningReshardDoesNotMakeBalancerMove() {
        cluster.shards.catchesUp = false;
        cluster.runSuccessfully(Commands.createReshard("job", "0%..20%", 3));
        cluster.releaseInitialHold();
        cluster.scheduler.runFor(2_000);
        assertThat(cluster.getView().getCopies()).extracting(CopyRecord::getJob).containsExactly("job");
    }

    @Test
    void nothingFreezesUntilEveryCopyHasCaughtUp() {
        cluster.shards.silentShards.add(2);
        cluster.scheduler.runFor(3_000);
        cluster.runSuccessfully(RESHARD);
        cluster.releaseInitialHold();
        cluster.scheduler.runFor(30_000);
        assertThat(cluster.shards.getFrozenMoves(0)).isEmpty();
        assertThat(cluster.getJob("job").getProgress().getChunksDone()).isEqualTo(40);
        assertThat(cluster.getJob("job").getWaitingFor()).contains("shard 2");
        cluster.shards.silentShards.clear();
        cluster.waitUntilCommitted("job");
    }

    @Test
    void cutoverTimeoutUnfreezesEveryDonorAndKeepsCopies() {
        beginFrozenReshard();
        List<Long> frozenMoves = cluster.getMoveIds();
        cluster.waitUntil(() -> IntStream.range(0, 3)
                .allMatch(shard -> Collections.disjoint(cluster.shards.getFrozenMoves(shard), frozenMoves)));
        cluster.shards.prepares = true;
        cluster.waitUntilCommitted("job");
        assertThat(cluster.getView().getCopies())
                .extracting(CopyRecord::getCopyId)
                .containsExactly(1L, 2L, 3L);
    }

    @Test
    void newLeaderCommitsInheritedCutover() {
        beginFrozenReshard();
        List<Long> frozenMoves = cluster.getMoveIds();
        cluster.stepDown();
        cluster.shards.prepares = true;
        cluster.waitUntilCommitted("job");
        assertThat(cluster.getMoveIds()).isEqualTo(frozenMoves);
    }

    @Test
    void mismatchRestartsOnlyItsOwnCopy() {
        cluster.shards.mismatchedCopies.add(2L);
        cluster.runSuccessfully(RESHARD);
        cluster.releaseInitialHold();
        cluster.waitUntilCommitted("job");
        assertThat(cluster.getView().getCopies())
                .extracting(CopyRecord::getCopyId)
                .containsExactly(1L, 3L, 4L);
    }

    @Test
    void drainSpreadsChunksEvenly() {
        cluster.runSuccessfully(Commands.createDrain("job", 0));
        cluster.releaseInitialHold();
        cluster.waitUntilCommitted("job");
        cluster.waitUntilBalanced();
        assertThat(cluster.getChunkCounts()).containsExactlyInAnyOrder(0, 26, 27, 27);
    }

    @Test
    void drainOfTinyChunksSharesMovesAndSpreadsThemEvenly() {
        CoordinatorCluster large = new CoordinatorCluster(6_000, 66_000, 64_000, 64_000);
        large.runSuccessfully(Commands.createDrain("job", 0));
        large.releaseInitialHold();

        large.waitUntilCommitted("job");

        assertThat(large.getJob("job").getProgress().getChunksDone()).isEqualTo(6_000);
        assertThat(large.getView().getMovesCommitted()).isLessThan(1_000);
        assertThat(large.getChunkCounts().subList(1, 4)).allMatch(chunkCount -> Math.abs(chunkCount - 66_667) < 200);
    }

    @Test
    void drainAmongManyShardsFillsTheLightestOfAll() {
        int[] chunkCounts = IntStream.range(0, 301)
                .map(shard -> shard == 0 ? 200 : shard <= 100 ? 3 : 2)
                .toArray();
        CoordinatorCluster large = new CoordinatorCluster(chunkCounts);
        large.runSuccessfully(Commands.createDrain("job", 0));
        large.releaseInitialHold();

        large.waitUntilCommitted("job");

        assertThat(large.getChunkCounts().subList(1, 301)).containsOnly(3);
        assertThat(large.getView().getMovesCommitted()).isEqualTo(200);
    }

    @Test
    void throttleLimitsBytesPerSecondOfSmallMoves() {
        IntStream.range(0, 80).forEach(chunk -> cluster.shards.bytesByChunk.put(chunk, 1000L));
        cluster.runSuccessfully(Commands.createDrain("job", 0));
        cluster.runSuccessfully(Commands.createJobUpdate(
                "throttle", UpdateJobCommand.newBuilder().setJob("job").setBytesPerSecond(1000)));
        cluster.releaseInitialHold();
        cluster.scheduler.runFor(10_000);
        assertThat(cluster.getJob("job").getProgress().getBytesDone()).isBetween(8_000L, 12_000L);
    }

    @Test
    void dryRunDescribesJobAndChangesNothing() {
        cluster.shards.bytesByChunk.put(0, 5000L);
        cluster.scheduler.runFor(1_000);
        PlanReply plan =
                cluster.runRequest(AdminRequest.newBuilder().setPlan(RESHARD)).getPlan();
        assertThat(plan)
                .extracting(PlanReply::getChunkCount, PlanReply::getEstimatedBytes, PlanReply::getDonorsList)
                .containsExactly(60, 5000L, List.of(0, 1, 2));
        assertThat(cluster.runRequest(AdminRequest.newBuilder().setPlan(Commands.createDrain("", 1)))
                        .getPlan()
                        .getRecipientsList())
                .containsExactly(0, 2, 3);
        assertThat(cluster.getView().findCommand("job")).isNull();
    }

    private void beginFrozenReshard() {
        cluster.shards.prepares = false;
        cluster.runSuccessfully(RESHARD);
        cluster.releaseInitialHold();
        cluster.waitUntil(() -> IntStream.range(0, 3)
                .noneMatch(shard -> cluster.shards.getFrozenMoves(shard).isEmpty()));
    }
}
