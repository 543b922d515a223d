package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.MovePhase;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.ShardReport;
import io.shardfence.raft.RaftOptions;
import io.shardfence.shard.state.ShardRules;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two shards have one replica each, and shard 0 moves half of its chunks to shard 1. */
class SoleReplicaTest {
    private static final int CHUNK_COUNT = 8;
    private static final int DONOR = 0;
    private static final int RECIPIENT = 1;
    private static final Set<CopyState> RECEIPT_STATES =
            EnumSet.of(CopyState.COPY_STATE_FROZEN, CopyState.COPY_STATE_PREPARED);

    private final LostNodesScript script = new LostNodesScript(
            1,
            new ClusterShape(
                    /* coordinatorCount= */ 3,
                    /* serverCount= */ 2,
                    /* shardCount= */ 2,
                    /* replicaCount= */ 1,
                    CHUNK_COUNT,
                    /* initialShardCount= */ 1,
                    /* maxConcurrentMoves= */ 4,
                    /* stopped= */ true,
                    ShardRules.DEFAULT.getMaxPageBytes(),
                    ShardRules.DEFAULT.getMaxSessionCount(),
                    RaftOptions.DEFAULT));

    @BeforeEach
    void waitUntilRowsAreDurable() {
        script.simulation.getScheduler().runFor(3_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {DONOR, RECIPIENT})
    void shardOnADiskFromBeforeTheMovesFollowsTheMap(int shard) {
        SimulatedNode server = findServer(shard);
        FakeDisk oldDisk = server.getDisk().copy();
        moveChunks();

        startOnDisk(server, oldDisk);
        script.simulation.getScheduler().runFor(20_000);

        assertThat(script.countOwnedChunks()).isEqualTo(CHUNK_COUNT);
        assertThat(listLossWarnings()).hasSize(shard == RECIPIENT ? 1 : 0);
        assertThat(script.listMissingPositions().isEmpty()).isEqualTo(shard == DONOR);
        assertThat(server.getDisk().getSavedRows()).hasSize(shard == DONOR ? CHUNK_COUNT / 2 : 0);
        script.writeAllKeys();
        assertThat(script.countLostWrites()).isZero();
    }

    @Test
    void writeThroughAnOldRouteReachesTheOwner() {
        SimulatedNode server = findServer(DONOR);
        FakeDisk oldDisk = server.getDisk().copy();
        moveChunks();
        List<ByteString> oldValues = readValues(RECIPIENT);
        FakeNetwork.MessageFilter dropDirectives = (sender, receiver, lane, message) -> !message.hasDirective();
        script.cluster.getNetwork().addFilter(dropDirectives);
        startOnDisk(server, oldDisk);
        script.simulation
                .getScheduler()
                .schedule(5_000, () -> script.cluster.getNetwork().removeFilter(dropDirectives));

        script.writeAllKeysWithCachedRoutes();

        script.simulation.getScheduler().runFor(10_000);
        // A new client also begins with the routes of the initial chunks, so its reads alone would not show the error.
        assertThat(readValues(RECIPIENT)).hasSameSizeAs(oldValues).doesNotContainAnyElementsOf(oldValues);
        assertThat(script.countLostWrites()).isZero();
    }

    /** The shard has a receipt. Either the coordinators have committed the move, or they lack the other shard's receipt. */
    @ParameterizedTest
    @CsvSource({"0,true", "1,true", "0,false", "1,false"})
    void restartDuringACutoverSavesAndLosesNoRows(int shard, boolean isCommitted) {
        SimulatedNode server = findServer(shard);
        FakeNetwork.MessageFilter filter = interruptCutover(shard, isCommitted);

        script.restartNodes(List.of(server));
        script.cluster.getNetwork().removeFilter(filter);
        finishMoves();

        assertThat(server.getDisk().getSavedRows()).isEmpty();
        assertThat(listLossWarnings()).isEmpty();
        assertThat(script.countLostWrites()).isZero();
    }

    /** The move closes, although the disk has no receipt for it. */
    @ParameterizedTest
    @CsvSource({"0,true", "1,true", "0,false", "1,false"})
    void cutoverEndsAfterAStartOnADiskWithoutItsReceipt(int shard, boolean isCommitted) {
        SimulatedNode server = findServer(shard);
        FakeDisk oldDisk = server.getDisk().copy();
        FakeNetwork.MessageFilter filter = interruptCutover(shard, isCommitted);

        startOnDisk(server, oldDisk);
        script.cluster.getNetwork().removeFilter(filter);
        finishMoves();

        boolean losesRows = shard == RECIPIENT && isCommitted;
        assertThat(listLossWarnings()).hasSize(losesRows ? 1 : 0);
        assertThat(script.countLostWrites() > 0).isEqualTo(losesRows);
    }

    /** Starts the moves, and returns the filter that keeps {@code shard} at its first receipt. */
    private FakeNetwork.MessageFilter interruptCutover(int shard, boolean isCommitted) {
        AtomicBoolean hasDropped = new AtomicBoolean();
        FakeNetwork.MessageFilter filter = (sender, receiver, lane, message) -> {
            boolean isDropped = isCommitted
                    ? listsCommit(message.getDirective(), shard)
                    : hasReceipt(message.getShardReport(), 1 - shard);
            hasDropped.compareAndSet(false, isDropped);
            return !isDropped;
        };
        script.cluster.getNetwork().addFilter(filter);
        script.runRequest(AdminRequest.newBuilder().setCommand(Commands.createStart("start")));
        script.simulation.waitUntil("a message of the cutover is dropped", hasDropped::get);
        script.simulation.getScheduler().runFor(100);
        assertThat(findServer(shard).findShardState(shard).getCopies().getAll())
                .anyMatch(copy -> RECEIPT_STATES.contains(copy.getState()));
        return filter;
    }

    private static boolean listsCommit(Directive directive, int shard) {
        return directive.getShard() == shard
                && directive.getCopiesList().stream()
                        .anyMatch(listed -> listed.getPhase() == MovePhase.MOVE_PHASE_COMMITTED);
    }

    private static boolean hasReceipt(ShardReport report, int shard) {
        return report.getShard() == shard
                && report.getCopiesList().stream().anyMatch(line -> RECEIPT_STATES.contains(line.getState()));
    }

    private void moveChunks() {
        script.runRequest(AdminRequest.newBuilder().setCommand(Commands.createStart("start")));
        finishMoves();
    }

    private void finishMoves() {
        script.simulation.getScheduler().runFor(20_000);
        AdminReply reply = script.runRequest(AdminRequest.newBuilder().setCommand(Commands.createStop("stop")));
        assertThat(reply.getCommand().getOutcome().getStatus()).isEqualTo(OutcomeStatus.OUTCOME_STATUS_OK);
        assertThat(findServer(RECIPIENT)
                        .findShardState(RECIPIENT)
                        .getOwnership()
                        .getOwnedRanges())
                .isNotEmpty();
        assertThat(script.countOwnedChunks()).isEqualTo(CHUNK_COUNT);
    }

    private void startOnDisk(SimulatedNode server, FakeDisk disk) {
        NodeFaults.powerOff(List.of(server));
        server.replaceDisk(disk);
        script.restartNodes(List.of(server));
    }

    private List<ByteString> readValues(int shard) {
        List<ByteString> values = new ArrayList<>();
        findServer(shard).findShardState(shard).scanRowsBlocking(0, CHUNK_COUNT, row -> values.add(row.getValue()));
        return values;
    }

    private SimulatedNode findServer(int shard) {
        return script.cluster.findShardLeader(shard).orElseThrow();
    }

    private List<String> listLossWarnings() {
        return script.simulation.readStatus().getWarningsList().stream()
                .filter(warning -> warning.contains("has lost rows"))
                .toList();
    }
}
