package io.shardfence.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.UpdateJobCommand;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job's throttle and backoffs hold, however short the leaderships are. */
class JobTimersTest {
    private static final long CHUNK_BYTES = 1 << 20;
    private static final long DURATION_MS = 120_000;

    /** The fake shards ignore a copy's limit, as real ones do for its first batch. */
    @ParameterizedTest
    @ValueSource(longs = {700, 1_100, 3_000, DURATION_MS})
    void drainOfSmallCopiesKeepsItsRate(long leadershipMs) {
        CoordinatorCluster cluster = createThrottledDrain(CHUNK_BYTES);

        for (long elapsedMs = 0; elapsedMs < DURATION_MS; elapsedMs += leadershipMs) {
            cluster.scheduler.runFor(leadershipMs);
            cluster.stepDown();
        }

        // The rate allows one chunk a second, and a burst has up to 32.
        assertThat(cluster.getView().getChunkCount(1)).isBetween(115, 160);
    }

    @Test
    void nextLeaderDoesNotChargeWhatAHigherRateHasAllowed() {
        CoordinatorCluster cluster = createThrottledDrain(200 * CHUNK_BYTES);
        cluster.scheduler.runFor(3_800);
        cluster.runSuccessfully(Commands.createStop("stop"));
        cluster.scheduler.runFor(1_000);
        setRate(cluster, "limited", CHUNK_BYTES);
        int movedCount = cluster.getView().getChunkCount(1);

        cluster.stepDown();
        cluster.runSuccessfully(Commands.createStart("start"));
        cluster.scheduler.runFor(30_000);

        assertThat(cluster.getView().getChunkCount(1)).isGreaterThanOrEqualTo(movedCount + 30);
    }

    @Test
    void reshardWhoseCutoversTimeOutLeavesItsRangeWritableMostOfTheTime() {
        CoordinatorCluster cluster = new CoordinatorCluster(4, 0);
        cluster.shards.prepares = false;
        cluster.runSuccessfully(Commands.createReshard("reshard", "0%..100%", 1));
        cluster.releaseInitialHold();

        long frozenMs = 0;
        for (long elapsedMs = 100; elapsedMs <= DURATION_MS; elapsedMs += 100) {
            cluster.scheduler.runFor(100);
            frozenMs += cluster.shards.getFrozenMoves(0).isEmpty() ? 0 : 100;
            if (elapsedMs % 3_000 == 0) {
                cluster.stepDown();
            }
        }

        assertThat(frozenMs).isLessThan(DURATION_MS * 2 / 5);
        cluster.waitUntil(() -> cluster.getJob("reshard").getWaitingFor().contains("whose last ones timed out"));
        cluster.shards.prepares = true;
        cluster.waitUntilCommitted("reshard");
    }

    @Test
    void olderJobWhoseMovesStallYieldsItsSlots() {
        CoordinatorCluster cluster =
                new CoordinatorCluster(Specs.createSpec(3, 4, 4, 0).setMaxConcurrentMoves(1));
        boolean[] isStalling = {true};
        cluster.shards.donorLineEditor = (copy, line) -> {
            if (copy.getDonor() == 0 && isStalling[0]) {
                line.setState(CopyState.COPY_STATE_COPYING);
            }
        };
        cluster.runSuccessfully(Commands.createDrain("older", 0));
        cluster.runSuccessfully(Commands.createDrain("newer", 1));
        cluster.releaseInitialHold();

        for (int count = 0; count < 10; count++) {
            cluster.scheduler.runFor(3_000);
            cluster.stepDown();
        }

        assertThat(cluster.getJob("newer").getState()).isEqualTo(JobState.JOB_STATE_COMMITTED);
        isStalling[0] = false;
        cluster.waitUntilCommitted("older");
    }

    private static CoordinatorCluster createThrottledDrain(long bytesPerSecond) {
        CoordinatorCluster cluster = new CoordinatorCluster(2048, 0);
        IntStream.range(0, 2048).forEach(chunk -> cluster.shards.bytesByChunk.put(chunk, CHUNK_BYTES));
        cluster.scheduler.runFor(1_000);
        cluster.runSuccessfully(Commands.createDrain("drain", 0));
        setRate(cluster, "throttle", bytesPerSecond);
        cluster.releaseInitialHold();
        return cluster;
    }

    private static void setRate(CoordinatorCluster cluster, String id, long bytesPerSecond) {
        cluster.runSuccessfully(Commands.createJobUpdate(
                id, UpdateJobCommand.newBuilder().setJob("drain").setBytesPerSecond(bytesPerSecond)));
    }
}
