package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.shardfence.client.DataResult;
import io.shardfence.coordinator.state.PositionRange;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakeProcess;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.AcceptLossCommand;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.ClusterHealthQuery;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.LostGroup;
import io.shardfence.protocol.wire.LostNodesReply;
import io.shardfence.protocol.wire.LostNodesRequest;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.raft.lost.LostNodeRecovery;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedClient;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The operator's steps around {@code recover --lost-nodes}, and rows whose loss can be counted. */
final class LostNodesScript {
    static final int KEY_COUNT = 48;
    private static final long TIMEOUT_MS = 30_000;

    final Simulation simulation;
    final SimulatedCluster cluster;

    /** Each key has one writer of ascending numbers. */
    private final long[] acknowledgedValues = new long[KEY_COUNT];

    private final boolean[] busyKeys = new boolean[KEY_COUNT];
    private SimulatedClient client;
    private long lastValue;
    private int commandCount;

    LostNodesScript(long seed, ClusterShape shape) {
        this(seed, shape, node -> {});
    }

    LostNodesScript(long seed, ClusterShape shape, Consumer<SimulatedNode> beforeFirstStart) {
        simulation = new Simulation(seed, shape, RuleSet.PRODUCTION, 1);
        cluster = simulation.getCluster();
        cluster.getAllNodes().forEach(beforeFirstStart);
        simulation.startCluster();
        cluster.allowRollback();
        client = cluster.startClient();
        simulation.getScheduler().runFor(3_000);
        writeAllKeys();
    }

    void writeAllKeys() {
        simulation.waitUntil(
                "no write is pending", () -> IntStream.range(0, KEY_COUNT).noneMatch(key -> busyKeys[key]));
        client = cluster.startClient();
        writeAllKeysWithCachedRoutes();
    }

    /** Uses the client of the last {@link #writeAllKeys}, which must have no pending write. */
    void writeAllKeysWithCachedRoutes() {
        long firstValue = lastValue + 1;
        IntStream.range(0, KEY_COUNT).forEach(key -> writeKey(key, TIMEOUT_MS));
        simulation.waitUntil(
                "every key is written", () -> Arrays.stream(acknowledgedValues).allMatch(value -> value >= firstValue));
    }

    void writeKey(int number, long timeoutMs) {
        int key = Math.floorMod(number, KEY_COUNT);
        if (busyKeys[key]) {
            return;
        }
        busyKeys[key] = true;
        long value = ++lastValue;
        var unused = client.client()
                .execute(
                        OperationKind.OPERATION_KIND_SET,
                        createKey(key),
                        ByteString.copyFromUtf8(Long.toString(value)),
                        timeoutMs,
                        result -> {
                            busyKeys[key] = false;
                            acknowledgedValues[key] = result.isFailure() ? acknowledgedValues[key] : value;
                        });
    }

    /** Reads every key, which must succeed unless its range has lost rows, and returns how many are older than their last acknowledged write. */
    int countLostWrites() {
        return countLostWritesAfter(0);
    }

    /** Returns the value of the latest write, which may be pending. */
    long getLastValue() {
        return lastValue;
    }

    /** As {@link #countLostWrites}, for the keys whose last acknowledged value is above {@code value}. */
    int countLostWritesAfter(long value) {
        SimulatedClient reader = cluster.startClient();
        int lostCount = 0;
        for (int key = 0; key < KEY_COUNT; key++) {
            long acknowledgedValue = acknowledgedValues[key];
            if (acknowledgedValue <= value) {
                continue;
            }
            DataResult result = readKey(reader, createKey(key));
            lostCount +=
                    result.value().isEmpty() || Long.parseLong(result.value().toStringUtf8()) < acknowledgedValue
                            ? 1
                            : 0;
        }
        return lostCount;
    }

    long[] getAcknowledgedValues() {
        return acknowledgedValues.clone();
    }

    /** Returns the value of each key that has a row. */
    Map<Integer, Long> readValues() {
        SimulatedClient reader = cluster.startClient();
        Map<Integer, Long> values = new TreeMap<>();
        for (int key = 0; key < KEY_COUNT; key++) {
            ByteString value = readKey(reader, createKey(key)).value();
            if (!value.isEmpty()) {
                values.put(key, Long.parseLong(value.toStringUtf8()));
            }
        }
        return values;
    }

    /** Returns the positions of the keys without a row. Every key was written before the first move. */
    List<Long> listMissingPositions() {
        SimulatedClient reader = cluster.startClient();
        return IntStream.range(0, KEY_COUNT)
                .mapToObj(LostNodesScript::createKey)
                .filter(key -> readKey(reader, key).value().isEmpty())
                .map(Positions::hashKey)
                .toList();
    }

    /** Returns how many chunks the shards' leaders own together. */
    int countOwnedChunks() {
        return IntStream.range(0, cluster.getTopology().getShardsCount())
                .mapToObj(shard -> cluster.findShardLeader(shard).orElseThrow().findShardState(shard))
                .flatMap(state -> state.getOwnership().getOwnedRanges().stream())
                .mapToInt(range -> range.getEnd() - range.getStart())
                .sum();
    }

    private DataResult readKey(SimulatedClient reader, ByteString key) {
        DataResult result = simulation.awaitResult(callback ->
                reader.client().execute(OperationKind.OPERATION_KIND_GET, key, ByteString.EMPTY, TIMEOUT_MS, callback));
        assertThat(result.isFailure() && !isRefusedAsIncomplete(result))
                .as("the read of %s: %s", key.toStringUtf8(), result)
                .isFalse();
        return result;
    }

    static boolean isRefusedAsIncomplete(DataResult result) {
        return result.status() == DataResult.Status.UNAVAILABLE
                && result.toString().contains("has lost rows");
    }

    /** Returns how many keys are answered as absent, although each was written. */
    long countKeysNotFound() {
        SimulatedClient reader = cluster.startClient();
        return IntStream.range(0, KEY_COUNT)
                .filter(key -> readKey(reader, createKey(key)).status() == DataResult.Status.NO_MATCH)
                .count();
    }

    Outcome acceptLoss(String id, List<String> ranges) {
        return runRequest(AdminRequest.newBuilder()
                        .setCommand(Command.newBuilder()
                                .setId(id)
                                .setAcceptLoss(AcceptLossCommand.newBuilder().addAllRanges(ranges))))
                .getCommand()
                .getOutcome();
    }

    /** As the command does, it keeps the groups of the dry run. */
    LostNodesReply recoverNodes(List<SimulatedNode> lostNodes) {
        List<LostGroup> groups = planRecovery(lostNodes).getGroupsList();
        LostNodesReply reply = requireReply(lostNodes, false);
        assertThat(reply.getFinished()).as("%s", reply).isTrue();
        return reply.toBuilder().clearGroups().addAllGroups(groups).build();
    }

    LostNodesReply planRecovery(List<SimulatedNode> lostNodes) {
        return requireReply(lostNodes, true);
    }

    Outcome requireRefusal(List<SimulatedNode> lostNodes) {
        Message result = simulation.awaitResult(callback -> sendRequest(lostNodes, false, callback));
        assertThat(result).isInstanceOf(Outcome.class);
        return (Outcome) result;
    }

    /** {@code callback} gets a reply or a refusal, unless the node that runs the request fails. */
    void sendRequest(List<SimulatedNode> lostNodes, boolean isDryRun, Consumer<Message> callback) {
        SimulatedNode node = cluster.getMembers().stream()
                .filter(member -> member.isRunning() && !lostNodes.contains(member))
                .findFirst()
                .orElseThrow();
        sendRequest(node, lostNodes, isDryRun, callback);
    }

    /** {@code node} runs the request. */
    void sendRequest(SimulatedNode node, List<SimulatedNode> lostNodes, boolean isDryRun, Consumer<Message> callback) {
        LostNodesRequest request = LostNodesRequest.newBuilder()
                .addAllNodes(
                        lostNodes.stream().map(lost -> lost.getInfo().getName()).toList())
                .setDryRun(isDryRun)
                .setAcceptDataLoss(!isDryRun)
                .setTimeoutMs(60_000)
                .build();
        FakeProcess process = node.getProcess();
        (node.isCoordinator()
                        ? node.getCoordinator().getLostNodeRecovery()
                        : node.getServer().getLostNodeRecovery())
                .runRequest(
                        request,
                        (adminRequest, onReply) -> cluster.startClient()
                                .client()
                                .sendAdminRequest(adminRequest, 2_000, reply -> {
                                    if (!process.isCrashed()) {
                                        onReply.accept(reply);
                                    }
                                }),
                        new LostNodeRecovery.Listener() {
                            @Override
                            public void onReply(LostNodesReply reply) {
                                callback.accept(reply);
                            }

                            @Override
                            public void onRefusal(Outcome outcome) {
                                callback.accept(outcome);
                            }
                        });
    }

    void restartNodes(List<SimulatedNode> nodes) {
        NodeFaults.powerOff(nodes);
        simulation.getScheduler().runFor(100);
        nodes.forEach(SimulatedNode::start);
        simulation.getScheduler().runFor(3_000);
    }

    List<FakeDisk> copyServerDisks() {
        return listServers().stream().map(node -> node.getDisk().copy()).toList();
    }

    void startServersOnDisks(List<FakeDisk> disks) {
        List<SimulatedNode> servers = listServers();
        NodeFaults.powerOff(servers);
        IntStream.range(0, servers.size()).forEach(index -> servers.get(index).replaceDisk(disks.get(index)));
        restartNodes(servers);
        simulation.getScheduler().runFor(15_000);
    }

    void replaceNode(SimulatedNode node) {
        addNode(
                node.getInfo().getRole(),
                ChangeNodeCommand.newBuilder()
                        .setRemove(node.getInfo().getName())
                        .setForce(true));
    }

    void addServer() {
        addNode(NodeRole.NODE_ROLE_SERVER, ChangeNodeCommand.newBuilder());
    }

    private void addNode(NodeRole role, ChangeNodeCommand.Builder change) {
        NodeInfo added = ClusterShape.createNode(100 + ++commandCount, role);
        AdminReply reply = runRequest(AdminRequest.newBuilder()
                .setCommand(Commands.createNodeChange("replace-" + commandCount, change.setNode(added))));
        Outcome outcome = reply.getCommand().getOutcome();
        assertThat(outcome.getStatus()).as("%s", reply).isEqualTo(OutcomeStatus.OUTCOME_STATUS_OK);
        cluster.addNode(added.toBuilder().setId(outcome.getNodeId()).build()).start();
        simulation.getScheduler().runFor(5_000);
    }

    void waitUntilHealthy() {
        simulation.waitWhile(() -> Optional.of(
                        runRequest(AdminRequest.newBuilder().setClusterHealth(ClusterHealthQuery.getDefaultInstance())))
                .filter(reply -> !reply.getClusterHealth().getOk()
                        || cluster.getTopology().getNodesList().stream().anyMatch(NodeInfo::getLeaving))
                .map(reply -> "the health check has returned " + reply + " for "
                        + cluster.getTopology().getShardsList()));
    }

    AdminReply runRequest(AdminRequest.Builder request) {
        SimulatedClient sender = cluster.startClient();
        AdminReply reply = simulation.awaitResult(
                callback -> sender.client().sendAdminRequest(request.build(), TIMEOUT_MS, callback));
        sender.process().crash();
        return reply;
    }

    List<SimulatedNode> listServers() {
        return cluster.getMembers().stream()
                .filter(node -> !node.isCoordinator())
                .toList();
    }

    private LostNodesReply requireReply(List<SimulatedNode> lostNodes, boolean isDryRun) {
        Message result = simulation.awaitResult(callback -> sendRequest(lostNodes, isDryRun, callback));
        assertThat(result).isInstanceOf(LostNodesReply.class);
        return (LostNodesReply) result;
    }

    static ByteString createKey(int key) {
        return ByteString.copyFromUtf8("key-" + key);
    }

    static int parseKey(ByteString key) {
        return Integer.parseInt(key.toStringUtf8().substring("key-".length()));
    }

    void assertMissingRowsAreNamed(LostNodesReply reply) {
        List<PositionRange> incompleteRanges = reply.getIncompleteRangesList().stream()
                .map(range -> PositionRange.parse(range).orElseThrow())
                .toList();
        for (long position : listMissingPositions()) {
            BigInteger number = new BigInteger(Long.toUnsignedString(position));
            assertThat(incompleteRanges)
                    .anyMatch(range -> range.getFirstPosition().compareTo(number) <= 0
                            && number.compareTo(range.getLastPosition()) <= 0);
        }
    }
}
