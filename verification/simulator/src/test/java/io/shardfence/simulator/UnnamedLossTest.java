package io.shardfence.simulator;

import static io.shardfence.simulator.LostNodesScript.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.Positions;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard that never fails acknowledges writes, whose rows then move to a shard that loses its quorum. Their range must be named. */
class UnnamedLossTest extends OutageScenario {
    private static final String RANGE = "0%..25%";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void firstOwnerServesNoRowsFromBeforeTwoMoves(boolean losesCoordinators) {
        startCluster(ClusterShape.createStopped(9, 3, 4, 1, 4));
        List<SimulatedNode> survivors =
                List.of(listReplicas(0).get(2), listReplicas(2).get(2));
        List<SimulatedNode> lostNodes = new ArrayList<>(listReplicas(0).subList(0, 2));
        lostNodes.addAll(listReplicas(2).subList(0, 2));
        NodeFaults.powerOff(survivors);
        moveRange("first", RANGE, 1);
        long lastValue = writeRange();
        moveRange("second", RANGE, 2);

        recoverFromSurvivors(survivors, lostNodes, losesCoordinators);

        assertRangeIsRefused(lastValue);
    }

    /** The survivor owns the same chunks as the map assigns to its shard. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ownerServesNoRowsFromBeforeTheRangeLeftAndReturned(boolean losesCoordinators) {
        startCluster(ClusterShape.createStopped(6, 2, 4, 1, 4));
        cluster.getScheduler().runFor(5_000);
        List<SimulatedNode> survivors = List.of(listReplicas(0).get(2));
        NodeFaults.powerOff(survivors);
        moveRange("first", RANGE, 1);
        long lastValue = writeRange();
        moveRange("second", RANGE, 0);

        recoverFromSurvivors(survivors, listReplicas(0).subList(0, 2), losesCoordinators);

        assertRangeIsRefused(lastValue);
        assertThat(script.countOwnedChunks()).isEqualTo(4);
        assertThat(survivors.get(0).getDisk().getSavedRows().keySet())
                .anyMatch(name -> name.startsWith("moved-0000000000000000"));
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

    /** Every key of {@link #RANGE} has a write above {@code lastValue}, which no survivor has. */
    private void assertRangeIsRefused(long lastValue) {
        assertThat(script.listMissingPositions())
                .filteredOn(position -> position >>> 62 == 0)
                .isNotEmpty()
                .hasSize(script.countLostWritesAfter(lastValue));
        assertThat(script.countKeysNotFound()).isZero();
    }
}
