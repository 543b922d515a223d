package io.shardfence.shard.backup;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.BackupWorkers;
import io.shardfence.protocol.env.BackupWorkers.CutPage;
import io.shardfence.protocol.env.BackupWorkers.CutSource;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.CutPageRequest;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.SavedCut;
import io.shardfence.protocol.wire.ScrubDigest;
import io.shardfence.protocol.wire.ScrubMessage;
import io.shardfence.protocol.wire.ShardCut;
import io.shardfence.protocol.wire.TakeCut;
import io.shardfence.protocol.wire.UploadCut;
import io.shardfence.protocol.wire.WorkProgress;
import io.shardfence.raft.StateMachine;
import io.shardfence.shard.context.ServerContext;
import io.shardfence.shard.state.PinnedRows;
import io.shardfence.shard.state.RowPage;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One replica's rows at a backup's cut, and their upload under the pacer. */
final class PinnedCut {
    private static final int PAGES_PER_READ = 8;
    private static final int MAX_DIGEST_READ_COUNT = 8;

    /** A replica whose read of one page takes this long leaves the upload to another. */
    private static final long SLOW_READ_MS = 60_000;

    /** Most cuts are uploaded sooner, and then cost no checkpoint. Crashes within this time lose only that much work. */
    private static final long CHECKPOINT_DELAY_MS = 60_000;

    private final ServerContext server;
    private final OpenSnapshots snapshots;
    private final TakeCut entry;
    private final PinnedRows rows;
    private final ShardCut cut;
    private final CutConfirmer confirmer;
    private final Runnable onRead;
    /** The requests of other replicas for which a page is being read. They repeat a request until it is answered. */
    private final Set<Long> digestRequestIds = new TreeSet<>();

    private Scheduler.@Nullable Cancellable upload;
    private WorkProgress progress = WorkProgress.getDefaultInstance();
    private long snapshotId;
    private long checkpointTimeMs;
    /** Whether the coordinator saw no other live replica at its last poll. This replica alone cannot tell that from a partition. */
    private boolean isSoleReplica;

    private OptionalLong readStartMs = OptionalLong.empty();
    private boolean hasUnconfirmedPage;
    private boolean closed;

    /** {@code cut} describes {@code rows}. */
    PinnedCut(
            ServerContext server,
            OpenSnapshots snapshots,
            TakeCut entry,
            ShardCut cut,
            PinnedRows rows,
            CutConfirmer confirmer,
            Runnable onRead) {
        this.confirmer = confirmer;
        this.server = server;
        this.snapshots = snapshots;
        this.entry = entry;
        this.cut = cut;
        this.rows = rows;
        this.onRead = onRead;
        checkpointTimeMs = server.getNowMs() + CHECKPOINT_DELAY_MS;
    }

    /** The cut is that of an earlier process, which may have passed on unconfirmed pages. */
    void markResumed() {
        checkpointTimeMs = Long.MAX_VALUE;
        hasUnconfirmedPage = true;
    }

    /** Release 0.7.0 would take such a checkpoint for that of a rebuild. */
    void saveCheckpointsIfDue(long nowMs) {
        if (nowMs < checkpointTimeMs
                || server.env().version().getReport().getActiveVersion() < VersionRange.VERSION_9) {
            return;
        }
        checkpointTimeMs = Long.MAX_VALUE;
        rows.saveCheckpoints(encodeLabel(false), encodeLabel(true));
    }

    private ByteString encodeLabel(boolean hasDeleteRecords) {
        SavedCut saved = SavedCut.newBuilder()
                .setBackupId(entry.getBackupId())
                .setCut(cut)
                .setLayout(rows.getLayout())
                .setHasDeleteRecords(hasDeleteRecords)
                .build();
        return StateMachine.encodeCheckpointLabel(cut.getShard(), saved.toByteString());
    }

    int getAttempt() {
        return entry.getAttempt();
    }

    ShardCut getCut() {
        return cut;
    }

    boolean hasUnconfirmedPage() {
        return hasUnconfirmedPage;
    }

    boolean isUnreadable() {
        return rows.isUnreadable();
    }

    boolean hasSlowRead() {
        return readStartMs.isPresent() && server.getNowMs() - readStartMs.getAsLong() >= SLOW_READ_MS;
    }

    /** Returns the id of a snapshot of the cut. A repeated request gets the same one while that is open. */
    long openSnapshot() {
        if (snapshots.renewSnapshot(snapshotId) == null) {
            snapshotId = snapshots.addSnapshot(new PagedSnapshot(this::readSnapshotPage, () -> {}));
        }
        return snapshotId;
    }

    /** Starts the upload unless it has started. A failure is reported once, and the next call tries again. */
    WorkProgress pollUpload(BackupWorkers workers, UploadCut request) {
        WorkProgress reported = progress;
        isSoleReplica = request.getIsSoleReplica();
        if (!reported.getFailure().isEmpty()) {
            upload = null;
            progress = WorkProgress.getDefaultInstance();
        } else if (upload == null) {
            upload = workers.startUpload(
                    entry.getBackupId(), request.getRepository(), createSource(request), update -> progress = update);
        }
        return reported;
    }

    /** Ends a running upload. The next {@link #pollUpload} continues it from its last stored file. */
    void suspendUpload() {
        if (upload != null && !progress.getComplete()) {
            upload.cancel();
            upload = null;
            progress = WorkProgress.getDefaultInstance();
        }
    }

    /** Reads a page for the replica that backs it up. A repeated or excess request is ignored. */
    void readDigest(long requestId, CutPageRequest request, Consumer<ScrubDigest> onDigest) {
        if (digestRequestIds.size() < MAX_DIGEST_READ_COUNT && digestRequestIds.add(requestId)) {
            rows.readDigest(request, digest -> {
                digestRequestIds.remove(requestId);
                onDigest.accept(digest);
            });
        }
    }

    void onPageAnswer(int peer, ScrubMessage answer) {
        confirmer.onAnswer(peer, answer);
    }

    void close() {
        closed = true;
        confirmer.close();
        if (upload != null) {
            upload.cancel();
        }
        snapshots.close(snapshotId);
        rows.close();
    }

    private void readSnapshotPage(RowCursor from, Consumer<@Nullable RowPage> onPage) {
        readConfirmedPage(
                createPageRequest(from, 1).build(),
                page -> onPage.accept(new RowPage(page.rows().get(), page.next())),
                () -> true,
                verdict -> onPage.accept(null));
    }

    /** No page is passed on before its confirmation, so another replica may continue from any progress of an upload. */
    private void readConfirmedPage(
            CutPageRequest request,
            Consumer<CutPage> onPage,
            BooleanSupplier maySkipConfirmation,
            Consumer<CutConfirmer.Verdict> onRefusal) {
        CutConfirmer.Confirmation confirmation = confirmer.beginConfirmation(request);
        readStartMs = OptionalLong.of(server.getNowMs());
        rows.readPage(request, (page, digest) -> {
            readStartMs = OptionalLong.empty();
            confirmation.awaitVerdict(digest, verdict -> {
                if (verdict == CutConfirmer.Verdict.CONFIRMED
                        || (verdict == CutConfirmer.Verdict.SOLE_REPLICA && !confirmer.hasOtherVoters())) {
                    onPage.accept(page);
                } else if (verdict == CutConfirmer.Verdict.SOLE_REPLICA && maySkipConfirmation.getAsBoolean()) {
                    hasUnconfirmedPage = true;
                    onPage.accept(new CutPage(page.rows(), page.scannedByteCount(), page.next(), true));
                } else {
                    onRefusal.accept(verdict);
                }
            });
        });
    }

    private void failUpload(CutConfirmer.Verdict verdict) {
        if (upload != null) {
            upload.cancel();
            progress = WorkProgress.newBuilder()
                    .setFailure(
                            verdict == CutConfirmer.Verdict.MISMATCH
                                    ? "its rows differ from those of another replica; see `shardfence scrub status`"
                                    : "no second replica has confirmed its rows")
                    .setLacksConfirmer(verdict != CutConfirmer.Verdict.MISMATCH)
                    .build();
        }
    }

    private CutSource createSource(UploadCut request) {
        int baseRowVersion = request.getBaseRowVersion();
        boolean incremental = rows.hasChangesFrom(baseRowVersion);
        int minVersion = incremental ? baseRowVersion : 0;
        return new CutSource(
                cut,
                incremental,
                incremental ? rows.listDeleteVersions(minVersion) : List.of(),
                (deleteVersion, from, onPage) -> readPage(minVersion, deleteVersion, from, onPage),
                request.getIsFirstUpload());
    }

    private void readPage(int minVersion, int deleteVersion, RowCursor from, Consumer<CutPage> onPage) {
        if (closed) {
            return;
        }
        onRead.run();
        CutPageRequest.Builder request = createPageRequest(from, PAGES_PER_READ).setDeleteVersion(deleteVersion);
        if (minVersion > 0) {
            request.setMinVersion(minVersion).setMaxChunkCount(rows.getPageChunkCount());
        }
        readConfirmedPage(request.build(), onPage, () -> isSoleReplica, this::failUpload);
    }

    private CutPageRequest.Builder createPageRequest(RowCursor from, int pageCount) {
        return CutPageRequest.newBuilder()
                .setBackupId(entry.getBackupId())
                .setCutIndex(cut.getIndex())
                .setFrom(from)
                .setMaxBytes(pageCount * server.rules().getMaxPageBytes());
    }
}
