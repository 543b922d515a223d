package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_GET;
import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_SET;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.client.DataResult.Status;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.KnownBugs;
import io.shardfence.fakes.LinkProfile;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.raft.RaftOptions;
import io.shardfence.shard.state.ShardRules;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Promise 8 for a reshard from shard 0 to shard 1, under a limit, writes and a fault that all last until it commits. */
class JobLivenessTest {
    private static final int SERVER_COUNT = 6;
    private static final long FAULT_INTERVAL_MS = 3_000;
    private static final long HOLD_INTERVAL_MS = 10_000;
    private static final long HOLD_DURATION_MS = 200;
    private static final long ROUTER_TIMEOUT_MS = 1_800;
    private static final int BYTES_PER_SECOND = 128 << 10;
    private static final int ROW_BYTES = 8_000;

    private final Map<String, ByteString> expectedRows = new LinkedHashMap<>();
    private final List<DataResult> writeResults = new ArrayList<>();
    private Simulation simulation;
    private SimulatedCluster cluster;
    private int keyCount;

    private enum Limit {
        NONE,
        JOB_RATE,
        SERVER_RATE,
        LINK_RATE
    }

    private enum Fault {
        NONE,
        DONOR_HANDOVER,
        DONOR_RESTART,
        RECIPIENT_HANDOVER,
        COORDINATOR_HANDOVER,
        /** As that of a scheduled backup. */
        SHORT_HOLD
    }

    @ParameterizedTest
    @CsvSource({"SERVER_RATE, DONOR_RESTART", "LINK_RATE, DONOR_HANDOVER", "LINK_RATE, RECIPIENT_HANDOVER"})
    void slowScanAdvancesBetweenFaults(Limit limit, Fault fault) {
        startCluster(SERVER_COUNT, 3);
        insertRows(140, ROW_BYTES);

        beginReshard(limit, fault);

        assertCommitsWithin(120_000);
    }

    @ParameterizedTest
    @EnumSource(names = {"DONOR_HANDOVER", "RECIPIENT_HANDOVER"})
    void rowThatTakesLongerThanATermIsCopied(Fault fault) {
        startCluster(SERVER_COUNT, 3);
        insertRows(3, 1_000_000);

        beginReshard(Limit.SERVER_RATE, fault);

        assertCommitsWithin(120_000);
    }

    @ParameterizedTest
    @CsvSource({
        "SERVER_RATE, DONOR_HANDOVER",
        "JOB_RATE, DONOR_RESTART",
        "JOB_RATE, RECIPIENT_HANDOVER",
        "JOB_RATE, COORDINATOR_HANDOVER",
        "JOB_RATE, SHORT_HOLD"
    })
    void insertsDoNotOutrunTheCopy(Limit limit, Fault fault) {
        startCluster(SERVER_COUNT, 3);
        insertRows(35, 4 * ROW_BYTES);
        for (int index = 0; index < 16; index++) {
            repeatWrite(this::createKey, createValue(4 * ROW_BYTES), 700);
        }

        beginReshard(limit, fault);

        assertCommitsWithin(400_000);
    }

    /** Each hold admits the 512 kB of the waiting writers, and the throttle allows 384 KiB between two holds. */
    @Test
    void insertsThatFrequentHoldsAdmitDoNotOutrunTheCopy() {
        startCluster(SERVER_COUNT, 3);
        insertRows(35, 4 * ROW_BYTES);
        for (int index = 0; index < 16; index++) {
            repeatWrite(this::createKey, createValue(4 * ROW_BYTES), 700);
        }

        beginReshard(BYTES_PER_SECOND);
        cluster.getScheduler().repeat(FAULT_INTERVAL_MS, this::placeShortHold);

        boolean hasCommitted = cluster.getScheduler()
                .runUntil(() -> simulation.getCommittedState().getMapVersion() > 0, 400_000);
        KnownBugs.expectFailure("aging-6", () -> assertThat(hasCommitted).isTrue());
    }

    @Test
    void insertsDoNotOutrunAScanOfRowsThatEachTakeSeconds() {
        startCluster(SERVER_COUNT, 3);
        insertRows(3, 3 * BYTES_PER_SECOND);
        repeatWrite(this::createKey, createValue(3 * BYTES_PER_SECOND), 400);

        beginReshard(Limit.JOB_RATE, Fault.NONE);

        assertCommitsWithin(400_000);
    }

    @Test
    void slowedWritesEndDefinitely() {
        startCluster(SERVER_COUNT, 3);
        for (int index = 0; index < 40; index++) {
            String key = createKey();
            repeatWrite(() -> key, createValue(200_000), 1_000);
        }
        cluster.getScheduler().runFor(500);

        beginReshard(8 * BYTES_PER_SECOND);

        assertCommitsWithin(120_000);
        assertThat(writeResults).noneMatch(result -> result.status() == Status.UNKNOWN);
        assertThat(writeResults)
                .filteredOn(DataResult::isFailure)
                .isNotEmpty()
                .allMatch(result -> result.reason().contains("throttle"));
    }

    @Test
    void largeWritesDoNotBlockSmallOnes() {
        startCluster(SERVER_COUNT, 3);
        insertRows(100, ROW_BYTES);
        beginReshard(Limit.JOB_RATE, Fault.NONE);
        cluster.getScheduler().runFor(1_000);
        insertRows(3, 1_000_000);

        repeatWrite(() -> "small", createValue(1), 500);

        assertCommitsWithin(120_000);
        assertThat(writeResults).noneMatch(DataResult::isFailure);
    }

    /** With two servers, only a coordinator reaches both. */
    @ParameterizedTest
    @CsvSource({"3, 20", "3, 400", "2, 400"})
    void copyBetweenSoleReplicasAvoidsTheirCutLink(int serverCount, int rowCount) {
        startCluster(serverCount, 1);
        insertRows(rowCount, ROW_BYTES);
        cluster.getNetwork().blockLink(listReplicas(0).get(0), listReplicas(1).get(0));
        cluster.getNetwork().blockLink(listReplicas(1).get(0), listReplicas(0).get(0));

        beginReshard(Limit.NONE, Fault.NONE);

        assertCommitsWithin(60_000);
    }

    @Test
    void copyTakesNoDetourAfterARestartOfItsRecipient() {
        startCluster(2, 1);
        insertRows(400, ROW_BYTES);
        beginReshard(Limit.JOB_RATE, Fault.NONE);
        cluster.getScheduler().runFor(1_000);
        SimulatedNode recipient = cluster.getNode(listReplicas(1).get(0));
        recipient.getProcess().crash();
        cluster.getScheduler().runFor(12_000);
        recipient.start();
        cluster.getScheduler().runFor(8_000);
        List<Integer> forwarders = new ArrayList<>();
        cluster.getNetwork().addFilter((sender, receiver, lane, message) -> {
            if (message.getDetourDestination() != 0) {
                forwarders.add(receiver);
            }
            return true;
        });

        assertCommitsWithin(60_000);
        assertThat(forwarders).isEmpty();
    }

    private void startCluster(int serverCount, int replicaCount) {
        ShardRules rules = ShardRules.DEFAULT;
        ClusterShape shape = new ClusterShape(
                3,
                serverCount,
                2,
                replicaCount,
                4,
                1,
                8,
                true,
                rules.getMaxPageBytes(),
                rules.getMaxSessionCount(),
                RaftOptions.DEFAULT);
        simulation = new Simulation(1, shape, RuleSet.PRODUCTION, 1);
        cluster = simulation.getCluster();
        simulation.startCluster();
    }

    private void beginReshard(Limit limit, Fault fault) {
        if (limit == Limit.SERVER_RATE) {
            Settings.Builder settings = Settings.newBuilder().setServerBytesPerSecond(BYTES_PER_SECOND);
            simulation.requireOutcome(Commands.createSettingsUpdate("rate", settings), OUTCOME_STATUS_OK);
            cluster.getScheduler().runFor(1_000);
        } else if (limit == Limit.LINK_RATE) {
            setCopyLinkProfile(LinkProfile.LAN.withBytesPerSecond(BYTES_PER_SECOND));
        }
        beginReshard(limit == Limit.JOB_RATE ? BYTES_PER_SECOND : 0);
        cluster.getScheduler()
                .repeat(fault == Fault.SHORT_HOLD ? HOLD_INTERVAL_MS : FAULT_INTERVAL_MS, () -> injectFault(fault));
    }

    private void beginReshard(long bytesPerSecond) {
        Command.Builder reshard = Commands.createReshard("job", "0%..100%", 1).toBuilder();
        reshard.getReshardBuilder().setBytesPerSecond(bytesPerSecond);
        simulation.requireOutcome(reshard.build(), OUTCOME_STATUS_OK);
        simulation.requireOutcome(Commands.createStart("start"), OUTCOME_STATUS_OK);
    }

    private void setCopyLinkProfile(LinkProfile profile) {
        for (int sender : listReplicas(0)) {
            listReplicas(1).forEach(receiver -> cluster.getNetwork().setProfile(sender, receiver, profile));
        }
    }

    private void injectFault(Fault fault) {
        switch (fault) {
            case DONOR_HANDOVER -> moveLeader(0);
            case RECIPIENT_HANDOVER -> moveLeader(1);
            case DONOR_RESTART ->
                cluster.findShardLeader(0)
                        .ifPresent(node -> NodeFaults.crashNode(node).run());
            case COORDINATOR_HANDOVER -> simulation.getOperator().requestStepDown(FAULT_INTERVAL_MS);
            case SHORT_HOLD -> placeShortHold();
            case NONE -> {}
        }
    }

    private void placeShortHold() {
        String id = "hold-" + cluster.getScheduler().getNowMs();
        simulation
                .getOperator()
                .sendCommand(
                        Commands.createStop(id),
                        FAULT_INTERVAL_MS,
                        stop -> cluster.getScheduler()
                                .schedule(
                                        HOLD_DURATION_MS,
                                        () -> simulation
                                                .getOperator()
                                                .sendCommand(
                                                        Commands.createStartByHold("end-" + id, "default"),
                                                        FAULT_INTERVAL_MS,
                                                        start -> {})));
    }

    private void moveLeader(int shard) {
        List<Integer> replicas = listReplicas(shard);
        cluster.findShardLeader(shard).ifPresent(node -> {
            int successor = replicas.get((replicas.indexOf(node.getId()) + 1) % replicas.size());
            node.getProcess().defer(() -> node.getRaftHost().transferLeadership(shard, successor));
        });
    }

    private void assertCommitsWithin(long timeoutMs) {
        boolean hasCommitted = cluster.getScheduler()
                .runUntil(() -> simulation.getCommittedState().getMapVersion() > 0, timeoutMs);
        assertThat(hasCommitted).as("%s", simulation.readJob("job")).isTrue();
        new LinkedHashMap<>(expectedRows).forEach((key, value) -> {
            DataResult result =
                    simulation.awaitResult(callback -> execute(OPERATION_KIND_GET, key, ByteString.EMPTY, callback));
            assertThat(result.status()).as(key).isEqualTo(Status.OK);
            assertThat(result.value()).as(key).isEqualTo(value);
        });
    }

    private List<Integer> listReplicas(int shard) {
        return cluster.getTopology().getShards(shard).getReplicasList();
    }

    private void insertRows(int rowCount, int valueBytes) {
        ByteString value = createValue(valueBytes);
        for (int index = 0; index < rowCount; index++) {
            DataResult result = simulation.awaitResult(callback -> writeRow(createKey(), value, callback));
            assertThat(result.status()).isEqualTo(Status.OK);
        }
    }

    private void repeatWrite(Supplier<String> keys, ByteString value, long intervalMs) {
        if (simulation.getCommittedState().getMapVersion() == 0) {
            writeRow(
                    keys.get(),
                    value,
                    result -> cluster.getScheduler().schedule(intervalMs, () -> repeatWrite(keys, value, intervalMs)));
        }
    }

    private void writeRow(String key, ByteString value, Consumer<DataResult> callback) {
        execute(OPERATION_KIND_SET, key, value, result -> {
            writeResults.add(result);
            if (!result.isFailure()) {
                expectedRows.put(key, value);
            }
            callback.accept(result);
        });
    }

    private void execute(OperationKind kind, String key, ByteString value, Consumer<DataResult> callback) {
        simulation
                .getOperator()
                .getClient()
                .client()
                .execute(kind, ByteString.copyFromUtf8(key), value, ROUTER_TIMEOUT_MS, callback);
    }

    private String createKey() {
        return "row" + keyCount++;
    }

    private static ByteString createValue(int byteCount) {
        return ByteString.copyFrom(new byte[byteCount]);
    }
}
