package io.shardfence.shard;

import io.shardfence.protocol.env.BackupWorkers;
import io.shardfence.protocol.env.BackupWorkers.CutPage;
import io.shardfence.protocol.env.BackupWorkers.CutSource;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ShardCut;
import io.shardfence.protocol.wire.TakeCut;
import io.shardfence.protocol.wire.UploadCut;
import io.shardfence.protocol.wire.WorkProgress;
import io.shardfence.shard.state.PinnedRows;
import io.shardfence.shard.state.ShardState;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One replica's rows at a backup's cut, and their upload under the pacer. */
final class PinnedCut {
    private static final int PAGES_PER_READ = 8;

    private final ServerContext server;
    private final OpenSnapshots snapshots;
    private final TakeCut entry;
    private final PinnedRows rows;
    private final ShardCut cut;
    private final Runnable onRead;
    private Scheduler.@Nullable Cancellable upload;
    private WorkProgress progress = WorkProgress.getDefaultInstance();
    private long snapshotId;
    private boolean closed;

    /** Must run while {@code entry}, at {@code index}, is applied. */
    PinnedCut(
            ServerContext server,
            ShardState state,
            OpenSnapshots snapshots,
            TakeCut entry,
            long index,
            long leadershipId,
            Runnable onRead) {
        this.server = server;
        this.snapshots = snapshots;
        this.entry = entry;
        this.onRead = onRead;
        rows = new PinnedRows(state);
        cut = ShardCut.newBuilder()
                .setShard(state.getShard())
                .setIndex(index)
                .setLeadershipId(leadershipId)
                .setRowVersion(rows.getFormat().getVersion())
                .setChunkCount(state.getSpace().chunkCount())
                .addAllChunks(rows.getChunks())
                .build();
    }

    int getAttempt() {
        return entry.getAttempt();
    }

    ShardCut getCut() {
        return cut;
    }

    /** Returns the id of a snapshot of the cut. A repeated request gets the same one while that is open. */
    long openSnapshot() {
        if (snapshots.renewSnapshot(snapshotId) == null) {
            snapshotId =
                    snapshots.addSnapshot(new PagedSnapshot(rows, server.rules().getMaxPageBytes()));
        }
        return snapshotId;
    }

    /** Starts the upload unless it has started. A failure is reported once, and the next call tries again. */
    WorkProgress pollUpload(BackupWorkers workers, UploadCut request) {
        WorkProgress reported = progress;
        if (!reported.getFailure().isEmpty()) {
            upload = null;
            progress = WorkProgress.getDefaultInstance();
        } else if (upload == null) {
            upload = workers.startUpload(
                    entry.getBackupId(),
                    request.getRepository(),
                    createSource(request.getBaseRowVersion()),
                    update -> progress = update);
        }
        return reported;
    }

    void close() {
        closed = true;
        if (upload != null) {
            upload.cancel();
        }
        snapshots.close(snapshotId);
        rows.close();
    }

    private CutSource createSource(int baseRowVersion) {
        boolean incremental = rows.hasChangesFrom(baseRowVersion);
        int minVersion = incremental ? baseRowVersion : 0;
        return new CutSource(
                cut,
                incremental,
                incremental ? rows.listDeleteVersions(minVersion) : List.of(),
                (deleteVersion, from, onPage) -> readPage(minVersion, deleteVersion, from, onPage));
    }

    private void readPage(int minVersion, int deleteVersion, RowCursor from, Consumer<CutPage> onPage) {
        if (closed) {
            return;
        }
        onRead.run();
        int maxBytes = PAGES_PER_READ * server.rules().getMaxPageBytes();
        if (deleteVersion == 0) {
            rows.readRows(minVersion, from, maxBytes, onPage);
        } else {
            rows.readDeletedKeys(deleteVersion, from, maxBytes, onPage);
        }
    }
}
