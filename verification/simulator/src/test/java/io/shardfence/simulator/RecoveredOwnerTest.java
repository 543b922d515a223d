package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.StatusQuery;
import io.shardfence.raft.RaftOptions;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** All chunks move between two shards of one replica. One of them then starts on a disk from before, and the coordinators are lost. */
class RecoveredOwnerTest extends OutageScenario {
    private static final int DONOR = 0;
    private static final int RECIPIENT = 1;
    private static final String ALL_POSITIONS = "0000000000000000..ffffffffffffffff";

    private FakeDisk currentDisk;

    @Test
    void donorOnAnOldDiskYieldsAfterAConfirmation() {
        rollBackShard(DONOR);

        AdminReply reply = recoverCoordinators(true);

        assertThat(reply.getRecoverCoordinators().getDisputedRangesList()).containsExactly(ALL_POSITIONS);
        assertThat(script.countLostWrites()).isZero();
        assertThat(script.countOwnedChunks()).isEqualTo(4);
    }

    @Test
    void chunksOfARecipientOnAnOldDiskAreNamedAsIncomplete() {
        rollBackShard(RECIPIENT);

        AdminReply reply = recoverCoordinators(true);

        assertThat(reply.getRecoverCoordinators().getUnownedRangesList()).containsExactly(ALL_POSITIONS);
        assertThat(script.countKeysNotFound()).isZero();
        AdminReply status = script.runRequest(AdminRequest.newBuilder().setStatus(StatusQuery.getDefaultInstance()));
        assertThat(status.getStatus().toString()).contains("accept-loss --range 0000000000000000..100%");
        script.writeAllKeys();
        assertThat(script.countLostWrites()).isZero();
    }

    @Test
    void rightDiskEndsTheRefusalWithoutALoss() {
        SimulatedNode server = rollBackShard(RECIPIENT);
        server.replaceDisk(currentDisk);
        script.restartNodes(List.of(server));
        cluster.getScheduler().runFor(5_000);

        AdminReply reply = recoverCoordinators(false);

        assertThat(reply.getRecoverCoordinators().getHeld()).as("%s", reply).isTrue();
        assertThat(script.countLostWrites()).isZero();
    }

    /** The recipient is down meanwhile, so nothing shows the rollback, and the coordinators reuse the lost map version. */
    @Test
    void laterMovesUnderRolledBackCoordinatorsDoNotMakeADonorTheLatestOwner() {
        startCluster(new ClusterShape(3, 3, 3, 1, 4, 1, 4, true, 256 << 10, 4_096, RaftOptions.DEFAULT));
        List<SimulatedNode> recipients = listReplicas(RECIPIENT);
        List<SimulatedNode> otherNodes = cluster.getAllNodes().stream()
                .filter(node -> !recipients.contains(node))
                .toList();
        cluster.getScheduler().runFor(3_000);
        List<FakeDisk> oldDisks =
                otherNodes.stream().map(node -> node.getDisk().copy()).toList();
        moveRange("lost", "0%..25%", RECIPIENT);
        script.writeAllKeys();
        NodeFaults.powerOff(cluster.getAllNodes());
        IntStream.range(0, otherNodes.size())
                .forEach(index -> otherNodes.get(index).replaceDisk(oldDisks.get(index)));
        script.restartNodes(otherNodes);
        requireOk(Commands.createReshard("pin", "0%..50%", DONOR));
        requireOk(Commands.createStart("start"));
        for (int index = 0; index < 5; index++) {
            requireOk(Commands.createReshard("job-" + index, "50%..100%", index % 2 == 0 ? 2 : DONOR));
            cluster.getScheduler().runFor(3_000);
        }
        script.restartNodes(recipients);
        assertThat(listReplicas(DONOR).get(0).findShardState(DONOR).getMapVersion())
                .isGreaterThan(recipients.get(0).findShardState(RECIPIENT).getMapVersion());

        assertThat(recoverCoordinators(true).hasRecoverCoordinators()).isTrue();

        assertThat(recipients.get(0).findShardState(RECIPIENT).getOwnership().findOwnedExtent(0))
                .isNotNull();
    }

    /** Returns the server of {@code shard}, after a recovery without a confirmation was refused. */
    private SimulatedNode rollBackShard(int shard) {
        startCluster(new ClusterShape(3, 2, 2, 1, 4, 1, 4, true, 256 << 10, 4_096, RaftOptions.DEFAULT));
        SimulatedNode server = listReplicas(shard).get(0);
        FakeDisk oldDisk = server.getDisk().copy();
        requireOk(Commands.createReshard("job", "0%..100%", RECIPIENT));
        requireOk(Commands.createStart("start"));
        script.simulation.waitUntil(
                "the reshard has committed",
                () -> script.simulation.readJob("job").getState() == JobState.JOB_STATE_COMMITTED);
        requireOk(Commands.createStop("stop", "default", true));
        script.writeAllKeys();
        currentDisk = server.getDisk().copy();
        server.replaceDisk(oldDisk);
        getNodes(1, 2, 3).forEach(node -> node.replaceDisk(new FakeDisk(cluster.getScheduler())));
        script.restartNodes(List.of(server, cluster.getNode(1), cluster.getNode(2), cluster.getNode(3)));

        AdminReply refusal = recoverCoordinators(false);
        assertThat(refusal.getError().getStatus()).as("%s", refusal).isEqualTo(OutcomeStatus.OUTCOME_STATUS_REJECTED);
        assertThat(refusal.getError().getReason()).contains(ALL_POSITIONS, "--accept-data-loss");
        return server;
    }
}
