package io.shardfence.simulator;

import static io.shardfence.simulator.LostNodesScript.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.AddShardsCommand;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.RecoverCoordinatorsRequest;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A majority of the nodes is lost for good, and the commands that {@code status} advises must bring the cluster back. */
class RecoveryOutageTest extends OutageScenario {
    /** The replies of the recovery commands, for the message of a failure. */
    private final List<Message> replies = new ArrayList<>();

    @Test
    void latestOwnerKeepsAChunkIfTheSurvivorOfOneShardHasMissedAMove() {
        startCluster(ClusterShape.createStopped(6, 2, 16, 2, 4));
        SimulatedNode laggingSurvivor = listReplicas(0).get(2);
        SimulatedNode currentSurvivor = listReplicas(1).get(2);
        assertThat(listReplicas(1)).doesNotContain(laggingSurvivor);
        List<SimulatedNode> rebootedNodes = List.of(cluster.getNode(3), laggingSurvivor);
        NodeFaults.powerOff(rebootedNodes);
        reshardRange("0%..6.25%");
        // Only the recipient has these values, and the survivor of shard 0 lacks no other write.
        IntStream.range(0, KEY_COUNT)
                .filter(key -> Positions.hashKey(LostNodesScript.createKey(key)) >>> 60 == 0)
                .forEach(key -> script.writeKey(key, TIMEOUT_MS));
        cluster.getScheduler().runFor(1_000);
        List<SimulatedNode> lostNodes = loseAllExcept(List.of(cluster.getNode(3), laggingSurvivor, currentSurvivor));
        script.restartNodes(rebootedNodes);

        recoverLostNodes(lostNodes);
        assertThat(countReadableRows())
                .as("no shard serves by the outdated map")
                .isZero();
        AdminReply reply = recoverCoordinators();
        recoverLostNodes(lostNodes);

        assertThat(reply.getRecoverCoordinators().getDisputedRangesList())
                .as("%s", replies)
                .containsExactly("0000000000000000..0fffffffffffffff");
        assertThat(script.countLostWrites()).isZero();
        assertThat(script.countOwnedChunks()).isEqualTo(16);
    }

    @Test
    void lostNodesCanBeRecoveredAfterAnUnfinishedRecoveryOfTheCoordinators() {
        startCluster(ClusterShape.createStopped(3, 1, 4, 1, 4));
        List<SimulatedNode> coordinators = getNodes(1, 2, 3);
        List<SimulatedNode> lostNodes = getNodes(4, 5);
        NodeFaults.powerOff(lostNodes);
        startOnEmptyDisks(coordinators);
        assertThat(recoverCoordinators().getError().getReason()).contains("waiting for a leader");

        recoverLostNodes(lostNodes);
        recoverCoordinators();
        recoverLostNodes(lostNodes);

        assertThat(countReadableRows()).as("%s", replies).isEqualTo(KEY_COUNT);
    }

    @Test
    void lostNodesCanBeRecoveredAfterAPowerCutInASnapshotWindow() {
        startCluster(ClusterShape.createStopped(3, 1, 4, 1, 4));
        requireOk(Commands.createVolumeStop("night"));
        List<SimulatedNode> survivors = getNodes(3, 6);
        List<SimulatedNode> lostNodes = loseAllExcept(survivors);
        script.restartNodes(survivors);
        assertThat(survivors).allMatch(SimulatedNode::isParked);
        assertThat(script.requireRefusal(lostNodes).getReason()).contains("--resume-history");
        assertThat(script.requireRefusal(getNodes(1, 2, 4, 5, 6)).getReason()).contains("server-6 still runs");

        for (int round = 0; round < 2; round++) {
            replies.add(runCommand(Commands.createHistoryResume("resume-" + round)));
            recoverLostNodes(lostNodes);
        }

        assertThat(countReadableRows()).as("%s", replies).isEqualTo(KEY_COUNT);
    }

    @Test
    void recoveryIncludesAShardThatTheSurvivingCoordinatorHasMissed() {
        startCluster(ClusterShape.createStopped(3, 1, 4, 1, 4));
        SimulatedNode coordinator = cluster.getNode(3);
        SimulatedNode server = cluster.getNode(6);
        coordinator.getProcess().powerOff();
        requireOk(Command.newBuilder()
                .setId("add")
                .setAddShards(AddShardsCommand.newBuilder().setCount(1))
                .build());
        cluster.getScheduler().runFor(5_000);
        reshardRange("0%..50%");
        List<SimulatedNode> lostNodes = loseAllExcept(List.of(coordinator, server));
        script.restartNodes(List.of(coordinator));

        assertThat(script.requireRefusal(lostNodes).getReason()).contains("lacks shards that are on server-6");
        replies.add(script.simulation.<Message>awaitResult(
                callback -> script.sendRequest(server, lostNodes, false, callback)));
        recoverCoordinators();
        recoverLostNodes(lostNodes);

        assertThat(countReadableRows()).as("%s", replies).isEqualTo(KEY_COUNT);
    }

    /** Moves {@code range} to shard 1, and returns when the donor has deleted it. */
    private void reshardRange(String range) {
        requireOk(Commands.createReshard("job", range, 1));
        requireOk(Commands.createStart("start"));
        script.simulation.waitWhile(() -> Optional.of(script.simulation.readJob("job"))
                .filter(job -> job.getState() != JobState.JOB_STATE_COMMITTED)
                .map(String::valueOf));
        requireOk(Commands.createStop("stop", "default", true));
    }

    private List<SimulatedNode> loseAllExcept(List<SimulatedNode> survivors) {
        List<SimulatedNode> lostNodes = cluster.getAllNodes().stream()
                .filter(node -> !survivors.contains(node))
                .toList();
        NodeFaults.powerOff(lostNodes);
        return lostNodes;
    }

    private void startOnEmptyDisks(List<SimulatedNode> nodes) {
        nodes.forEach(node -> node.replaceDisk(new FakeDisk(cluster.getScheduler())));
        script.restartNodes(nodes);
    }

    private void recoverLostNodes(List<SimulatedNode> lostNodes) {
        replies.add(script.simulation.<Message>awaitResult(callback -> script.sendRequest(lostNodes, false, callback)));
    }

    /** Repeats the request once, because the first client ends if it has met the parent history. */
    private AdminReply recoverCoordinators() {
        AdminRequest.Builder request = AdminRequest.newBuilder()
                .setRecoverCoordinators(RecoverCoordinatorsRequest.newBuilder().setCaller("operator"));
        AdminReply firstReply = script.runRequest(request);
        AdminReply reply = firstReply.hasError() ? script.runRequest(request) : firstReply;
        replies.add(reply);
        return reply;
    }
}
