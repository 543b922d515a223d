package io.shardfence.coordinator.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.CopyModel;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.ClusterSpec;
import io.shardfence.protocol.wire.CopyRecord;
import io.shardfence.protocol.wire.CopyWaitReason;
import io.shardfence.protocol.wire.Settings;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MoveSchedulingTest {
    private static final long CHUNK_BYTES = 64 << 20;
    private static final long SMALL_CHUNK_BYTES = 2 << 20;

    @Test
    void everyDonorAndRecipientHasWorkAndEachDonorGivesOneRun() {
        CoordinatorCluster cluster = createStalledCluster(
                Specs.createSpec(24, 900, 600, 600, 600, 0, 200, 200, 200).setMaxConcurrentMoves(32), 3300);
        cluster.releaseInitialHold();
        cluster.scheduler.runFor(1_000);

        List<CopyRecord> copies = cluster.getView().getCopies();
        assertThat(copies).hasSize(32).extracting(CopyRecord::getDonor).containsOnly(0, 1, 2, 3);
        assertThat(copies).extracting(CopyRecord::getRecipient).containsOnly(4, 5, 6, 7);
        for (int donor : List.of(0, 1, 2, 3)) {
            IntSummaryStatistics chunks = copies.stream()
                    .filter(copy -> copy.getDonor() == donor)
                    .mapToInt(copy -> copy.getBounds(0))
                    .summaryStatistics();
            assertThat(chunks.getMax() - chunks.getMin() + 1).isEqualTo(chunks.getCount());
        }
    }

    @Test
    void eachPairMovesOneRunOfSmallChunks() {
        CoordinatorCluster cluster = createStalledCluster(
                Specs.createSpec(24, 900, 600, 600, 600, 0, 200, 200, 200).setMaxConcurrentMoves(32),
                3300,
                SMALL_CHUNK_BYTES);
        cluster.releaseInitialHold();
        cluster.scheduler.runFor(1_000);

        List<CopyRecord> copies = cluster.getView().getCopies();
        assertThat(copies).hasSize(32).extracting(CopyRecord::getDonor).containsOnly(0, 1, 2, 3);
        assertThat(copies).extracting(CopyRecord::getRecipient).containsOnly(4, 5, 6, 7);
        assertThat(countRuns(copies))
                .isEqualTo(copies.stream()
                        .map(copy -> List.of(copy.getDonor(), copy.getRecipient()))
                        .distinct()
                        .count());
    }

    @Test
    void otherPairsMakeTheMovesOfASlowPair() {
        CoordinatorCluster cluster = createStalledCluster(
                Specs.createSpec(24, 60, 60, 60, 60, 0, 0, 0, 0).setMaxConcurrentMoves(12), 240);
        cluster.releaseInitialHold();
        cluster.waitUntil(() -> !cluster.getMoveIds().isEmpty());
        CopyRecord first = cluster.getView().getCopies().get(0);
        CopyModel model = new CopyModel(cluster);
        model.serverRates = server -> 32 << 20;
        model.copyRates =
                (donor, recipient) -> donor == first.getDonor() && recipient == first.getRecipient() ? 1 : 16 << 20;

        cluster.waitUntil(() -> cluster.getView().getMovesCommitted() >= 90);

        assertThat(cluster.getView().getCopies())
                .filteredOn(copy -> copy.getDonor() == first.getDonor() && copy.getRecipient() == first.getRecipient())
                .hasSizeBetween(1, 2);
    }

    @Test
    void drainAlternatesBetweenRecipientsWithOneRunForEach() {
        CoordinatorCluster cluster =
                createStalledCluster(Specs.createSpec(6, 100, 0, 0, 0).setMaxConcurrentMoves(12), 100);
        cluster.runSuccessfully(Commands.createDrain("job", 0));
        cluster.releaseInitialHold();
        cluster.scheduler.runFor(1_000);

        List<CopyRecord> copies = cluster.getView().getCopies();
        assertThat(copies.subList(0, 3)).extracting(CopyRecord::getRecipient).containsExactlyInAnyOrder(1, 2, 3);
        assertThat(countRuns(copies)).isEqualTo(3);
    }

    @Test
    void largestSettingLeavesEachListShort() {
        CoordinatorCluster cluster =
                createStalledCluster(Specs.createSpec(3, 4000, 4000, 0, 0).setMaxConcurrentMoves(100_000), 0);
        cluster.runSuccessfully(Commands.createDrain("job", 0));
        cluster.releaseInitialHold();
        cluster.scheduler.runFor(1_000);

        assertThat(IntStream.range(0, 4)
                        .map(shard -> cluster.shards.getList(shard).getCopiesCount())
                        .max())
                .hasValue(256);
    }

    @Test
    void queuedMoveIsNotStalledButOneWithoutDiskSpaceIs() {
        CoordinatorCluster cluster = createStalledCluster(Specs.createSpec(3, 2, 0), 0);
        cluster.shards.donorLineEditor = (copy, line) -> line.setWaitReason(CopyWaitReason.COPY_WAIT_REASON_QUEUED);
        cluster.releaseInitialHold();
        cluster.scheduler.runFor(30_000);
        assertThat(cluster.getMoveIds()).containsExactly(1L);

        cluster.shards.donorLineEditor =
                (copy, line) -> line.setWaitReason(CopyWaitReason.COPY_WAIT_REASON_RECIPIENT_DISK_FULL);
        cluster.scheduler.runFor(15_000);

        assertThat(cluster.getMoveIds()).containsExactly(2L);
        assertThat(cluster.getStatus().getBalancerWaitingFor()).isEqualTo("disk space on shard 1");
    }

    @Test
    void serverRateReachesAServerThatHostsNoShard() {
        CoordinatorCluster cluster = new CoordinatorCluster(Specs.createSpec(4, 1));
        cluster.runSuccessfully(
                Commands.createSettingsUpdate("rate", Settings.newBuilder().setServerBytesPerSecond(1000)));
        Set<Integer> limitedServers = new TreeSet<>();
        cluster.network.addFilter((sender, receiver, lane, message) -> {
            if (message.getCoordinatorHeartbeat().getServerBytesPerSecond() == 1000) {
                limitedServers.add(receiver);
            }
            return true;
        });

        cluster.scheduler.runFor(1_000);

        assertThat(limitedServers).containsExactly(4, 5, 6, 7);
    }

    private static CoordinatorCluster createStalledCluster(ClusterSpec.Builder spec, int fullChunkCount) {
        return createStalledCluster(spec, fullChunkCount, CHUNK_BYTES);
    }

    private static CoordinatorCluster createStalledCluster(
            ClusterSpec.Builder spec, int fullChunkCount, long chunkBytes) {
        CoordinatorCluster cluster = new CoordinatorCluster(spec);
        cluster.shards.catchesUp = false;
        IntStream.range(0, fullChunkCount).forEach(chunk -> cluster.shards.bytesByChunk.put(chunk, chunkBytes));
        cluster.scheduler.runFor(1_000);
        return cluster;
    }

    private static long countRuns(List<CopyRecord> copies) {
        return copies.stream()
                .filter(copy -> copies.stream()
                        .noneMatch(previous -> previous.getRecipient() == copy.getRecipient()
                                && previous.getDonor() == copy.getDonor()
                                && previous.getBounds(1) == copy.getBounds(0)))
                .count();
    }
}
