package io.shardfence.shard.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.RowChecksums;
import io.shardfence.protocol.env.ReadPermit;
import io.shardfence.protocol.env.StateStore;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.CopyBatch;
import io.shardfence.protocol.wire.CopyCursor;
import io.shardfence.protocol.wire.CopyDirective;
import io.shardfence.protocol.wire.CopyReply;
import io.shardfence.protocol.wire.CopyRequest;
import io.shardfence.protocol.wire.CutAction;
import io.shardfence.protocol.wire.DataReply;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.KeyWatch;
import io.shardfence.protocol.wire.MovePhase;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.ShardCut;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.protocol.wire.ShardEntryId;
import io.shardfence.protocol.wire.ShardQuery;
import io.shardfence.protocol.wire.ShardQueryReply;
import io.shardfence.protocol.wire.Transaction;
import io.shardfence.shard.state.Access;
import io.shardfence.shard.state.CopySource;
import io.shardfence.shard.state.RowAddress;
import io.shardfence.shard.state.ScriptedShard;
import io.shardfence.shard.state.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a shard's leader answers around a freeze and a loss of leadership. */
class ShardReplicaTest {
    private static final int CHUNK_COUNT = 4;
    /** Six such values exhaust the write credit. */
    private static final int LARGE_VALUE_BYTES = 100 << 10;

    private final ScriptedServer server = new ScriptedServer();
    private final ScriptedReplica replica = new ScriptedReplica();
    private final StateStore store = server.store;
    private final ShardReplica shard = new ShardReplica(server.context, 0, store, replica, () -> {});

    @BeforeEach
    void assignAllChunks() {
        shard.onDirective(createDirective(1).build());
        replica.commitProposals(shard);
    }

    @Test
    void readThatNoQuorumConfirmsIsRefused() {
        sendOperation(OperationKind.OPERATION_KIND_GET);

        completeRead(false);

        assertThat(takeResultCode()).isEqualTo(ResultCode.RESULT_CODE_NOT_LEADER);
    }

    @Test
    void requestsThatPrecedeADoubtOfOwnershipAreNotServed() {
        ShardQuery.Builder query = ShardQuery.newBuilder();
        query.getOpenSnapshotBuilder();
        shard.onQuery(ScriptedServer.PEER, query.build());
        replica.leading = false;
        replica.otherLeader = server.context.env().nodeId();
        sendOperation(OperationKind.OPERATION_KIND_GET);

        replica.leading = true;
        replica.propose(ShardEntry.newBuilder().setDoubtOwnership(1).build().toByteString(), null);
        replica.commitProposals(shard);
        shard.onLeadershipChange();
        completeRead(true);
        server.scheduler.runFor(100);

        assertThat(replica.reads).isEmpty();
        assertThat(takeQueryReply().getCode()).isEqualTo(ResultCode.RESULT_CODE_UNAVAILABLE);
    }

    @Test
    void doubtOfOwnershipRevokesReadPermitsAndRefusesFurtherOnes() {
        ByteString key = ByteString.copyFromUtf8("key");
        long[] positions = {Positions.hashKey(key)};
        sendWrite(1, OperationKind.OPERATION_KIND_SET, "key", 1);
        sendOperation(OperationKind.OPERATION_KIND_GET);
        completeRead(true);
        server.scheduler.runFor(100);
        List<ReadPermit> permits = new ArrayList<>();
        shard.requestReadPermit(positions, permits::add);
        completeRead(true);
        assertThat(permits.get(0).readRow(0, key, 0)).isNotNull();

        shard.requestReadPermit(positions, permits::add);
        server.scheduler.waitUntil(() -> !replica.reads.isEmpty(), 1_000);
        replica.propose(ShardEntry.newBuilder().setDoubtOwnership(1).build().toByteString(), null);
        replica.commitProposals(shard);
        completeRead(true);
        shard.requestReadPermit(positions, permits::add);
        server.scheduler.runFor(100);

        assertThat(permits.get(0).readRow(0, key, 0)).isNull();
        assertThat(permits.subList(1, permits.size())).containsExactly(ReadPermit.REFUSED, ReadPermit.REFUSED);
    }

    /** The new leader may have lost the commit of that move, which the recipient has applied. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 4})
    void correctionOfOwnershipKeepsAnInheritedReceipt(int splitFactor) {
        correctOwnershipBesideReceipt(splitFactor, 3 * splitFactor);

        assertThat(shard.getState().getAccess(0)).isEqualTo(Access.WAIT);
        assertThat(shard.getState().getSpace().chunkCount()).isEqualTo(CHUNK_COUNT);
        assertThat(shard.getState().getOwnership().getOwnedRanges()).containsExactly(ChunkSpace.createRange(0, 3));

        shard.onDirective(createDirectiveOfNextLeader(2, splitFactor)
                .addConfirmedAborts(1)
                .build());
        replica.commitProposals(shard);

        assertThat(shard.getState().getAccess(0)).isEqualTo(Access.SERVE);
        assertThat(shard.getState().getOwnership().getOwnedRanges())
                .containsExactly(ChunkSpace.createRange(0, 3 * splitFactor));
    }

    /** The shard has moved half of a chunk in its lost entries, so it had split, and the abort had been confirmed. */
    @Test
    void correctionOfOwnershipThatDividesAChunkEndsAnInheritedReceipt() {
        correctOwnershipBesideReceipt(2, 7);

        assertThat(shard.getState().getAccess(0)).isEqualTo(Access.SERVE);
        assertThat(shard.getState().getOwnership().getOwnedRanges()).containsExactly(ChunkSpace.createRange(0, 7));
    }

    /** The caller's GET after the watch would miss that write. */
    @Test
    void writeThatIsNotAppliedWhenItsKeyIsWatchedFailsTheWatch() {
        sendOperation(OperationKind.OPERATION_KIND_SET);
        server.scheduler.waitUntil(() -> !replica.proposals.isEmpty(), 1_000);
        sendOperation(OperationKind.OPERATION_KIND_WATCH);
        completeRead(true);
        long watchTime = server.takeMessage(message -> message.getDataReply().getResultsCount() > 0)
                .getDataReply()
                .getResults(0)
                .getWatchTime();
        replica.commitProposals(shard);
        assertThat(takeResultCode()).isEqualTo(ResultCode.RESULT_CODE_OK);

        server.sendOperation(
                shard,
                Operation.newBuilder()
                        .setKind(OperationKind.OPERATION_KIND_TRANSACTION)
                        .setSequence(1)
                        .setKey(ByteString.copyFromUtf8("key"))
                        .setValue(Transaction.newBuilder()
                                .addWatches(KeyWatch.newBuilder()
                                        .setKey(ByteString.copyFromUtf8("key"))
                                        .setTime(watchTime))
                                .build()
                                .toByteString())
                        .build());
        server.scheduler.waitUntil(() -> !replica.proposals.isEmpty(), 1_000);
        // The entry waits for the read of its row.
        server.scheduler.repeat(1, () -> replica.commitProposals(shard));

        assertThat(takeResultCode()).isEqualTo(ResultCode.RESULT_CODE_WATCH_FAILED);
    }

    @Test
    void snapshotThatNoQuorumConfirmsIsRefused() {
        ShardQuery.Builder query = ShardQuery.newBuilder();
        query.getOpenSnapshotBuilder();
        shard.onQuery(ScriptedServer.PEER, query.build());

        completeRead(false);

        assertThat(takeQueryReply().getCode()).isEqualTo(ResultCode.RESULT_CODE_NOT_LEADER);
    }

    @Test
    void salvageReadsTheStagedRowsOfAMoveWhoseCommitIsNotApplied() {
        ScriptedServer otherServer = new ScriptedServer();
        ScriptedReplica otherReplica = new ScriptedReplica();
        ShardReplica recipient = new ShardReplica(otherServer.context, 1, otherServer.store, otherReplica, () -> {});
        recipient.onDirective(createDirective(1)
                .clearInitialChunks()
                .addCopies(CopyDirective.newBuilder()
                        .setCopyId(1)
                        .setMoveId(1)
                        .setRecipient(1)
                        .addRanges(ChunkSpace.createRange(0, CHUNK_COUNT)))
                .build());
        ShardEntry.Builder entry = ShardEntry.newBuilder();
        CopyBatch.Builder batch = entry.getCopyBuilder().setCopyId(1).getBatchBuilder();
        batch.addRowsBuilder().setKey(ByteString.copyFromUtf8("key")).setValue(ByteString.copyFromUtf8("value"));
        batch.getToBuilder().setScanComplete(true);
        otherReplica.propose(entry.build().toByteString(), null);
        otherReplica.commitProposals(recipient);

        ShardQuery.Builder query = ShardQuery.newBuilder();
        query.getSalvageRowsBuilder().setMaxBytes(1_000).setIncludesStagedRows(true);
        recipient.onQuery(ScriptedServer.PEER, query.build());

        ShardQueryReply page =
                otherServer.takeMessage(Envelope::hasShardQueryReply).getShardQueryReply();
        assertThat(page.getRowsList())
                .containsExactly(RowChecksums.createRow(
                        batch.getRows(0).getKey(), batch.getRows(0).getValue()));
        assertThat(page.getSalvage().getLastPosition()).isEqualTo(-1);
        assertThat(page.getSalvage().getLastRowChangeIndex()).isEqualTo(2);
    }

    /** Duplicates return OK, so only the copy's lack of a backlog shows that they have changed nothing. */
    @Test
    void duplicateWritesDoNotBlockACopyThatHasCaughtUp() {
        startCaughtUpCopy();
        assertThat(tryWrite(1, OperationKind.OPERATION_KIND_SET, "key", LARGE_VALUE_BYTES))
                .isTrue();
        acceptCopyRequest();

        for (int count = 0; count < 20; count++) {
            assertThat(tryWrite(1, OperationKind.OPERATION_KIND_SET, "key", LARGE_VALUE_BYTES))
                    .isTrue();
        }
    }

    @Test
    void writesThatChangeNoRowCostNoCreditBesideABacklog() {
        startCaughtUpCopy();
        assertThat(tryWrite(1, OperationKind.OPERATION_KIND_SET, "key", 1)).isTrue();

        for (int sequence = 2; sequence < 30; sequence++) {
            assertThat(tryWrite(sequence, OperationKind.OPERATION_KIND_SET_IF_ABSENT, "key", LARGE_VALUE_BYTES))
                    .isTrue();
        }
    }

    @Test
    void growthOfRowsInTheBacklogCostsCredit() {
        startCaughtUpCopy();
        int sequence = 0;
        int admittedCount = 0;
        for (int index = 0; index < 20; index++) {
            sendWrite(++sequence, OperationKind.OPERATION_KIND_SET, "key" + index, 1);
        }

        while (admittedCount < 20
                && sendWrite(++sequence, OperationKind.OPERATION_KIND_SET, "key" + admittedCount, LARGE_VALUE_BYTES)) {
            admittedCount++;
        }

        assertThat(admittedCount).isEqualTo(6);
    }

    @Test
    void newLeaderSendsTheLastChangesWithoutAPassOverAllChangedKeys() {
        startCaughtUpCopy();
        ShardEntry.Builder entry = ShardEntry.newBuilder();
        int changeCount = 10_000;
        for (int index = 0; index < changeCount; index++) {
            entry.getWritesBuilder()
                    .addOperationsBuilder()
                    .setKind(OperationKind.OPERATION_KIND_SET)
                    .setSession(1)
                    .setSequence(index)
                    .setKey(ByteString.copyFromUtf8("key" + index));
        }
        replica.propose(entry.build().toByteString(), null);
        setLeading(false);
        replica.commitProposals(shard);
        setLeading(true);

        CopyCursor cursor = CopyCursor.newBuilder()
                .setScanComplete(true)
                .setChangeCount(changeCount - 1)
                .setLastChange(getLastChange())
                .build();
        CopyRequest first = takeCopyRequest();
        server.drainMessages(Envelope::hasCopyRequest);
        shard.onCopyReply(createCopyReply(first, cursor).build());

        CopyBatch batch = takeCopyRequest().getBatch();
        assertThat(batch.getTo().getChangeCount()).isEqualTo(changeCount);
        assertThat(batch.getRowsCount()).isOne();
    }

    @Test
    void proposedWriteIsAmbiguousAfterALossOfLeadership() {
        sendOperation(OperationKind.OPERATION_KIND_SET);
        server.scheduler.waitUntil(() -> !replica.proposals.isEmpty(), 1_000);

        setLeading(false);

        assertThat(takeResultCode()).isEqualTo(ResultCode.RESULT_CODE_LEADERSHIP_LOST);
    }

    @Test
    void directiveThatWasLostWithATermIsProposedAgain() {
        shard.onDirective(createDirective(2).build());
        replica.proposals.clear();
        setLeading(false);
        setLeading(true);

        shard.onDirective(createDirective(2).build());
        replica.commitProposals(shard);

        assertThat(shard.getView().state().getFence().getSequence()).isEqualTo(2);
    }

    @Test
    void cutPausesWritesOnlyUntilItsTimeoutAndIsThenNotConfirmed() {
        ShardQuery.Builder query = ShardQuery.newBuilder();
        query.getBackupBuilder().getTakeCutBuilder().setAttempt(1).setMaxPauseMs(200);
        long startMs = server.scheduler.getNowMs();
        shard.onQuery(ScriptedServer.PEER, query.build());
        replica.commitProposals(shard);
        long cutIndex = takeQueryReply().getBackup().getCut().getIndex();
        sendOperation(OperationKind.OPERATION_KIND_SET);
        server.scheduler.runFor(100);
        shard.onQuery(ScriptedServer.PEER, query.build());
        replica.commitProposals(shard);
        assertThat(takeQueryReply().getBackup().getCut().getIndex()).isEqualTo(cutIndex);

        DataReply request = server.takeMessage(Envelope::hasDataReply).getDataReply();
        server.context
                .replies()
                .getWriteGuard()
                .confirmWrites(request.getUnconfirmedWritesList(), request.getLogicalTime());
        server.scheduler.waitUntil(() -> !replica.proposals.isEmpty(), 1_000);
        assertThat(server.scheduler.getNowMs() - startMs).isBetween(200L, 250L);
        replica.commitProposals(shard);
        query.getBackupBuilder().setAction(CutAction.CUT_ACTION_CONFIRM).setCutIndex(cutIndex);
        shard.onQuery(ScriptedServer.PEER, query.build());
        completeRead(true);
        ShardQueryReply confirmation = takeQueryReply();
        assertThat(confirmation.getCode()).isEqualTo(ResultCode.RESULT_CODE_OK);
        assertThat(confirmation.getBackup().getUnchanged()).isFalse();
    }

    @Test
    void cutSaysWhetherTheShardsHistoryContainsItsBase() {
        ShardCut base = takeCut("base", null);
        ShardEntryId baseId = ShardEntryId.newBuilder()
                .setLeadershipId(base.getLeadershipId())
                .setIndex(base.getIndex())
                .build();

        assertThat(base.getLacksBaseCut()).isFalse();
        assertThat(takeCut("continued", baseId).getLacksBaseCut()).isFalse();
        assertThat(takeCut(
                                "other-history",
                                baseId.toBuilder()
                                        .setLeadershipId(base.getLeadershipId() + 1)
                                        .build())
                        .getLacksBaseCut())
                .isTrue();
        assertThat(takeCut("lost-suffix", baseId.toBuilder().setIndex(100).build())
                        .getLacksBaseCut())
                .isTrue();
    }

    @Test
    void readThatSpansASplitWaitsForTheFreezeOfItsNewChunk() {
        sendOperation(OperationKind.OPERATION_KIND_GET);
        completeRead(true);
        server.scheduler.runFor(0);
        int chunk = RowAddress.locate(ByteString.copyFromUtf8("key"), new ChunkSpace(2 * CHUNK_COUNT))
                .chunk();
        CopyDirective.Builder frozen = ScriptedShard.createCopy(1, 0, 1, 1, MovePhase.MOVE_PHASE_FREEZE).toBuilder()
                .setRanges(0, ChunkSpace.createRange(chunk, chunk + 1));
        shard.onDirective(createDirective(2)
                .setChunkCount(2 * CHUNK_COUNT)
                .addCopies(frozen)
                .build());
        replica.commitProposals(shard);
        server.scheduler.runFor(500);
        assertThat(server.drainMessages(Envelope::hasDataReply)).isEmpty();

        shard.onDirective(createDirective(3).setChunkCount(2 * CHUNK_COUNT).build());
        replica.commitProposals(shard);
        completeRead(true);
        assertThat(takeResultCode()).isEqualTo(ResultCode.RESULT_CODE_NO_MATCH);
    }

    /** A read transaction compares this count around its point reads, which such an entry can make inconsistent without a write. */
    @Test
    void directiveChangesTheChangeCountOfEveryRow() {
        long changeCount = shard.getState().getChangeCount(0);

        shard.onDirective(createDirective(2).build());
        replica.commitProposals(shard);

        assertThat(shard.getState().getChangeCount(0)).isNotEqualTo(changeCount);
    }

    @Test
    void scanEndsBeforeAFrozenChunk() {
        CopyDirective.Builder frozen = ScriptedShard.createCopy(1, 0, 1, 1, MovePhase.MOVE_PHASE_FREEZE).toBuilder()
                .setRanges(0, ChunkSpace.createRange(2, 3));
        shard.onDirective(createDirective(2).addCopies(frozen).build());
        replica.commitProposals(shard);
        ShardQuery.Builder query = ShardQuery.newBuilder();
        query.getScanKeysBuilder().setMaxKeyCount(10);
        shard.onQuery(ScriptedServer.PEER, query.build());

        completeRead(true);

        assertThat(takeQueryReply().getNext().getPosition()).isEqualTo(new ChunkSpace(CHUNK_COUNT).getFirstPosition(2));
    }

    /** The rows of a closed replica are deleted, so its permit would report them as absent. */
    @Test
    void closedReplicaRevokesItsReadPermits() {
        ByteString key = ByteString.copyFromUtf8("key");
        List<ReadPermit> permits = new ArrayList<>();
        shard.requestReadPermit(new long[] {Positions.hashKey(key)}, permits::add);
        completeRead(true);
        // The fake store misses one cached read in eight.
        Supplier<Stream<ReadPermit.CachedRow>> reads =
                () -> Stream.generate(() -> permits.get(0).readRow(0, key, 0)).limit(40);
        assertThat(reads.get()).anyMatch(Objects::nonNull);

        shard.close();

        assertThat(reads.get()).containsOnlyNulls();
    }

    /** Its coordinators have lost the finalization, but this shard may have applied entries of the later version. */
    @Test
    void directiveDoesNotLowerTheClusterVersion() {
        int version = VersionRange.SUPPORTED.max();
        shard.onDirective(createDirective(2).setClusterVersion(version).build());
        shard.onDirective(createDirective(3).setClusterVersion(version - 1).build());
        replica.commitProposals(shard);

        assertThat(shard.getState().getFence().getSequence()).isEqualTo(3);
        assertThat(shard.getState().getClusterVersion()).isEqualTo(version);
    }

    @Test
    void firstReportAfterLargeGrowthHasChunkSizes() {
        server.takeMessage(message -> message.getShardReport().hasChunkSizes());
        Operation write = Operation.newBuilder()
                .setKind(OperationKind.OPERATION_KIND_SET)
                .setKey(ByteString.copyFromUtf8("key"))
                .setValue(ByteString.copyFrom(new byte[1 << 20]))
                .build();
        server.sendOperation(shard, write);
        server.scheduler.waitUntil(() -> !replica.proposals.isEmpty(), 1_000);
        shard.onDirective(createDirective(2).build());
        replica.commitProposals(shard);
        Envelope report = server.takeMessage(message -> message.getShardReport().getByteCount() > 0);
        assertThat(report.getShardReport().getChunkSizes().getLargestChunksList())
                .singleElement()
                .satisfies(size -> assertThat(size.getByteCount()).isGreaterThan(1 << 20));
    }

    private static Directive.Builder createDirective(long sequence) {
        return Directive.newBuilder()
                .setTerm(1)
                .setSequence(sequence)
                .setCoordinatorNode(ScriptedServer.PEER)
                .setChunkCount(CHUNK_COUNT)
                .setInitialChunks(ChunkSpace.createRange(0, CHUNK_COUNT));
    }

    private void sendOperation(OperationKind kind) {
        Operation operation = Operation.newBuilder()
                .setKind(kind)
                .setKey(ByteString.copyFromUtf8("key"))
                .build();
        server.sendOperation(shard, operation);
    }

    private ShardCut takeCut(String backupId, ShardEntryId baseCut) {
        ShardQuery.Builder query = ShardQuery.newBuilder();
        query.getBackupBuilder().getTakeCutBuilder().setBackupId(backupId).setAttempt(1);
        if (baseCut != null) {
            query.getBackupBuilder().setBaseCut(baseCut);
        }
        shard.onQuery(ScriptedServer.PEER, query.build());
        replica.commitProposals(shard);
        return takeQueryReply().getBackup().getCut();
    }

    private void startCaughtUpCopy() {
        shard.onDirective(createDirective(2)
                .addCopies(ScriptedShard.createCopy(1, 0, 1, 1, MovePhase.MOVE_PHASE_COPY))
                .build());
        replica.commitProposals(shard);
        acceptCopyRequest();
    }

    private ShardEntryId getLastChange() {
        ShardState state = shard.getView().state();
        return new CopySource(state, state.getCopies().findById(1), new byte[0], 0)
                .buildPrepare()
                .getLastChange();
    }

    private void acceptCopyRequest() {
        CopyRequest request = takeCopyRequest();
        shard.onCopyReply(createCopyReply(request, request.getBatch().getTo())
                .setAccepted(true)
                .build());
    }

    /** Freezes chunk 0, and applies a correction that omits that move and assigns the first {@code ownedChunkCount} chunks. */
    private void correctOwnershipBesideReceipt(int splitFactor, int ownedChunkCount) {
        shard.onDirective(createDirective(2)
                .addCopies(ScriptedShard.createCopy(1, 0, 1, 1, MovePhase.MOVE_PHASE_FREEZE).toBuilder()
                        .setRanges(0, ChunkSpace.createRange(0, 1)))
                .build());
        replica.propose(ShardEntry.newBuilder().setDoubtOwnership(1).build().toByteString(), null);
        Directive.Builder correction = createDirectiveOfNextLeader(1, splitFactor);
        correction
                .getOwnershipCorrectionBuilder()
                .setDoubtId(1)
                .addOwnedChunks(ChunkSpace.createRange(0, ownedChunkCount));
        shard.onDirective(correction.build());
        server.scheduler.waitUntil(
                () -> {
                    replica.commitProposals(shard);
                    return replica.proposals.isEmpty();
                },
                10_000);
        assertThat(shard.getState().doubtsOwnership()).isFalse();
    }

    private Directive.Builder createDirectiveOfNextLeader(long sequence, int splitFactor) {
        return createDirective(sequence)
                .setTerm(2)
                .setLeadershipId(2)
                .setKeepsInheritedReceipts(true)
                .setChunkCount(CHUNK_COUNT * splitFactor);
    }

    private CopyRequest takeCopyRequest() {
        server.scheduler.runFor(100);
        shard.onTick(server.scheduler.getNowMs());
        return server.takeMessage(Envelope::hasCopyRequest).getCopyRequest();
    }

    private static CopyReply.Builder createCopyReply(CopyRequest request, CopyCursor cursor) {
        return CopyReply.newBuilder()
                .setCopyId(1)
                .setRequestId(request.getRequestId())
                .setCursor(cursor);
    }

    /** As {@link #sendWrite}, after a tick, on which the copy may send a batch. */
    private boolean tryWrite(long sequence, OperationKind kind, String key, int valueBytes) {
        shard.onTick(server.scheduler.getNowMs());
        return sendWrite(sequence, kind, key, valueBytes);
    }

    /** Returns whether the write entered the log without waiting. */
    private boolean sendWrite(long sequence, OperationKind kind, String key, int valueBytes) {
        server.sendOperation(
                shard,
                Operation.newBuilder()
                        .setKind(kind)
                        .setSession(1)
                        .setSequence(sequence)
                        .setKey(ByteString.copyFromUtf8(key))
                        .setValue(ByteString.copyFrom(new byte[valueBytes]))
                        .build());
        server.scheduler.runFor(1);
        boolean isProposed = !replica.proposals.isEmpty();
        replica.commitProposals(shard);
        return isProposed;
    }

    private void completeRead(boolean confirmed) {
        server.scheduler.waitUntil(() -> !replica.reads.isEmpty(), 1_000);
        replica.reads.remove().onConfirmation(confirmed);
    }

    private void setLeading(boolean leading) {
        replica.leading = leading;
        shard.onLeadershipChange();
    }

    private ResultCode takeResultCode() {
        return server.takeMessage(message -> message.getDataReply().getResultsCount() > 0)
                .getDataReply()
                .getResults(0)
                .getCode();
    }

    private ShardQueryReply takeQueryReply() {
        return server.takeMessage(Envelope::hasShardQueryReply).getShardQueryReply();
    }
}
