package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakeScheduler;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.BackupEvent;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.JobQuery;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.RecordBackupCommand;
import io.shardfence.protocol.wire.StartCommand;
import io.shardfence.protocol.wire.StatusQuery;
import io.shardfence.protocol.wire.StepDownRequest;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.Draws;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedClient;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/**
 * One seed of the manual's volume snapshots: under a hold every disk is copied at another moment, all are put back, and the
 * nodes start in any order. Each key has one writer of ascending numbers, so a read below the key's floor shows a lost write.
 */
final class VolumeRestoreRun {
    private static final int KEY_COUNT = 48;
    private static final long TIMEOUT_MS = Simulation.PROGRESS_TIMEOUT_MS;

    /** What the operator does. */
    enum Procedure {
        /** The volumes are copied under a plain stop, and the nodes are started on them without a command. */
        UNANNOUNCED,
        /** As above, followed by {@code restore --volumes --unmarked}. */
        UNMARKED,
        /** The manual's procedure, beside a dead server, and with nodes that join later and keep their disks. */
        MARKED,
        /** The site loses power in the window, and nothing is restored. */
        POWER_CUT
    }

    private final Procedure procedure;
    private final Random random;
    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final FakeScheduler scheduler;
    private long[] floors = new long[KEY_COUNT];
    private final boolean[] busyKeys = new boolean[KEY_COUNT];
    private SimulatedClient client;
    private String holdStopId = "snapshots";
    private long lastValue;
    private int lastCommandNumber;

    VolumeRestoreRun(long seed, Procedure procedure) {
        this.procedure = procedure;
        random = new Random(new SplittableRandom(seed).nextLong());
        simulation = new Simulation(seed, ClusterShape.drawShape(random, 32), RuleSet.PRODUCTION, KEY_COUNT);
        cluster = simulation.getCluster();
        scheduler = cluster.getScheduler();
        client = cluster.startClient();
    }

    /** Returns the counts of the probes. */
    Map<Enum<?>, Long> run() {
        simulation.startCluster();
        scheduler.repeat(random.nextInt(10, 60), this::startOperation);
        runCommand(Commands.createStart("release", StartCommand.newBuilder().setAll(true)));
        scheduler.runFor(random.nextInt(3_000));
        runCommand(Commands.createReshard("before", "0%..50%", 1));
        scheduler.runFor(random.nextInt(30));
        if (procedure == Procedure.MARKED || procedure == Procedure.POWER_CUT) {
            runWithMarkers();
        } else {
            runWithoutMarkers();
        }
        checkRestoredCluster();
        return cluster.getProbeCounts();
    }

    private void runWithMarkers() {
        simulation.waitWhile(simulation::findUnrecoveredPart);
        cluster.allowRollback();
        List<SimulatedNode> nodes = new ArrayList<>(cluster.getMembers());
        Collections.shuffle(nodes, random);
        Optional<SimulatedNode> dead = nodes.stream()
                .filter(node -> !node.isCoordinator())
                .findFirst()
                .filter(node ->
                        procedure == Procedure.MARKED && cluster.getShape().replicaCount() > 1 && random.nextBoolean());
        dead.ifPresent(node -> {
            // Without it a repair would begin in the window.
            runCommand(Commands.createMaintenance("dead", node.getInfo().getName(), 3_600_000));
            node.getProcess().crash();
            nodes.remove(node);
            scheduler.runFor(3_000);
        });
        runCommand(Commands.createVolumeStop("snapshots"));
        long[] promisedFloors = floors.clone();
        // A sole coordinator that crashes in the window needs the command of a power cut.
        List<SimulatedNode> faulty = nodes.stream()
                .filter(node -> !node.isCoordinator() || cluster.getShape().coordinatorCount() > 1)
                .toList();
        Map<SimulatedNode, FakeDisk> disks = new LinkedHashMap<>();
        for (SimulatedNode node : nodes) {
            disks.put(node, takeSnapshot(node));
            injectFaults(faulty, random.nextInt(3));
            if (random.nextInt(4) == 0) {
                // These decisions reach the fences of the shards whose volumes follow.
                String id = "nightly-" + ++lastCommandNumber;
                runCommand(Commands.createStop(id, "nightly"));
                runCommand(Commands.createStartByStopId("end-" + id, id));
            }
        }
        if (procedure == Procedure.POWER_CUT) {
            cutPower(nodes);
        } else if (runCommand(Commands.createStartByStopId("start", "snapshots"))
                .getVolumesConsistent()) {
            restoreMarkedVolumes(disks, promisedFloors);
        } else {
            // The operator discards the snapshots. What remains to check is that the window has done no harm.
            holdStopId = "again";
            runCommand(Commands.createStop(holdStopId, "snapshots"));
        }
        dead.ifPresent(node -> {
            node.replaceDisk(new FakeDisk(scheduler));
            node.start();
        });
        runCommand(Commands.createStop("audit", "audit"));
        simulation.waitWhile(simulation::findUnrecoveredPart);
    }

    private void cutPower(List<SimulatedNode> nodes) {
        client.process().crash();
        NodeFaults.powerOff(nodes);
        scheduler.runFor(10_000);
        Collections.shuffle(nodes, random);
        nodes.forEach(SimulatedNode::start);
        requireNoService();
        assertThat(Operators.runCommand(simulation, Commands.createHistoryResume("resume"), TIMEOUT_MS)
                        .getStatus())
                .isEqualTo(OUTCOME_STATUS_OK);
        restartClient();
    }

    private void restoreMarkedVolumes(Map<SimulatedNode, FakeDisk> disks, long[] promisedFloors) {
        List<SimulatedNode> laterNodes = new ArrayList<>();
        for (int count = random.nextInt(3); count > 0; count--) {
            NodeInfo info = ClusterShape.createNode(
                    cluster.getAllNodes().size() + 1,
                    random.nextBoolean() ? NodeRole.NODE_ROLE_SERVER : NodeRole.NODE_ROLE_COORDINATOR);
            runCommand(Commands.createNodeChange(
                    "add-" + info.getId(),
                    ChangeNodeCommand.newBuilder().setNode(info.toBuilder().clearId())));
            laterNodes.add(cluster.addNode(info));
            laterNodes.forEach(SimulatedNode::start);
            scheduler.runFor(5_000);
        }
        scheduler.runFor(random.nextInt(10_000));
        client.process().crash();
        cluster.getAllNodes().forEach(node -> node.getProcess().crash());
        disks.forEach(SimulatedNode::replaceDisk);
        scheduler.runFor(10_000);

        List<SimulatedNode> order = new ArrayList<>(disks.keySet());
        order.addAll(laterNodes);
        Collections.shuffle(order, random);
        boolean isRestored = false;
        for (int count = 1; count <= order.size(); count++) {
            order.get(count - 1).start();
            if (!isRestored && (count == order.size() || random.nextBoolean())) {
                isRestored = tryRestore(order.subList(0, count), count == order.size());
                if (isRestored) {
                    floors = promisedFloors;
                    restartClient();
                }
            }
            scheduler.runFor(Draws.drawLogUniform(random, 100, 5_000));
        }
        assertThat(isRestored).as("restore --volumes has succeeded").isTrue();
        assertThat(laterNodes).noneMatch(node -> node.getHistory().isVerified());
        resumeJob();
    }

    /** A node crashes during some attempts, and the operator repeats the command while its outcome is unknown. */
    private boolean tryRestore(List<SimulatedNode> started, boolean areAllStarted) {
        if (random.nextInt(4) == 0) {
            requireNoService();
        }
        if (areAllStarted && random.nextBoolean()) {
            SimulatedNode node = Draws.pickOne(random, started);
            scheduler.schedule(
                    random.nextInt(1_000), () -> NodeFaults.crashNode(node).run());
        }
        Command restore = Commands.createVolumeRestore("restore", false);
        OutcomeStatus status = Operators.runCommand(simulation, restore, 20_000).getStatus();
        if (status == OutcomeStatus.OUTCOME_STATUS_RETRYABLE && areAllStarted) {
            status = Operators.runCommand(simulation, restore, TIMEOUT_MS).getStatus();
        }
        return status == OUTCOME_STATUS_OK;
    }

    /** The operator has forgotten the command. */
    private void requireNoService() {
        SimulatedClient reader = cluster.startClient();
        DataResult result = simulation.awaitResult(callback -> reader.client()
                .execute(OperationKind.OPERATION_KIND_GET, encodeKey(0), ByteString.EMPTY, 10_000, callback));
        reader.process().crash();
        assertThat(result.status()).isNotIn(DataResult.Status.OK, DataResult.Status.NO_MATCH);
    }

    private void restartClient() {
        Arrays.fill(busyKeys, false);
        client = cluster.startClient();
    }

    private void runWithoutMarkers() {
        runCommand(Commands.createStop("snapshots", "snapshots", true));
        simulation.waitWhile(simulation::findUnrecoveredPart);
        cluster.allowRollback();
        Topology topology = cluster.getTopology();

        List<SimulatedNode> nodes = new ArrayList<>(cluster.getMembers());
        Collections.shuffle(nodes, random);
        long[] promisedFloors = floors.clone();
        Map<SimulatedNode, FakeDisk> disks = new LinkedHashMap<>();
        for (SimulatedNode node : nodes) {
            simulation.waitUntil(
                    node + " is not being rebuilt",
                    () -> node.getRaftHost().describeRebuilds().isEmpty());
            disks.put(node, takeSnapshot(node));
            injectFaults(nodes, random.nextInt(3));
        }

        client.process().crash();
        disks.forEach(SimulatedNode::replaceDisk);
        scheduler.runFor(10_000);
        floors = promisedFloors;
        restartClient();
        List<Integer> snapshotOrder = nodes.stream().map(SimulatedNode::getId).toList();
        List<AdminReply> stopReplies = new ArrayList<>();
        client.client()
                .sendAdminRequest(
                        AdminRequest.newBuilder()
                                .setCommand(Commands.createStop("audit", "audit"))
                                .build(),
                        TIMEOUT_MS,
                        stopReplies::add);
        if (random.nextInt(4) == 0) {
            Collections.shuffle(nodes, random);
        }
        for (int count = 1; count <= nodes.size(); count++) {
            nodes.get(count - 1).start();
            scheduler.runFor(Draws.drawLogUniform(random, 100, 5_000));
            injectFaults(nodes.subList(0, count), random.nextInt(2));
        }
        if (procedure == Procedure.UNANNOUNCED) {
            // To a commit witness whose volume was copied last, this restore is a loss of acknowledged writes.
            scheduler.repeat(
                    1_000,
                    () -> nodes.stream()
                            .filter(node -> reportsLostEntries(node, snapshotOrder, topology))
                            .forEach(node -> node.getProcess().defer(node.getRaftHost()::trustDisks)));
        }
        BooleanSupplier hasResumed =
                () -> !stopReplies.isEmpty() && nodes.stream().allMatch(node -> node.isRecovered(topology));
        simulation.waitUntil(
                "the stop returns and every node has recovered, or a shard waits for the restore",
                () -> hasResumed.getAsBoolean()
                        || (procedure == Procedure.UNMARKED
                                && nodes.stream().allMatch(SimulatedNode::isRunning)
                                && nodes.stream().anyMatch(node -> reportsLostEntries(node, snapshotOrder, topology))));
        boolean awaitsRestore = !hasResumed.getAsBoolean();
        assertThat(stopReplies)
                .allMatch(reply -> reply.getCommand().getOutcome().getStatus() == OUTCOME_STATUS_OK);
        if (procedure == Procedure.UNMARKED) {
            client.process().crash();
            assertThat(Operators.runCommand(simulation, Commands.createVolumeRestore("restore", true), TIMEOUT_MS)
                            .getStatus())
                    .isEqualTo(OUTCOME_STATUS_OK);
            restartClient();
            resumeJob();
        }
        if (awaitsRestore) {
            runCommand(Commands.createStop("audit", "audit"));
            simulation.waitWhile(simulation::findUnrecoveredPart);
        }
    }

    /** A report that {@code snapshotOrder} does not explain gets no command, so its shard fails the run by waiting. */
    private static boolean reportsLostEntries(SimulatedNode node, List<Integer> snapshotOrder, Topology topology) {
        return node.isRunning()
                && node.getRaftHost().getWaitingReplicas().stream()
                        .filter(waiting ->
                                waiting.getUnreachedWitnessIndex() > 0 && waiting.getMissingNodesCount() == 0)
                        .anyMatch(waiting -> hasLaterWitnessVolume(waiting.getGroup(), snapshotOrder, topology));
    }

    /**
     * A witness's position is on two of three replicas. All logs can lack it only if the volumes of those two precede that of a
     * server without a replica.
     */
    private static boolean hasLaterWitnessVolume(int shard, List<Integer> snapshotOrder, Topology topology) {
        List<Integer> replicas = topology.getShards(shard).getReplicasList();
        int secondReplicaIndex =
                replicas.stream().map(snapshotOrder::indexOf).sorted().toList().get(1);
        return topology.getNodesList().stream()
                .filter(node -> node.getRole() == NodeRole.NODE_ROLE_SERVER && !replicas.contains(node.getId()))
                .anyMatch(node -> snapshotOrder.indexOf(node.getId()) > secondReplicaIndex);
    }

    /** The job may have committed before the snapshots. */
    private void resumeJob() {
        Command resume = Commands.createResume("resume-before", "before");
        assertThat(runRequest(AdminRequest.newBuilder().setCommand(resume))
                        .getCommand()
                        .getOutcome()
                        .getStatus())
                .isIn(OUTCOME_STATUS_OK, OutcomeStatus.OUTCOME_STATUS_TOO_LATE);
    }

    /** A server that is shut down for its snapshot leaves a token in it, with which a bare quorum resumes. */
    private FakeDisk takeSnapshot(SimulatedNode node) {
        if (node.isCoordinator() || random.nextBoolean()) {
            return node.getDisk().copy();
        }
        Runnable restart = NodeFaults.shutDown(node, 200);
        scheduler.runFor(200);
        FakeDisk disk = node.getDisk().copy();
        restart.run();
        return disk;
    }

    private void injectFaults(List<SimulatedNode> nodes, int faultCount) {
        for (int count = 0; count < faultCount; count++) {
            SimulatedNode node = Draws.pickOne(random, nodes);
            String id = "command-" + ++lastCommandNumber;
            switch (random.nextInt(6)) {
                case 0, 1 -> sendRequest(AdminRequest.newBuilder().setStepDown(StepDownRequest.getDefaultInstance()));
                case 2 ->
                    sendRequest(AdminRequest.newBuilder()
                            .setCommand(Commands.createMaintenance(
                                    id, node.getInfo().getName(), 1_000)));
                case 3 ->
                    sendRequest(AdminRequest.newBuilder()
                            .setCommand(Command.newBuilder()
                                    .setId(id)
                                    .setRecordBackup(RecordBackupCommand.newBuilder()
                                            .setBackup(id)
                                            .setEvent(BackupEvent.BACKUP_EVENT_BEGIN))));
                default -> {
                    Runnable restart = NodeFaults.crashNode(node);
                    scheduler.runFor(random.nextInt(3_000));
                    restart.run();
                }
            }
            scheduler.runFor(random.nextInt(1_500));
        }
    }

    private void checkRestoredCluster() {
        for (SimulatedNode node : cluster.getMembers()) {
            // The preferred leaders and step-downs may never choose the replica that started late.
            for (SimulatedNode leader : cluster.getMembers()) {
                leader.getProcess()
                        .defer(() -> leader.getRaftHost()
                                .getGroups()
                                .forEach(group -> leader.getRaftHost().transferLeadership(group, node.getId())));
            }
            scheduler.runFor(1_000);
            checkAllKeys();
            assertThat(runRequest(AdminRequest.newBuilder().setStatus(StatusQuery.getDefaultInstance()))
                            .getStatus()
                            .getHoldsList())
                    .extracting(Hold::getStopId)
                    .contains(holdStopId, "audit");
        }
        runCommand(Commands.createStartByStopId("end-snapshots", holdStopId));
        runCommand(Commands.createStartByStopId("end-audit", "audit"));
        waitForCommit("before");
        runCommand(Commands.createReshard("after", "0%..100%", 0));
        waitForCommit("after");
        checkAllKeys();
    }

    private void waitForCommit(String job) {
        simulation.waitWhile(() -> Optional.of(runRequest(AdminRequest.newBuilder()
                                .setJob(JobQuery.newBuilder().setJob(job)))
                        .getJob())
                .filter(current -> current.getState() != JobState.JOB_STATE_COMMITTED)
                .map(Object::toString));
    }

    private void checkAllKeys() {
        for (int key = 0; key < KEY_COUNT; key++) {
            int readKey = key;
            long floor = floors[key];
            DataResult result = simulation.awaitResult(callback -> client.client()
                    .execute(
                            OperationKind.OPERATION_KIND_GET,
                            encodeKey(readKey),
                            ByteString.EMPTY,
                            TIMEOUT_MS,
                            callback));
            checkRead(key, floor, result);
        }
    }

    private void startOperation() {
        int key = random.nextInt(KEY_COUNT);
        if (busyKeys[key] || client.process().isCrashed()) {
            return;
        }
        busyKeys[key] = true;
        long value = random.nextBoolean() ? ++lastValue : 0;
        client.client()
                .execute(
                        value == 0 ? OperationKind.OPERATION_KIND_GET : OperationKind.OPERATION_KIND_SET,
                        encodeKey(key),
                        value == 0 ? ByteString.EMPTY : ByteString.copyFromUtf8(Long.toString(value)),
                        TIMEOUT_MS,
                        result -> {
                            busyKeys[key] = false;
                            if (value == 0) {
                                floors[key] = checkRead(key, floors[key], result);
                            } else if (result.status() == DataResult.Status.OK) {
                                floors[key] = value;
                            }
                        });
    }

    private static long checkRead(int key, long floor, DataResult result) {
        assertThat(result.status()).as(result.reason()).isIn(DataResult.Status.OK, DataResult.Status.NO_MATCH);
        long value = result.status() == DataResult.Status.OK
                ? Long.parseLong(result.value().toStringUtf8())
                : 0;
        assertThat(value).as("the value of key %d", key).isGreaterThanOrEqualTo(floor);
        return value;
    }

    private Outcome runCommand(Command command) {
        Outcome outcome = runRequest(AdminRequest.newBuilder().setCommand(command))
                .getCommand()
                .getOutcome();
        assertThat(outcome).as(command.getId()).matches(result -> result.getStatus() == OUTCOME_STATUS_OK);
        return outcome;
    }

    private AdminReply runRequest(AdminRequest.Builder request) {
        return simulation.awaitResult(
                callback -> client.client().sendAdminRequest(request.build(), TIMEOUT_MS, callback));
    }

    private void sendRequest(AdminRequest.Builder request) {
        client.client().sendAdminRequest(request.build(), 2_000, reply -> {});
    }

    private static ByteString encodeKey(int key) {
        return ByteString.copyFromUtf8("key-" + key);
    }
}
