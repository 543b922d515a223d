package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.protocol.wire.CopyReport;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.raft.RaftOptions;
import io.shardfence.shard.state.Copy;
import io.shardfence.shard.state.ShardRules;
import io.shardfence.shard.state.ShardState;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One replica of a donor lacks a row after the scan has passed it, so the same writes have other effects there. */
class WrongChangeTest extends WrongRowScenario {
    private static final int WRONG_ROW_INDEX = 17;

    /** While it is installed, the coordinators freeze nothing. */
    private final FakeNetwork.MessageFilter freezeFilter =
            createFilter(message -> message.getShardReport().getCopiesList().stream()
                    .anyMatch(line -> line.getState() == CopyState.COPY_STATE_CAUGHT_UP));

    private final FakeNetwork.MessageFilter batchFilter = createFilter(Envelope::hasCopyRequest);

    @Test
    void leaderThatCountedFewerChangesDoesNotResumeAtItsPredecessorsCursor() {
        beginCatchUp();
        SimulatedNode wrong = dropRowOnFollower();
        writeAllKeys(OperationType.DELETE);
        waitUntilChangesAreSent();
        cluster.getNetwork().addFilter(batchFilter);
        writeAllKeys(OperationType.SET);
        List<String> expected = readRows(getLeader(), 0);

        transferLeadership(wrong);
        cluster.getNetwork().removeFilter(batchFilter);

        assertCommittedRows(expected);
    }

    @Test
    void leaderWithAWrongChangeIssuesNoReceipt() {
        beginCatchUp();
        List<String> expected = makeWrongReplicaSendChanges();

        assertCommittedRows(expected);

        assertThat(simulation.readStatus().getScrub().getCopyMismatchCount()).isPositive();
        assertThat(simulation.readStatus().getScrub().getOutvotedReplicaCount()).isEqualTo(1);
    }

    @Test
    void withoutTheHashAMoveCommitsAWrongChange() {
        beginCatchUp(new ShardRules() {
            @Override
            public boolean confirmsChanges() {
                return false;
            }
        });
        List<String> expected = makeWrongReplicaSendChanges();

        cluster.getNetwork().removeFilter(freezeFilter);
        waitForCommit();
        waitUntilRecipientsCommitted();

        assertThat(readRows(getLeader(), 1)).isNotEqualTo(expected);
    }

    @Test
    void rightLeaderDoesNotCommitTheChangesOfAWrongPredecessor() {
        beginCatchUp();
        makeWrongReplicaSendChanges();
        cluster.getNetwork().addFilter(batchFilter);
        transferLeadership(getFollowers().get(0));
        // The successor then has as many changes as the cursor counts, and a hash of a later entry.
        simulation.runOperations(OperationType.SET_IF_PRESENT, List.of(0, 1));
        List<String> expected = readRows(getLeader(), 0);
        cluster.getNetwork().removeFilter(batchFilter);

        assertCommittedRows(expected);
    }

    @Test
    void oneWrongFollowerDoesNotRestartTheCopy() {
        long copyId = beginCatchUp();
        dropRowOnFollower();
        writeAllKeys(OperationType.SET_IF_PRESENT);

        assertCommittedCopy(copyId);
    }

    @Test
    void newLeaderResumesAtAHashFromBeforeAStop() {
        long copyId = beginCatchUp();
        writeAllKeys(OperationType.SET_IF_PRESENT);
        waitUntilChangesAreSent();
        simulation.requireOutcome(Commands.createStop("pause", "pause"), OUTCOME_STATUS_OK);
        simulation.waitUntil("the move ended", () -> !getCopy(0).sendsChanges());
        writeAllKeys(OperationType.SET_IF_PRESENT);
        transferLeadership(getFollowers().get(0));
        simulation.requireOutcome(Commands.createStartByHold("resume", "pause"), OUTCOME_STATUS_OK);

        assertCommittedCopy(copyId);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void overwrittenHashRestartsTheCopyOnlyUnderANewLeader(boolean changesLeader) {
        long copyId = beginCatchUp(new ShardRules() {
            @Override
            public int getChangeHashSlotCount() {
                return 1;
            }
        });
        writeAllKeys(OperationType.SET_IF_PRESENT);
        waitUntilChangesAreSent();
        cluster.getNetwork().addFilter(batchFilter);
        writeAllKeys(OperationType.SET_IF_PRESENT);
        writeAllKeys(OperationType.SET_IF_PRESENT);
        simulation.getScheduler().runFor(2_000);
        if (changesLeader) {
            transferLeadership(getFollowers().get(0));
        }
        cluster.getNetwork().removeFilter(batchFilter);

        if (changesLeader) {
            ShardState donor = getLeader().findShardState(0);
            simulation.waitUntil("the copy ended", () -> donor.getCopies().findById(copyId) == null);
            assertCommittedRows(readRows(getLeader(), 0));
        } else {
            assertCommittedCopy(copyId);
        }
        assertThat(simulation.readStatus().getScrub().getCopyMismatchCount()).isZero();
    }

    @Test
    void commitWaitsForTheConfirmationButPrepareDoesNot() {
        long copyId = beginCatchUp();
        writeAllKeys(OperationType.SET_IF_PRESENT);
        FakeNetwork.MessageFilter replyFilter = createFilter(Envelope::hasExportReply);
        cluster.getNetwork().addFilter(replyFilter);
        cluster.getNetwork().removeFilter(freezeFilter);

        simulation.waitUntil("the copy is prepared", () -> getCopy(1).getState() == CopyState.COPY_STATE_PREPARED);
        simulation.getScheduler().runFor(1_000);
        assertThat(getLeader().findShardState(0).getCommitCount()).isZero();

        cluster.getNetwork().removeFilter(replyFilter);
        assertCommittedCopy(copyId);
    }

    @Test
    void moveWaitsForAConfirmationOnlyAfterAWriteThatDependsOnARow() {
        beginCatchUp();
        writeAllKeys(OperationType.SET);
        cluster.getNetwork().addFilter(createFilter(Envelope::hasExportReply));

        assertCommittedRows(readRows(getLeader(), 0));
    }

    @Test
    void silentFollowerDoesNotDelayTheReceipt() {
        long copyId = beginCatchUp();
        writeAllKeys(OperationType.SET_IF_PRESENT);
        int silentNode = getFollowers().get(0).getId();
        cluster.getNetwork()
                .addFilter((sender, receiver, lane, message) -> sender != silentNode || !message.hasExportReply());

        assertCommittedCopy(copyId);
    }

    /** Returns the id of the copy, whose scan is then complete. */
    private long beginCatchUp() {
        return beginCatchUp(RuleSet.PRODUCTION);
    }

    private long beginCatchUp(ShardRules shardRules) {
        return beginCatchUp(new RuleSet() {
            @Override
            public ShardRules createShardRules(ClusterShape shape) {
                return shardRules;
            }
        });
    }

    private long beginCatchUp(RuleSet rules) {
        int pageBytes = ShardRules.DEFAULT.getMaxPageBytes();
        startCluster(1, new ClusterShape(3, 3, 2, 3, 8, 1, 4, true, pageBytes, 4_096, RaftOptions.DEFAULT), rules);
        cluster.getNetwork().addFilter(freezeFilter);
        beginMove();
        simulation.waitUntil(
                "the scan arrived",
                () -> cluster.findShardLeader(1).orElseThrow().findShardState(1).getCopies().getAll().stream()
                        .anyMatch(copy -> copy.getCursor().getScanComplete()));
        return getCopy(0).getId();
    }

    /** Returns the right rows. A SET_IF_ABSENT that users saw fail has replaced one of them on the recipient. */
    private List<String> makeWrongReplicaSendChanges() {
        SimulatedNode wrong = dropRowOnFollower();
        writeAllKeys(OperationType.SET_IF_ABSENT);
        List<String> expected = readRows(getLeader(), 0);
        transferLeadership(wrong);
        waitUntilChangesAreSent();
        assertThat(getCopy(1).getCursor().getChangeCount()).isEqualTo(1);
        return expected;
    }

    private SimulatedNode dropRowOnFollower() {
        SimulatedNode follower = getFollowers().get(0);
        injectFault(follower, Fault.MISSING, WRONG_ROW_INDEX);
        follower.markDivergentShard(0);
        return follower;
    }

    private void writeAllKeys(OperationType type) {
        assertThat(simulation.runOperations(type, simulation.getAllKeys())).noneMatch(DataResult::isFailure);
    }

    private void waitUntilChangesAreSent() {
        simulation.waitUntil(
                "the recipient has all changes",
                () -> getCopy(1).getCursor().getChangeCount() == getCopy(0).getChangeCount());
    }

    private void transferLeadership(SimulatedNode successor) {
        assertThat(getLeader().getRaftHost().transferLeadership(0, successor.getId()))
                .isTrue();
        simulation.waitUntil(
                "the successor leads", () -> cluster.findShardLeader(0).equals(Optional.of(successor)));
    }

    private void assertCommittedCopy(long copyId) {
        cluster.getNetwork().addFilter((sender, receiver, lane, message) -> {
            assertThat(message.getShardReport().getCopiesList())
                    .extracting(CopyReport::getCopyId)
                    .isSubsetOf(copyId);
            return true;
        });
        assertCommittedRows(readRows(getLeader(), 0));
    }

    private void assertCommittedRows(List<String> expected) {
        cluster.getNetwork().removeFilter(freezeFilter);
        waitForCommit();
        waitUntilRecipientsCommitted();
        assertThat(getServers())
                .allSatisfy(node -> assertThat(readRows(node, 1)).isEqualTo(expected));
        simulation.checkHistory();
    }

    private Copy getCopy(int shard) {
        return cluster.findShardLeader(shard)
                .orElseThrow()
                .findShardState(shard)
                .getCopies()
                .getAll()
                .iterator()
                .next();
    }

    private static FakeNetwork.MessageFilter createFilter(Predicate<Envelope> isDropped) {
        return (sender, receiver, lane, message) -> !isDropped.test(message);
    }
}
