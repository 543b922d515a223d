package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.Commands;
import io.shardfence.fakes.MessageCost;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.raft.RaftOptions;
import io.shardfence.shard.state.ShardRules;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each message takes processor time on the coordinators, so that a fallback which adds messages can overload them. */
class CoordinatorOverloadTest {
    private static final int COORDINATOR_COUNT = 5;
    private static final int SERVER_COUNT = 200;

    /** Heartbeats, their acknowledgements and reports then take a quarter of each coordinator's thread. */
    private static final MessageCost COST = new MessageCost(200, 8);

    /** An election, and the time to read the input that has queued. */
    private static final long STOP_TIMEOUT_MS = 5_000;

    private final Simulation simulation = new Simulation(
            1,
            new ClusterShape(
                    COORDINATOR_COUNT,
                    SERVER_COUNT,
                    SERVER_COUNT,
                    3,
                    4 * SERVER_COUNT,
                    SERVER_COUNT,
                    250,
                    true,
                    ShardRules.DEFAULT.getMaxPageBytes(),
                    ShardRules.DEFAULT.getMaxSessionCount(),
                    RaftOptions.DEFAULT),
            RuleSet.PRODUCTION,
            8);
    private final SimulatedCluster cluster = simulation.getCluster();
    private final List<SimulatedNode> coordinators = cluster.getAllNodes().subList(0, COORDINATOR_COUNT);
    private final List<SimulatedNode> servers =
            cluster.getAllNodes().subList(COORDINATOR_COUNT, COORDINATOR_COUNT + SERVER_COUNT);

    CoordinatorOverloadTest() {
        coordinators.forEach(node -> node.setMessageCost(COST));
    }

    @Test
    void clusterFormsIfItsServersStartBeforeItsCoordinators() {
        servers.forEach(SimulatedNode::start);
        simulation.getScheduler().runFor(3_000);

        simulation.startCluster();

        requireStop("stop", true, STOP_TIMEOUT_MS);
    }

    @Test
    void everyServerIsVerifiedAfterAColdStart() {
        startCluster();
        cluster.getAllNodes().forEach(node -> node.getProcess().powerOff());

        simulation.startCluster();

        requireStop("stop", true, STOP_TIMEOUT_MS);
        simulation.waitUntil(
                "all are verified",
                () -> servers.stream().allMatch(node -> node.getHistory().isVerified()));
    }

    @ParameterizedTest
    @ValueSource(longs = {2_000, 10_000})
    void stopSucceedsAfterAPauseOfAllCoordinators(long pauseMs) {
        startCluster();
        coordinators.forEach(node -> node.getProcess().pause());
        simulation.getScheduler().runFor(pauseMs);
        coordinators.forEach(node -> node.getProcess().resume());

        requireStop("stop", true, STOP_TIMEOUT_MS);
        requireStableLeader();
    }

    @Test
    void lossOfTheLeaderAddsNoMessageToTheRemainingCoordinators() {
        startCluster();
        AtomicLong messageCount = new AtomicLong();
        cluster.getNetwork().addFilter((sender, receiver, lane, message) -> {
            if (receiver == coordinators.get(0).getId() && !message.hasRaft()) {
                messageCount.incrementAndGet();
            }
            return true;
        });
        simulation.getScheduler().runFor(5_000);
        long normalCount = messageCount.getAndSet(0);

        coordinators
                .subList(2, COORDINATOR_COUNT)
                .forEach(node -> node.getProcess().crash());
        simulation.getScheduler().runFor(5_000);

        assertThat(cluster.findCoordinatorLeader()).isEmpty();
        assertThat(messageCount.get()).isLessThan(normalCount * 11 / 10);
        coordinators.forEach(SimulatedNode::start);
        requireStop("stop", true, STOP_TIMEOUT_MS);
    }

    /** Receiving takes three quarters of the thread, and acknowledging every heartbeat would take another half. */
    @Test
    void leaderServesStopsWhileHeartbeatsExceedItsCapacity() {
        startCluster();
        coordinators.forEach(node -> node.setMessageCost(new MessageCost(1_000, 8)));

        requireStableLeader();
        requireStop("stop", false, 2_000);
    }

    @Test
    void stopSucceedsWhileTheLeaderNeedsRelaysForMostServers() {
        startCluster();
        for (SimulatedNode server : servers) {
            coordinators.stream()
                    .filter(node -> (server.getId() + node.getId()) % COORDINATOR_COUNT != 0)
                    .forEach(node -> {
                        cluster.getNetwork().blockLink(node.getId(), server.getId());
                        cluster.getNetwork().blockLink(server.getId(), node.getId());
                    });
        }
        requireStableLeader();

        assertThat(simulation.readStatus().getDownNodesList()).isEmpty();
        assertThat(simulation.readStatus().getServingShardCount()).isEqualTo(SERVER_COUNT);
        cluster.findCoordinatorLeader().orElseThrow().getProcess().pause();
        requireStop("stop", false, STOP_TIMEOUT_MS);
    }

    private void startCluster() {
        simulation.startCluster();
        simulation.getScheduler().runFor(3_000);
    }

    private void requireStop(String id, boolean waitsForCleanup, long timeoutMs) {
        CommandReply reply = simulation.awaitResult(callback -> simulation
                .getOperator()
                .sendCommand(Commands.createStop(id, id, waitsForCleanup), timeoutMs, callback));
        assertThat(reply.getOutcome().getStatus()).as("%s", reply).isEqualTo(OUTCOME_STATUS_OK);
    }

    private void requireStableLeader() {
        SimulatedNode leader = cluster.findCoordinatorLeader().orElseThrow();
        long term = leader.getCoordinator().getTerm();
        simulation.getScheduler().runFor(10_000);
        assertThat(cluster.findCoordinatorLeader()).contains(leader);
        assertThat(leader.getCoordinator().getTerm()).isEqualTo(term);
    }
}
