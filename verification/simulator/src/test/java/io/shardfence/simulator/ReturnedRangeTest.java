package io.shardfence.simulator;

import static io.shardfence.simulator.LostNodesScript.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.KnownBugs;
import io.shardfence.protocol.Positions;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A range leaves shard 0, takes writes and returns. The shard then goes on from disks that precede both moves, and so matches the map. */
class ReturnedRangeTest extends OutageScenario {
    private static final List<Integer> MOVED_KEYS = IntStream.range(0, KEY_COUNT)
            .filter(key -> Positions.hashKey(LostNodesScript.createKey(key)) >>> 62 == 0)
            .boxed()
            .toList();

    @Test
    void rangeIsRefusedAfterAStartOfAllServersOnOldDisks() {
        startCluster(ClusterShape.createStopped(6, 2, 4, 2, 4));
        cluster.getScheduler().runFor(5_000);
        List<FakeDisk> oldDisks = script.copyServerDisks();
        long lastValue = moveRangeAwayAndBack();

        script.startServersOnDisks(oldDisks);

        assertThat(listOutdatedKeys(lastValue)).isEmpty();
    }

    /** The check changes no chunk, so the shard's map version stays below that of the arrival. */
    @Test
    void shardServesAfterLosingTheArrivalAndTheDepartureOfARange() {
        startOnDisksFromBeforeTwoMoves();

        moveRange("third", "75%..100%", 0);
        assertThat(script.readValues().keySet())
                .containsAll(IntStream.range(0, KEY_COUNT)
                        .filter(key -> !MOVED_KEYS.contains(key))
                        .boxed()
                        .toList());
    }

    /** Shard 1 has lost the arrival and the departure of the range, so its check changes no chunk. */
    @Test
    void checkIsNotRepeatedAfterAnElectionOfTheCoordinators() {
        startOnDisksFromBeforeTwoMoves();
        Set<Integer> checkingShards = new TreeSet<>();
        cluster.getNetwork().addFilter((sender, receiver, lane, message) -> {
            if (message.getShardReport().getOwnershipDoubtId() != 0) {
                checkingShards.add(message.getShardReport().getShard());
            }
            return true;
        });
        cluster.getScheduler().runFor(5_000);
        assertThat(checkingShards).isEmpty();

        script.restartNodes(getNodes(1, 2, 3));
        cluster.getScheduler().runFor(5_000);

        requireOk(Commands.createStop("last-stop", "default", true));
        KnownBugs.expectFailure("version-1", () -> assertThat(checkingShards).isEmpty());
    }

    @Test
    void rangeIsRefusedByASurvivorThatHasMissedARecoveryOfTheCoordinators() {
        startCluster(ClusterShape.createStopped(6, 2, 4, 1, 4));
        cluster.getScheduler().runFor(5_000);
        List<SimulatedNode> replicas = listReplicas(0);
        NodeFaults.powerOff(replicas.subList(2, 3));
        long lastValue = moveRangeAwayAndBack();
        getNodes(1, 2, 3).forEach(node -> node.replaceDisk(new FakeDisk(cluster.getScheduler())));
        script.restartNodes(getNodes(1, 2, 3));
        assertThat(recoverCoordinators(false).hasRecoverCoordinators()).isTrue();

        recoverFromSurvivors(replicas.subList(2, 3), replicas.subList(0, 2), false);

        List<Integer> outdatedKeys = listOutdatedKeys(lastValue);
        KnownBugs.expectFailure("arrivals-5", () -> assertThat(outdatedKeys).isEmpty());
    }

    private void startOnDisksFromBeforeTwoMoves() {
        startCluster(ClusterShape.createStopped(6, 2, 4, 2, 4));
        cluster.getScheduler().runFor(5_000);
        List<FakeDisk> oldDisks = script.copyServerDisks();
        moveRange("first", "0%..25%", 1);
        moveRange("second", "0%..25%", 0);
        script.startServersOnDisks(oldDisks);
    }

    /** Returns the last value from before the moves. */
    private long moveRangeAwayAndBack() {
        long lastValue = script.getLastValue();
        moveRange("first", "0%..25%", 1);
        MOVED_KEYS.forEach(key -> script.writeKey(key, TIMEOUT_MS));
        cluster.getScheduler().runFor(5_000);
        moveRange("second", "0%..25%", 0);
        return lastValue;
    }

    private List<Integer> listOutdatedKeys(long lastValue) {
        return script.readValues().entrySet().stream()
                .filter(row -> MOVED_KEYS.contains(row.getKey()) && row.getValue() <= lastValue)
                .map(row -> row.getKey())
                .toList();
    }
}
