package io.shardfence.simulator.scale;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;

import io.shardfence.checker.OperationType;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.MessageCost;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.ClusterHealthQuery;
import io.shardfence.protocol.wire.StartCommand;
import io.shardfence.raft.RaftOptions;
import io.shardfence.shard.state.ShardRules;
import io.shardfence.simulator.Simulation;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.cluster.Violation;
import io.shardfence.simulator.workload.OperatorClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Runs a large cluster through its usual events under the simulator's invariants, and measures each. See journal/measurements/scaling.md. */
public final class ScaleBenchmark {
    public static final int SHARDS_PER_SERVER = 10;
    public static final int MIN_SERVER_COUNT = 5;
    public static final int MAX_SERVER_COUNT = Limits.MAX_SHARD_COUNT / SHARDS_PER_SERVER;
    private static final int COORDINATOR_COUNT = 5;
    private static final int CHUNKS_PER_SHARD = 1_000;
    private static final int MAX_CONCURRENT_MOVES = 250;
    private static final int KEY_COUNT = 200;
    private static final long WARM_UP_MS = 1_500;
    private static final long IDLE_DURATION_MS = 2_000;
    private static final long MOVE_DURATION_MS = 250;
    /** A coordinator was measured at 0.2 cores for 3,000 messages a second with TLS, on virtual machines. */
    private static final MessageCost MESSAGE_COST = new MessageCost(65, 8);

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final CostMeter meter;
    private final Consumer<PhaseCost> phaseListener;
    private final List<PhaseCost> phases = new ArrayList<>();

    public record Report(int serverCount, List<PhaseCost> phases) {}

    public ScaleBenchmark(long seed, int serverCount, Consumer<PhaseCost> phaseListener) {
        this.phaseListener = phaseListener;
        int shardCount = serverCount * SHARDS_PER_SERVER;
        ClusterShape shape = new ClusterShape(
                COORDINATOR_COUNT,
                serverCount,
                shardCount,
                3,
                shardCount * CHUNKS_PER_SHARD,
                shardCount * 3 / 4,
                MAX_CONCURRENT_MOVES,
                true,
                ShardRules.DEFAULT.getMaxPageBytes(),
                ShardRules.DEFAULT.getMaxSessionCount(),
                RaftOptions.DEFAULT);
        simulation = new Simulation(seed, shape, RuleSet.PRODUCTION, KEY_COUNT);
        cluster = simulation.getCluster();
        meter = new CostMeter(cluster);
    }

    /** Throws a {@link Violation} if a command fails or a promise is broken. */
    public Report runPhases() {
        cluster.getAllNodes().stream()
                .filter(SimulatedNode::isCoordinator)
                .forEach(node -> node.setMessageCost(MESSAGE_COST));
        cluster.getAllNodes().forEach(SimulatedNode::start);
        measurePhase("formation", () -> {
            simulation.startCluster();
            stopBalancer("formed", true);
        });
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        // Otherwise their phases would mostly time the loading of classes.
        simulation.readStatus();
        checkHealth();
        simulation.getScheduler().runFor(WARM_UP_MS);
        measurePhase("idle", () -> simulation.getScheduler().runFor(IDLE_DURATION_MS));
        measurePhase("status", simulation::readStatus);
        measurePhase("health check", this::checkHealth);
        measurePhase("topology change", this::changeTopology);
        measurePhase("moves", () -> runBalancer("first"));
        measurePhase("stop", () -> stopBalancer("calm", false));
        runBalancer("second");
        measurePhase("stop after a kill of the leader", () -> {
            cluster.findCoordinatorLeader().orElseThrow().getProcess().crash();
            stopBalancer("kill", false);
        });
        measurePhase("cleanup of the new term", () -> stopBalancer("cleanup", true));
        simulation.runOperations(OperationType.GET, simulation.getAllKeys());
        return new Report(cluster.getShape().serverCount(), phases);
    }

    private void measurePhase(String name, Runnable phase) {
        PhaseCost cost = meter.measurePhase(name, phase);
        phases.add(cost);
        phaseListener.accept(cost);
    }

    private void checkHealth() {
        AdminReply reply = simulation.requireReply(callback -> simulation
                .getOperator()
                .sendRequest(
                        AdminRequest.newBuilder().setClusterHealth(ClusterHealthQuery.getDefaultInstance()),
                        OperatorClient.MAX_TIMEOUT_MS,
                        callback));
        if (!reply.getClusterHealth().getOk()) {
            throw new Violation("Liveness", "the health check of a cluster without faults got " + reply);
        }
    }

    /** Ends when every server has the new version. */
    private void changeTopology() {
        List<SimulatedNode> nodes = cluster.getAllNodes();
        String server = nodes.get(nodes.size() - 1).getInfo().getName();
        simulation.requireOutcome(Commands.createMaintenance("maintenance", server, 1), OUTCOME_STATUS_OK);
        long version = cluster.getTopology().getVersion();
        simulation.waitWhile(() -> nodes.stream()
                .filter(node -> node.getTopology().getVersion() < version)
                .map(node -> node + " lacks topology version " + version)
                .findFirst());
    }

    private void runBalancer(String id) {
        simulation.requireOutcome(
                Commands.createStart(id, StartCommand.newBuilder().setAll(true)), OUTCOME_STATUS_OK);
        long mapVersion = readMapVersion();
        simulation.waitWhile(
                () -> readMapVersion() > mapVersion ? Optional.empty() : Optional.of("no chunk has moved"));
        simulation.getScheduler().runFor(MOVE_DURATION_MS);
    }

    private long readMapVersion() {
        return simulation.getCommittedState().getMapVersion();
    }

    private void stopBalancer(String id, boolean waitsForCleanup) {
        simulation.requireOutcome(Commands.createStop(id, "", waitsForCleanup), OUTCOME_STATUS_OK);
    }
}
