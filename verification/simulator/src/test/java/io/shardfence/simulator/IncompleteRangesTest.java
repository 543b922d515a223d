package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.client.DataResult.Status;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.protocol.PositionSet;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.Steps;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.BackupQuery;
import io.shardfence.protocol.wire.CheckReply;
import io.shardfence.protocol.wire.ClusterHealthQuery;
import io.shardfence.protocol.wire.CutAction;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.SalvageRows;
import io.shardfence.protocol.wire.Severity;
import io.shardfence.protocol.wire.Step;
import io.shardfence.protocol.wire.Transaction;
import io.shardfence.routing.ClusterClient;
import io.shardfence.routing.QueryResult;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Shard 0 moves the upper half of the positions to shard 1. Then all servers start on disks from before that, and no `recover` is run. */
class IncompleteRangesTest {
    private static final long TIMEOUT_MS = 30_000;
    private static final String LOST_RANGE = "8000000000000000..100%";
    private static final PositionSet LOST_POSITIONS = PositionSet.createRange(Long.MIN_VALUE, -1);
    private static final ByteString VALUE = ByteString.copyFromUtf8("1");

    private final LostNodesScript script = new LostNodesScript(1, ClusterShape.createStopped(3, 2, 8, 1, 4));
    private final List<SimulatedNode> servers = script.listServers();
    private final ByteString lostKey = findKey(true);
    private ClusterClient client;

    @BeforeEach
    void loseMove() {
        script.simulation.getScheduler().runFor(3_000);
        List<FakeDisk> oldDisks = script.copyServerDisks();
        reshard("first", "50%..100%", 1);
        script.startServersOnDisks(oldDisks);
        client = script.cluster.startClient().client();
    }

    @Test
    void everyChunkHasOneOwnerAndHealthNamesTheShard() {
        assertThat(script.countOwnedChunks()).isEqualTo(8);
        assertThat(getIncompletePositions(1)).isEqualTo(LOST_POSITIONS);
        assertThat(checkHealth().getOk()).isFalse();
        assertThat(checkHealth().getProblemsList()).singleElement().satisfies(problem -> {
            assertThat(problem.getGroup()).isEqualTo("shard 1");
            assertThat(problem.getRefusesRows()).isTrue();
            // Release 0.7.0 cannot parse a reply with any other severity.
            assertThat(problem.getSeverity()).isIn(Severity.SEVERITY_NO_SPARE, Severity.SEVERITY_DEGRADED);
        });
        assertThat(script.simulation.readStatus().getWarningsList())
                .anyMatch(warning -> warning.endsWith("repair accept-loss --range " + LOST_RANGE));
    }

    @Test
    void noAnswerDependsOnAnAbsentRow() {
        for (OperationKind kind : List.of(
                OperationKind.OPERATION_KIND_GET,
                OperationKind.OPERATION_KIND_EXISTS,
                OperationKind.OPERATION_KIND_DELETE)) {
            assertRefused(execute(kind, lostKey, ByteString.EMPTY));
        }
        assertRefused(execute(OperationKind.OPERATION_KIND_SET_IF_ABSENT, lostKey, VALUE));
        assertRefused(execute(OperationKind.OPERATION_KIND_SET_IF_PRESENT, lostKey, VALUE));
        assertRefused(executeStep(
                OperationKind.OPERATION_KIND_READ_TRANSACTION,
                Steps.createStep(OperationKind.OPERATION_KIND_GET, lostKey)));
        assertRefused(executeStep(OperationKind.OPERATION_KIND_TRANSACTION, Steps.createIncrement(lostKey, 1)));
        assertRefused(executeStep(
                OperationKind.OPERATION_KIND_TRANSACTION,
                Steps.createStep(OperationKind.OPERATION_KIND_DELETE, lostKey)));

        assertThat(execute(OperationKind.OPERATION_KIND_SET, lostKey, VALUE).status())
                .isEqualTo(Status.OK);
        assertThat(readKey(lostKey).value()).isEqualTo(VALUE);
        // The import would undo it.
        assertRefused(execute(OperationKind.OPERATION_KIND_DELETE, lostKey, ByteString.EMPTY));
        assertThat(execute(OperationKind.OPERATION_KIND_DELETE, findKey(false), ByteString.EMPTY)
                        .status())
                .isEqualTo(Status.OK);
        assertThat(readKey(findKey(false)).status()).isEqualTo(Status.NO_MATCH);
    }

    @Test
    void scansAndBackupsFailAndSalvageNamesTheRange() {
        RowCursor rangeStart =
                RowCursor.newBuilder().setPosition(Long.MIN_VALUE).build();
        int leader = script.cluster.findShardLeader(1).orElseThrow().getId();
        BackupQuery prepare = BackupQuery.newBuilder()
                .setBackupId("backup")
                .setAction(CutAction.CUT_ACTION_PREPARE)
                .build();

        assertThat(scanKeys(RowCursor.getDefaultInstance()).isOk()).isTrue();
        assertThat(scanKeys(rangeStart).reason()).contains("has lost rows");
        QueryResult cut = script.simulation.awaitResult(
                callback -> client.sendBackupQuery(leader, 1, prepare, TIMEOUT_MS, callback));
        assertThat(cut.reason()).contains("has lost rows");
        QueryResult page = script.simulation.awaitResult(callback -> client.salvageRows(
                1, leader, SalvageRows.newBuilder().setFrom(rangeStart).build(), TIMEOUT_MS, callback));
        assertThat(page.reply().getSalvage().getIncompletePositionsList()).isEqualTo(LOST_POSITIONS.bounds());
    }

    @Test
    void importAndAcceptanceEndTheRefusals() {
        client.markAsImporter();
        assertThat(execute(OperationKind.OPERATION_KIND_SET_IF_ABSENT, lostKey, VALUE)
                        .status())
                .isEqualTo(Status.OK);
        assertThat(execute(OperationKind.OPERATION_KIND_SET_IF_ABSENT, lostKey, VALUE)
                        .status())
                .isEqualTo(Status.NO_MATCH);

        assertThat(script.acceptLoss("part", List.of("50%..75%")).getStatus())
                .isEqualTo(OutcomeStatus.OUTCOME_STATUS_OK);
        assertThat(Positions.formatRanges(getIncompletePositions(1).bounds()))
                .containsExactly("c000000000000000..100%");
        assertThat(script.acceptLoss("all", List.of(LOST_RANGE)).getStatus())
                .isEqualTo(OutcomeStatus.OUTCOME_STATUS_OK);

        assertThat(script.countKeysNotFound())
                .isEqualTo(script.listMissingPositions().size())
                .isPositive();
        assertThat(checkHealth().getOk()).isTrue();
    }

    @Test
    void stateMovesWithTheChunksAndDoesNotExpire() {
        reshard("second", "75%..100%", 0);

        assertThat(Positions.formatRanges(getIncompletePositions(0).bounds()))
                .containsExactly("c000000000000000..100%");
        assertThat(getIncompletePositions(0).addAll(getIncompletePositions(1))).isEqualTo(LOST_POSITIONS);
        assertThat(getIncompletePositions(0)
                        .retainAll(getIncompletePositions(1))
                        .isEmpty())
                .isTrue();
        script.restartNodes(servers);
        assertThat(script.countKeysNotFound()).isZero();
    }

    @Test
    void acceptanceDoesNotCoverALaterLoss() {
        script.acceptLoss("accept", List.of("0%..100%"));
        script.simulation.getScheduler().runFor(3_000);
        List<FakeDisk> oldDisks = script.copyServerDisks();
        reshard("second", "0%..25%", 1);
        script.startServersOnDisks(oldDisks);

        assertThat(script.acceptLoss("accept", List.of("0%..100%")).getStatus())
                .isEqualTo(OutcomeStatus.OUTCOME_STATUS_RETRYABLE);
        assertThat(Positions.formatRanges(getIncompletePositions(1).bounds()))
                .containsExactly("0000000000000000..4000000000000000");
    }

    @Test
    void acceptanceDoesNotApplyAgainToDisksFromBeforeIt() {
        List<FakeDisk> oldDisks = script.copyServerDisks();
        assertThat(script.acceptLoss("accept", List.of(LOST_RANGE)).getStatus())
                .isEqualTo(OutcomeStatus.OUTCOME_STATUS_OK);
        script.simulation.getScheduler().runFor(3_000);
        script.startServersOnDisks(oldDisks);
        script.restartNodes(script.cluster.getMembers().stream()
                .filter(SimulatedNode::isCoordinator)
                .toList());
        script.simulation.getScheduler().runFor(10_000);

        assertThat(script.countKeysNotFound()).isZero();
        assertThat(getIncompletePositions(1)).isEqualTo(LOST_POSITIONS);
        assertThat(script.acceptLoss("again", List.of(LOST_RANGE)).getStatus())
                .isEqualTo(OutcomeStatus.OUTCOME_STATUS_OK);
    }

    /** {@code RowImporter} compares the rows of such writes, and {@code LostRangeCommandsTest} runs the command. */
    @Test
    void importerLearnsWhichSkippedRowsLieInTheLostRange() {
        client.markAsImporter();
        execute(OperationKind.OPERATION_KIND_SET_IF_ABSENT, lostKey, ByteString.copyFromUtf8("older"));
        execute(OperationKind.OPERATION_KIND_SET, findKey(false), VALUE);

        assertThat(execute(OperationKind.OPERATION_KIND_SET_IF_ABSENT, lostKey, VALUE))
                .isEqualTo(ClusterClient.NO_MATCH_IN_INCOMPLETE_RANGE);
        assertThat(execute(OperationKind.OPERATION_KIND_SET_IF_ABSENT, findKey(false), VALUE))
                .isEqualTo(new DataResult(Status.NO_MATCH, ByteString.EMPTY, ""));
    }

    private void reshard(String id, String range, int shard) {
        script.runRequest(AdminRequest.newBuilder().setCommand(Commands.createReshard(id, range, shard)));
        script.runRequest(AdminRequest.newBuilder().setCommand(Commands.createStart("start-" + id)));
        script.simulation.getScheduler().runFor(10_000);
        script.runRequest(AdminRequest.newBuilder().setCommand(Commands.createStop("stop-" + id)));
        script.simulation.getScheduler().runFor(3_000);
    }

    private PositionSet getIncompletePositions(int shard) {
        return new PositionSet(script.cluster
                .findShardLeader(shard)
                .orElseThrow()
                .findShardState(shard)
                .getIncompletePositions(Long.MAX_VALUE));
    }

    private CheckReply checkHealth() {
        return script.runRequest(AdminRequest.newBuilder().setClusterHealth(ClusterHealthQuery.getDefaultInstance()))
                .getClusterHealth();
    }

    private QueryResult scanKeys(RowCursor from) {
        return script.simulation.awaitResult(callback -> client.scanKeys(from, 100, TIMEOUT_MS, callback));
    }

    private DataResult readKey(ByteString key) {
        return execute(OperationKind.OPERATION_KIND_GET, key, ByteString.EMPTY);
    }

    private DataResult executeStep(OperationKind kind, Step step) {
        return execute(
                kind,
                step.getKey(),
                Transaction.newBuilder().addSteps(step).build().toByteString());
    }

    private DataResult execute(OperationKind kind, ByteString key, ByteString value) {
        return script.simulation.awaitResult(callback -> client.execute(kind, key, value, TIMEOUT_MS, callback));
    }

    private static void assertRefused(DataResult result) {
        assertThat(result).matches(LostNodesScript::isRefusedAsIncomplete);
    }

    private static ByteString findKey(boolean isLost) {
        return IntStream.range(0, LostNodesScript.KEY_COUNT)
                .mapToObj(LostNodesScript::createKey)
                .filter(key -> LOST_POSITIONS.contains(Positions.hashKey(key)) == isLost)
                .findFirst()
                .orElseThrow();
    }
}
