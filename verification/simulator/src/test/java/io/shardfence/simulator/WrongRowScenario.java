package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.Row;
import io.shardfence.routing.ClusterClient;
import io.shardfence.routing.SnapshotSink;
import io.shardfence.routing.SnapshotSink.Header;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.WrongRows;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** A scripted cluster with all rows in shard 0, of which a test changes one on one replica. */
abstract class WrongRowScenario extends ReplicaScenario {
    static final int KEY_COUNT = 64;

    enum Fault {
        FLIPPED,
        OUTDATED,
        MISSING
    }

    void startCluster(long seed, ClusterShape shape, RuleSet rules) {
        simulation = new Simulation(seed, shape, rules, KEY_COUNT);
        cluster = simulation.getCluster();
        simulation.startCluster();
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        simulation.waitUntil(
                "every replica applied the writes",
                () -> getReplicas().stream()
                        .allMatch(node -> WrongRows.listRowKeys(node, 0).size() == KEY_COUNT));
    }

    static void injectFault(SimulatedNode node, Fault fault, int rowIndex) {
        byte[] key = WrongRows.listRowKeys(node, 0).get(rowIndex);
        node.markWrongRows();
        switch (fault) {
            case FLIPPED -> WrongRows.flipValueBit(node, key);
            case OUTDATED -> WrongRows.replaceValue(node, key, (byte) 1);
            case MISSING -> node.getStateStore().delete(key);
        }
    }

    void rebuildFrom(SimulatedNode node, SimulatedNode source) {
        cluster.getNetwork().addFilter(createOfferFilter(source));
        byte[] key = WrongRows.listRowKeys(node, 0).get(0);
        node.getDisk().corruptRange(KeyRange.createClosed(key, key));
        node.getStateStore().read(List.of(key), 0, values -> {});
        simulation.startCluster();
        assertThat(readRows(node, 0)).isEqualTo(readRows(source, 0));
    }

    static FakeNetwork.MessageFilter createOfferFilter(SimulatedNode source) {
        return (sender, receiver, lane, message) -> sender == source.getId()
                || message.getRaft().getMessagesList().stream().noneMatch(raft -> raft.hasSnapshotReply());
    }

    FakeNetwork.MessageFilter dropComparisonRequests() {
        FakeNetwork.MessageFilter filter =
                (sender, receiver, lane, message) -> !message.getScrub().hasRequestsPass();
        cluster.getNetwork().addFilter(filter);
        return filter;
    }

    /** No comparison and no scheduled pass ends without them. */
    FakeNetwork.MessageFilter dropDigests() {
        FakeNetwork.MessageFilter filter =
                (sender, receiver, lane, message) -> !message.getScrub().hasDigest();
        cluster.getNetwork().addFilter(filter);
        return filter;
    }

    /** Lets {@code node} meet a damaged block, and waits until it has the rows of {@code source}. */
    void rebuildInPlace(SimulatedNode node, SimulatedNode source) {
        byte[] key = WrongRows.listRowKeys(node, 0).get(0);
        var damagedState = node.findShardState(0);
        node.getDisk().corruptRange(KeyRange.createClosed(key, key));
        node.getStateStore().read(List.of(key), 0, values -> {});
        simulation.waitUntil(
                "the replica is rebuilt",
                () -> node.findShardState(0) != null && node.findShardState(0) != damagedState);
        assertThat(readRows(node, 0)).isEqualTo(readRows(source, 0));
    }

    /** Returns the stored values in hex, which tell the rows apart. */
    static List<String> readRows(SimulatedNode node, int shard) {
        return WrongRows.listRowKeys(node, shard).stream()
                .map(key -> HexFormat.of().formatHex(node.getStateStore().get(key)))
                .sorted()
                .toList();
    }

    ClusterClient getClient() {
        return simulation.getOperator().getClient().client();
    }

    /** Returns no rows if the snapshot fails. */
    List<Row> collectRows(Consumer<SnapshotSink> stream) {
        return simulation.awaitResult(done -> stream.accept(new SnapshotSink() {
            private final List<Row> rows = new ArrayList<>();

            @Override
            public void onOpen(Header header) {}

            @Override
            public void onRows(List<Row> page, Runnable resume) {
                rows.addAll(page);
                resume.run();
            }

            @Override
            public void onComplete() {
                done.accept(rows);
            }

            @Override
            public void onFailure(Outcome outcome) {
                done.accept(List.of());
            }
        }));
    }

    List<SimulatedNode> getReplicas() {
        return cluster.getTopology().getShards(0).getReplicasList().stream()
                .map(cluster::getNode)
                .toList();
    }

    void beginMove() {
        simulation.requireOutcome(Commands.createReshard("job", "0%..100%", 1), OUTCOME_STATUS_OK);
        simulation.requireOutcome(Commands.createStartByHold("start", "default"), OUTCOME_STATUS_OK);
    }

    void waitForCommit() {
        simulation.waitWhile(() -> Optional.of(simulation.readJob("job"))
                .filter(job -> job.getState() != JobState.JOB_STATE_COMMITTED)
                .map(String::valueOf));
        simulation.requireOutcome(Commands.createStop("stop"), OUTCOME_STATUS_OK);
    }

    void waitUntilRecipientsCommitted() {
        simulation.startCluster();
        simulation.waitUntil(
                "every recipient applied the commit",
                () -> getServers().stream()
                        .allMatch(node -> node.findShardState(1).getCommitCount() > 0));
    }

    void waitUntilUndecided() {
        simulation.waitWhile(() -> Optional.of(simulation.readStatus().getScrub())
                .filter(scrub -> scrub.getConflictingShardCount() == 0)
                .map(String::valueOf));
    }
}
