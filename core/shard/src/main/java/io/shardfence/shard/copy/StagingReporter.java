package io.shardfence.shard.copy;

import io.shardfence.protocol.env.DeferredTask;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.CopyCursor;
import io.shardfence.protocol.wire.CopyGap;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.StagedCopy;
import io.shardfence.protocol.wire.StagingReport;
import io.shardfence.raft.Replica;
import io.shardfence.shard.context.ServerContext;
import io.shardfence.shard.state.Copy;
import io.shardfence.shard.state.ShardState;

/** Tells a recipient's leader which uncommitted copies this replica stores completely, and which have a gap. */
final class StagingReporter {
    private static final long REPEAT_INTERVAL_MS = 200;

    private final ServerContext server;
    private final ShardState state;
    private final Replica replica;
    private final ReplicaTables tables;
    private final DeferredTask reportTask;
    private long repeatTimeMs = Long.MIN_VALUE;
    /** The applied index at which no copy had a gap or was scanned by tables, or -1. */
    private long idleIndex = -1;

    private boolean closed;

    StagingReporter(ServerContext server, ShardState state, Replica replica, ReplicaTables tables) {
        this.server = server;
        this.state = state;
        this.replica = replica;
        this.tables = tables;
        reportTask = new DeferredTask(server.env().scheduler(), this::sendReport);
    }

    void requestReport() {
        reportTask.request();
    }

    void onTick(long nowMs) {
        if (nowMs >= repeatTimeMs && replica.getAppliedIndex() != idleIndex) {
            sendReport();
        }
    }

    void close() {
        closed = true;
    }

    private void sendReport() {
        repeatTimeMs = server.getNowMs() + REPEAT_INTERVAL_MS;
        idleIndex = -1;
        if (closed || replica.getLeader() == 0) {
            return;
        }
        StagingReport.Builder report = StagingReport.newBuilder();
        boolean isIdle = true;
        for (Copy copy : state.getCopies().getAllWithSegments()) {
            CopyGap gap = state.getCopies().findGap(copy.getId());
            isIdle &= gap == null && !isScannedByTables(copy);
            if (gap != null) {
                report.addCopies(describeCopy(copy).setGap(gap));
            } else if (isScannedByTables(copy) && ensureDurable(copy)) {
                report.addCopies(describeCopy(copy));
            }
        }
        idleIndex = isIdle ? replica.getAppliedIndex() : -1;
        if (report.getCopiesCount() > 0) {
            report.setShard(state.getShard())
                    .setIncarnation(replica.getIncarnation(server.env().nodeId()));
            server.send(replica.getLeader(), Lane.DATA, Envelope.newBuilder().setStagingReport(report));
        }
    }

    /**
     * Returns whether the copy's rows survive a crash. An ingested file needs no flush, because the replay of its entry finds
     * its rows. A rewind does, because its replay would delete them.
     */
    private boolean ensureDurable(Copy copy) {
        if (replica.getDurableAppliedIndex() < copy.getCursor().getRewindIndex()) {
            replica.requestStateFlush();
            return false;
        }
        return !tables.isIngesting(copy.getId());
    }

    private static boolean isScannedByTables(Copy copy) {
        CopyCursor cursor = copy.getCursor();
        return cursor.getUsesTables()
                && (cursor.getAwaitsConfirmation() || cursor.getScanComplete())
                && (copy.getState() == CopyState.COPY_STATE_COPYING
                        || copy.getState() == CopyState.COPY_STATE_PREPARED);
    }

    private static StagedCopy.Builder describeCopy(Copy copy) {
        return StagedCopy.newBuilder()
                .setCopyId(copy.getId())
                .setRewindIndex(copy.getCursor().getRewindIndex());
    }
}
