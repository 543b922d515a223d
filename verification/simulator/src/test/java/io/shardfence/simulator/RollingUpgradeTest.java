package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_REJECTED;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.fakes.LinkProfile;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.UpgradeQuery;
import io.shardfence.protocol.wire.UpgradeReply;
import io.shardfence.protocol.wire.UpgradeState;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.Draws;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.cluster.TriggerDetector;
import io.shardfence.simulator.fault.FaultInjector;
import io.shardfence.simulator.fault.FaultKind;
import io.shardfence.simulator.fault.NetworkFaults;
import io.shardfence.simulator.workload.DataWorkload;
import io.shardfence.simulator.workload.NodeProvisioner;
import io.shardfence.simulator.workload.OperatorClient;
import io.shardfence.simulator.workload.OperatorWorkload;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Mixes this release with the next. Neither the handshake nor the data directory refuses a node here, so only the checks in the
 * replicated state keep an old build from a finalized cluster. The invariants compare each replica's version at every index.
 */
class RollingUpgradeTest {
    private static final VersionRange OLD_RELEASE = VersionRange.SUPPORTED;
    private static final int OLD_VERSION = OLD_RELEASE.max();
    private static final int NEW_VERSION = OLD_VERSION + 1;
    private static final VersionRange NEW_RELEASE = new VersionRange(OLD_VERSION, NEW_VERSION);
    private static final int KEY_COUNT = 32;
    private static final int ROUND_COUNT = 4;

    private Simulation simulation;
    private SimulatedCluster cluster;
    private int commandCount;

    @ParameterizedTest
    @MethodSource("listSeeds")
    void rollbacksAndFinalizationsUnderFaultsKeepEveryPromise(int seed) {
        RandomGenerator random = new SplittableRandom(seed);
        startCluster(seed, ClusterShape.drawShape(random, 32));
        cluster.addObserver(new NodeProvisioner(cluster));
        NetworkFaults networkFaults = new NetworkFaults(cluster, LinkProfile.LAN);
        TriggerDetector triggers = new TriggerDetector(cluster);
        FaultInjector faults = new FaultInjector(
                cluster, networkFaults, simulation.getOperator(), triggers, FaultKind.listKinds(seed), 1);
        DataWorkload data =
                new DataWorkload(cluster, simulation.getCommittedState(), simulation.getRecorder(), triggers, 1);
        OperatorWorkload operators =
                new OperatorWorkload(cluster, simulation.getCommittedState(), simulation.getRecorder(), triggers, 1);
        faults.start();

        for (int round = 0; round < ROUND_COUNT; round++) {
            cluster.getAllNodes().forEach(node -> changeRelease(node, NEW_RELEASE, random));
            operators.releaseHolds();
            for (int attempt = 0; attempt < 4; attempt++) {
                sendFinalization(random);
            }
            // This races with the last finalization.
            changeRelease(Draws.pickOne(random, cluster.getAllNodes()), OLD_RELEASE, random);
            cluster.getAllNodes().stream()
                    .filter(node -> !node.isRunning())
                    .forEach(node -> node.installRelease(NEW_RELEASE));
        }
        faults.stop();
        operators.stop();
        data.setMeanIntervalMs(100);
        // A command that is still in flight may add a node of the old release.
        cluster.getScheduler()
                .repeat(
                        500,
                        () -> cluster.getAllNodes().stream()
                                .filter(node -> node.getVersion().getMaxVersion() < NEW_VERSION)
                                .forEach(node -> restartWith(node, NEW_RELEASE)));
        simulation.waitWhile(() -> {
            cluster.getAllNodes().forEach(SimulatedNode::start);
            operators.releaseHolds();
            sendFinalization(random);
            return Optional.of("the upgrade is not finalized").filter(unused -> getClusterVersion() < NEW_VERSION);
        });

        new LivenessPhase(simulation, networkFaults).run(operators.getJobs(), data);
        simulation.checkHistory();
        for (int shard = 0; shard < cluster.getTopology().getShardsCount(); shard++) {
            assertThat(listShardVersions(shard))
                    .as("the versions of shard %d", shard)
                    .contains(NEW_VERSION);
        }
    }

    @Test
    void finalizationNeedsEveryNodeOnTheNewReleaseAndNoHold() {
        startSmallCluster();
        assertThat(finalizeUpgrade(OUTCOME_STATUS_OK).getClusterVersion()).isEqualTo(OLD_VERSION);
        assertThat(readUpgrade().getState()).isEqualTo(UpgradeState.UPGRADE_STATE_FINALIZED);
        SimulatedNode last = cluster.getMembers().get(5);
        cluster.getMembers().stream().filter(node -> node != last).forEach(node -> upgradeNode(node, NEW_RELEASE));

        assertThat(readUpgrade().getState()).isEqualTo(UpgradeState.UPGRADE_STATE_IN_PROGRESS);
        assertThat(finalizeUpgrade(OUTCOME_STATUS_REJECTED).getReason())
                .endsWith("needs a later release on " + last.getInfo().getName());
        upgradeNode(last, NEW_RELEASE);
        assertThat(finalizeUpgrade(OUTCOME_STATUS_REJECTED).getReason()).contains("a hold stands");
        simulation.requireOutcome(Commands.createStartByHold("start", "default"), OUTCOME_STATUS_OK);
        last.getProcess().powerOff();
        assertThat(finalizeUpgrade(OUTCOME_STATUS_REJECTED).getReason())
                .contains("silent", last.getInfo().getName());
        upgradeNode(last, NEW_RELEASE);
        assertThat(readUpgrade().getState()).isEqualTo(UpgradeState.UPGRADE_STATE_READY);
        assertThat(readUpgrade().getRollbackPossible()).isTrue();
        assertThat(cluster.getMembers()).allMatch(node -> node.getVersion().getActiveVersion() == OLD_VERSION);

        assertThat(finalizeUpgrade(OUTCOME_STATUS_OK).getClusterVersion()).isEqualTo(NEW_VERSION);

        assertThat(listShardVersions(0)).contains(NEW_VERSION);
        assertThat(listShardVersions(1)).contains(NEW_VERSION);
        assertThat(readUpgrade().getRollbackPossible()).isFalse();
        simulation.waitWhile(() -> Optional.of(readUpgrade())
                .filter(upgrade -> upgrade.getState() != UpgradeState.UPGRADE_STATE_FINALIZED)
                .map(String::valueOf));
    }

    @Test
    void oldReleaseStopsInAFinalizedClusterAndLosesNothing() {
        startUpgradedCluster();
        finalizeUpgrade(OUTCOME_STATUS_OK);

        for (SimulatedNode node : cluster.getMembers()) {
            restartWith(node, OLD_RELEASE);
            simulation.waitUntil(node + " stops", () -> !node.isRunning());
            assertThat(simulation.runOperations(OperationType.SET, simulation.getAllKeys()))
                    .noneMatch(DataResult::isFailure);
            upgradeNode(node, NEW_RELEASE);
        }
        simulation.requireOutcome(Commands.createStop("stop"), OUTCOME_STATUS_OK);
        simulation.checkHistory();
    }

    @Test
    void recipientLogsNoRowsOfALaterVersionThanItsOwn() {
        startUpgradedCluster();
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        FakeNetwork.MessageFilter copyFilter = (sender, receiver, lane, message) -> !message.hasCopyRequest();
        cluster.getNetwork().addFilter(copyFilter);
        simulation.requireOutcome(Commands.createReshard("job", "0%..100%", 1), OUTCOME_STATUS_OK);
        cluster.getScheduler().runFor(500);
        FakeNetwork.MessageFilter directiveFilter =
                (sender, receiver, lane, message) -> message.getDirective().getShard() != 1;
        cluster.getNetwork().addFilter(directiveFilter);
        simulation
                .getOperator()
                .sendCommand(
                        Commands.createUpgradeFinalization("finalize"), OperatorClient.MAX_TIMEOUT_MS, reply -> {});
        simulation.waitUntil(
                "the donor has the new version", () -> listShardVersions(0).contains(NEW_VERSION));

        cluster.getNetwork().removeFilter(copyFilter);
        cluster.getScheduler().runFor(2_000);

        assertThat(listShardVersions(1)).containsOnly(OLD_VERSION);
        cluster.getNetwork().removeFilter(directiveFilter);
        simulation.waitWhile(() -> Optional.of("the job runs")
                .filter(unused -> simulation.readJob("job").getState() != JobState.JOB_STATE_COMMITTED));
    }

    @Test
    void newClusterBeginsWithTheLatestVersionOfItsRelease() {
        createCluster(1, ClusterShape.createStopped(3, 2, 16, 1, 4));
        cluster.getAllNodes().forEach(node -> node.installRelease(NEW_RELEASE));

        simulation.startCluster();

        assertThat(readUpgrade().getClusterVersion()).isEqualTo(NEW_VERSION);
    }

    static IntStream listSeeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("upgrade.seedCount", 24));
    }

    private void createCluster(int seed, ClusterShape shape) {
        simulation = new Simulation(seed, shape, RuleSet.PRODUCTION, KEY_COUNT);
        cluster = simulation.getCluster();
    }

    private void startCluster(int seed, ClusterShape shape) {
        createCluster(seed, shape);
        simulation.startCluster();
    }

    private void startSmallCluster() {
        startCluster(1, ClusterShape.createStopped(3, 2, 16, 1, 4));
    }

    private void startUpgradedCluster() {
        startSmallCluster();
        cluster.getMembers().forEach(node -> upgradeNode(node, NEW_RELEASE));
        simulation.requireOutcome(Commands.createStartByHold("start", "default"), OUTCOME_STATUS_OK);
    }

    /** A node that a fault keeps down gets the release at its next start. */
    private void changeRelease(SimulatedNode node, VersionRange release, RandomGenerator random) {
        boolean hasHalted = node.getVersion().getMaxVersion() < getClusterVersion();
        node.installRelease(release);
        if (hasHalted || (node.isRunning() && node.getVersion().getMaxVersion() != release.max())) {
            restartWith(node, release);
            cluster.getScheduler().runFor(Draws.drawLogUniform(random, 10, 1_500));
        }
    }

    private void sendFinalization(RandomGenerator random) {
        simulation
                .getOperator()
                .sendCommand(Commands.createUpgradeFinalization("finalize-" + ++commandCount), 1_000, reply -> {});
        cluster.getScheduler().runFor(Draws.drawLogUniform(random, 1, 1_500));
    }

    /** Waits until the leader has the node's heartbeat. */
    private void upgradeNode(SimulatedNode node, VersionRange release) {
        restartWith(node, release);
        simulation.startCluster();
        cluster.getScheduler().runFor(1_000);
    }

    private static void restartWith(SimulatedNode node, VersionRange release) {
        node.installRelease(release);
        node.getProcess().crash();
        node.start();
    }

    private Outcome finalizeUpgrade(OutcomeStatus expectedStatus) {
        return simulation
                .requireOutcome(Commands.createUpgradeFinalization("finalize-" + ++commandCount), expectedStatus)
                .getOutcome();
    }

    private UpgradeReply readUpgrade() {
        AdminRequest.Builder request = AdminRequest.newBuilder().setUpgrade(UpgradeQuery.getDefaultInstance());
        return simulation
                .requireReply(callback ->
                        simulation.getOperator().sendRequest(request, OperatorClient.MAX_TIMEOUT_MS, callback))
                .getUpgrade();
    }

    private int getClusterVersion() {
        return Topologies.getClusterVersion(cluster.getTopology());
    }

    private List<Integer> listShardVersions(int shard) {
        return cluster.getMembers().stream()
                .flatMap(node -> Optional.ofNullable(node.findShardState(shard)).stream())
                .map(state -> state.getClusterVersion())
                .toList();
    }
}
