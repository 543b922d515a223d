package io.shardfence.shard.copy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.wire.CopyBatch;
import io.shardfence.protocol.wire.CopyCursor;
import io.shardfence.protocol.wire.CopyReply;
import io.shardfence.protocol.wire.CopyReport;
import io.shardfence.protocol.wire.CopyRequest;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.ExportReply;
import io.shardfence.protocol.wire.ExportStep;
import io.shardfence.protocol.wire.MovePhase;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ShardEntryId;
import io.shardfence.raft.host.RaftHost;
import io.shardfence.shard.context.Proposals;
import io.shardfence.shard.node.ScriptedReplica;
import io.shardfence.shard.node.ScriptedServer;
import io.shardfence.shard.state.CopySource;
import io.shardfence.shard.state.ScriptedShard;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CopySenderTest {
    /** More than one batch holds. */
    private static final int CHANGED_KEY_COUNT = 5_000;

    private static final int MAX_ADMITTED_BYTES = 1 << 20;

    private final ScriptedServer server = new ScriptedServer();
    private final ScriptedShard donor = new ScriptedShard(0, server.scheduler);
    private final ScriptedReplica replica = new ScriptedReplica();
    private final Proposals proposals = new Proposals(replica);
    private final ExportDelegator delegator =
            new ExportDelegator(server.context, replica, proposals, () -> 1, range -> {});

    /** A deposed leader's rows are older than the changes that the recipient's cursor already counts. */
    @Test
    void donorBehindTheRecipientSendsNoBatch() {
        CopySender sender = startSender(MovePhase.MOVE_PHASE_COPY);
        CopyCursor.Builder cursor = CopyCursor.newBuilder()
                .setScanCursor(RowCursor.newBuilder().setPosition(1))
                .setChangeCount(1)
                .setLastChange(getLastChange());

        sender.onReply(createRefusal(takeRequest(), cursor));

        assertThat(takeRequest().hasBatch()).isFalse();
    }

    /** Without the confirmation the replica may be a deposed leader, which lacks the entry only so far. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void confirmedLeaderReportsACursorOfALostHistory(boolean confirmed) {
        CopySender sender = startSender(MovePhase.MOVE_PHASE_COPY);
        CopyRequest scan = takeRequest();
        donor.writeRows(2, "value");
        CopyCursor.Builder cursor = CopyCursor.newBuilder()
                .setScanComplete(true)
                .setChangeCount(1)
                .setLastChange(getLastChange().toBuilder().setLeadershipId(2));

        sender.onReply(createRefusal(scan, cursor));
        assertThat(takeRequest().hasBatch()).isFalse();
        replica.reads.remove().onConfirmation(confirmed);

        CopyReport.Builder line = donor.state.createCopyReport(donor.getCopy(1));
        sender.describeProgress(line);
        assertThat(line.getState()).isEqualTo(confirmed ? CopyState.COPY_STATE_MISMATCH : CopyState.COPY_STATE_COPYING);
    }

    @Test
    void refusedPrepareIsSentAgain() {
        CopySender sender = startSender(MovePhase.MOVE_PHASE_FREEZE);
        CopyRequest first = takeRequest();
        assertThat(first.hasPrepare()).isTrue();

        sender.onReply(createRefusal(first, CopyCursor.newBuilder()));

        assertThat(takeRequest().getPrepare()).isEqualTo(first.getPrepare());
    }

    /** The recipient lacks all changes, or only the last, so the pass's first batch is full or has at most one row. */
    @ParameterizedTest
    @ValueSource(ints = {0, CHANGED_KEY_COUNT - 1})
    void onlyUserBytesEarnWriteCredit(int recipientChangeCount) {
        donor.rowVersion = 1;
        CopySender sender = startSender(MovePhase.MOVE_PHASE_COPY);
        CopyRequest scan = takeRequest();
        donor.writeRows(CHANGED_KEY_COUNT, "");
        sender.onReply(createRefusal(
                scan,
                CopyCursor.newBuilder()
                        .setScanComplete(true)
                        .setChangeCount(recipientChangeCount)
                        .setScanCursor(RowCursor.getDefaultInstance())
                        .setPassChangeCount(CHANGED_KEY_COUNT)
                        .setLastChange(getLastChange())));
        CopyRequest changes = takeRequest();
        assertThat(changes.getBatch().getTo().hasScanCursor()).isTrue();
        exhaustWriteCredit(sender);

        sender.onReply(CopyReply.newBuilder()
                .setRequestId(changes.getRequestId())
                .setCursor(changes.getBatch().getTo())
                .setAccepted(true)
                .build());

        int keyByteCount = changes.getBatch().getRowsList().stream()
                .mapToInt(row -> row.getKey().size())
                .sum();
        assertThat(exhaustWriteCredit(sender)).isEqualTo(keyByteCount * 3 / 4);
    }

    @Test
    void sparsePassSkipsMoreKeysThanFitIntoABatch() {
        startSender(MovePhase.MOVE_PHASE_COPY);
        donor.writeRows(2_000, "");
        donor.state.releaseChangeCaches();
        CopyCursor from = CopyCursor.newBuilder()
                .setScanComplete(true)
                .setChangeCount(1_990)
                .build();
        List<CopyBatch> batches = new ArrayList<>();

        donor.createSource(1).buildBatch(from, 4 << 10, batches::add);

        server.scheduler.waitUntil(() -> !batches.isEmpty(), 10_000);
        assertThat(batches.get(0).getRowsCount()).isEqualTo(10);
    }

    /** A pass that outlasts the leader's process would be followed by another. See journal/bugs/stalls-5.md. */
    @Test
    void restartedLeaderSendsTheLastChangeWithoutAPassOverAllChangedKeys() {
        startSender(MovePhase.MOVE_PHASE_COPY);
        donor.writeRows(CHANGED_KEY_COUNT, "");
        donor.state.releaseChangeCaches();
        donor.state.updateChangeCaches(server.context.copyScheduler().getRecentChangesBudget());
        CopyCursor from = CopyCursor.newBuilder()
                .setScanComplete(true)
                .setChangeCount(CHANGED_KEY_COUNT - 1)
                .build();
        List<CopyBatch> batches = new ArrayList<>();

        donor.createSource(1).buildBatch(from, 256 << 10, batches::add);

        server.scheduler.waitUntil(() -> !batches.isEmpty(), 10_000);
        long changeCount = batches.get(0).getTo().getChangeCount();
        assertThat(changeCount).isEqualTo(CHANGED_KEY_COUNT);
    }

    @ParameterizedTest
    @CsvSource({"false, false, 0, false", "true, false, 0, true", "false, true, 0, true", "false, false, 1, true"})
    void followerIsAvoidedOnlyIfItsFileMayHaveFailed(
            boolean awaitsMember, boolean diskFull, int recipientPosition, boolean expectsExport) {
        replica.voters = List.of(1, ScriptedServer.PEER);
        donor.writeRows(2, "v".repeat(1 << 20));
        CopySender sender = startSender(MovePhase.MOVE_PHASE_COPY);
        sender.onReply(createRefusal(takeRequest(), CopyCursor.newBuilder()));
        server.scheduler.waitUntil(() -> !replica.proposals.isEmpty(), 10_000);
        Proposals.Proposal proposal =
                proposals.takeProposal(replica.proposals.remove().context());
        replica.appliedIndex++;
        proposal.listener().onEntryApplied(true);
        ExportStep step = proposal.entry().getExportStep();
        new CopySource(donor.state, donor.getCopy(1), RaftHost.getGroupPrefix(1), 0)
                .readStep(
                        step,
                        true,
                        batch -> delegator.onReply(
                                ScriptedServer.PEER,
                                ExportReply.newBuilder()
                                        .setExportId(step.getExportId())
                                        .setBatch(batch)
                                        .build()));
        CopyRequest file = takeRequest();
        assertThat(file.getExporterNode()).isEqualTo(ScriptedServer.PEER);
        CopyCursor.Builder cursor = CopyCursor.newBuilder();
        if (recipientPosition > 0) {
            cursor.setUsesTables(true).getScanCursorBuilder().setPosition(recipientPosition);
        }

        sender.onReply(createRefusal(file, cursor).toBuilder()
                .setAwaitsMember(awaitsMember)
                .setDiskFull(diskFull)
                .build());

        assertThat(delegator.openExport(true).getFollowerNode() != 0).isEqualTo(expectsExport);
    }

    /** Returns the number of bytes that {@code sender} admitted. */
    private static int exhaustWriteCredit(CopySender sender) {
        ByteString key = ByteString.copyFromUtf8("unchanged");
        int byteCount = 0;
        while (byteCount < MAX_ADMITTED_BYTES && sender.getAdmission().admitWrite(key, 1)) {
            byteCount++;
        }
        return byteCount;
    }

    private ShardEntryId getLastChange() {
        return donor.createSource(1).buildPrepare().getLastChange();
    }

    private CopySender startSender(MovePhase phase) {
        donor.leadershipId = 1;
        donor.applyDirective(ScriptedShard.createCopy(1, 0, 1, 1, phase));
        donor.state.updateChangeCaches(server.context.copyScheduler().getRecentChangesBudget());
        CopySender sender = new CopySender(
                server.context, donor.state, replica, donor.getCopy(1), delegator, new TableSizeLimit(), () -> {});
        server.scheduler.repeat(10, sender::advanceCopy);
        return sender;
    }

    private CopyRequest takeRequest() {
        return server.takeMessage(Envelope::hasCopyRequest).getCopyRequest();
    }

    private static CopyReply createRefusal(CopyRequest request, CopyCursor.Builder cursor) {
        return CopyReply.newBuilder()
                .setRequestId(request.getRequestId())
                .setCursor(cursor)
                .build();
    }
}
