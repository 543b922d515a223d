package io.shardfence.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.ClusterSpec;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.DailyWindows;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.Settings;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CapacityTest {
    private static final long MIB = 1 << 20;
    private static final long CHUNK_BYTES = 16 * MIB;
    private static final int FIRST_SERVER = 4;

    @Test
    void emptyShardWithOneSmallDiskIsNotFilled() {
        ClusterSpec.Builder spec = Specs.createSpec(6, 200, 0);
        CoordinatorCluster cluster = createCluster(spec, 200, 10_000, 10_000, 10_000, 10_000, 10_000, 200);
        cluster.releaseInitialHold();

        cluster.waitUntilBalanced();

        assertThat(cluster.shards.getStoredBytes(9)).isLessThanOrEqualTo(170 * MIB);
        assertThat(cluster.getChunkCounts()).allMatch(count -> count > 90);
    }

    @Test
    void fullDiskOfALostServerDoesNotBlockMoves() {
        CoordinatorCluster cluster = createCluster(Specs.createSpec(3, 8, 0), 8, 10_000, 10_000, 130);
        cluster.scheduler.runFor(2_000);
        cluster.shards.deadServers.add(FIRST_SERVER + 2);
        cluster.releaseInitialHold();

        cluster.scheduler.runFor(90_000);

        assertThat(cluster.getChunkCounts()).containsOnly(4);
    }

    @Test
    void disksOfDifferentSizesEndEquallyFull() {
        int[] diskMibs = {8_000, 8_000, 8_000, 12_000, 12_000, 16_000, 16_000, 20_000};
        CoordinatorCluster cluster = createCluster(Specs.createSpec(8, createEvenCounts(12, 80)), 960, diskMibs);
        cluster.releaseInitialHold();

        cluster.waitUntilBalanced();

        double meanFullness = 3.0 * 960 * 16 / IntStream.of(diskMibs).sum();
        for (int index = 0; index < diskMibs.length; index++) {
            assertThat((double) cluster.shards.getStoredBytes(FIRST_SERVER + index) / MIB / diskMibs[index])
                    .isCloseTo(meanFullness, withinPercentage(5));
        }
    }

    @Test
    void newServerGetsItsShareOfBytesWithFewMoves() {
        CoordinatorCluster cluster = createCluster(Specs.createSpec(3, createEvenCounts(5, 100)), 500);
        cluster.releaseInitialHold();

        cluster.runSuccessfully(Commands.createNodeChange(
                "add", ChangeNodeCommand.newBuilder().setNode(Specs.createNode(7, NodeRole.NODE_ROLE_SERVER))));
        cluster.waitUntil(() -> cluster.shards.getStoredBytes(7) > 0);
        cluster.waitUntilBalanced();

        for (int server = FIRST_SERVER; server <= 7; server++) {
            assertThat(cluster.shards.getStoredBytes(server)).isCloseTo(375 * CHUNK_BYTES, withinPercentage(5));
        }
        long surplusChunkCount = cluster.getChunkCounts().stream()
                .mapToLong(count -> Math.max(0, count - 100))
                .sum();
        assertThat(cluster.getView().getMovesCommitted()).isLessThanOrEqualTo(surplusChunkCount * 11 / 10);
    }

    @Test
    void serverThatFillsUpShedsChunksOutsideTheDailyWindows() {
        // Each server has one replica, so moving a replica evens nothing out.
        CoordinatorCluster cluster =
                createCluster(Specs.createSpec(6, 100, 100), 200, 2_000, 2_000, 2_000, 4_000, 4_000, 4_000);
        cluster.runSuccessfully(Commands.createSettingsUpdate(
                "windows",
                Settings.newBuilder().setSchedule(DailyWindows.newBuilder().addWindows("01:00-02:00"))));
        cluster.releaseInitialHold();
        int donor =
                cluster.getView().getTopology().getShards(0).getReplicasList().contains(FIRST_SERVER) ? 0 : 1;
        IntStream.range(100 * donor, 100 * donor + 100)
                .forEach(chunk -> cluster.shards.bytesByChunk.put(chunk, 19 * MIB));

        cluster.scheduler.runFor(5_000);

        assertThat(cluster.shards.getStoredBytes(FIRST_SERVER)).isBetween(1_600 * MIB, 1_800 * MIB);
    }

    @Test
    void fullServerThatCannotShedIsNotBalanced() {
        CoordinatorCluster cluster = createCluster(Specs.createSpec(3, 50, 50), 100, 1_700, 4_000, 4_000);
        cluster.releaseInitialHold();
        cluster.scheduler.runFor(2_000);

        assertThat(cluster.getStatus().getBalanced()).isFalse();
        assertThat(cluster.getStatus().getPendingChunkWorkList())
                .singleElement()
                .asString()
                .startsWith("server node-4 is 94% full and sheds no chunk");
    }

    @Test
    void fullServerWithoutARecipientIsTheIdleReasonUntilOneHasRoom() {
        // The servers of one shard are 94% full. Those of the other are 84.7% full, and one chunk would exceed 85%.
        CoordinatorCluster cluster =
                createCluster(Specs.createSpec(6, 100, 100), 200, 1_890, 1_890, 1_890, 1_890, 1_890, 1_890);
        List<Integer> donors = cluster.getView().getTopology().getShards(0).getReplicasList();
        List<Integer> recipients = cluster.getView().getTopology().getShards(1).getReplicasList();
        donors.forEach(server -> cluster.shards.diskBytesByServer.put(server, 1_700 * MIB));
        cluster.releaseInitialHold();
        cluster.scheduler.runFor(30_000);

        assertThat(cluster.getChunkCounts()).containsExactly(100, 100);
        assertThat(cluster.getStatus().getIdleReason())
                .matches("server node-\\d is over 90% full, and no shard on other servers .* 85% full");

        recipients.forEach(server -> cluster.shards.diskBytesByServer.put(server, 2_100 * MIB));
        cluster.waitUntilBalanced();

        assertThat(cluster.shards.getStoredBytes(donors.get(0))).isLessThanOrEqualTo(1_530 * MIB);
        assertThat(cluster.getStatus().getIdleReason()).isEqualTo("the cluster is balanced");
    }

    @Test
    void jobsThatCannotFitAreRejectedWithTheNumbers() {
        CoordinatorCluster cluster =
                createCluster(Specs.createSpec(6, 100, 100), 200, 3_000, 3_000, 3_000, 3_000, 3_000, 3_000);
        Command reshard = Commands.createReshard("reshard", "0%..50%", 1);

        assertThat(cluster.runRequest(AdminRequest.newBuilder().setPlan(reshard))
                        .getError()
                        .getReason())
                .contains("does not fit");
        assertThat(cluster.runCommand(reshard).getOutcome().getReason())
                .contains("would receive about 1600.0 MiB", "has room for 1250.0 MiB");
        assertThat(cluster.runCommand(Commands.createDrain("drain", 0))
                        .getOutcome()
                        .getReason())
                .contains("shard 0 has about 1600.0 MiB", "room for 1250.0 MiB");
        cluster.runSuccessfully(Commands.createReshard("smaller", "0%..25%", 1));
        assertThat(cluster.runCommand(Commands.createReshard("second", "25%..50%", 1))
                        .getOutcome()
                        .getReason())
                .contains("has room for 450.0 MiB");
    }

    @Test
    void fullServerShedsNoChunkOutOfARuleWithOneShard() {
        CoordinatorCluster cluster =
                createCluster(Specs.createSpec(6, 100, 100), 200, 4_000, 4_000, 4_000, 4_000, 4_000, 4_000);
        cluster.runSuccessfully(Commands.createReshard("rule", "0%..50%", 0));
        cluster.releaseInitialHold();
        cluster.waitUntilCommitted("rule");

        cluster.shards.otherBytesByServer.put(
                cluster.getView().getTopology().getShards(0).getReplicas(0), 2_300 * MIB);
        cluster.scheduler.runFor(30_000);

        assertThat(cluster.getChunkCounts()).containsExactly(100, 100);
    }

    @Test
    void drainIsRejectedIfTheShardsOfARuleLackRoom() {
        int[] diskMibs = IntStream.range(0, 9).map(server -> 3_000).toArray();
        CoordinatorCluster cluster = createCluster(Specs.createSpec(9, 100, 100, 0), 200, diskMibs);
        cluster.runSuccessfully(Commands.createScheduleUpdate("windows", "01:00-02:00"));
        cluster.runSuccessfully(Commands.createReshard("all", "0%..100%", 0, 1));
        cluster.releaseInitialHold();
        cluster.waitUntilCommitted("all");

        assertThat(cluster.runCommand(Commands.createDrain("drain", 0))
                        .getOutcome()
                        .getReason())
                .contains("has about 1600.0 MiB under rule all", "room for 1250.0 MiB");

        cluster.runSuccessfully(Commands.createReshard("half", "0%..25%", 0));
        cluster.waitUntilCommitted("half");
        cluster.runSuccessfully(Commands.createDrain("second-drain", 0));
    }

    @Test
    void reshardsThatArriveTogetherDoNotCountOnTheSameRoom() {
        CoordinatorCluster cluster =
                createCluster(Specs.createSpec(6, 100, 100), 200, 3_000, 3_000, 3_000, 3_000, 3_000, 3_000);

        List<Long> requestIds = Stream.of(
                        Commands.createReshard("first", "0%..25%", 1), Commands.createReshard("second", "25%..50%", 1))
                .map(command -> cluster.sendRequest(
                        cluster.findLeader(), AdminRequest.newBuilder().setCommand(command)))
                .toList();

        assertThat(requestIds)
                .map(id -> cluster.waitForReply(id).getCommand().getOutcome().getStatus())
                .containsExactly(OutcomeStatus.OUTCOME_STATUS_OK, OutcomeStatus.OUTCOME_STATUS_REJECTED);
    }

    @Test
    void lostReplicaWaitsForAServerWithRoom() {
        CoordinatorCluster cluster = createCluster(Specs.createSpec(4, 100), 100, 4_000, 4_000, 4_000, 1_000);
        cluster.releaseInitialHold();

        cluster.runSuccessfully(Commands.createNodeChange(
                "remove", ChangeNodeCommand.newBuilder().setRemove("node-4").setForce(true)));
        cluster.scheduler.runFor(3_000);
        assertThat(cluster.getStatus().getPendingReplicaWorkList())
                .containsExactly("no live server has room for the replica of shard 0 on node-4");

        cluster.shards.diskBytesByServer.put(7, 4_000 * MIB);

        cluster.waitUntilBalanced();
        assertThat(cluster.shards.getStoredBytes(7)).isEqualTo(100 * CHUNK_BYTES);
    }

    private static int[] createEvenCounts(int shardCount, int chunkCount) {
        return IntStream.range(0, shardCount).map(shard -> chunkCount).toArray();
    }

    @Test
    void jobMustFitOnAFileSystemThatItsRecipientsShare() {
        ClusterSpec.Builder spec = Specs.createSpec(6, 100, 0);
        spec.getTopologyBuilder().getNodesBuilderList().forEach(node -> node.setHost("one-host"));
        CoordinatorCluster cluster = createCluster(spec, 100, 3_000, 3_000, 3_000, 3_000, 3_000, 3_000);
        List<Integer> recipients = cluster.getView().getTopology().getShards(1).getReplicasList();
        recipients.forEach(server -> cluster.shards.devicesByServer.put(server, 7L));
        cluster.scheduler.runFor(1_000);

        assertThat(cluster.runCommand(Commands.createReshard("shared", "0%..100%", 1))
                        .getOutcome()
                        .getReason())
                .contains("shares with 2 more would receive about 4800.0 MiB", "has room for 2850.0 MiB");
        assertThat(cluster.runCommand(Commands.createDrain("drain", 0))
                        .getOutcome()
                        .getReason())
                .contains("has about 1600.0 MiB", "room for 950.0 MiB");

        recipients.forEach(server -> cluster.shards.devicesByServer.put(server, (long) server));
        cluster.scheduler.runFor(1_000);
        cluster.runSuccessfully(Commands.createReshard("separate", "0%..100%", 1));
    }

    @Test
    void drainIsRejectedIfItsRulesFitOnlySeparately() {
        int[] diskMibs = IntStream.range(0, 9).map(server -> 3_000).toArray();
        CoordinatorCluster cluster = createCluster(Specs.createSpec(9, 100, 100, 0), 200, diskMibs);
        cluster.runSuccessfully(Commands.createScheduleUpdate("windows", "01:00-02:00"));
        cluster.releaseInitialHold();
        for (String range : List.of("0%..50%", "50%..100%")) {
            cluster.runSuccessfully(Commands.createReshard("job-" + range.length(), range, 0, 1));
            cluster.waitUntilCommitted("job-" + range.length());
        }
        cluster.scheduler.runFor(15_000);

        assertThat(cluster.runCommand(Commands.createDrain("drain", 0))
                        .getOutcome()
                        .getReason())
                .contains("has about 1600.0 MiB under rule job-7 and 1 more", "room for 1250.0 MiB");
    }

    private static CoordinatorCluster createCluster(ClusterSpec.Builder spec, int chunkCount, int... diskMibs) {
        CoordinatorCluster cluster = new CoordinatorCluster(spec);
        IntStream.range(0, chunkCount).forEach(chunk -> cluster.shards.bytesByChunk.put(chunk, CHUNK_BYTES));
        cluster.scheduler.runFor(1_000);
        for (int index = 0; index < diskMibs.length; index++) {
            cluster.shards.diskBytesByServer.put(FIRST_SERVER + index, diskMibs[index] * MIB);
        }
        cluster.scheduler.runFor(5_000);
        return cluster;
    }
}
