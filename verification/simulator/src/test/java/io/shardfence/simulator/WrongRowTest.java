package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.shardfence.checker.OperationType;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.protocol.RowChecksums;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.Result;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ScrubStatus;
import io.shardfence.protocol.wire.TakeCut;
import io.shardfence.raft.RaftOptions;
import io.shardfence.routing.ClusterCut;
import io.shardfence.routing.QueryResult;
import io.shardfence.shard.state.ShardRules;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.cluster.Violation;
import io.shardfence.simulator.fault.WrongRows;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A row is flipped, outdated or missing on one replica of shard 0, while it is read, moved, rebuilt or backed up. */
class WrongRowTest extends WrongRowScenario {
    private static final int TABLE_PAGE_BYTES = 256;
    private static final int LOG_PAGE_BYTES = ShardRules.DEFAULT.getMaxPageBytes();

    static Stream<Arguments> listMoves() {
        return Stream.of(Fault.values())
                .flatMap(fault -> Stream.of(TABLE_PAGE_BYTES, LOG_PAGE_BYTES)
                        .flatMap(pageBytes ->
                                IntStream.range(0, 3).mapToObj(replica -> Arguments.of(fault, pageBytes, replica))));
    }

    @ParameterizedTest
    @MethodSource("listMoves")
    void moveLeavesTheRightRowOnEveryRecipient(Fault fault, int pageBytes, int replica) {
        startCluster(replica + 1, pageBytes, RuleSet.PRODUCTION);
        List<String> expected = readRows(getLeader(), 0);
        injectFault(getServers().get(replica), fault, 17);

        moveAllChunks();

        assertRecipientsHold(expected);
    }

    @Test
    void withoutTheConfirmationAMoveLosesARowThatItsExporterLacks() {
        startCluster(1, LOG_PAGE_BYTES, new RuleSet() {
            @Override
            public ShardRules createShardRules(ClusterShape shape) {
                return new ShardRules() {
                    @Override
                    public boolean confirmsScans() {
                        return false;
                    }
                };
            }
        });
        injectFault(getLeader(), Fault.MISSING, 17);

        assertThatThrownBy(() -> {
                    moveAllChunks();
                    simulation.checkHistory();
                })
                .isInstanceOf(Violation.class);
    }

    @Test
    void mismatchIsReportedAndItsReplicaIsRebuiltBeforeTheMoveCommits() {
        startCluster(1, LOG_PAGE_BYTES, RuleSet.PRODUCTION);
        injectFault(getLeader(), Fault.MISSING, 17);

        moveAllChunks();

        ScrubStatus scrub = simulation.readStatus().getScrub();
        assertThat(scrub.getCopyMismatchCount()).isEqualTo(1);
        assertThat(scrub.getOutvotedReplicaCount()).isEqualTo(1);
    }

    @Test
    void undecidedRangeIsNeitherReadNorMovedNorBackedUpUntilTheRowIsWritten() {
        startCluster(1, LOG_PAGE_BYTES, RuleSet.PRODUCTION);
        for (int index = 0; index < 2; index++) {
            SimulatedNode node = getServers().get(index);
            WrongRows.replaceValue(node, WrongRows.listRowKeys(node, 0).get(17), (byte) index);
        }
        beginMove();
        waitUntilUndecided();
        simulation.waitWhile(() -> Optional.of(simulation.readJob("job").getWaitingFor())
                .filter(reason -> !reason.contains("replicas differ")));

        for (OperationType type : List.of(OperationType.GET, OperationType.SET_IF_ABSENT)) {
            assertThat(simulation.runOperations(type, simulation.getAllKeys()))
                    .allSatisfy(result -> assertThat(result.reason()).contains("nothing shows which is right"));
        }
        QueryResult scan =
                simulation.awaitResult(done -> getClient().scanKeys(RowCursor.getDefaultInstance(), 10, 30_000, done));
        assertThat(scan.reason()).contains("nothing shows which is right");
        ClusterCut cut = simulation.awaitResult(done -> getClient()
                .takeCut(
                        TakeCut.newBuilder().setBackupId("backup").setAttempt(1).build(), List.of(), 2, 30_000, done));
        assertThat(cut.outcome().getReason()).contains("nothing shows which is right");
        assertThat(getServers())
                .allSatisfy(node -> assertThat(readRows(node, 0)).hasSize(KEY_COUNT));

        assertThat(simulation.runOperations(OperationType.SET, simulation.getAllKeys()))
                .noneMatch(DataResult::isFailure);
        waitForCommit();
        simulation.checkHistory();
    }

    @Test
    void replicaThatWasRebuiltFromTheExporterDoesNotConfirmIt() {
        startCluster(1, LOG_PAGE_BYTES, RuleSet.PRODUCTION);
        SimulatedNode leader = getLeader();
        // Without the pass that follows a rebuild, only the copy can find the difference.
        cluster.getNetwork()
                .addFilter(
                        (sender, receiver, lane, message) -> !message.getScrub().hasRequestsPass());
        injectFault(leader, Fault.MISSING, 17);
        rebuildFrom(getFollowers().get(0), leader);

        beginMove();

        waitUntilUndecided();
        assertThat(readRows(getFollowers().get(1), 0)).hasSize(KEY_COUNT);
    }

    @Test
    void rebuildIsFollowedByAPassThatFindsTheRowWhichItsSourceLacked() {
        startCluster(1, LOG_PAGE_BYTES, RuleSet.PRODUCTION);
        injectFault(getLeader(), Fault.MISSING, 17);

        rebuildFrom(getFollowers().get(0), getLeader());

        waitUntilUndecided();
        assertThat(readRows(getFollowers().get(1), 0)).hasSize(KEY_COUNT);
    }

    @Test
    void rebuildTakesNoFlippedRowFromItsSource() {
        startCluster(1, LOG_PAGE_BYTES, RuleSet.PRODUCTION);
        SimulatedNode source = getLeader();
        SimulatedNode emptied = getFollowers().get(0);
        List<String> expected = readRows(source, 0);
        injectFault(source, Fault.FLIPPED, 17);
        cluster.getNetwork()
                .addFilter(
                        (sender, receiver, lane, message) -> !message.getScrub().hasRequestsPass());
        FakeNetwork.MessageFilter otherOffers = createOfferFilter(source);
        cluster.getNetwork().addFilter(otherOffers);

        emptied.replaceDisk(new FakeDisk(cluster.getScheduler()));
        emptied.start();
        simulation.waitUntil(
                "the source found its row",
                () -> !source.getRaftHost().describeRebuilds().isEmpty());
        cluster.getNetwork().removeFilter(otherOffers);
        simulation.startCluster();

        assertThat(getServers())
                .allSatisfy(node -> assertThat(readRows(node, 0)).isEqualTo(expected));
    }

    @ParameterizedTest
    @EnumSource(Fault.class)
    void rowThatIsWrittenDuringAMoveAndThenGoesWrongOnTheLeaderArrivesRight(Fault fault) {
        startCluster(1, LOG_PAGE_BYTES, RuleSet.PRODUCTION);
        SimulatedNode leader = getLeader();
        FakeNetwork.MessageFilter replies = (sender, receiver, lane, message) ->
                !message.hasCopyReply() || !message.getCopyReply().getCursor().getScanComplete();
        cluster.getNetwork().addFilter(replies);
        beginMove();
        simulation.waitUntil(
                "the scan arrived",
                () -> getServers().stream()
                        .allMatch(node -> WrongRows.listRowKeys(node, 1).size() == KEY_COUNT));
        simulation.getScheduler().runFor(2_000);
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        List<String> expected = readRows(leader, 0);
        assertThat(readRows(leader, 1)).isNotEqualTo(expected);

        injectFault(leader, fault, 17);
        cluster.getNetwork().removeFilter(replies);
        waitForCommit();

        assertRecipientsHold(expected);
    }

    @Test
    void snapshotThatMeetsAFlippedRowFailsAndItsRetryIsRight() {
        startCluster(1, LOG_PAGE_BYTES, RuleSet.PRODUCTION);
        simulation.requireOutcome(Commands.createStop("stop", "backup"), OUTCOME_STATUS_OK);
        injectFault(getLeader(), Fault.FLIPPED, 17);

        assertThat(takeSnapshot()).isEmpty();
        simulation.startCluster();
        assertThat(takeSnapshot()).hasSize(KEY_COUNT).allMatch(RowChecksums::isIntact);
    }

    @Test
    void requestsAndRepliesThatChangeOnTheirWayAreRepeated() {
        startCluster(1, LOG_PAGE_BYTES, RuleSet.PRODUCTION);
        Set<Envelope.BodyCase> damagedKinds = EnumSet.noneOf(Envelope.BodyCase.class);
        ByteString wrongValue = ByteString.copyFromUtf8("wrong");
        cluster.getNetwork().addFilter((sender, receiver, lane, message) -> {
            Envelope.Builder damaged = message.toBuilder();
            if (message.getDataRequest().getOperationsCount() > 0 && damagedKinds.add(message.getBodyCase())) {
                damaged.getDataRequestBuilder().getOperationsBuilder(0).setValue(wrongValue);
            } else if (message.getDataReply().getResultsList().stream().anyMatch(Result::hasChecksum)
                    && damagedKinds.add(message.getBodyCase())) {
                damaged.getDataReplyBuilder().getResultsBuilderList().forEach(result -> result.setValue(wrongValue));
            } else if (message.getShardQueryReply().getRowsCount() > 0 && damagedKinds.add(message.getBodyCase())) {
                damaged.getShardQueryReplyBuilder().getRowsBuilder(0).setKey(wrongValue);
            }
            if (damaged.build().equals(message)) {
                return true;
            }
            cluster.getNetwork().injectMessage(sender, receiver, damaged.build(), 100);
            return false;
        });

        assertThat(simulation.runOperations(OperationType.SET, simulation.getAllKeys()))
                .noneMatch(DataResult::isFailure);
        assertThat(simulation.runOperations(OperationType.GET, simulation.getAllKeys()))
                .noneMatch(DataResult::isFailure);
        QueryResult scan =
                simulation.awaitResult(done -> getClient().scanKeys(RowCursor.getDefaultInstance(), 10, 30_000, done));

        assertThat(damagedKinds).hasSize(3);
        assertThat(scan.reply().getRowsList())
                .extracting(Row::getKey)
                .hasSize(10)
                .doesNotContain(wrongValue);
        assertThat(getServers())
                .allMatch(node -> node.getRaftHost().describeRebuilds().isEmpty());
        simulation.checkHistory();
    }

    private void moveAllChunks() {
        beginMove();
        waitForCommit();
    }

    private void assertRecipientsHold(List<String> expected) {
        waitUntilRecipientsCommitted();
        assertThat(getServers())
                .allSatisfy(node -> assertThat(readRows(node, 1)).isEqualTo(expected));
        simulation.checkHistory();
    }

    private List<Row> takeSnapshot() {
        return collectRows(sink -> getClient().streamSnapshot(0, 30_000, sink));
    }

    private void startCluster(long seed, int pageBytes, RuleSet rules) {
        startCluster(seed, new ClusterShape(3, 3, 2, 3, 8, 1, 4, true, pageBytes, 4_096, RaftOptions.DEFAULT), rules);
    }
}
