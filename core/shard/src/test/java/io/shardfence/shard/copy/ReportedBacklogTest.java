package io.shardfence.shard.copy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.CopyReply;
import io.shardfence.protocol.wire.CopyReport;
import io.shardfence.protocol.wire.CopyRequest;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.MovePhase;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.shard.context.Proposals;
import io.shardfence.shard.node.ScriptedReplica;
import io.shardfence.shard.node.ScriptedServer;
import io.shardfence.shard.state.ScriptedShard;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A scanned copy of 1,000 rows is paused, as by a hold. */
class ReportedBacklogTest {
    private static final int ROW_COUNT = 1_000;
    private static final String VALUE = "v".repeat(100);

    private final ScriptedServer server = new ScriptedServer();
    private final ScriptedShard donor = new ScriptedShard(0, server.scheduler);
    private CopySender sender;
    /** As in a large map, the keys of the copy have nearly the same position. */
    private final List<String> keys = Stream.iterate(0, index -> index + 1)
            .map(index -> "key" + index)
            .filter(key -> Positions.hashKey(ByteString.copyFromUtf8(key)) >>> (Long.SIZE - 6) == 8)
            .limit(ROW_COUNT)
            .toList();

    private long sequence;

    private void pauseScannedCopy() {
        rewriteRows(ROW_COUNT, 1);
        applyMove(1);
        ScriptedReplica replica = new ScriptedReplica();
        ExportDelegator delegator =
                new ExportDelegator(server.context, replica, new Proposals(replica), () -> 1, range -> {});
        sender = new CopySender(
                server.context, donor.state, replica, donor.getCopy(1), delegator, new TableSizeLimit(), () -> {});
        while (!describeProgress().getScanned()) {
            sender.advanceCopy();
            CopyRequest request = server.takeMessage(Envelope::hasCopyRequest).getCopyRequest();
            sender.onReply(CopyReply.newBuilder()
                    .setRequestId(request.getRequestId())
                    .setAccepted(true)
                    .setCursor(request.getBatch().getTo())
                    .build());
        }
        applyMove(0);
    }

    @Test
    void hotKeysCountOnce() {
        pauseScannedCopy();
        rewriteRows(10, 100);

        assertThat(getRemainingShare()).isBetween(0.005, 0.02);
    }

    @Test
    void distinctKeysAllCount() {
        pauseScannedCopy();
        rewriteRows(ROW_COUNT / 2, 1);

        assertThat(getRemainingShare()).isBetween(0.3, 0.7);
    }

    @Test
    void pendingDeleteRecordsCountWithTheirSize() {
        donor.rowVersion = 1;
        donor.applyDirective();
        rewriteRows(1, 1);
        donor.writeRow(
                ScriptedShard.createWrite(sequence++, keys.get(0), "").setKind(OperationKind.OPERATION_KIND_DELETE));

        pauseScannedCopy();

        assertThat(describeProgress().getRemainingByteCount()).isBetween(1L, 100L);
    }

    private void applyMove(long moveId) {
        donor.applyDirective(ScriptedShard.createCopy(1, 0, 1, moveId, MovePhase.MOVE_PHASE_COPY));
    }

    private void rewriteRows(int keyCount, int roundCount) {
        for (int index = 0; index < keyCount * roundCount; index++) {
            donor.writeRow(ScriptedShard.createWrite(sequence++, keys.get(index % keyCount), VALUE));
        }
    }

    private double getRemainingShare() {
        CopyReport.Builder line = describeProgress();
        return (double) line.getRemainingByteCount() / (double) line.getByteCount();
    }

    private CopyReport.Builder describeProgress() {
        CopyReport.Builder line = donor.state.createCopyReport(donor.getCopy(1));
        sender.describeProgress(line);
        return line;
    }
}
