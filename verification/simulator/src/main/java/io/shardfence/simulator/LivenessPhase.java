package io.shardfence.simulator;

import io.shardfence.checker.OperationType;
import io.shardfence.client.DataResult;
import io.shardfence.coordinator.state.CoordinatorView;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.DailyWindows;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.RebuildStatus;
import io.shardfence.protocol.wire.RebuildWait;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.simulator.cluster.Draws;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.cluster.Timeline;
import io.shardfence.simulator.cluster.Violation;
import io.shardfence.simulator.fault.NetworkFaults;
import io.shardfence.simulator.fault.NodeFaults;
import io.shardfence.simulator.workload.DataWorkload;
import io.shardfence.simulator.workload.OperatorClient;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Checks that work finishes once every group has a recovered quorum. One coordinator and one server may stay faulty to
 * the end, and the coordinator leader may change every 3 s.
 */
final class LivenessPhase {
    private static final long LEADER_CHANGE_INTERVAL_MS = 3_000;
    private static final long PERMANENT_STALL_MS = 100 * Simulation.PROGRESS_TIMEOUT_MS;
    private static final long STATUS_INTERVAL_MS = 100;
    private static final long RATE_CHECK_INTERVAL_MS = 10_000;
    private static final long REVOCATION_MS = 5_000;
    private static final int MAX_CONCURRENT_MOVES = 16;
    private static final int MIN_GROUP_SIZE = 3;

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final NetworkFaults networkFaults;
    private final RandomGenerator random;
    private final List<Integer> faultyNodes = new ArrayList<>();
    private final Map<Integer, Runnable> faultEndsByNode = new TreeMap<>();
    private final List<SimulatedNode> crashedNodes = new ArrayList<>();
    private boolean wasBlockedByFaultyNode;

    private enum PermanentFault {
        CRASH,
        POWER_LOSS,
        PAUSE,
        INPUT_LOSS,
        OUTPUT_LOSS,
        ROLE_PARTITION,
        DISK_HANG
    }

    LivenessPhase(Simulation simulation, NetworkFaults networkFaults) {
        this.simulation = simulation;
        this.networkFaults = networkFaults;
        cluster = simulation.getCluster();
        random = simulation.getScheduler().createRandom();
    }

    /** Begins when all faults have ended, and leaves the cluster stopped. {@code jobs} may include ids that never began. */
    void run(List<String> jobs, DataWorkload data) {
        cluster.getTimeline().addLine(() -> "LIVENESS PHASE");
        cluster.getScheduler().repeat(RATE_CHECK_INTERVAL_MS, this::removeRateIfItLimitsARebuild);
        // A command that is still in flight may add a node or a shard, which must recover like the others.
        recoverCluster();
        resolveCommands(Command::hasChangeNode);
        resolveCommands(Command::hasAddShards);
        recoverCluster();
        beginMinorityFaults();
        simulation
                .getRecorder()
                .getHistory()
                .expectLiveness(simulation.getRecorder().readClockNs());
        resolveCommands(command -> true);
        removeLimits();
        checkStopAndAbort();
        waitUntilIdle();
        jobs.forEach(simulation::readJob);
        simulation.requireOutcome(Commands.createStop(createId(), "final", true), OutcomeStatus.OUTCOME_STATUS_OK);
        takeSnapshots();
        data.stop();
        checkWrites();
        finishKeptCopies();
        simulation.waitWhile(() -> Quiescence.findPendingWork(simulation, faultyNodes));
        crashedNodes.forEach(this::restartSurvivor);
        if (wasBlockedByFaultyNode) {
            finishBlockedWork();
        }
    }

    /** A node that refuses connections is revoked, so its groups must survive the crash of one more member. */
    private void restartSurvivor(SimulatedNode deadNode) {
        List<SimulatedNode> members = List.copyOf(cluster.getMembers());
        List<SimulatedNode> survivors = members.stream()
                .filter(node -> node.isCoordinator() == deadNode.isCoordinator() && node != deadNode)
                .toList();
        // Four voters issue no proof, and each needs the answers of all others.
        boolean mayHaveFourVoters = deadNode.isCoordinator()
                ? survivors.size() == MIN_GROUP_SIZE
                : cluster.getTopology().getShardsList().stream().anyMatch(Topologies::isChangingReplicas);
        if (mayHaveFourVoters) {
            return;
        }
        cluster.getScheduler().runFor(REVOCATION_MS);
        if (!members.equals(cluster.getMembers())) {
            // A removed node never recovers, and its removal has ended the revocation.
            restartSurvivor(deadNode);
            return;
        }
        SimulatedNode survivor = pickSurvivor(survivors);
        cluster.getTimeline().addLine(() -> "FAULT: CRASH of " + survivor + " beside the dead " + deadNode);
        NodeFaults.crashNode(survivor).run();
        simulation.waitUntil(
                survivor + " has recovered beside " + deadNode, () -> survivor.isRecovered(cluster.getTopology()));
        checkWrites();
        simulation.waitWhile(() -> Quiescence.findPendingWork(simulation, faultyNodes));
    }

    private SimulatedNode pickSurvivor(List<SimulatedNode> survivors) {
        SimulatedNode survivor = Draws.pickOne(random, survivors);
        return hasLeftCoordinatorGroup(survivor)
                ? pickSurvivor(
                        survivors.stream().filter(node -> node != survivor).toList())
                : survivor;
    }

    /** A removed coordinator stays in the topology while an added one is dead, but is no voter, and so never recovers. */
    private boolean hasLeftCoordinatorGroup(SimulatedNode node) {
        return node.isCoordinator()
                && cluster.getTopology().getNodesList().stream()
                        .anyMatch(info -> info.getId() == node.getId() && info.getLeaving())
                && cluster.getMembers().stream()
                        .filter(peer -> peer.isCoordinator() && peer.isRunning())
                        .flatMap(peer -> peer.getRaftHost().describeLedGroups().stream())
                        .anyMatch(group ->
                                group.getMembersList().stream().noneMatch(member -> member.getNode() == node.getId()));
    }

    /** Proves that the faults were the only obstacle: without them, the cluster becomes balanced. */
    private void finishBlockedWork() {
        cluster.getTimeline().addLine(() -> "The permanent faults end");
        cluster.getMembers()
                .forEach(node ->
                        faultEndsByNode.getOrDefault(node.getId(), () -> {}).run());
        faultyNodes.clear();
        balanceAndStop();
        finishKeptCopies();
        simulation.waitWhile(() -> Quiescence.findPendingWork(simulation, faultyNodes));
    }

    private void balanceAndStop() {
        simulation.requireOutcome(Commands.createStartByHold(createId(), "final"), OutcomeStatus.OUTCOME_STATUS_OK);
        waitUntilIdle();
        simulation.requireOutcome(Commands.createStop(createId(), "final", true), OutcomeStatus.OUTCOME_STATUS_OK);
    }

    /** The last writes may have unbalanced the cluster, and the final stop keeps the copies of the moves that it met. */
    private void finishKeptCopies() {
        simulation.waitWhile(() -> {
            Optional<CoordinatorView> view = cluster.findCoordinatorLeader()
                    .map(leader -> leader.getCoordinator().getView());
            if (view.isEmpty()) {
                return Optional.of("no coordinator leads");
            }
            if (view.orElseThrow().getCopies().isEmpty()) {
                return Optional.empty();
            }
            if (view.orElseThrow().getCopies().stream().anyMatch(copy -> copy.getMoveId() != 0)) {
                return Optional.of("a move has not closed under the final stop");
            }
            balanceAndStop();
            return Optional.of("the coordinator keeps copies");
        });
    }

    /** A hold or a paused job rightly pauses an optional rebuild, so the operators' limits then end early. */
    private void recoverCluster() {
        cluster.getAllNodes().forEach(SimulatedNode::start);
        long checkTimeMs = cluster.getScheduler().getNowMs() + RATE_CHECK_INTERVAL_MS;
        simulation.waitWhile(() -> {
            if (cluster.getScheduler().getNowMs() >= checkTimeMs && hasRebuild(this::isPausedNewReplica)) {
                removeLimits();
                cluster.getScheduler().runFor(RATE_CHECK_INTERVAL_MS);
            }
            return simulation.findUnrecoveredPart();
        });
    }

    /** An existing member must recover under any hold. */
    private boolean isPausedNewReplica(SimulatedNode node, RebuildStatus rebuild) {
        return rebuild.getWait() == RebuildWait.REBUILD_WAIT_PAUSED
                && !Topologies.getPreviousReplicas(cluster.getTopology().getShards(rebuild.getGroup()))
                        .contains(node.getId());
    }

    private boolean hasRebuild(BiPredicate<SimulatedNode, RebuildStatus> filter) {
        return cluster.getMembers().stream()
                .filter(SimulatedNode::isRunning)
                .anyMatch(node ->
                        node.getRaftHost().describeRebuilds().stream().anyMatch(rebuild -> filter.test(node, rebuild)));
    }

    private void resolveCommands(Predicate<Command> filter) {
        for (Command command : simulation.getRecorder().getUnresolvedCommands()) {
            if (filter.test(command)) {
                requireDefiniteOutcome(command);
            }
        }
    }

    private void beginMinorityFaults() {
        if (cluster.getShape().coordinatorCount() >= MIN_GROUP_SIZE && random.nextBoolean()) {
            beginPermanentFault(true);
        }
        if (cluster.getShape().replicaCount() >= MIN_GROUP_SIZE && random.nextBoolean()) {
            beginPermanentFault(false);
        }
        if (random.nextBoolean()) {
            cluster.getScheduler()
                    .repeat(
                            LEADER_CHANGE_INTERVAL_MS,
                            () -> simulation.getOperator().requestStepDown(LEADER_CHANGE_INTERVAL_MS));
        }
    }

    private void beginPermanentFault(boolean isCoordinator) {
        SimulatedNode node = Draws.pickOne(
                random,
                cluster.getMembers().stream()
                        .filter(member -> member.isCoordinator() == isCoordinator)
                        .toList());
        PermanentFault fault = Draws.pickOne(random, List.of(PermanentFault.values()));
        cluster.getTimeline().addLine(() -> "FAULT to the end: " + fault + " of " + node);
        faultyNodes.add(node.getId());
        if (fault == PermanentFault.CRASH) {
            crashedNodes.add(node);
        }
        faultEndsByNode.put(node.getId(), beginFault(fault, node));
    }

    private Runnable beginFault(PermanentFault fault, SimulatedNode node) {
        return switch (fault) {
            case CRASH -> {
                node.retire();
                yield node::reinstate;
            }
            case POWER_LOSS -> {
                node.getProcess().powerOff();
                yield beginFault(PermanentFault.CRASH, node);
            }
            case PAUSE -> NodeFaults.pauseNode(node);
            case INPUT_LOSS -> networkFaults.isolateNode(node, true, false);
            case OUTPUT_LOSS -> networkFaults.isolateNode(node, false, true);
            case ROLE_PARTITION -> networkFaults.partitionFromOtherRole(node);
            case DISK_HANG -> NodeFaults.stallDisk(node, PERMANENT_STALL_MS);
        };
    }

    /** The workload's lowest rate, 2,000 bytes a second, also binds rebuilds, and a large one would outlast any timeout. */
    private void removeRateIfItLimitsARebuild() {
        if (hasRebuild((node, rebuild) -> rebuild.getWait() == RebuildWait.REBUILD_WAIT_OPERATOR_RATE)) {
            Command command = Command.newBuilder()
                    .setId(createId())
                    .setUpdateSettings(Settings.newBuilder().setServerBytesPerSecond(0))
                    .build();
            simulation.getOperator().sendCommand(command, OperatorClient.MAX_TIMEOUT_MS, reply -> {});
        }
    }

    private void removeLimits() {
        Settings.Builder settings = Settings.newBuilder()
                .setMaxConcurrentMoves(MAX_CONCURRENT_MOVES)
                .setServerBytesPerSecond(0)
                .setSchedule(DailyWindows.getDefaultInstance());
        simulation.requireOutcome(
                Command.newBuilder()
                        .setId(createId())
                        .setUpdateSettings(settings)
                        .build(),
                OutcomeStatus.OUTCOME_STATUS_OK);
        StatusReply status = simulation.readStatus();
        status.getActiveJobsList()
                .forEach(job -> requireDefiniteOutcome(Commands.createResume(createId(), job.getId())));
        status.getHoldsList()
                .forEach(hold -> requireDefiniteOutcome(Commands.createStartByHold(createId(), hold.getName())));
    }

    private void checkStopAndAbort() {
        String job = createId();
        List<Integer> shards = List.of(random.nextInt(cluster.getTopology().getShardsCount()));
        requireDefiniteOutcome(Commands.createReshard(job, "25%..75%", shards));
        cluster.getScheduler().runFor(Draws.drawLogUniform(random, 1, 100));
        String stop = createId();
        simulation.requireOutcome(Commands.createStop(stop, "liveness", false), OutcomeStatus.OUTCOME_STATUS_OK);
        simulation.requireOutcome(Commands.createStartByStopId(createId(), stop), OutcomeStatus.OUTCOME_STATUS_OK);
        if (random.nextBoolean()) {
            requireDefiniteOutcome(Commands.createAbort(createId(), job, false));
        }
        waitUntilIdle();
        simulation.readJob(job);
    }

    private void waitUntilIdle() {
        simulation.waitWhile(() -> {
            StatusReply status = simulation.readStatus();
            // No cluster with a job is balanced, so a node's removal may remain only if a faulty node blocks it.
            if (status.getActiveJobsList().stream().allMatch(Job::hasNode)
                    && status.getMovesInFlight() == 0
                    && (status.getBalanced() || isBlockedByFaultyNode(status))) {
                return Optional.empty();
            }
            cluster.getScheduler().runFor(STATUS_INTERVAL_MS);
            return Optional.of("jobs or moves have not finished: " + Timeline.formatMessage(status));
        });
    }

    /** Decides from the topology. {@link #finishBlockedWork} later checks that no other work was pending. */
    private boolean isBlockedByFaultyNode(StatusReply status) {
        Topology topology = cluster.getTopology();
        List<ShardInfo> unsettledShards = topology.getShardsList().stream()
                .filter(shard -> Topologies.isChangingReplicas(shard)
                        || !Quiescence.listUsableServers(topology, faultyNodes)
                                .containsAll(shard.getTargetReplicasList()))
                .toList();
        boolean isBlocked = !faultyNodes.isEmpty()
                && !unsettledShards.isEmpty()
                && unsettledShards.stream().allMatch(shard -> Quiescence.lacksSuccessor(topology, shard, faultyNodes))
                && status.getPendingReplicaWorkCount() > 0
                && status.getPendingChunkWorkCount() == 0
                && status.getUnavailableShardCount() == 0
                && !status.hasBalancerForecast();
        wasBlockedByFaultyNode |= isBlocked;
        return isBlocked;
    }

    private void takeSnapshots() {
        for (ShardInfo shard : cluster.getTopology().getShardsList()) {
            simulation.waitWhile(() -> simulation.<Boolean>awaitResult(callback -> simulation
                            .getOperator()
                            .takeSnapshot(shard.getId(), OperatorClient.MAX_TIMEOUT_MS, callback))
                    ? Optional.empty()
                    : Optional.of("every snapshot of shard " + shard.getId() + " has failed"));
        }
    }

    /** The write has no effect on a row that exists, so it cannot hide a lost write from the final reads. */
    private void checkWrites() {
        simulation.runOperations(OperationType.SET_IF_ABSENT, simulation.getAllKeys()).stream()
                .filter(result -> result.isFailure() && !isForgotten(result))
                .findFirst()
                .ifPresent(result -> {
                    throw new Violation("Liveness", "a write failed: " + result.reason());
                });
    }

    /** Many shapes let a shard keep only one or two sessions, so it may evict the record that a retry needs. */
    private static boolean isForgotten(DataResult result) {
        return result.status() == DataResult.Status.UNKNOWN && result.reason().contains("can no longer tell");
    }

    private void requireDefiniteOutcome(Command command) {
        simulation.requireOutcome(
                command,
                Arrays.stream(OutcomeStatus.values())
                        .filter(status -> status != OutcomeStatus.OUTCOME_STATUS_RETRYABLE)
                        .toArray(OutcomeStatus[]::new));
    }

    private String createId() {
        return simulation.getRecorder().createCommandId("liveness");
    }
}
