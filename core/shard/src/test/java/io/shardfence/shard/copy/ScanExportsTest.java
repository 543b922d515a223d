package io.shardfence.shard.copy;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.wire.CopyBatch;
import io.shardfence.protocol.wire.CopyCursor;
import io.shardfence.protocol.wire.MovePhase;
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
import org.junit.jupiter.params.provider.ValueSource;

class ScanExportsTest implements ScanExports.Listener {
    private static final int ROW_COUNT = 3_000;
    private static final int SLOT_COUNT = 4;

    private final ScriptedServer server = new ScriptedServer();
    private final ScriptedShard donor = new ScriptedShard(0, server.scheduler);
    private final ScriptedReplica replica = new ScriptedReplica();
    private final List<CopyBatch> batches = new ArrayList<>();
    private CopyCursor cursor = CopyCursor.getDefaultInstance();
    private int reservationCount;
    private int maxReservationCount;
    private int missingPartCount;

    /** Samples count a row's key without its prefix, so exports of tiny rows reach their limit before their planned end. */
    @ParameterizedTest
    @ValueSource(ints = {1, 300})
    void parallelExportsSendEachRowOnceAndInOrder(int valueBytes) {
        ScanExports exports = beginCopy(valueBytes);
        runScan(exports, false, Integer.MAX_VALUE);
        long rowBytes = sumRowBytes();
        assertThat(batches).hasSize(1);
        batches.clear();
        cursor = CopyCursor.getDefaultInstance();

        runScan(exports, true, (int) (rowBytes / 20));

        assertThat(sumRowBytes()).isEqualTo(rowBytes);
        assertThat(maxReservationCount).isEqualTo(SLOT_COUNT);
        assertThat(reservationCount).isZero();
        if (valueBytes == 1) {
            assertThat(missingPartCount).isPositive();
        } else {
            assertThat(batches).hasSizeBetween(20, 32);
        }
    }

    @Test
    void discardedExportsSendNothingAndFreeTheirSlots() {
        ScanExports exports = beginCopy(1);
        while (!exports.hasMissingPart()) {
            assertThat(CopySource.isScanning(cursor)).isTrue();
            fillSlots(exports, true, 4_000);
            server.scheduler.runFor(100);
        }
        fillSlots(exports, true, 4_000);
        int batchCount = batches.size();

        exports.discardAll();
        server.scheduler.runFor(100);

        assertThat(batches).hasSize(batchCount);
        assertThat(reservationCount).isZero();
        assertThat(exports.isEmpty()).isTrue();
    }

    @Override
    public CopyCursor getCursor() {
        return cursor;
    }

    @Override
    public void onBatch(CopyBatch batch, int exporterNode, Runnable release) {
        assertThat(batch.getFrom()).isEqualTo(cursor);
        batches.add(batch);
        cursor = batch.getTo();
        release.run();
    }

    @Override
    public void onExportFailed(int exporterNode, boolean needsBackoff) {
        throw new AssertionError("an export failed");
    }

    @Override
    public void onExportEnded() {}

    private ScanExports beginCopy(int valueBytes) {
        donor.writeRows(ROW_COUNT, "v".repeat(valueBytes));
        donor.applyDirective(ScriptedShard.createCopy(1, 0, 1, 1, MovePhase.MOVE_PHASE_COPY));
        return new ScanExports(
                server.context,
                donor.getCopy(1),
                new ExportDelegator(server.context, replica, new Proposals(replica), () -> 1, range -> {}),
                () -> new CopySource(donor.state, donor.getCopy(1), RaftHost.getGroupPrefix(1), 0),
                this);
    }

    private void runScan(ScanExports exports, boolean isParallel, int maxBytes) {
        while (CopySource.isScanning(cursor)) {
            missingPartCount += exports.hasMissingPart() ? 1 : 0;
            fillSlots(exports, isParallel, maxBytes);
            server.scheduler.runFor(100);
        }
    }

    private void fillSlots(ScanExports exports, boolean isParallel, int maxBytes) {
        while (reservationCount < SLOT_COUNT && exports.canStartExport(isParallel)) {
            maxReservationCount = Math.max(maxReservationCount, ++reservationCount);
            exports.startExport(true, isParallel, maxBytes, () -> reservationCount--);
        }
    }

    private long sumRowBytes() {
        return batches.stream().mapToLong(CopyBatch::getTableRowByteCount).sum();
    }
}
