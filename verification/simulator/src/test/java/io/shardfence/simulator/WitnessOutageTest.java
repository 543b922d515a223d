package io.shardfence.simulator;

import static io.shardfence.simulator.LostNodesScript.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.fakes.KnownBugs;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Five servers: three have the only shard's replicas, and two are its commit witnesses. Two replicas always survive. */
class WitnessOutageTest extends OutageScenario {
    private List<SimulatedNode> replicas;
    private List<SimulatedNode> witnesses;

    @BeforeEach
    void startFiveServers() {
        startCluster(ClusterShape.createStopped(5, 1, 4, 1, 4));
        replicas = listReplicas(0);
        witnesses = listServersWithoutReplica(0);
        script.simulation.waitUntil(
                "the shard has two commit witnesses",
                () -> listCommitWitnesses().size() == 2);
    }

    @Test
    void shardServesIfBothWitnessesFailLongAfterAReplica() {
        replicas.get(2).getProcess().powerOff();
        cluster.getScheduler().runFor(8_000);
        script.writeAllKeys();

        NodeFaults.powerOff(witnesses);
        cluster.getScheduler().runFor(3_000);

        long rowCount = countReadableRows();
        KnownBugs.expectFailure(
                "known-29", () -> assertThat(rowCount).as(this::describeNodes).isEqualTo(KEY_COUNT));
        witnesses.get(0).start();
        assertThat(countReadableRows()).isEqualTo(KEY_COUNT);
    }

    /** History 2 of journal/bugs/known-29.md, which a fix of that bug would give up. Only four of the five servers run. */
    @Test
    void longDeadReplicaAndARestartedOneServeWithoutTheCoordinators() {
        replicas.get(2).getProcess().powerOff();
        cluster.getScheduler().runFor(8_000);
        script.writeAllKeys();

        NodeFaults.powerOff(cluster.getAllNodes().stream()
                .filter(node -> node.isCoordinator() || replicas.subList(0, 2).contains(node))
                .toList());
        cluster.getScheduler().runFor(1_000);
        replicas.subList(1, 3).forEach(SimulatedNode::start);

        script.writeAllKeysWithCachedRoutes();
        assertThat(cluster.findShardLeader(0)).get().isIn(replicas.subList(1, 3));
    }

    @Test
    void shardResumesWithoutOneMachineAfterAPowerCutDuringAReplicaMove() {
        pauseReplicaMove();
        SimulatedNode lost = replicas.get(1);

        lost.getProcess().powerOff();
        script.restartNodes(
                cluster.getAllNodes().stream().filter(SimulatedNode::isRunning).toList());

        assertThat(countReadableRows()).as(this::describeNodes).isEqualTo(KEY_COUNT);
        assertThat(script.countLostWrites()).isZero();
    }

    /** The learner receives no entry, so the move cannot end before the hold pauses it. */
    private void pauseReplicaMove() {
        FakeNetwork.MessageFilter dropAppends = (sender, receiver, lane, message) ->
                witnesses.stream().noneMatch(witness -> witness.getId() == receiver)
                        || message.getRaft().getMessagesList().stream()
                                .noneMatch(sent -> sent.getAppend().getPayloadsCount() > 0);
        cluster.getNetwork().addFilter(dropAppends);
        requireOk(Commands.createStart("start"));
        requireOk(Commands.createNodeChange(
                "remove",
                ChangeNodeCommand.newBuilder()
                        .setRemove(replicas.get(2).getInfo().getName())));
        script.simulation.waitUntil("the move has begun", () -> listReplicas(0).size() == 4);
        cluster.getScheduler().runFor(3_000);
        requireOk(Commands.createStop("stop"));
        cluster.getNetwork().removeFilter(dropAppends);
        cluster.getScheduler().runFor(5_000);
        assertThat(cluster.getTopology().getShards(0).getChangePaused()).isTrue();
    }

    private List<Integer> listCommitWitnesses() {
        return cluster.findShardLeader(0).stream()
                .flatMap(leader -> leader.getRaftHost().getCommitWitnesses(0).stream())
                .toList();
    }
}
