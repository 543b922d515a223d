package io.shardfence.shard.query;

import static io.shardfence.shard.context.QueryReplies.createReply;

import io.shardfence.protocol.Disputes;
import io.shardfence.protocol.PositionSet;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.AppliedEntry;
import io.shardfence.protocol.wire.CheckEntries;
import io.shardfence.protocol.wire.CutAction;
import io.shardfence.protocol.wire.Dispute;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.ReadSnapshot;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.SalvageRows;
import io.shardfence.protocol.wire.ScanKeys;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.protocol.wire.ShardQuery;
import io.shardfence.protocol.wire.ShardQueryReply;
import io.shardfence.raft.Replica;
import io.shardfence.shard.backup.BackupCuts;
import io.shardfence.shard.backup.OpenSnapshots;
import io.shardfence.shard.backup.PagedSnapshot;
import io.shardfence.shard.request.ReadScheduler;
import io.shardfence.shard.request.StoreReads;
import io.shardfence.shard.state.Extent;
import io.shardfence.shard.state.RowPage;
import io.shardfence.shard.state.ShardState;
import io.shardfence.transfer.Direction;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers the reads that concern a whole shard: its chunks, its snapshots and key scans. */
public final class QueryHandler {
    private static final int MAX_UNCONFIRMED_COUNT = 1_024;
    private static final int MAX_PACED_COUNT = 256;
    /** With the next limit, bounds the time that one page spends on chunks without rows. */
    private static final int MAX_SCAN_CHUNKS = 1 << 18;

    private static final int MAX_SCAN_EXTENTS = 1_024;
    private static final int MAX_SCAN_KEYS = 10_000;

    private final QueryContext server;
    private final ShardState state;
    private final Replica replica;
    private final OpenSnapshots snapshots;
    private final BackupCuts cuts;
    private final KeyScans keyScans;
    private final StoreReads storeReads = new StoreReads();
    private int unconfirmedCount;
    private int pacedCount;
    private long lastRowChangeIndex;
    private boolean closed;

    public QueryHandler(
            QueryContext server, ShardState state, Replica replica, OpenSnapshots snapshots, BackupCuts cuts) {
        this.server = server;
        this.state = state;
        this.replica = replica;
        this.snapshots = snapshots;
        this.cuts = cuts;
        keyScans = new KeyScans(server);
        lastRowChangeIndex = replica.getAppliedIndex();
    }

    /** Returns the answer of a server that does not serve the shard. */
    public static ShardQueryReply.Builder createAbsentReplicaReply(ShardQuery query) {
        boolean needsSnapshot = query.hasReadSnapshot()
                || query.getBackup().hasUpload()
                || query.getBackup().getAction() == CutAction.CUT_ACTION_OPEN_SNAPSHOT;
        return createReply(needsSnapshot ? ResultCode.RESULT_CODE_SNAPSHOT_EXPIRED : ResultCode.RESULT_CODE_NOT_LEADER);
    }

    public static void sendReply(QueryContext server, int peer, ShardQuery query, ShardQueryReply.Builder reply) {
        server.send(
                peer,
                getLane(query),
                Envelope.newBuilder().setShardQueryReply(reply.setRequestId(query.getRequestId())));
    }

    private static Lane getLane(ShardQuery query) {
        return query.hasReadSnapshot() ? Lane.BULK : Lane.DATA;
    }

    public void handleQuery(int peer, ShardQuery query) {
        Consumer<ShardQueryReply.Builder> respond = reply -> sendReply(server, peer, query, reply);
        switch (query.getQueryCase()) {
            case LIST_CHUNKS ->
                readLinearizably(
                        peer,
                        query,
                        () -> respond.accept(query.getListChunks().getCountsRows() ? countRows() : listChunks()));
            case CHECK_ENTRIES ->
                readLinearizably(peer, query, () -> respond.accept(checkEntries(query.getCheckEntries())));
            case OPEN_SNAPSHOT ->
                readRows(peer, query, () -> respond.accept(listChunks().setSnapshotId(snapshots.openSnapshot())));
            case SCAN_KEYS -> readRows(peer, query, () -> scanKeys(query.getScanKeys(), respond));
            case READ_SNAPSHOT -> schedulePacedRead(peer, query, () -> readSnapshot(query.getReadSnapshot(), respond));
            case SALVAGE_ROWS -> scheduleRead(peer, query, () -> salvageRows(query.getSalvageRows(), respond));
            case CLOSE_SNAPSHOT -> {
                snapshots.close(query.getCloseSnapshot().getSnapshotId());
                respond.accept(createReply(ResultCode.RESULT_CODE_OK));
            }
            case BACKUP -> handleBackupQuery(query, respond);
            case FIND_CURSOR, SERVE_FILES, QUERY_NOT_SET -> respond.accept(createReply(ResultCode.RESULT_CODE_INVALID));
        }
    }

    /** It reads no rows, so it does not wait for the read scheduler, which would lengthen the pause of a cut. */
    public void handleBackupQuery(ShardQuery query, Consumer<ShardQueryReply.Builder> respond) {
        Runnable read = () -> cuts.handleQuery(query.getBackup(), respond);
        if (BackupCuts.needsCurrentState(query.getBackup())) {
            confirmRead(server.env().scheduler()::defer, respond, () -> readUnlessRefused(query, respond, read));
        } else {
            read.run();
        }
    }

    public void onEntryApplied(long index, ShardEntry entry) {
        if (entry.hasWrites() || entry.hasCopy() || entry.hasLoadStep()) {
            lastRowChangeIndex = index;
        }
    }

    public void close() {
        closed = true;
    }

    public void abortStoreReads() {
        storeReads.abortAll();
        keyScans.releaseAll();
    }

    private void readRows(int peer, ShardQuery query, Runnable read) {
        readLinearizably(
                peer, query, () -> readUnlessRefused(query, reply -> sendReply(server, peer, query, reply), read));
    }

    private void readUnlessRefused(ShardQuery query, Consumer<ShardQueryReply.Builder> respond, Runnable read) {
        ResultCode refusal =
                query.hasScanKeys() ? null : Disputes.findRefusal(state.getScrub(), Dispute.getDefaultInstance());
        if (!state.isCurrentRestoreToken(query.getRestoreToken())) {
            respond.accept(createReply(ResultCode.RESULT_CODE_RESTORE_FENCE));
        } else if (refusal != null) {
            respond.accept(createReply(refusal));
        } else if (!query.hasScanKeys()
                && !state.getIncompleteRanges().getRestrictedPositions().isEmpty()) {
            respond.accept(createReply(ResultCode.RESULT_CODE_INCOMPLETE_RANGE));
        } else {
            read.run();
        }
    }

    private void readLinearizably(int peer, ShardQuery query, Runnable read) {
        confirmRead(task -> scheduleRead(peer, query, task), reply -> sendReply(server, peer, query, reply), read);
    }

    private void confirmRead(
            Consumer<Runnable> readScheduler, Consumer<ShardQueryReply.Builder> respond, Runnable read) {
        if (unconfirmedCount == MAX_UNCONFIRMED_COUNT) {
            respond.accept(createReply(ResultCode.RESULT_CODE_OVERLOADED));
            return;
        }
        unconfirmedCount++;
        replica.confirmRead(confirmed -> {
            unconfirmedCount--;
            readScheduler.accept(() -> {
                if (!confirmed || closed || !replica.isLeader()) {
                    respond.accept(
                            createReply(ResultCode.RESULT_CODE_NOT_LEADER).setLeaderNode(replica.getLeader()));
                } else if (state.isInitialized() && !state.doubtsOwnership()) {
                    read.run();
                } else {
                    respond.accept(createReply(ResultCode.RESULT_CODE_UNAVAILABLE));
                }
            });
        });
    }

    private void schedulePacedRead(int peer, ShardQuery query, Runnable read) {
        if (pacedCount == MAX_PACED_COUNT) {
            sendReply(server, peer, query, createReply(ResultCode.RESULT_CODE_OVERLOADED));
            return;
        }
        pacedCount++;
        // A first page is free, because it is the whole of an empty shard.
        long byteCount =
                query.getReadSnapshot().getPageIndex() == 0 ? 0 : server.rules().getMaxPageBytes();
        server.pacer().acquire(Direction.LOCAL, byteCount, () -> {
            pacedCount--;
            scheduleRead(peer, query, read);
        });
    }

    private void scheduleRead(int peer, ShardQuery query, Runnable read) {
        scheduleRead(server, peer, query, read);
    }

    /** A query counts as a full page, whatever it returns. */
    static void scheduleRead(QueryContext server, int peer, ShardQuery query, Runnable read) {
        ReadScheduler scheduler = server.replies().getReadScheduler();
        scheduler.scheduleRead(
                peer,
                getLane(query),
                () -> {
                    scheduler.recordReadBytes(server.rules().getMaxPageBytes());
                    read.run();
                },
                () -> sendReply(server, peer, query, createReply(ResultCode.RESULT_CODE_NO_REPLY_SPACE)));
    }

    private ShardQueryReply.Builder listChunks() {
        return createReply(ResultCode.RESULT_CODE_OK)
                .setChunkCount(state.getSpace().chunkCount())
                .addAllChunks(state.getOwnership().getOwnedRanges())
                .setAppliedEntry(state.getAppliedEntry());
    }

    private ShardQueryReply.Builder countRows() {
        ShardQueryReply.Builder reply = listChunks();
        return reply.setRowCount(Math.round(reply.getChunksList().stream()
                .mapToDouble(range -> state.getSamples().estimateRowCount(range.getStart(), range.getEnd()))
                .sum()));
    }

    private ShardQueryReply.Builder checkEntries(CheckEntries request) {
        return createReply(ResultCode.RESULT_CODE_OK)
                .setLacksEntry(!request.getEntriesList().stream().allMatch(state.getHistory()::containsEntry));
    }

    private void readSnapshot(ReadSnapshot request, Consumer<ShardQueryReply.Builder> respond) {
        PagedSnapshot snapshot = snapshots.renewSnapshot(request.getSnapshotId());
        if (snapshot == null) {
            respond.accept(createReply(ResultCode.RESULT_CODE_SNAPSHOT_EXPIRED));
            return;
        }
        server.replies().getReadScheduler().beginStoreRead();
        snapshot.readPage(request.getPageIndex(), page -> {
            server.replies().getReadScheduler().endStoreRead(server.rules().getMaxPageBytes());
            respond.accept(
                    page == null
                            ? createReply(ResultCode.RESULT_CODE_UNAVAILABLE)
                            : createPageReply(page.rows(), page.next()));
        });
    }

    static ShardQueryReply.Builder createPageReply(List<Row> rows, @Nullable RowCursor next) {
        ShardQueryReply.Builder reply = createReply(ResultCode.RESULT_CODE_OK).addAllRows(rows);
        return next == null ? reply : reply.setNext(next);
    }

    private void salvageRows(SalvageRows request, Consumer<ShardQueryReply.Builder> respond) {
        if (closed) {
            respond.accept(createReply(ResultCode.RESULT_CODE_UNAVAILABLE));
        } else {
            long appliedLeadershipId = replica.getAppliedLeadershipId();
            new SalvageReader(server, state, replica.getAppliedIndex(), replica.isReplayingLog())
                    .readPage(request, reply -> respond.accept(addLogIndexes(reply, appliedLeadershipId)));
        }
    }

    private ShardQueryReply.Builder addLogIndexes(ShardQueryReply.Builder reply, long appliedLeadershipId) {
        return reply.setSalvage(reply.getSalvage().toBuilder()
                .setLastLogIndex(replica.getLastLogIndex())
                .setLastLogLeadershipId(replica.getLastLogLeadershipId())
                .setAppliedLeadershipId(appliedLeadershipId)
                .addAllBranches(replica.getCommittedBranches())
                .setLastRowChangeIndex(
                        Math.min(lastRowChangeIndex, reply.getSalvage().getAppliedIndex())));
    }

    private void scanKeys(ScanKeys request, Consumer<ShardQueryReply.Builder> respond) {
        int start = state.getSpace().getChunk(request.getFrom().getPosition());
        switch (state.getAccess(start)) {
            case SERVE -> scanServedKeys(request, start, respond);
            case WAIT -> respond.accept(createReply(ResultCode.RESULT_CODE_UNAVAILABLE));
            case REDIRECT -> {
                Extent hint = state.getOwnership().findExtent(start);
                ShardQueryReply.Builder reply = createReply(ResultCode.RESULT_CODE_NOT_OWNER)
                        .setMapVersion(state.getMapVersion())
                        .setChunkCount(state.getSpace().chunkCount());
                respond.accept(hint == null ? reply : reply.setOwnerShard(hint.owner()));
            }
        }
    }

    /** A null {@code next} lies after the last position. */
    private static long getLastPositionBefore(@Nullable RowCursor next) {
        return next == null ? -1 : next.getPosition() - (next.getKey().isEmpty() ? 1 : 0);
    }

    private void scanServedKeys(ScanKeys request, int start, Consumer<ShardQueryReply.Builder> respond) {
        // A frozen chunk may already belong to its recipient, so the scan ends before it.
        int end = request.hasEndKey()
                ? start + 1
                : state.getCopies()
                        .findNextFrozenChunk(
                                start,
                                state.getOwnership().findOwnedEnd(start, start + MAX_SCAN_CHUNKS, MAX_SCAN_EXTENTS));
        int maxKeyCount = Math.max(1, Math.min(request.getMaxKeyCount(), MAX_SCAN_KEYS));
        RowCursor afterEnd = !request.hasEndKey() && end < state.getSpace().chunkCount()
                ? RowCursor.newBuilder()
                        .setPosition(state.getSpace().getFirstPosition(end))
                        .build()
                : null;
        KeyScans.Scan scan = keyScans.openScan(
                request, () -> state.openSnapshot(state.getOwnership().getOwnedExtents(start, end)));
        if (scan == null) {
            respond.accept(createReply(ResultCode.RESULT_CODE_SNAPSHOT_EXPIRED));
            return;
        }
        AppliedEntry appliedEntry = state.getAppliedEntry();
        PositionSet incompletePositions = state.getIncompleteRanges().getRestrictedPositions();
        server.replies().getReadScheduler().beginStoreRead();
        Consumer<ShardQueryReply.Builder> finish = reply -> {
            scan.close();
            server.replies().getReadScheduler().endStoreRead(server.rules().getMaxPageBytes());
            respond.accept(reply);
        };
        Consumer<RowPage> onPage = page -> {
            RowCursor next = page.next() != null ? page.next() : afterEnd;
            long position = request.getFrom().getPosition();
            ResultCode refusal = state.findDisputeRefusal(
                    request.hasEndKey()
                            ? Disputes.createRange(position, position)
                            : Disputes.createRange(request.getFrom(), next));
            long lastPosition = request.hasEndKey() ? position : getLastPositionBefore(next);
            if (incompletePositions.overlapsRange(position, lastPosition)) {
                refusal = ResultCode.RESULT_CODE_INCOMPLETE_RANGE;
            }
            finish.accept(
                    refusal == null
                            ? createPageReply(page.rows(), next)
                                    .setAppliedEntry(appliedEntry)
                                    .setSnapshotId(scan.getRetainedId())
                            : createReply(refusal));
        };
        Consumer<RowPage> trackedRead =
                storeReads.trackRead(onPage, () -> finish.accept(createReply(ResultCode.RESULT_CODE_NOT_LEADER)));
        scan.readPage(maxKeyCount, trackedRead);
    }
}
