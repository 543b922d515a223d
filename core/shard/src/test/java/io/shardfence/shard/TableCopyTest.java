package io.shardfence.shard;

import static io.shardfence.shard.ScriptedServer.PEER;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.TableExport;
import io.shardfence.protocol.wire.CopyBatch;
import io.shardfence.protocol.wire.CopyCursor;
import io.shardfence.protocol.wire.CopyRequest;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.MovePhase;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.protocol.wire.TableFile;
import io.shardfence.protocol.wire.TableReply;
import io.shardfence.protocol.wire.TableRequest;
import io.shardfence.protocol.wire.TableState;
import io.shardfence.shard.state.Copy;
import io.shardfence.shard.state.ScriptedShard;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a replica of a recipient does with the table file of a copy. It and {@code PEER} are the voters. */
class TableCopyTest {
    private static final int CHUNK_COUNT = 4;
    private static final long COPY_ID = 1;

    private final ScriptedServer server = new ScriptedServer();
    private final ScriptedReplica replica = new ScriptedReplica();
    private final ShardReplica shard = new ShardReplica(server.context, 1, server.store, replica, () -> {});
    private long sequence;

    @BeforeEach
    void beginCopy() {
        replica.voters = List.of(1, PEER);
        server.scheduler.repeat(20, () -> {
            shard.onTick(server.scheduler.getNowMs());
            replica.commitProposals(shard);
        });
        applyDirective(true);
    }

    @Test
    void logNamesAFileOnlyOnceAQuorumHoldsIt() {
        CopyRequest request = createRequest(exportTable());
        shard.onCopyRequest(PEER, request);
        TableRequest staging = server.takeMessage(Envelope::hasTableRequest).getTableRequest();
        server.scheduler.runFor(10_000);
        assertThat(getCopy().getCursor().getScanComplete()).isFalse();
        assertThat(server.takeMessage(Envelope::hasCopyReply).getCopyReply().getPending())
                .isTrue();

        answerRequest(staging, TableState.TABLE_STATE_HELD);

        server.takeMessage(message -> message.getCopyReply().getAccepted());
        assertThat(getCopy().getCursor().getScanComplete()).isTrue();
    }

    @Test
    void donorLearnsThatAReplicaHasNoSpace() {
        shard.onCopyRequest(PEER, createRequest(exportTable()));

        answerRequest(server.takeMessage(Envelope::hasTableRequest).getTableRequest(), TableState.TABLE_STATE_NO_SPACE);

        assertThat(server.takeMessage(message -> message.getCopyReply().getDiskFull())
                        .getCopyReply()
                        .getPending())
                .isTrue();
    }

    @Test
    void ingestedFileStaysUntilEveryMemberHasFlushedItsEntry() {
        TableFile table = ingestTable();
        replica.durableAppliedIndex = replica.getAppliedIndex();
        server.scheduler.runFor(10_000);
        assertThat(server.store.getTableFiles().has(table.getId())).isTrue();

        replica.retainedIndex = replica.getAppliedIndex();
        server.scheduler.runFor(100);

        assertThat(server.store.getTableFiles().list()).isEmpty();
    }

    @Test
    void fileOfADroppedCopyStaysOnlyUntilThisReplicaNeedsNoReplay() {
        TableFile table = ingestTable();
        applyDirective(false);
        server.scheduler.runFor(10_000);
        assertThat(server.store.getTableFiles().has(table.getId())).isTrue();

        replica.durableAppliedIndex = replica.getAppliedIndex();
        server.scheduler.runFor(100);

        assertThat(server.store.getTableFiles().list()).isEmpty();
        shard.onTableRequest(
                PEER,
                TableRequest.newBuilder().setCopyId(COPY_ID).setTable(table).build());
        assertThat(server.takeMessage(Envelope::hasTableReply).getTableReply().getState())
                .isEqualTo(TableState.TABLE_STATE_DROPPED);
    }

    @Test
    void missingFileIsSkippedOnlyIfItsCopyWasDropped() {
        TableRequest question = logMissingTable();
        answerRequest(question, TableState.TABLE_STATE_ABSENT);
        server.scheduler.runFor(10_000);
        assertThat(replica.proposals).hasSize(1);
        assertThat(replica.rebuildRequested).isFalse();

        answerRequest(question, TableState.TABLE_STATE_DROPPED);
        server.scheduler.runFor(100);

        assertThat(replica.proposals).isEmpty();
    }

    @Test
    void replicaRebuildsIfAPeerIsPastTheFileAndNoneHoldsIt() {
        answerRequest(logMissingTable(), TableState.TABLE_STATE_GONE);

        server.scheduler.waitUntil(() -> replica.rebuildRequested, 10_000);

        assertThat(replica.proposals).hasSize(1);
    }

    @Test
    void voterKeepsItsStateWhileAMemberThatMayHoldTheFileIsSilent() {
        replica.voters = List.of(1, PEER, PEER + 1);
        answerRequest(logMissingTable(), TableState.TABLE_STATE_GONE);

        server.scheduler.runFor(60_000);

        assertThat(replica.rebuildRequested).isFalse();
    }

    @Test
    void holderThatHasLeftTheGroupDoesNotPreventARebuild() {
        TableRequest question = logMissingTable();
        shard.onTableReply(PEER + 1, createReply(question, TableState.TABLE_STATE_HELD));

        answerRequest(question, TableState.TABLE_STATE_GONE);

        server.scheduler.waitUntil(() -> replica.rebuildRequested, 60_000);
    }

    @Test
    void holderThatCannotSupplyTheFileDoesNotPreventARebuild() {
        replica.voters = List.of(1, PEER, PEER + 1);
        TableRequest question = logMissingTable();

        server.scheduler.repeat(100, () -> {
            shard.onTableReply(PEER + 1, createReply(question, TableState.TABLE_STATE_HELD));
            answerRequest(question, TableState.TABLE_STATE_GONE);
        });

        server.scheduler.waitUntil(() -> replica.rebuildRequested, 60_000);
    }

    @Test
    void voterRebuildsBesideASilentMemberOnceAQuorumHasFlushedTheEntry() {
        replica.voters = List.of(1, PEER, PEER + 1);

        answerRequest(logMissingTable(), TableState.TABLE_STATE_SUPERSEDED);

        server.scheduler.waitUntil(() -> replica.rebuildRequested, 10_000);
    }

    @Test
    void replicaThatHadNoSpaceForTheFileRebuildsOnceItIsGone() {
        TableRequest question = logMissingTable(Long.MAX_VALUE / 2);
        answerRequest(question, TableState.TABLE_STATE_HELD);
        server.scheduler.runFor(5_000);
        assertThat(replica.rebuildRequested).isFalse();

        answerRequest(question, TableState.TABLE_STATE_GONE);

        server.scheduler.waitUntil(() -> replica.rebuildRequested, 10_000);
    }

    private TableRequest logMissingTable() {
        return logMissingTable(1);
    }

    private TableRequest logMissingTable(long byteCount) {
        TableFile table =
                TableFile.newBuilder().setId(7).setByteCount(byteCount).build();
        replica.propose(
                ShardEntry.newBuilder().setCopy(createRequest(table)).build().toByteString(), null);
        return server.takeMessage(Envelope::hasTableRequest).getTableRequest();
    }

    private TableFile ingestTable() {
        TableFile table = exportTable();
        shard.onCopyRequest(PEER, createRequest(table));
        answerRequest(server.takeMessage(Envelope::hasTableRequest).getTableRequest(), TableState.TABLE_STATE_HELD);
        server.takeMessage(message -> message.getCopyReply().getAccepted());
        return table;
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

    private static CopyRequest createRequest(TableFile table) {
        return CopyRequest.newBuilder()
                .setRecipient(1)
                .setCopyId(COPY_ID)
                .setBatch(CopyBatch.newBuilder()
                        .setTable(table)
                        .setTo(CopyCursor.newBuilder().setScanComplete(true).setUsesTables(true)))
                .build();
    }

    private void answerRequest(TableRequest request, TableState state) {
        shard.onTableReply(PEER, createReply(request, state));
    }

    private static TableReply createReply(TableRequest request, TableState state) {
        return TableReply.newBuilder()
                .setTableId(request.getTable().getId())
                .setAppliedIndex(request.getAppliedIndex())
                .setState(state)
                .build();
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

    private Copy getCopy() {
        return shard.getView().state().getCopies().findById(COPY_ID);
    }
}
