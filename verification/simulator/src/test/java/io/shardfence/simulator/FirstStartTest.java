package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.protocol.TopologyDeltas;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** A founder fails during the first start of a cluster with one shard on the servers 4, 5 and 6. */
class FirstStartTest {
    private static final int SHARD = 0;

    private final Simulation simulation =
            new Simulation(1, ClusterShape.createStopped(3, 1, 16, 1, 8), RuleSet.PRODUCTION, 32);
    private final SimulatedCluster cluster = simulation.getCluster();
    private final SimulatedNode founder = cluster.getNode(6);
    private final SimulatedNode peer = cluster.getNode(5);

    @Test
    void shardSurvivesAnEmptyDiskBeforeTheFounderHasItsReplica() {
        FakeNetwork.MessageFilter filter = (sender, receiver, lane, message) ->
                receiver != founder.getId() || !TopologyDeltas.carriesTopology(message.getCoordinatorHeartbeat());
        cluster.getNetwork().addFilter(filter);
        cluster.getAllNodes().forEach(SimulatedNode::start);
        simulation.requireOutcome(
                Commands.createSettingsUpdate("timeout", Settings.newBuilder().setRepairTimeoutMs(20_000)),
                OUTCOME_STATUS_OK);
        founder.getProcess().crash();
        cluster.getNetwork().removeFilter(filter);
        simulation.getScheduler().runFor(60_000);
        assertThat(isActive()).isFalse();

        peer.replaceDisk(new FakeDisk(simulation.getScheduler()));
        founder.start();
        simulation.getScheduler().runFor(5_000);
        peer.start();

        simulation.waitUntil("the shard serves", () -> simulation.readStatus().getServingShardCount() == 1);
    }

    @Test
    void shardSurvivesAFounderThatDiesAsSoonAsItIsActive() {
        FakeNetwork.MessageFilter filter = (sender, receiver, lane, message) -> sender != founder.getId()
                || receiver != peer.getId()
                || message.getRaft().getMessagesList().stream().noneMatch(raft -> raft.hasRecoveryReply());
        cluster.getNetwork().addFilter(filter);
        cluster.getAllNodes().forEach(SimulatedNode::start);
        simulation.getScheduler().schedule(20_000, () -> cluster.getNetwork().removeFilter(filter));
        simulation.waitUntil("the shard is active", this::isActive);

        founder.retire();
        simulation.getScheduler().runFor(60_000);

        assertThat(simulation.readStatus().getServingShardCount()).isOne();
    }

    private boolean isActive() {
        return cluster.getTopology().getShards(SHARD).getStatus() == ShardStatus.SHARD_STATUS_ACTIVE;
    }
}
