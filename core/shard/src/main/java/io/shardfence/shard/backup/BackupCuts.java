package io.shardfence.shard.backup;

import static io.shardfence.shard.context.QueryReplies.createReply;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.wire.BackupQuery;
import io.shardfence.protocol.wire.BackupReply;
import io.shardfence.protocol.wire.CutAction;
import io.shardfence.protocol.wire.CutPageRequest;
import io.shardfence.protocol.wire.Dispute;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.SavedCut;
import io.shardfence.protocol.wire.ScrubMessage;
import io.shardfence.protocol.wire.ShardCut;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.protocol.wire.ShardEntryId;
import io.shardfence.protocol.wire.ShardQueryReply;
import io.shardfence.protocol.wire.TakeCut;
import io.shardfence.raft.Replica;
import io.shardfence.shard.context.Proposals;
import io.shardfence.shard.request.OperationHandler;
import io.shardfence.shard.state.PinnedRows;
import io.shardfence.shard.state.ShardState;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A replica's side of the model in cut.pml. The pause of writes only makes it likely that a cut is confirmed: whether a
 * write has followed the cut is read from the applied log. See journal/decisions/backup-cut.md.
 */
public final class BackupCuts {
    /** How long the cut of a killed command waits for the next one. */
    private static final long IDLE_TIMEOUT_MS = 600_000;
    /** A cut keeps deleted rows on the disk, and users' writes matter more than a resumption. */
    private static final long FULL_DISK_IDLE_TIMEOUT_MS = 30_000;

    private static final int MAX_BACKUP_COUNT = 4;

    private final BackupContext server;
    private final ShardState state;
    private final Replica replica;
    private final Proposals proposals;
    private final OperationHandler operations;
    private final OpenSnapshots snapshots;
    private final IntSupplier ownOrigin;
    private final Consumer<Dispute> mismatchListener;
    /** Least recently used first. */
    private final Object2ObjectLinkedOpenHashMap<String, Backup> backups = new Object2ObjectLinkedOpenHashMap<>();

    /** Those of an earlier process that make no cut yet. The first tick closes them. */
    private final Map<SavedCut, StoreSnapshot> unpairedCheckpoints = new LinkedHashMap<>();

    private long lastWriteIndex;

    private final class Backup {
        @Nullable
        PinnedCut pinned;

        Runnable pauseRelease = () -> {};
        int pausedAttempt;
        long lastUseMs;

        @Nullable
        PinnedCut findCut(long index) {
            return pinned != null && pinned.getCut().getIndex() == index ? pinned : null;
        }

        int getPinnedAttempt() {
            return pinned == null ? 0 : pinned.getAttempt();
        }

        void replaceCut(@Nullable PinnedCut next) {
            if (pinned != null) {
                pinned.close();
                server.backupWork().removePinnedCut(pinned);
            }
            if (next != null) {
                server.backupWork().addPinnedCut(next);
            }
            pinned = next;
        }
    }

    public BackupCuts(
            BackupContext server,
            ShardState state,
            Replica replica,
            Proposals proposals,
            OperationHandler operations,
            OpenSnapshots snapshots,
            IntSupplier ownOrigin,
            Consumer<Dispute> mismatchListener) {
        this.ownOrigin = ownOrigin;
        this.mismatchListener = mismatchListener;
        this.server = server;
        this.state = state;
        this.replica = replica;
        this.proposals = proposals;
        this.operations = operations;
        this.snapshots = snapshots;
    }

    /** Returns whether {@code query} may be handled only after a quorum has confirmed that the applied state is current. */
    public static boolean needsCurrentState(BackupQuery query) {
        return query.getAction() == CutAction.CUT_ACTION_PREPARE || query.getAction() == CutAction.CUT_ACTION_CONFIRM;
    }

    public void handleQuery(BackupQuery query, Consumer<ShardQueryReply.Builder> respond) {
        if (query.hasTakeCut()) {
            takeCut(query, respond);
        } else if (query.hasPause()) {
            TakeCut request = query.getPause();
            if (hasValidPause(request)) {
                pauseWrites(retainBackup(request.getBackupId()), request);
            }
            respond.accept(
                    createReply(hasValidPause(request) ? ResultCode.RESULT_CODE_OK : ResultCode.RESULT_CODE_INVALID));
        } else if (query.hasUpload()) {
            respond.accept(useCut(
                    query,
                    cut -> cut.hasSlowRead() && replica.getVoters().size() > 1
                            ? createReply(ResultCode.RESULT_CODE_UNAVAILABLE)
                            : server.backupWork().pollUpload(cut, query.getUpload())));
        } else {
            respond.accept(
                    switch (query.getAction()) {
                        case CUT_ACTION_RETAIN, CUT_ACTION_PREPARE -> {
                            PinnedCut pinned = retainBackup(query.getBackupId()).pinned;
                            if (pinned != null && query.getSuspendsUpload()) {
                                pinned.suspendUpload();
                            }
                            ShardQueryReply.Builder reply = describeCut(ShardCut.newBuilder()
                                    .setIndex(
                                            pinned == null ? 0 : pinned.getCut().getIndex())
                                    .build());
                            reply.getBackupBuilder().setUnconfirmed(pinned != null && pinned.hasUnconfirmedPage());
                            yield reply;
                        }
                        case CUT_ACTION_CONFIRM -> confirmCut(query);
                        case CUT_ACTION_OPEN_SNAPSHOT ->
                            useCut(
                                    query,
                                    cut -> createReply(ResultCode.RESULT_CODE_OK)
                                            .setSnapshotId(cut.openSnapshot()));
                        case CUT_ACTION_RELEASE -> {
                            releaseBackup(query.getBackupId());
                            yield createReply(ResultCode.RESULT_CODE_OK);
                        }
                        case CUT_ACTION_RESUME -> {
                            Backup backup = backups.get(query.getBackupId());
                            if (backup != null) {
                                backup.pauseRelease.run();
                            }
                            yield createReply(ResultCode.RESULT_CODE_OK);
                        }
                        case UNRECOGNIZED -> createReply(ResultCode.RESULT_CODE_INVALID);
                    });
        }
    }

    /** A replica that has not heard of the backup since its start pins nothing. One that has may pin again during its replay. */
    public void applyCut(long index, TakeCut entry) {
        long leadershipId = state.getHistory().getCurrentEntry().getLeadershipId();
        Backup backup = backups.get(entry.getBackupId());
        if (backup != null && entry.getAttempt() > backup.getPinnedAttempt()) {
            PinnedRows rows = new PinnedRows(state);
            ShardCut cut = ShardCut.newBuilder()
                    .setShard(state.getShard())
                    .setIndex(index)
                    .setLeadershipId(leadershipId)
                    .setRowVersion(rows.getFormat().getVersion())
                    .setChunkCount(state.getSpace().chunkCount())
                    .addAllChunks(rows.getChunks())
                    .build();
            backup.replaceCut(createCut(entry, cut, rows));
        }
    }

    /**
     * Pins a cut of an earlier process once it has both of its checkpoints. It counts as attempt 0, so that every later {@code TakeCut}
     * replaces it: after a restore of volumes, another backup can have its id.
     */
    public void resumeCheckpoint(ByteString label, StoreSnapshot checkpoint) {
        SavedCut saved = Protos.parse(SavedCut.parser(), label);
        ShardCut cut = saved.getCut();
        ShardEntryId entry = ShardEntryId.newBuilder()
                .setLeadershipId(cut.getLeadershipId())
                .setIndex(cut.getIndex())
                .build();
        StoreSnapshot other = state.getHistory().containsEntry(entry)
                ? unpairedCheckpoints.remove(saved.toBuilder()
                        .setHasDeleteRecords(!saved.getHasDeleteRecords())
                        .build())
                : null;
        if (other == null) {
            unpairedCheckpoints.put(saved, checkpoint);
            return;
        }
        PinnedRows rows = saved.getHasDeleteRecords()
                ? PinnedRows.resumeCheckpoints(state, saved.getLayout(), other, checkpoint)
                : PinnedRows.resumeCheckpoints(state, saved.getLayout(), checkpoint, other);
        PinnedCut pinned =
                createCut(TakeCut.newBuilder().setBackupId(saved.getBackupId()).build(), cut, rows);
        pinned.markResumed();
        Backup backup = retainBackup(saved.getBackupId());
        // The crash may have preceded the deletion of an earlier attempt's checkpoints.
        if (backup.pinned != null && backup.pinned.getCut().getIndex() > cut.getIndex()) {
            pinned.close();
        } else {
            backup.replaceCut(pinned);
        }
        // This process has not seen which entries since the cut were writes.
        lastWriteIndex = Math.max(lastWriteIndex, replica.getAppliedIndex());
    }

    private PinnedCut createCut(TakeCut entry, ShardCut cut, PinnedRows rows) {
        return new PinnedCut(
                server,
                snapshots,
                entry,
                cut,
                rows,
                new CutConfirmer(server, state.getShard(), replica, ownOrigin, mismatchListener),
                () -> retainBackup(entry.getBackupId()));
    }

    /** A replica that has yet to apply the cut answers a later repetition of the request. */
    public void onPageRequest(int peer, ScrubMessage message) {
        CutPageRequest request = message.getCutPage();
        ScrubMessage.Builder answer = ScrubMessage.newBuilder()
                .setShard(state.getShard())
                .setIndex(message.getIndex())
                .setAnswersCutPage(true)
                .setOriginNode(ownOrigin.getAsInt());
        Consumer<ScrubMessage.Builder> respond =
                reply -> server.send(peer, Lane.DATA, Envelope.newBuilder().setScrub(reply));
        boolean isKnown = backups.containsKey(request.getBackupId());
        PinnedCut cut = isKnown ? retainBackup(request.getBackupId()).findCut(request.getCutIndex()) : null;
        if (cut != null) {
            cut.readDigest(message.getIndex(), request, digest -> respond.accept(answer.setDigest(digest)));
        } else if (!isKnown || replica.getAppliedIndex() >= request.getCutIndex()) {
            respond.accept(answer.setAbandoned(true));
        } else {
            replica.expediteApply(request.getCutIndex());
        }
    }

    public void onPageAnswer(int peer, ScrubMessage answer) {
        // An answer can complete a page, whose reader renews its backup and so reorders the map.
        backups.values().stream()
                .map(backup -> backup.pinned)
                .filter(Objects::nonNull)
                .toList()
                .forEach(cut -> cut.onPageAnswer(peer, answer));
    }

    public void recordWrite(long index) {
        lastWriteIndex = index;
    }

    public void onTick(long nowMs) {
        closeUnpairedCheckpoints();
        releaseIdle(nowMs);
        for (Backup backup : backups.values()) {
            if (backup.pinned != null && backup.pinned.isUnreadable()) {
                // The coordinator waits for a replica that reports the cut, and takes a new cut only without it.
                backup.replaceCut(null);
            } else if (backup.pinned != null) {
                backup.pinned.saveCheckpointsIfDue(nowMs);
            }
        }
    }

    private void closeUnpairedCheckpoints() {
        unpairedCheckpoints.values().forEach(StoreSnapshot::close);
        unpairedCheckpoints.clear();
    }

    private void releaseIdle(long nowMs) {
        long timeoutMs = server.store().isDiskNearlyFull() ? FULL_DISK_IDLE_TIMEOUT_MS : IDLE_TIMEOUT_MS;
        while (!backups.isEmpty() && nowMs - backups.values().iterator().next().lastUseMs >= timeoutMs) {
            releaseBackup(backups.firstKey());
        }
    }

    public void closeCuts() {
        closeUnpairedCheckpoints();
        backups.values().forEach(backup -> backup.replaceCut(null));
    }

    private Backup retainBackup(String backupId) {
        Backup backup = backups.getAndMoveToLast(backupId);
        if (backup == null) {
            if (backups.size() == MAX_BACKUP_COUNT) {
                releaseBackup(backups.firstKey());
            }
            backup = new Backup();
            backups.put(backupId, backup);
        }
        backup.lastUseMs = server.getNowMs();
        return backup;
    }

    private void releaseBackup(String backupId) {
        Backup backup = backups.remove(backupId);
        if (backup != null) {
            backup.replaceCut(null);
            backup.pauseRelease.run();
        }
    }

    private void takeCut(BackupQuery query, Consumer<ShardQueryReply.Builder> respond) {
        TakeCut request = query.getTakeCut();
        if (!hasValidPause(request)) {
            respond.accept(createReply(ResultCode.RESULT_CODE_INVALID));
            return;
        }
        Backup backup = retainBackup(request.getBackupId());
        Proposals.Listener listener = new Proposals.Listener() {
            @Override
            public void onEntryApplied(boolean accepted) {
                boolean lacksBaseCut = query.hasBaseCut() && !state.getHistory().containsEntry(query.getBaseCut());
                respond.accept(
                        backup.pinned == null
                                ? createReply(ResultCode.RESULT_CODE_SNAPSHOT_EXPIRED)
                                : describeCut(backup.pinned.getCut().toBuilder()
                                        .setLacksBaseCut(lacksBaseCut)
                                        .build()));
            }

            @Override
            public void onLeadershipLost() {
                respond.accept(createReply(ResultCode.RESULT_CODE_NOT_LEADER).setLeaderNode(replica.getLeader()));
            }
        };
        // A repeated request pauses no second time, not even on the next leader if that has the cut.
        if (replica.isLeader() && request.getAttempt() > backup.getPinnedAttempt()) {
            pauseWrites(backup, request);
        }
        if (!proposals.proposeEntry(ShardEntry.newBuilder().setTakeCut(request), listener)) {
            listener.onLeadershipLost();
        }
    }

    private static boolean hasValidPause(TakeCut request) {
        return request.getMaxPauseMs() >= 0 && request.getMaxPauseMs() <= Limits.MAX_CUT_PAUSE_MS;
    }

    /** Pauses at most once for each attempt. */
    private void pauseWrites(Backup backup, TakeCut request) {
        if (request.getAttempt() > backup.pausedAttempt) {
            backup.pausedAttempt = request.getAttempt();
            backup.pauseRelease = operations.pauseWrites(request.getMaxPauseMs());
        }
    }

    private ShardQueryReply.Builder confirmCut(BackupQuery query) {
        Backup backup = backups.get(query.getBackupId());
        BackupReply.Builder reply = BackupReply.newBuilder();
        // A replica that has the cut has also applied every later entry itself.
        if (backup != null && backup.findCut(query.getCutIndex()) != null) {
            reply.setUnchanged(server.rules().isCutUnchanged(query.getCutIndex(), lastWriteIndex));
            backup.pauseRelease.run();
        }
        return createReply(ResultCode.RESULT_CODE_OK).setBackup(reply);
    }

    private ShardQueryReply.Builder useCut(BackupQuery query, Function<PinnedCut, ShardQueryReply.Builder> user) {
        if (!backups.containsKey(query.getBackupId())) {
            return createReply(ResultCode.RESULT_CODE_SNAPSHOT_EXPIRED);
        }
        PinnedCut cut = retainBackup(query.getBackupId()).findCut(query.getCutIndex());
        if (cut != null) {
            return user.apply(cut);
        }
        return createReply(
                replica.getAppliedIndex() < query.getCutIndex()
                        ? ResultCode.RESULT_CODE_UNAVAILABLE
                        : ResultCode.RESULT_CODE_SNAPSHOT_EXPIRED);
    }

    private ShardQueryReply.Builder describeCut(ShardCut cut) {
        List<Integer> nodes = Stream.concat(Stream.of(server.env().nodeId()), replica.getMembers().stream())
                .distinct()
                .toList();
        return createReply(ResultCode.RESULT_CODE_OK)
                .setBackup(BackupReply.newBuilder()
                        .setCut(cut.toBuilder().setShard(state.getShard()).addAllNodes(nodes)));
    }
}
