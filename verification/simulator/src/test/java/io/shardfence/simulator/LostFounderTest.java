package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeDisk;
import io.shardfence.protocol.wire.AddShardsCommand;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.FormationPermit;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A founder of shard 4 dies before the shard has formed. */
class LostFounderTest {
    private static final int SHARD = 4;

    private final Simulation simulation =
            new Simulation(1, ClusterShape.createStopped(4, 4, 16, 1, 8), RuleSet.PRODUCTION, 32);
    private final SimulatedCluster cluster = simulation.getCluster();
    private SimulatedNode founder;

    @BeforeEach
    void loseFounder() {
        simulation.startCluster();
        cluster.getNetwork()
                .addFilter((sender, receiver, lane, message) -> message.getRaft().getMessagesList().stream()
                        .noneMatch(raft -> raft.getGroup() == SHARD && founder == null));
        runCommand(Command.newBuilder()
                .setId("add")
                .setAddShards(AddShardsCommand.newBuilder().setCount(1)));
        founder = cluster.getNode(cluster.getTopology().getShards(SHARD).getReplicas(0));
        founder.retire();
        simulation.getScheduler().runFor(10_000);
        assertThat(simulation.readStatus().getIdleReason())
                .contains("shard 4 cannot form without " + founder.getInfo().getName(), "removed");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shardFormsWhenTheFounderIsRemoved(boolean needsTrust) {
        cluster.getNetwork()
                .addFilter((sender, receiver, lane, message) -> !needsTrust || !message.hasFormationPermit());
        removeFounder();
        if (needsTrust) {
            simulation.getScheduler().runFor(10_000);
            assertThat(isForming()).isTrue();
            listSurvivors().forEach(node -> node.getRaftHost().trustDisks());
        }

        simulation.waitUntil("the founder has left", () -> !cluster.getMembers().contains(founder));
        simulation.waitUntil("the shard serves", () -> simulation.readStatus().getServingShardCount() == SHARD + 1);
    }

    @Test
    void shardFormsAfterTheRepairTimeout() {
        runCommand(Command.newBuilder()
                .setId("timeout")
                .setUpdateSettings(Settings.newBuilder().setRepairTimeoutMs(20_000)));

        simulation.waitUntil(
                "the founder is replaced",
                () -> !cluster.getTopology().getShards(SHARD).getReplicasList().contains(founder.getId()));
        assertThat(isForming()).isTrue();
        simulation.waitUntil("the shard serves", () -> simulation.readStatus().getServingShardCount() == SHARD + 1);
    }

    /** The founder is no member of the active shard, so the peer is its only wrong disk. */
    @ParameterizedTest
    @CsvSource({"false, 0", "false, 5000", "true, 5000"})
    void shardSurvivesAnEmptyDiskBeforeTheFounderReturns(boolean wipesFounder, long peerDelayMs) {
        runCommand(Command.newBuilder()
                .setId("timeout")
                .setUpdateSettings(Settings.newBuilder().setRepairTimeoutMs(20_000)));
        simulation.waitUntil("the shard is active", () -> !isForming());
        SimulatedNode peer =
                cluster.getNode(cluster.getTopology().getShards(SHARD).getReplicas(1));

        peer.replaceDisk(new FakeDisk(simulation.getScheduler()));
        if (wipesFounder) {
            founder.replaceDisk(new FakeDisk(simulation.getScheduler()));
        }
        if (peerDelayMs == 0) {
            peer.start();
        }
        founder.reinstate();
        simulation.getScheduler().runFor(peerDelayMs);
        peer.start();
        simulation.getScheduler().runFor(60_000);

        assertThat(peer.getRaftHost().getWaitingReplicas()).noneMatch(waiting -> waiting.getGroup() == SHARD);
        simulation.waitUntil("the shard serves", () -> simulation.readStatus().getServingShardCount() == SHARD + 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void founderThatReturnsBeforeItsReplacementCompletesTheShard(boolean losesDisk) {
        listSurvivors().forEach(node -> node.getRaftHost().trustDisks());
        simulation.waitUntil(
                "the shard has a leader", () -> cluster.findShardLeader(SHARD).isPresent());
        simulation.getScheduler().runFor(5_000);
        SimulatedNode peer =
                cluster.getNode(cluster.getTopology().getShards(SHARD).getReplicas(1));

        peer.replaceDisk(losesDisk ? new FakeDisk(simulation.getScheduler()) : peer.getDisk());
        peer.start();
        simulation.getScheduler().runFor(20_000);

        assertThat(peer.isRecovered(cluster.getTopology())).isTrue();
        assertThat(isForming()).isTrue();
        founder.reinstate();
        simulation.waitWhile(simulation::findUnrecoveredPart);
        assertThat(cluster.getTopology().getShards(SHARD).getReplicasList()).contains(founder.getId());
    }

    @Test
    void shardFormsAfterTrustingDisks() {
        listSurvivors().forEach(node -> node.getRaftHost().trustDisks());

        simulation.waitUntil("the shard is active", () -> !isForming());
    }

    @Test
    void permitDoesNotHoldForALaterStart() {
        Map<Integer, FormationPermit> permits = new TreeMap<>();
        cluster.getNetwork().addFilter((sender, receiver, lane, message) -> {
            if (message.hasFormationPermit()) {
                permits.putIfAbsent(receiver, message.getFormationPermit());
            }
            return !message.hasFormationPermit();
        });
        removeFounder();
        simulation.waitUntil("both have a permit", () -> permits.size() == 2);
        for (int node : permits.keySet()) {
            cluster.getNode(node).getProcess().crash();
            cluster.getNode(node).start();
        }
        simulation.getScheduler().runFor(5_000);

        permits.forEach((node, permit) -> cluster.getNode(node).getRaftHost().onFormationPermit(permit));

        simulation.getScheduler().runFor(5_000);
        assertThat(isForming()).isTrue();
    }

    private boolean isForming() {
        return cluster.getTopology().getShards(SHARD).getStatus() == ShardStatus.SHARD_STATUS_FORMING;
    }

    private List<SimulatedNode> listSurvivors() {
        return cluster.getMembers().stream().filter(SimulatedNode::isRunning).toList();
    }

    private void removeFounder() {
        runCommand(Command.newBuilder()
                .setId("remove")
                .setChangeNode(ChangeNodeCommand.newBuilder()
                        .setRemove(founder.getInfo().getName())));
    }

    private void runCommand(Command.Builder command) {
        simulation.requireOutcome(command.build(), OUTCOME_STATUS_OK);
    }
}
