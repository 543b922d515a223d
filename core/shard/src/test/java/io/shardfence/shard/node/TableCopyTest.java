package io.shardfence.shard.node;

import static io.shardfence.shard.node.ScriptedServer.PEER;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeTableFiles;
import io.shardfence.protocol.env.IngestionCapacity;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.TableExport;
import io.shardfence.protocol.wire.CopyBatch;
import io.shardfence.protocol.wire.CopyCursor;
import io.shardfence.protocol.wire.CopyReply;
import io.shardfence.protocol.wire.CopyRequest;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.MovePhase;
import io.shardfence.protocol.wire.PrepareMove;
import io.shardfence.protocol.wire.ReplicaState;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.protocol.wire.StagedCopy;
import io.shardfence.protocol.wire.StagingReport;
import io.shardfence.protocol.wire.TableFile;
import io.shardfence.protocol.wire.TableReply;
import io.shardfence.protocol.wire.TableRequest;
import io.shardfence.protocol.wire.TableState;
import io.shardfence.shard.state.Copy;
import io.shardfence.shard.state.ScriptedShard;
import io.shardfence.shard.state.ShardRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a replica of a recipient does with the table file of a copy. It leads, and {@code PEER} and {@code THIRD} follow. */
class TableCopyTest {
    private static final int CHUNK_COUNT = 4;
    private static final long COPY_ID = 1;
    private static final int THIRD = PEER + 1;
    private static final TableFile ABSENT_TABLE =
            TableFile.newBuilder().setId(7).setByteCount(1).build();

    private final ScriptedServer server = new ScriptedServer();
    private final ScriptedReplica replica = new ScriptedReplica();
    private final ShardReplica shard = new ShardReplica(server.context, 1, server.store, replica, () -> {});
    private long sequence;

    @BeforeEach
    void beginCopy() {
        replica.voters = List.of(1, PEER, THIRD);
        server.scheduler.repeat(20, () -> {
            shard.onTick(server.context.getNowMs());
            server.drainMessages(Envelope::hasStagingReport)
                    .forEach(message -> shard.onStagingReport(1, message.getStagingReport()));
            replica.commitProposals(shard);
        });
        applyDirective(true);
    }

    @Test
    void logNamesAFileOnlyOnceEveryPresentMemberHoldsIt() {
        TableFile table = exportTable();
        shard.onCopyRequest(1, createRequest(table));
        replyForTable(PEER, table, TableState.TABLE_STATE_HELD);
        server.scheduler.runFor(60_000);
        assertThat(getCursor().getAwaitsConfirmation()).isFalse();

        replyForTable(THIRD, table, TableState.TABLE_STATE_HELD);

        assertThat(getCursor().getAwaitsConfirmation()).isTrue();
    }

    @Test
    void logNamesNoFileWhileTheStoreOfTheLeaderCannotTakeIt() {
        server.disk.setIngestionCapacity(IngestionCapacity.NONE);
        TableFile table = exportTable();
        shard.onCopyRequest(1, createRequest(table));
        replyForTable(PEER, table, TableState.TABLE_STATE_HELD);
        replyForTable(THIRD, table, TableState.TABLE_STATE_HELD);
        server.scheduler.runFor(60_000);
        assertThat(getCursor().getAwaitsConfirmation()).isFalse();

        server.disk.setIngestionCapacity(IngestionCapacity.UNLIMITED);
        server.scheduler.runFor(500);

        assertThat(getCursor().getAwaitsConfirmation()).isTrue();
        assertThat(shard.getCompleteIndex()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void memberReportsOnlyTheFilesThatItsStoreCanTake() {
        TableRequest first = createTableRequest(1);
        TableRequest second = createTableRequest(-1);
        requestTables(second, first);
        server.scheduler.runFor(100);
        assertThat(requestTables(second, first)).containsExactly(second, first);

        server.disk.setIngestionCapacity(IngestionCapacity.NONE);
        assertThat(requestTables(second, first)).isEmpty();

        server.disk.setIngestionCapacity(IngestionCapacity.ONE_FILE);
        assertThat(requestTables(second, first)).containsExactly(first);

        server.scheduler.runFor(2_000);
        assertThat(requestTables(second)).containsExactly(second);
    }

    @Test
    void entryThatWasLoggedEarlierIsIngestedWhateverTheCapacity() {
        TableRequest request = createTableRequest(0);
        TableFile table = request.getTable();
        requestTables(request);
        server.scheduler.runFor(100);
        server.disk.setIngestionCapacity(IngestionCapacity.NONE);

        logRequest(createRequest(table));
        server.scheduler.runFor(500);

        assertThat(getCursor().getAwaitsConfirmation()).isTrue();
        assertThat(shard.getCompleteIndex()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void donorLearnsThatAReplicaHasNoSpace() {
        TableFile table = exportTable();
        shard.onCopyRequest(1, createRequest(table));

        replyForTable(PEER, table, TableState.TABLE_STATE_NO_SPACE);

        assertThat(server.takeMessage(message -> message.getCopyReply().getDiskFull())
                        .getCopyReply()
                        .getPending())
                .isTrue();
    }

    @Test
    void fileThatTheDonorCannotSupplyIsRefused() {
        shard.onCopyRequest(PEER, createRequest(ABSENT_TABLE));
        server.scheduler.runFor(30_000);

        CopyReply reply = server.takeMessage(message -> message.getCopyReply().hasCursor())
                .getCopyReply();

        assertThat(reply.getAccepted()).isFalse();
        assertThat(reply.getCursor()).isEqualTo(CopyCursor.getDefaultInstance());
    }

    @Test
    void ingestedFileIsDeletedAlthoughNoMemberHasFlushed() {
        ingestTable();

        assertThat(server.store.getTableFiles().listIds()).isEmpty();
    }

    @Test
    void confirmationNeedsTheReportOfEveryPresentMemberAndNoFlush() {
        ingestTable();
        shard.onCopyRequest(PEER, createConfirmation());
        reportCopy(PEER, describeCopy());
        assertThat(getCursor().getScanComplete()).isFalse();

        reportCopy(THIRD, describeCopy());

        assertThat(getCursor().getScanComplete()).isTrue();
    }

    @Test
    void confirmationThatOvertakesTheLastFileIsRefused() {
        CopyRequest.Builder request = createConfirmation().toBuilder();
        request.getBatchBuilder()
                .setFrom(createRequest(ABSENT_TABLE).getBatch().getTo())
                .getToBuilder()
                .setUsesTables(true);

        shard.onCopyRequest(PEER, request.build());

        assertThat(server.takeMessage(message -> message.getCopyReply().hasCursor())
                        .getCopyReply()
                        .getAccepted())
                .isFalse();
    }

    @Test
    void restartVoidsAReport() {
        ingestTable();
        shard.onCopyRequest(PEER, createConfirmation());
        reportCopy(PEER, describeCopy());

        replica.incarnations.put(PEER, 1L);
        reportCopy(THIRD, describeCopy());

        assertThat(getCursor().getScanComplete()).isFalse();
    }

    @Test
    void reportThatIsNotRepeatedExpires() {
        ingestTable();
        shard.onCopyRequest(PEER, createConfirmation());
        reportCopy(PEER, describeCopy());

        server.scheduler.runFor(2_000);
        reportCopy(THIRD, describeCopy());

        assertThat(getCursor().getScanComplete()).isFalse();
    }

    @Test
    void quorumConfirmsOnlyAfterTheGracePeriodOfAnAbsentMember() {
        ingestTable();
        replica.memberStates.put(THIRD, ReplicaState.REPLICA_STATE_UNREACHABLE);
        assertThat(tryToConfirm(PEER)).isFalse();
        server.takeMessage(message -> message.getCopyReply().getAwaitsMember());

        server.scheduler.runFor(ShardRules.DEFAULT.getAbsentMemberGraceMs());

        assertThat(tryToConfirm(PEER)).isTrue();
    }

    @Test
    void minorityNeverConfirms() {
        ingestTable();
        replica.memberStates.put(PEER, ReplicaState.REPLICA_STATE_DISK_HUNG);
        replica.memberStates.put(THIRD, ReplicaState.REPLICA_STATE_UNREACHABLE);

        server.scheduler.runFor(60_000);

        assertThat(tryToConfirm()).isFalse();
    }

    @Test
    void copyWaitsForAMemberThatIsBeingRebuilt() {
        ingestTable();
        replica.memberStates.put(THIRD, ReplicaState.REPLICA_STATE_RECEIVING_SNAPSHOT);

        server.scheduler.runFor(60_000);

        assertThat(tryToConfirm(PEER)).isFalse();
    }

    @Test
    void replicaAppliesAnEntryWithoutItsFileAndRewindsTheCopy() {
        logRequest(createRequest(ABSENT_TABLE));

        server.scheduler.waitUntil(() -> getCursor().getRewindIndex() > 0, 10_000);

        assertThat(getCursor().getAwaitsConfirmation()).isFalse();
        assertThat(shard.getCompleteIndex()).isEqualTo(Long.MAX_VALUE);
        assertThat(replica.rebuildRequested).isFalse();
    }

    @Test
    void rewoundCopyIsConfirmedOnlyOnceTheRewindIsFlushed() {
        logRequest(createRequest(ABSENT_TABLE));
        server.scheduler.waitUntil(() -> getCursor().getRewindIndex() > 0, 10_000);
        ingestTable();
        assertThat(tryToConfirm(PEER, THIRD)).isFalse();

        replica.durableAppliedIndex = getCursor().getRewindIndex();

        server.scheduler.waitUntil(() -> getCursor().getScanComplete(), 10_000);
    }

    @Test
    void gapOfADroppedCopyCostsNoRebuild() {
        replica.leading = false;
        logRequest(createRequest(ABSENT_TABLE));
        assertThat(shard.getCompleteIndex()).isLessThan(replica.getAppliedIndex());

        replica.leading = true;
        applyDirective(false);

        assertThat(shard.getCompleteIndex()).isEqualTo(Long.MAX_VALUE);
        assertThat(replica.rebuildRequested).isFalse();
    }

    @Test
    void replicaWithAGapTakesASnapshotInsteadOfApplyingTheCommit() {
        confirmWithGap();

        assertStopsAtCommit();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void correctionOfOwnershipNeverHidesAGap(boolean isSoleVoter) {
        confirmWithGap();
        logRequest(createPrepare());
        if (isSoleVoter) {
            replica.voters = List.of(1);
        }
        Directive.Builder correction =
                Directive.newBuilder().setTerm(1).setSequence(++sequence).setChunkCount(CHUNK_COUNT);
        correction
                .getOwnershipCorrectionBuilder()
                .setDoubtId(1)
                .addOwnedChunksBuilder()
                .setEnd(CHUNK_COUNT);

        List.of(
                        ShardEntry.newBuilder().setDoubtOwnership(1),
                        ShardEntry.newBuilder().setDirective(correction))
                .forEach(entry -> replica.proposals.add(
                        new ScriptedReplica.Entry(entry.build().toByteString(), null)));
        server.scheduler.runFor(100);

        assertThat(replica.rebuildRequested).isEqualTo(!isSoleVoter);
        assertThat(shard.getState().doubtsOwnership()).isEqualTo(!isSoleVoter);
        assertThat(shard.getState().getIncompletePositions(0)).isEqualTo(isSoleVoter ? List.of(0L, -1L) : List.of());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void gapOfAConfirmedCopyThatIsDroppedCostsNoRebuild(boolean isPrepared) {
        confirmWithGap();
        if (isPrepared) {
            logRequest(createPrepare());
        }

        replica.leading = true;
        applyDirective(false);

        assertThat(shard.getView().state().getCopies().getAll()).isEmpty();
        assertThat(shard.getCompleteIndex()).isEqualTo(Long.MAX_VALUE);
        assertThat(replica.rebuildRequested).isFalse();
    }

    @Test
    void gapOfAPresentMemberFailsAConfirmedCopy() {
        confirmWithGap();

        replica.leading = true;

        server.scheduler.waitUntil(() -> getCopy().getState() == CopyState.COPY_STATE_MISMATCH, 10_000);
        assertThat(shard.getCompleteIndex()).isEqualTo(Long.MAX_VALUE);
        assertThat(replica.rebuildRequested).isFalse();
    }

    @Test
    void prepareNeedsTheCurrentReportsOfAQuorum() {
        ingestTable();
        assertThat(tryToConfirm(PEER, THIRD)).isTrue();
        replica.incarnations.putAll(Map.of(PEER, 1L, THIRD, 1L));
        shard.onCopyRequest(PEER, createPrepare());
        server.scheduler.runFor(1_000);
        assertThat(getCopy().getState()).isEqualTo(CopyState.COPY_STATE_COPYING);

        shard.onStagingReport(
                PEER,
                StagingReport.newBuilder()
                        .setIncarnation(1)
                        .addCopies(describeCopy())
                        .build());
        shard.onCopyRequest(PEER, createPrepare());

        server.scheduler.waitUntil(() -> getCopy().getState() == CopyState.COPY_STATE_PREPARED, 10_000);
    }

    @Test
    void leaderWithAGapInAPreparedCopyIssuesNoReceiptAndKeepsItsState() {
        confirmWithGap();
        logRequest(createPrepare());

        replica.leading = true;
        server.scheduler.runFor(1_000);

        assertThat(getCopy().getState()).isEqualTo(CopyState.COPY_STATE_PREPARED);
        assertThat(shard.getView().state().createCopyReport(getCopy()).getState())
                .isEqualTo(CopyState.COPY_STATE_MISMATCH);
        assertThat(replica.rebuildRequested).isFalse();
    }

    @Test
    void followerWithAGapTakesASnapshotOnlyOnceTheCopyMayHaveCommitted() {
        replica.otherLeader = PEER;
        confirmWithGap();
        assertThat(replica.rebuildRequested).isFalse();

        logRequest(createPrepare());

        assertThat(replica.rebuildRequested).isTrue();
    }

    @Test
    void lastBatchOfFormat3CountsAsTheConfirmation() {
        CopyRequest.Builder request = createRequest(ABSENT_TABLE).toBuilder();
        request.getBatchBuilder().getToBuilder().clearAwaitsConfirmation().setScanComplete(true);

        replica.leading = false;

        logRequest(request.build());

        assertStopsAtCommit();
    }

    @Test
    void stateThatIsSavedBeforeAnIngestionFailsHasTheGap() {
        applyBatchWithDamagedFile();
        shard.saveChanges();

        assertThat(shard.getCompleteIndex()).isEqualTo(Long.MAX_VALUE);
        assertThat(new ShardReplica(server.context, 1, server.store, replica, () -> {}).getCompleteIndex())
                .isEqualTo(replica.getAppliedIndex() - 1);
    }

    @Test
    void confirmationWaitsForAnIngestionThatThenFails() {
        applyBatchWithDamagedFile();

        applyRequest(createConfirmation());
        server.scheduler.runFor(100);

        assertStopsAtCommit();
    }

    private void confirmWithGap() {
        replica.leading = false;
        logRequest(createRequest(ABSENT_TABLE));
        logRequest(createConfirmation());
        assertThat(getCursor().getScanComplete()).isTrue();
    }

    private void assertStopsAtCommit() {
        logRequest(createPrepare());
        assertThat(replica.rebuildRequested).isFalse();
        Directive.Builder commit = Directive.newBuilder()
                .setTerm(1)
                .setSequence(++sequence)
                .setChunkCount(CHUNK_COUNT)
                .addCopies(ScriptedShard.createCopy(COPY_ID, 0, 1, 1, MovePhase.MOVE_PHASE_COMMITTED));
        replica.proposals.add(new ScriptedReplica.Entry(
                ShardEntry.newBuilder().setDirective(commit).build().toByteString(), null));
        server.scheduler.runFor(100);

        assertThat(replica.rebuildRequested).isTrue();
        assertThat(getCopy().getState()).isEqualTo(CopyState.COPY_STATE_PREPARED);
    }

    private static CopyRequest createPrepare() {
        return CopyRequest.newBuilder()
                .setRecipient(1)
                .setCopyId(COPY_ID)
                .setUrgent(true)
                .setPrepare(PrepareMove.newBuilder().setMoveId(1))
                .build();
    }

    private Copy getCopy() {
        return shard.getView().state().getCopies().findById(COPY_ID);
    }

    /** Returns before the store reports the failure. */
    private void applyBatchWithDamagedFile() {
        TableFile table = exportTable();
        shard.onCopyRequest(1, createRequest(table));
        server.scheduler.waitUntil(() -> server.store.getTableFiles().has(table.getId()), 10_000);
        server.scheduler.runFor(100);
        replica.leading = false;
        server.store.getTableFiles().damageFile(table.getId(), FakeTableFiles.Damage.CORRUPT);
        applyRequest(createRequest(table));
    }

    private void applyRequest(CopyRequest request) {
        replica.proposals.add(new ScriptedReplica.Entry(
                ShardEntry.newBuilder().setCopy(request).build().toByteString(), null));
        replica.commitProposals(shard);
    }

    private void logRequest(CopyRequest request) {
        applyRequest(request);
        server.scheduler.runFor(100);
    }

    private void ingestTable() {
        TableFile table = exportTable();
        shard.onCopyRequest(1, createRequest(table));
        replyForTable(PEER, table, TableState.TABLE_STATE_HELD);
        replyForTable(THIRD, table, TableState.TABLE_STATE_HELD);
        server.takeMessage(message -> message.getCopyReply().getAccepted());
        server.store.getTableFiles().deleteExport(table.getId());
    }

    private boolean tryToConfirm(int... reportingPeers) {
        shard.onCopyRequest(PEER, createConfirmation());
        server.scheduler.runFor(100);
        for (int peer : reportingPeers) {
            reportCopy(peer, describeCopy());
        }
        return getCursor().getScanComplete();
    }

    /** The donor is on the same server, so the file needs no network. */
    private TableFile exportTable() {
        KeyRange range = new KeyRange(new byte[] {1}, new byte[] {2});
        server.store.put(range.start(), new byte[] {3});
        List<TableExport> exports = new ArrayList<>();
        server.store.openSnapshot(range).exportTable(List.of(range), 0, new byte[] {4}, 100, exports::add);
        server.scheduler.waitUntil(() -> !exports.isEmpty(), 10_000);
        return exports.get(0).table();
    }

    private TableRequest createTableRequest(long firstPosition) {
        return TableRequest.newBuilder()
                .setShard(1)
                .setCopyId(COPY_ID)
                .setTable(exportTable())
                .setFrom(CopyCursor.newBuilder()
                        .setScanCursor(RowCursor.newBuilder().setPosition(firstPosition)))
                .addSources(1)
                .build();
    }

    /** Sends {@code requests} as a leader would, and returns those whose files the immediate replies report as held. */
    private List<TableRequest> requestTables(TableRequest... requests) {
        List<TableRequest> heldRequests = new ArrayList<>();
        for (TableRequest request : requests) {
            server.drainMessages(Envelope::hasTableReply);
            shard.onTableRequest(PEER, request);
            if (server.takeMessage(Envelope::hasTableReply).getTableReply().getState() == TableState.TABLE_STATE_HELD) {
                heldRequests.add(request);
            }
        }
        return heldRequests;
    }

    private CopyRequest createRequest(TableFile table) {
        return createRequest(CopyBatch.newBuilder()
                .setTable(table)
                .setTo(getCursor().toBuilder().setAwaitsConfirmation(true).setUsesTables(true)));
    }

    private CopyRequest createRequest(CopyBatch.Builder batch) {
        return CopyRequest.newBuilder()
                .setRecipient(1)
                .setCopyId(COPY_ID)
                .setBatch(batch.setFrom(getCursor()))
                .build();
    }

    private CopyRequest createConfirmation() {
        return createRequest(CopyBatch.newBuilder()
                .setTo(getCursor().toBuilder().clearAwaitsConfirmation().setScanComplete(true)));
    }

    private StagedCopy.Builder describeCopy() {
        return StagedCopy.newBuilder()
                .setCopyId(COPY_ID)
                .setRewindIndex(getCursor().getRewindIndex());
    }

    private void reportCopy(int peer, StagedCopy.Builder staged) {
        shard.onStagingReport(peer, StagingReport.newBuilder().addCopies(staged).build());
        server.scheduler.runFor(100);
    }

    private void replyForTable(int peer, TableFile table, TableState state) {
        server.scheduler.runFor(100);
        shard.onTableReply(
                peer,
                TableReply.newBuilder()
                        .setTableId(table.getId())
                        .setState(state)
                        .build());
        server.scheduler.runFor(100);
    }

    private void applyDirective(boolean listsCopy) {
        Directive.Builder directive = Directive.newBuilder()
                .setTerm(1)
                .setSequence(++sequence)
                .setCoordinatorNode(PEER)
                .setChunkCount(CHUNK_COUNT);
        if (listsCopy) {
            directive.addCopies(ScriptedShard.createCopy(COPY_ID, 0, 1, 1, MovePhase.MOVE_PHASE_COPY));
        }
        shard.onDirective(directive.build());
        replica.commitProposals(shard);
    }

    private CopyCursor getCursor() {
        return getCopy().getCursor();
    }
}
