package io.shardfence.coordinator.leader;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_RETRYABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.WitnessShards;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Blocker;
import io.shardfence.protocol.wire.ClusterSpec;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.GroupProblem;
import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.OutcomeQuery;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.Topology;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Shards 0 and 1 exchange chunks, and shards 2 to 4 are the witnesses. */
class WitnessShardsTest {
    private static final List<Integer> WITNESSES = List.of(2, 3, 4);
    private static final Command STOP = Commands.createStop("stop", "night");

    private final CoordinatorCluster cluster = new CoordinatorCluster(createSpec());

    static Stream<Command> listWitnessedCommands() {
        return Stream.of(STOP, Commands.createStart("start"), Commands.createAbort("abort", "job"));
    }

    @ParameterizedTest
    @MethodSource("listWitnessedCommands")
    void commandIsRetryableUntilAMajorityHasLoggedIt(Command command) {
        cluster.runSuccessfully(Commands.createReshard("job", "0%..100%", 1));
        cluster.shards.silentShards.addAll(List.of(2, 3));

        for (int attempt = 0; attempt < 2; attempt++) {
            CommandReply reply = cluster.runCommand(command);
            assertThat(reply.getOutcome().getStatus()).isEqualTo(OUTCOME_STATUS_RETRYABLE);
            assertThat(reply.getSafeToSnapshot()).isFalse();
            assertThat(reply.getOutcome().getBlockersList())
                    .containsExactly(Blocker.newBuilder()
                            .addAllShards(List.of(2, 3))
                            .setWitness(true)
                            .build());
        }
        assertThat(readOutcome(command).getOutcome().getStatus()).isEqualTo(OUTCOME_STATUS_RETRYABLE);

        cluster.shards.silentShards.remove(3);
        cluster.runSuccessfully(command);
        assertThat(readOutcome(command).getOutcome().getStatus()).isEqualTo(OUTCOME_STATUS_OK);
    }

    /** Each outcome is a promise: that the job never begins, or that it has committed. */
    @ParameterizedTest
    @EnumSource(names = {"OUTCOME_STATUS_NOT_FOUND", "OUTCOME_STATUS_TOO_LATE"})
    void abortWithoutARunningJobIsRetryableUntilAMajorityHasLoggedIt(OutcomeStatus expectedStatus) {
        if (expectedStatus == OutcomeStatus.OUTCOME_STATUS_TOO_LATE) {
            cluster.runSuccessfully(Commands.createReshard("job", "0%..100%", 1));
            cluster.releaseInitialHold();
            cluster.waitUntilCommitted("job");
        }
        Command abort = Commands.createAbort("abort", "job");
        cluster.shards.silentShards.addAll(List.of(2, 3));

        assertThat(cluster.runCommand(abort).getOutcome().getStatus()).isEqualTo(OUTCOME_STATUS_RETRYABLE);

        cluster.shards.silentShards.remove(3);
        assertThat(cluster.runCommand(abort).getOutcome().getStatus()).isEqualTo(expectedStatus);
    }

    @Test
    void statusShowsAnUnwitnessedHoldAsUnacknowledgedAndNamesTheShards() {
        cluster.releaseInitialHold();
        cluster.waitUntilBalanced();
        cluster.shards.silentShards.addAll(List.of(2, 4));
        cluster.runCommand(STOP);

        assertThat(cluster.getStatus().getWitnessShardsList()).isEqualTo(WITNESSES);
        assertThat(cluster.getStatus().getHoldsList())
                .extracting(Hold::getAcknowledged)
                .containsExactly(false);
        assertThat(cluster.getStatus().getIdleReason()).contains("witness shards [2, 3, 4], of which [2, 4]");

        cluster.shards.silentShards.clear();
        cluster.scheduler.runFor(5_000);
        cluster.stepDown();
        assertThat(cluster.getStatus().getHoldsList())
                .extracting(Hold::getAcknowledged)
                .containsExactly(true);
    }

    /** Neither changes whether the cluster is held. */
    @ParameterizedTest
    @MethodSource("listCommandsUnderAHold")
    void lostCommandUnderAHoldIsARollback(Command command) {
        cluster.runSuccessfully(Commands.createDrain("job", 0));
        cluster.scheduler.runFor(1_000);
        Map<Integer, FakeDisk> oldDisks = cluster.copyDisks();
        cluster.runSuccessfully(command);

        cluster.restartCoordinators(oldDisks);
        cluster.scheduler.runFor(10_000);

        assertThat(cluster.getStatus().getIdleReason()).isEqualTo(ClusterState.ROLLBACK_REASON);
    }

    static Stream<Command> listCommandsUnderAHold() {
        return Stream.of(STOP, Commands.createAbort("abort", "job"));
    }

    @Test
    void coordinatorsThatLostAStopCommitNoMoveWhileTheShardsThatLoggedItAreSilent() {
        cluster.shards.prepares = false;
        cluster.runSuccessfully(Commands.createReshard("job", "0%..100%", 1));
        cluster.releaseInitialHold();
        cluster.waitUntil(() -> !cluster.shards.getFrozenMoves(0).isEmpty());
        Map<Integer, FakeDisk> oldDisks = cluster.copyDisks();
        cluster.shards.silentShards.addAll(List.of(0, 1, 2));
        cluster.runSuccessfully(STOP);

        cluster.shards.silentShards.clear();
        cluster.shards.silentShards.addAll(List.of(3, 4));
        cluster.shards.prepares = true;
        cluster.restartCoordinators(oldDisks);
        cluster.scheduler.runFor(60_000);

        assertThat(cluster.getView().getHolds()).isEmpty();
        assertThat(cluster.getView().getMapVersion()).isZero();
    }

    @Test
    void inheritedMoveCommitsOnceTheWitnessesAcceptTheNewLeader() {
        cluster.shards.prepares = false;
        cluster.releaseInitialHold();
        cluster.waitUntil(() -> !cluster.shards.getFrozenMoves(0).isEmpty());
        cluster.shards.silentShards.addAll(List.of(3, 4));
        cluster.stepDown();
        cluster.shards.prepares = true;
        cluster.scheduler.runFor(500);
        assertThat(cluster.getView().getMapVersion()).isZero();

        cluster.shards.silentShards.clear();
        cluster.waitUntilBalanced();
        assertThat(cluster.getView().getMapVersion()).isPositive();
    }

    @Test
    void retiredWitnessShardCountsForHealthAndIsRepaired() {
        CoordinatorCluster larger = new CoordinatorCluster(Specs.createSpec(4, 4, 4, 4));
        larger.releaseInitialHold();
        larger.runSuccessfully(Commands.createDrain("drain", 2));
        larger.waitUntilCommitted("drain");
        int server = larger.getView().getTopology().getShards(2).getReplicas(0);

        larger.shards.deadServers.add(server);
        larger.scheduler.runFor(5_000);

        assertThat(larger.getStatus().getProblemsList())
                .extracting(GroupProblem::getGroup)
                .contains("shard 2");
        larger.waitUntil(() -> larger.countReplicas(server) == 0);
        assertThat(larger.getView().getTopology().getShards(2).getReplicasList())
                .hasSize(3);
    }

    @Test
    void newClusterSpreadsItsWitnessesAndAnUpgradedOneTakesItsLowestFormedShards() {
        Topology.Builder topology = Topology.newBuilder();
        for (int shard = 0; shard < 90; shard++) {
            int firstServer = 1 + shard / 10 * 3;
            topology.addShards(
                    Topologies.createFormingShard(shard, List.of(firstServer, firstServer + 1, firstServer + 2)));
        }
        assertThat(WitnessShards.chooseShards(topology.build())).containsExactly(0, 10, 20, 30, 40, 50, 60, 70, 80);

        topology.getShardsBuilderList().forEach(shard -> shard.setStatus(ShardStatus.SHARD_STATUS_ACTIVE));
        topology.getShardsBuilder(1).setStatus(ShardStatus.SHARD_STATUS_RETIRED);
        topology.getShardsBuilder(2).setStatus(ShardStatus.SHARD_STATUS_FORMING);
        assertThat(WitnessShards.chooseShards(topology.build())).containsExactly(0, 1, 3, 4, 5, 6, 7, 8, 9);
    }

    private CommandReply readOutcome(Command command) {
        return cluster.runRequest(AdminRequest.newBuilder()
                        .setOutcome(OutcomeQuery.newBuilder().setId(command.getId())))
                .getCommand();
    }

    private static ClusterSpec.Builder createSpec() {
        ClusterSpec.Builder spec = Specs.createSpec(3, 2, 0, 0, 0, 0);
        spec.getTopologyBuilder().addAllWitnessShards(WITNESSES);
        return spec;
    }
}
