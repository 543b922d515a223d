package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.coordinator.state.CoordinatorView;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.MovePhase;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.RecoverCoordinatorsRequest;
import io.shardfence.protocol.wire.StatusQuery;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.shard.state.Copy;
import io.shardfence.shard.state.ShardState;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedClient;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * The steps of the scripts that lose and recover coordinators. Each key has one writer of ascending numbers, so a read below the
 * last acknowledged number shows a lost write. Every request is of a new client, because a client is bound to one history.
 */
final class RecoveryScript {
    private static final int KEY_COUNT = 48;
    private static final long TIMEOUT_MS = 30_000;
    private static final long WRITE_TIMEOUT_MS = 2_000;

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final long[] acknowledgedValues = new long[KEY_COUNT];
    private final boolean[] busyKeys = new boolean[KEY_COUNT];
    private SimulatedClient writer;
    private long lastValue;

    RecoveryScript(long seed, ClusterShape shape, RuleSet rules) {
        simulation = new Simulation(seed, shape, rules, 1);
        cluster = simulation.getCluster();
        simulation.startCluster();
        cluster.allowRollback();
        writer = cluster.startClient();
        for (int key = 0; key < KEY_COUNT; key++) {
            writeKey(key);
        }
        simulation.waitUntil("every key is written", () -> !hasBusyKey());
        assertThat(acknowledgedValues).doesNotContain(0);
    }

    /** Returns a filter that drops the directives that would tell {@code shard} of a commit. */
    static FakeNetwork.MessageFilter createCommitFilter(int shard) {
        return (sender, receiver, lane, message) -> message.getDirective().getShard() != shard
                || message.getDirective().getCopiesList().stream()
                        .noneMatch(copy -> copy.getPhase() == MovePhase.MOVE_PHASE_COMMITTED);
    }

    /** A batch is replaced by single messages with its reports of the shards that are heard. */
    static FakeNetwork.MessageFilter createReportFilter(FakeNetwork network, IntPredicate isShardHeard) {
        return (sender, receiver, lane, message) -> {
            message.getShardReportBatch().getReportsList().stream()
                    .filter(report -> isShardHeard.test(report.getShard()))
                    .forEach(report -> network.injectMessage(
                            sender,
                            receiver,
                            Envelope.newBuilder().setShardReport(report).build(),
                            0));
            return !message.hasShardReportBatch()
                    && (!message.hasShardReport()
                            || isShardHeard.test(message.getShardReport().getShard()));
        };
    }

    boolean hasReceipt(int shard) {
        return hasCopy(shard, copy -> copy.isFrozen() || copy.getState() == CopyState.COPY_STATE_PREPARED);
    }

    boolean keepsReceipt(int shard) {
        return hasCopy(shard, Copy::awaitsAbortConfirmation);
    }

    Simulation getSimulation() {
        return simulation;
    }

    SimulatedCluster getCluster() {
        return cluster;
    }

    void startWrites(long intervalMs) {
        RandomGenerator random = cluster.getScheduler().createRandom();
        cluster.getScheduler().repeat(intervalMs, () -> writeKey(random.nextInt(KEY_COUNT)));
    }

    List<SimulatedNode> listServers() {
        return cluster.getAllNodes().stream()
                .filter(node -> !node.isCoordinator())
                .toList();
    }

    Map<SimulatedNode, FakeDisk> copyCoordinatorDisks() {
        return mapCoordinators(node -> node.getDisk().copy());
    }

    Map<SimulatedNode, FakeDisk> createEmptyDisks() {
        return mapCoordinators(node -> new FakeDisk(cluster.getScheduler()));
    }

    void restartCoordinators(Map<SimulatedNode, FakeDisk> disks) {
        disks.forEach(SimulatedNode::replaceDisk);
        // In the simulator a message outlives the connection, and would tell an empty coordinator of the former group.
        cluster.getScheduler().runFor(100);
        disks.keySet().forEach(SimulatedNode::start);
    }

    boolean isRecovering() {
        return cluster.findCoordinatorLeader()
                .filter(leader -> leader.getCoordinator().getView() instanceof ClusterState state
                        && state.recovery.isUnfinished())
                .isPresent();
    }

    void sendRecovery(Consumer<AdminReply> callback) {
        sendRequest(
                AdminRequest.newBuilder()
                        .setRecoverCoordinators(
                                RecoverCoordinatorsRequest.newBuilder().setCaller("operator")),
                callback);
    }

    /** Repeats the request once, because the first client ends if it has met the parent history. */
    AdminReply recoverCoordinators() {
        AdminReply reply = simulation.awaitResult(this::sendRecovery);
        return reply.hasError() ? simulation.awaitResult(this::sendRecovery) : reply;
    }

    AdminReply runRequest(AdminRequest.Builder request) {
        return simulation.awaitResult(callback -> sendRequest(request, callback));
    }

    OutcomeStatus runCommand(Command command) {
        return runRequest(AdminRequest.newBuilder().setCommand(command))
                .getCommand()
                .getOutcome()
                .getStatus();
    }

    void requireOk(Command command) {
        AdminReply reply = runRequest(AdminRequest.newBuilder().setCommand(command));
        assertThat(reply.getCommand().getOutcome().getStatus())
                .as("%s", reply)
                .isEqualTo(OutcomeStatus.OUTCOME_STATUS_OK);
    }

    StatusReply readStatus() {
        AdminReply reply = runRequest(AdminRequest.newBuilder().setStatus(StatusQuery.getDefaultInstance()));
        assertThat(reply.hasStatus()).as("%s", reply).isTrue();
        return reply.getStatus();
    }

    void waitUntilRecovered() {
        simulation.waitWhile(simulation::findUnrecoveredPart);
    }

    void waitForCommitOn(int shard) {
        simulation.waitUntil(
                "shard " + shard + " has applied the commit",
                () -> cluster.findShardLeader(shard)
                        .filter(leader -> leader.findShardState(shard).getMapVersion() > 0)
                        .isPresent());
    }

    void waitForJobs() {
        simulation.waitWhile(() -> {
            cluster.getScheduler().runFor(200);
            return Optional.of(readStatus())
                    .filter(status -> status.getActiveJobsCount() > 0)
                    .map(Object::toString);
        });
    }

    /** Moves every chunk to {@code shard}, which shows that the map is usable. */
    void reshardAndCheck(String job, int shard) {
        requireOk(Commands.createReshard(job, "0%..100%", shard));
        waitForJobs();
        assertThat(getView().findJob(job).getState()).isEqualTo(JobState.JOB_STATE_COMMITTED);
        checkOwnersAndRows();
    }

    void checkOwnersAndRows() {
        simulation.waitWhile(this::findWrongOwner);
        SimulatedClient reader = cluster.startClient();
        for (int key = 0; key < KEY_COUNT; key++) {
            ByteString encoded = encodeKey(key);
            long minValue = acknowledgedValues[key];
            DataResult result = simulation.awaitResult(callback -> reader.client()
                    .execute(OperationKind.OPERATION_KIND_GET, encoded, ByteString.EMPTY, TIMEOUT_MS, callback));
            assertThat(result.status()).as("key %d: %s", key, result.reason()).isEqualTo(DataResult.Status.OK);
            assertThat(Long.parseLong(result.value().toStringUtf8()))
                    .as("key %d", key)
                    .isGreaterThanOrEqualTo(minValue);
        }
        reader.process().crash();
    }

    CoordinatorView getView() {
        return cluster.findCoordinatorLeader().orElseThrow().getCoordinator().getView();
    }

    private Optional<String> findWrongOwner() {
        if (cluster.findCoordinatorLeader().isEmpty()) {
            return Optional.of("no coordinator leads");
        }
        CoordinatorView view = getView();
        for (int shard = 0; shard < view.getTopology().getShardsCount(); shard++) {
            ShardState state = cluster.findShardLeader(shard).isEmpty()
                    ? null
                    : cluster.findShardLeader(shard).orElseThrow().findShardState(shard);
            for (int chunk = 0; chunk < view.getTopology().getChunkCount(); chunk++) {
                if (state == null
                        || (state.getOwnership().findOwnedExtent(chunk) != null) != (view.getOwner(chunk) == shard)) {
                    return Optional.of("shard " + shard + " disagrees with the map on chunk " + chunk);
                }
            }
        }
        return Optional.empty();
    }

    private void writeKey(int key) {
        if (busyKeys[key]) {
            return;
        }
        busyKeys[key] = true;
        long value = ++lastValue;
        SimulatedClient client = writer;
        ByteString encoded = ByteString.copyFromUtf8(Long.toString(value));
        client.client().execute(OperationKind.OPERATION_KIND_SET, encodeKey(key), encoded, WRITE_TIMEOUT_MS, result -> {
            busyKeys[key] = false;
            if (result.status() == DataResult.Status.OK) {
                acknowledgedValues[key] = value;
            } else if (result.status() == DataResult.Status.HISTORY_CHANGED && client.equals(writer)) {
                writer = cluster.startClient();
            }
        });
    }

    private void sendRequest(AdminRequest.Builder request, Consumer<AdminReply> callback) {
        SimulatedClient client = cluster.startClient();
        client.client().sendAdminRequest(request.build(), TIMEOUT_MS, reply -> {
            cluster.getScheduler().schedule(0, client.process()::crash);
            callback.accept(reply);
        });
    }

    private boolean hasCopy(int shard, Predicate<Copy> condition) {
        return cluster.findShardLeader(shard).stream()
                .flatMap(leader -> leader.findShardState(shard).getCopies().getAll().stream())
                .anyMatch(condition);
    }

    private boolean hasBusyKey() {
        for (boolean isBusy : busyKeys) {
            if (isBusy) {
                return true;
            }
        }
        return false;
    }

    private Map<SimulatedNode, FakeDisk> mapCoordinators(Function<SimulatedNode, FakeDisk> createDisk) {
        Map<SimulatedNode, FakeDisk> disks = new LinkedHashMap<>();
        cluster.getAllNodes().stream()
                .filter(SimulatedNode::isCoordinator)
                .forEach(node -> disks.put(node, createDisk.apply(node)));
        return disks;
    }

    private static ByteString encodeKey(int key) {
        return ByteString.copyFromUtf8("key-" + key);
    }
}
