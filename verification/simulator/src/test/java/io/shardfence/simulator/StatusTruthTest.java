package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.CheckReply;
import io.shardfence.protocol.wire.ClusterHealthQuery;
import io.shardfence.protocol.wire.GroupProblem;
import io.shardfence.protocol.wire.MovePhase;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.Severity;
import io.shardfence.protocol.wire.ShardsQuery;
import io.shardfence.protocol.wire.ShardsReply;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.protocol.wire.WaitingGroup;
import io.shardfence.raft.RaftLimits;
import io.shardfence.raft.RaftOptions;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.workload.OperatorClient;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What status, the shard list and the health check say about two shards on the servers 4, 5 and 6. */
class StatusTruthTest {
    /** Longer than every timeout after which a fault shows. */
    private static final long SETTLING_MS = 8_000;

    private final Simulation simulation = new Simulation(
            1,
            new ClusterShape(3, 3, 2, 3, 8, 2, 4, false, 256, 4_096, RaftOptions.DEFAULT.withLimits(RaftLimits.TINY)),
            RuleSet.PRODUCTION,
            64);
    private final SimulatedCluster cluster = simulation.getCluster();

    StatusTruthTest() {
        simulation.startCluster();
        cluster.getScheduler().runFor(SETTLING_MS);
    }

    @Test
    void healthyClusterHasOneSpareReplicaEverywhere() {
        assertThat(simulation.readStatus().getProblemsList()).isEmpty();
        assertThat(readShards().getShardsList()).allMatch(shard -> shard.getSpareReplicaCount() == 1);
        assertThat(readShards().getSpareCoordinatorCount()).isEqualTo(1);
        assertThat(checkHealth().getOk()).isTrue();
    }

    @Test
    void leaderMayNotRestartWhileItsFollowersCannotReachEachOther() {
        int leader = cluster.findCoordinatorLeader().orElseThrow().getId();
        int follower = leader % 3 + 1;
        cluster.getNetwork().blockLink(follower, follower % 3 + 1);
        cluster.getScheduler().runFor(SETTLING_MS);

        assertThat(checkRestart(leader).getOk()).isFalse();
        // Neither follower could recover, which takes an answer from both other voters.
        assertThat(checkRestart(follower).getOk()).isFalse();
        assertThat(checkRestart(follower % 3 + 1).getOk()).isFalse();
        assertThat(checkHealth().getOk()).isFalse();
        assertThat(simulation.readStatus().getProblemsList())
                .extracting(GroupProblem::getReason)
                .containsExactly("coordinator-" + (follower % 3 + 1) + " does not hear coordinator-" + follower);

        cluster.getNetwork().unblockAllLinks();
        cluster.getScheduler().runFor(SETTLING_MS);
        assertThat(checkHealth().getOk()).isTrue();
    }

    @Test
    void followerMayNotRestartJustAfterItsLinkToTheOtherIsCut() {
        int follower = cluster.findCoordinatorLeader().orElseThrow().getId() % 3 + 1;
        cluster.getNetwork().blockLink(follower, follower % 3 + 1);

        assertThat(checkRestart(follower).getOk()).isFalse();
    }

    @Test
    void serverMayNotRestartJustAfterItsLinkToAnotherFollowerIsCut() {
        List<Integer> followers =
                new ArrayList<>(cluster.getTopology().getShards(0).getReplicasList());
        followers.remove(
                Integer.valueOf(cluster.findShardLeader(0).orElseThrow().getId()));
        cluster.getNetwork().blockLink(followers.get(0), followers.get(1));

        assertThat(checkRestart(followers.get(0)).getProblemsList())
                .anyMatch(problem -> problem.getGroup().equals("shard 0"));
    }

    @Test
    void replicaThatCannotCatchUpIsNotCounted() {
        cluster.getNetwork().addFilter((sender, receiver, lane, message) -> receiver != 6 || lane == Lane.CONTROL);
        runWrites();

        assertNoSpareReplica("server-6");
    }

    @Test
    void replicaThatIsBeingRebuiltIsNotCountedAndNeedsNoRemedy() {
        runWrites();
        cluster.getNetwork().addFilter((sender, receiver, lane, message) -> lane != Lane.TABLE);
        restartWithEmptyDisks(6);

        assertNoSpareReplica("server-6 is receiving a snapshot (it was empty, ");
        assertThat(simulation.readStatus().getWaitingGroupsList()).isEmpty();
    }

    @Test
    void replicaOnANearlyFullDiskIsNotCounted() {
        cluster.getNode(6).getDisk().setCongested(true);
        cluster.getScheduler().runFor(SETTLING_MS);

        assertNoSpareReplica("server-6 has a nearly full disk");
    }

    @Test
    void replicaOnAHungDiskIsNotCounted() {
        cluster.getNode(6).getDisk().stall(Simulation.PROGRESS_TIMEOUT_MS);
        runWrites();

        assertNoSpareReplica("server-6 has a hung disk");
    }

    @Test
    void leaderWhoseReadsHangHandsOverUntilTheyReturn() {
        SimulatedNode leader = cluster.findShardLeader(0).orElseThrow();
        Runnable endStall = leader.getDisk().stallReads(Simulation.PROGRESS_TIMEOUT_MS);
        // Half of the store's reads hit its cache, and so do not meet the stall.
        for (int round = 0; round < 30 && leader.getStateStore().getOldestReadId() == 0; round++) {
            simulation.runOperations(OperationType.GET, simulation.getAllKeys());
        }
        cluster.getScheduler().runFor(SETTLING_MS);

        assertThat(cluster.findShardLeader(0).orElseThrow()).isNotSameAs(leader);
        assertThat(simulation.runOperations(OperationType.GET, simulation.getAllKeys()))
                .noneMatch(DataResult::isFailure);
        assertNoSpareReplica(leader.getInfo().getName() + " has a hung disk");

        endStall.run();
        cluster.getScheduler().runFor(SETTLING_MS);
        assertThat(checkHealth().getOk()).isTrue();
        assertThat(cluster.findShardLeader(0)).containsSame(leader);
    }

    @Test
    void coordinatorOnAHungDiskIsNotCounted() {
        int follower = cluster.findCoordinatorLeader().orElseThrow().getId() % 3 + 1;
        cluster.getNode(follower).getDisk().stall(Simulation.PROGRESS_TIMEOUT_MS);
        simulation.requireOutcome(Commands.createStop("stop"), OUTCOME_STATUS_OK);
        cluster.getScheduler().runFor(SETTLING_MS);

        assertThat(readShards().getSpareCoordinatorCount()).isZero();
        assertThat(checkHealth().getProblemsList())
                .extracting(GroupProblem::getGroup)
                .containsExactly("coordinator");
    }

    @Test
    void unavailabilityComesBeforeBalanceAndHolds() {
        simulation.requireOutcome(Commands.createStop("stop"), OUTCOME_STATUS_OK);
        crashNodes(5, 6);

        StatusReply status = simulation.readStatus();
        assertThat(status.getBalanced()).isFalse();
        assertThat(status.getIdleReason()).isEqualTo("2 of 2 shards are unavailable");
        assertThat(status.getProblemsList())
                .hasSize(2)
                .allMatch(problem -> problem.getSeverity() == Severity.SEVERITY_UNAVAILABLE
                        && problem.getReason().contains("server-5 is unreachable"));
        assertThat(readShards().getShards(0).getLiveReplicaCount()).isZero();
    }

    @Test
    void drainingStopIsNotCalledStopped() {
        simulation.requireOutcome(Commands.createReshard("job", "0%..25%", 1), OUTCOME_STATUS_OK);
        cluster.getNetwork()
                .addFilter((sender, receiver, lane, message) -> message.getDirective().getCopiesList().stream()
                        .noneMatch(copy -> copy.getPhase() == MovePhase.MOVE_PHASE_COMMITTED));
        simulation.waitUntil(
                "the job commits", () -> simulation.getCommittedState().getMapVersion() > 0);
        simulation.requireOutcome(Commands.createStop("stop"), OutcomeStatus.OUTCOME_STATUS_RETRYABLE);

        assertThat(simulation.readStatus().getIdleReason())
                .isEqualTo("a stop is still draining the committed moves of shards [0, 1]");
    }

    @Test
    void restartBesideADeadReplicaIsToldToStartItOrTrustTheDisks() {
        crashNodes(5, 6);
        startNodes(5);

        assertRemedies(
                remedy -> assertThat(remedy).startsWith("start server-6;").contains("--trust-disks"));
        assertTrustingDisksResumesWrites();
    }

    @Test
    void loneReplicaIsNotToldToTrustItsDisk() {
        crashNodes(4, 5, 6);
        startNodes(4);

        assertRemedies(
                remedy -> assertThat(remedy)
                        .isEqualTo(
                                "start server-5 and server-6; if their disks are lost for good, begin with `shardfence recover --lost-nodes server-5,server-6 --dry-run`"));
    }

    @Test
    void emptyDisksAreNamedInsteadOfRunningServers() {
        restartWithEmptyDisks(4, 5, 6);

        assertRemedies(remedy -> assertThat(remedy)
                .contains("the disk is empty on server-4 and server-5 and server-6", "restore a backup")
                .doesNotContain("start ", "--trust-disks"));
    }

    @Test
    void lastDiskIsOfferedWithItsRisk() {
        restartWithEmptyDisks(5, 6);

        assertRemedies(remedy -> assertThat(remedy)
                .contains("the disk is empty on server-5 and server-6", "--trust-disks", "may lose acknowledged data")
                .doesNotContain("start "));
        assertTrustingDisksResumesWrites();
    }

    @Test
    void partitionedPeerIsNotToldToStart() {
        cluster.getNetwork().blockLink(6, 5);
        crashNodes(5);
        startNodes(5);

        assertRemedies(remedy -> assertThat(remedy)
                .contains("server-6, already running", "check the network")
                .doesNotContain("start ", "--trust-disks"));
    }

    private void assertNoSpareReplica(String reason) {
        assertThat(readShards().getShardsList()).allSatisfy(shard -> {
            assertThat(shard.getLiveReplicaCount()).isEqualTo(2);
            assertThat(shard.getSpareReplicaCount()).isZero();
            assertThat(shard.getProblem()).contains(reason);
        });
        assertThat(simulation.readStatus().getDownNodesList()).isEmpty();
        CheckReply health = checkHealth();
        assertThat(health.getOk()).isFalse();
        assertThat(health.getProblemsList())
                .hasSize(2)
                .allMatch(problem -> problem.getReason().contains(reason));
    }

    private void assertRemedies(Consumer<String> requirements) {
        assertThat(simulation.readStatus().getWaitingGroupsList())
                .extracting(WaitingGroup::getRemedy)
                .isNotEmpty()
                .allSatisfy(requirements);
    }

    private void assertTrustingDisksResumesWrites() {
        cluster.getMembers().stream()
                .filter(SimulatedNode::isRunning)
                .forEach(node -> node.getRaftHost().trustDisks());
        assertThat(simulation.runOperations(OperationType.SET, simulation.getAllKeys()))
                .noneMatch(DataResult::isFailure);
    }

    private void runWrites() {
        for (int round = 0; round < 4; round++) {
            simulation.runOperations(OperationType.SET, simulation.getAllKeys());
            cluster.getScheduler().runFor(SETTLING_MS / 4);
        }
    }

    private void crashNodes(int... nodes) {
        IntStream.of(nodes).forEach(node -> cluster.getNode(node).getProcess().crash());
        cluster.getScheduler().runFor(SETTLING_MS);
    }

    private void startNodes(int... nodes) {
        IntStream.of(nodes).forEach(node -> cluster.getNode(node).start());
        cluster.getScheduler().runFor(SETTLING_MS);
    }

    private void restartWithEmptyDisks(int... nodes) {
        IntStream.of(nodes).forEach(node -> cluster.getNode(node).replaceDisk(new FakeDisk(cluster.getScheduler())));
        startNodes(nodes);
    }

    private ShardsReply readShards() {
        return runQuery(AdminRequest.newBuilder().setShards(ShardsQuery.getDefaultInstance()))
                .getShards();
    }

    private CheckReply checkHealth() {
        return runQuery(AdminRequest.newBuilder().setClusterHealth(ClusterHealthQuery.getDefaultInstance()))
                .getClusterHealth();
    }

    private AdminReply runQuery(AdminRequest.Builder request) {
        return simulation.requireReply(
                callback -> simulation.getOperator().sendRequest(request, OperatorClient.MAX_TIMEOUT_MS, callback));
    }

    private CheckReply checkRestart(int node) {
        AdminRequest.Builder request = AdminRequest.newBuilder();
        request.getCanRestartBuilder().setNode(cluster.getNode(node).getInfo().getName());
        return simulation
                .requireReply(callback -> simulation.getOperator().sendRequest(request, SETTLING_MS, callback))
                .getCanRestart();
    }
}
