package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Partitions that never heal, but leave every group a quorum and some path between the coordinators and each shard. */
class PartialPartitionTest {
    /** Detection of the cut, a shard election, and a few resends. */
    private static final long STOP_TIMEOUT_MS = 10_000;

    private static final long OBSERVATION_MS = 20_000;
    private static final List<Integer> COORDINATORS = List.of(1, 2, 3);
    private static final List<Integer> SERVERS = List.of(4, 5, 6, 7, 8, 9);

    private Simulation simulation;
    private SimulatedCluster cluster;

    private enum Direction {
        BOTH,
        TO_SERVERS,
        TO_COORDINATORS
    }

    @ParameterizedTest
    @EnumSource
    void leaderThatReachesNoServerHandsOverOnce(Direction direction) {
        int leader = startRebalance(1);
        long term = getTerm();
        cutLinks(List.of(leader), SERVERS, direction);

        checkProgress();
        assertThat(getLeader()).isNotEqualTo(leader);
        assertThat(getTerm()).isEqualTo(term + 1);
    }

    @ParameterizedTest
    @EnumSource
    void noCoordinatorReachesEveryServer(Direction direction) {
        startRebalance(2);
        long term = getTerm();
        for (int coordinator : COORDINATORS) {
            List<Integer> unreachable = SERVERS.stream()
                    .filter(server -> (server - SERVERS.get(0)) / 2 != coordinator - 1)
                    .toList();
            cutLinks(List.of(coordinator), unreachable, direction);
        }

        checkProgress();
        assertThat(getTerm()).isEqualTo(term);
        assertThat(simulation.readStatus().getDownNodesList()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void shardLeaderIsCutOffFromEveryCoordinator(Direction direction) {
        startRebalance(3);
        long term = getTerm();
        int server = cluster.findShardLeader(getFirstRecipient()).orElseThrow().getId();
        cutLinks(COORDINATORS, List.of(server), direction);

        checkProgress();
        assertThat(getTerm()).isEqualTo(term);
    }

    @Test
    void onlyCoordinatorThatReachesServersIsCutOffFromTheLeader() {
        int leader = startRebalance(4);
        int gateway = leader % COORDINATORS.size() + 1;
        cutLinks(COORDINATORS.stream().filter(node -> node != gateway).toList(), SERVERS, Direction.BOTH);
        cutLinks(List.of(leader), List.of(gateway), Direction.BOTH);

        checkProgress();
    }

    @Test
    void flappingLinksCauseAtMostOneHandoverFromEachCoordinatorInAMinute() {
        startRebalance(5);
        long term = getTerm();
        for (int round = 0; round < 6; round++) {
            cutLinks(List.of(getLeader()), SERVERS, Direction.BOTH);
            cluster.getScheduler().runFor(8_000);
            simulation.requireOutcome(Commands.createStop("stop-" + round, "default", true), OUTCOME_STATUS_OK);
            cluster.getNetwork().unblockAllLinks();
        }

        assertThat(getTerm()).isBetween(term + 1, term + COORDINATORS.size());
    }

    /** Cuts each direction of each link with a coordinator at random, unless that would end the last path. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void randomCutsLeaveStopsAndMovesWorking(int seed) {
        startRebalance(seed);
        RandomGenerator random = new SplittableRandom(seed);
        Set<List<Integer>> cuts = new HashSet<>();
        for (int attempt = random.nextInt(5, 80); attempt > 0; attempt--) {
            List<Integer> ends = new ArrayList<>(List.of(random.nextInt(1, 4), random.nextInt(1, 10)));
            Collections.rotate(ends, random.nextInt(2));
            if (!ends.get(0).equals(ends.get(1)) && cuts.add(ends) && !leavesWorkingQuorum(cuts)) {
                cuts.remove(ends);
            }
        }
        long term = getTerm();
        cuts.forEach(ends -> cluster.getNetwork().blockLink(ends.get(0), ends.get(1)));

        checkProgress();
        assertThat(getTerm()).as("the term after cutting %s", cuts).isLessThanOrEqualTo(term + 4);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 6})
    void reshardEndsWhileItsShardsLeadersCannotReachEachOther(int serverCount) {
        simulation = new Simulation(1, ClusterShape.createStopped(serverCount, 2, 16, 1, 8), RuleSet.PRODUCTION, 200);
        cluster = simulation.getCluster();
        simulation.startCluster();
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        cluster.getScheduler().runFor(40_000);
        int donorLeader = cluster.findShardLeader(0).orElseThrow().getId();
        int recipientLeader = cluster.findShardLeader(1).orElseThrow().getId();
        assertThat(donorLeader).isNotEqualTo(recipientLeader);
        cutLinks(List.of(donorLeader), List.of(recipientLeader), Direction.BOTH);

        simulation.requireOutcome(Commands.createReshard("job", "0%..100%", 1), OUTCOME_STATUS_OK);
        simulation.requireOutcome(Commands.createStart("start"), OUTCOME_STATUS_OK);

        cluster.getScheduler().runFor(2_500);
        assertThat(simulation.readJob("job").getWaitingFor()).contains("cannot reach");
        simulation.waitUntil(
                "the reshard commits", () -> simulation.getCommittedState().getMapVersion() > 0);
        cluster.getScheduler().runFor(OBSERVATION_MS);
        assertThat(cluster.findShardLeader(0).orElseThrow().getId())
                .as("a longer copy could go on")
                .isNotEqualTo(donorLeader);
        cluster.getScheduler().runFor(60_000);
        assertThat(cluster.findShardLeader(0).orElseThrow().getId()).isEqualTo(donorLeader);
        simulation.checkHistory();
    }

    static IntStream listSeeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("partition.seedCount", 25));
    }

    /** Two coordinators must have a link in both directions, and each shard's replicas a path to and from each of them. */
    private boolean leavesWorkingQuorum(Set<List<Integer>> cuts) {
        boolean hasQuorum = COORDINATORS.stream().anyMatch(node -> {
            int next = node % COORDINATORS.size() + 1;
            return !cuts.contains(List.of(node, next)) && !cuts.contains(List.of(next, node));
        });
        return hasQuorum
                && cluster.getTopology().getShardsList().stream().allMatch(shard -> {
                    List<Integer> nodes = new ArrayList<>(COORDINATORS);
                    nodes.addAll(shard.getReplicasList());
                    return nodes.stream().allMatch(node -> reachesAll(node, nodes, cuts));
                });
    }

    private static boolean reachesAll(int source, List<Integer> nodes, Set<List<Integer>> cuts) {
        List<Integer> reached = new ArrayList<>(List.of(source));
        for (int index = 0; index < reached.size(); index++) {
            for (int node : nodes) {
                if (!reached.contains(node) && !cuts.contains(List.of(reached.get(index), node))) {
                    reached.add(node);
                }
            }
        }
        return reached.size() == nodes.size();
    }

    /** Returns the coordinator leader, at a moment when a move has committed but its shards do not know it yet. */
    private int startRebalance(int seed) {
        simulation =
                new Simulation(seed, ClusterShape.createStopped(SERVERS.size(), 4, 64, 1, 8), RuleSet.PRODUCTION, 32);
        cluster = simulation.getCluster();
        simulation.startCluster();
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        cluster.getScheduler().runFor(2_000);
        simulation.requireOutcome(Commands.createStartByHold("start", "default"), OUTCOME_STATUS_OK);
        simulation.waitUntil(
                "a move commits", () -> simulation.getCommittedState().getMapVersion() > 0);
        return getLeader();
    }

    private void cutLinks(List<Integer> coordinators, List<Integer> servers, Direction direction) {
        for (int coordinator : coordinators) {
            for (int server : servers) {
                if (direction != Direction.TO_COORDINATORS) {
                    cluster.getNetwork().blockLink(coordinator, server);
                }
                if (direction != Direction.TO_SERVERS) {
                    cluster.getNetwork().blockLink(server, coordinator);
                }
            }
        }
    }

    /** The stop waits until every shard has applied its list, so no chunk stays frozen. */
    private void checkProgress() {
        CommandReply stop = simulation.awaitResult(callback -> simulation
                .getOperator()
                .sendCommand(Commands.createStop("stop", "default", true), STOP_TIMEOUT_MS, callback));
        assertThat(stop.getSafeToSnapshot()).as("%s", stop).isTrue();
        simulation.requireOutcome(Commands.createStartByStopId("resume", "stop"), OUTCOME_STATUS_OK);
        cluster.getScheduler().runFor(OBSERVATION_MS);
        assertThat(simulation.readStatus().getBalanced()).isTrue();
        simulation.checkHistory();
    }

    private int getFirstRecipient() {
        return simulation.getCommittedState().getCommittedMoves().get(0).getRecipient();
    }

    private int getLeader() {
        return cluster.findCoordinatorLeader().orElseThrow().getId();
    }

    private long getTerm() {
        return cluster.getNode(getLeader()).getCoordinator().getTerm();
    }
}
