package io.shardfence.simulator;

import static io.shardfence.simulator.LostNodesScript.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.KnownBugs;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.RecoverCoordinatorsRequest;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A shard that never fails acknowledges writes, whose rows then move to a shard that loses its quorum. Their range must be named. */
class UnnamedLossTest extends OutageScenario {
    private static final String RANGE = "0%..25%";

    @Test
    void firstOwnerServesNoRowsFromBeforeTwoMoves() {
        startCluster(ClusterShape.createStopped(9, 3, 4, 1, 4));
        List<SimulatedNode> survivors =
                List.of(listReplicas(0).get(2), listReplicas(2).get(2));
        List<SimulatedNode> lostNodes = new ArrayList<>(listReplicas(0).subList(0, 2));
        lostNodes.addAll(listReplicas(2).subList(0, 2));
        NodeFaults.powerOff(survivors);
        moveRange("first", 1);
        long lastValue = writeRange();
        moveRange("second", 2);
        NodeFaults.powerOff(lostNodes);
        getNodes(1, 2, 3).forEach(node -> node.replaceDisk(new FakeDisk(cluster.getScheduler())));
        script.restartNodes(getNodes(1, 2, 3));
        script.restartNodes(survivors);

        script.simulation.<Message>awaitResult(callback -> script.sendRequest(lostNodes, false, callback));
        // The first client ends if it has met the parent history.
        for (int attempt = 0; attempt < 2; attempt++) {
            script.runRequest(
                    AdminRequest.newBuilder().setRecoverCoordinators(RecoverCoordinatorsRequest.getDefaultInstance()));
        }
        script.recoverNodes(lostNodes);

        int staleRowCount = countStaleRows(lastValue);
        KnownBugs.expectFailure("orders-1", () -> assertThat(staleRowCount).isZero());
    }

    /** Writes the keys of {@link #RANGE}, and returns the last value from before. */
    private long writeRange() {
        long lastValue = script.getLastValue();
        IntStream.range(0, KEY_COUNT)
                .filter(key -> Positions.hashKey(LostNodesScript.createKey(key)) >>> 62 == 0)
                .forEach(key -> script.writeKey(key, TIMEOUT_MS));
        cluster.getScheduler().runFor(5_000);
        return lastValue;
    }

    /** A key that is refused in a named range counts as lost and as missing. */
    private int countStaleRows(long lastValue) {
        return script.countLostWritesAfter(lastValue)
                - script.listMissingPositions().size();
    }

    private void moveRange(String job, int shard) {
        requireOk(Commands.createReshard(job, RANGE, shard));
        requireOk(Commands.createStart("start-" + job));
        script.simulation.waitUntil(
                "the reshard has committed",
                () -> script.simulation.readJob(job).getState() == JobState.JOB_STATE_COMMITTED);
        requireOk(Commands.createStop("stop-" + job, "default", true));
    }
}
