package io.shardfence.shard.request;

import io.shardfence.protocol.Disputes;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.RowChecksums;
import io.shardfence.protocol.Transactions;
import io.shardfence.protocol.UnknownFields;
import io.shardfence.protocol.env.DeferredTask;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.DataRequest;
import io.shardfence.protocol.wire.KeyWatch;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Result;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.protocol.wire.Transaction;
import io.shardfence.raft.Replica;
import io.shardfence.shard.context.Proposals;
import io.shardfence.shard.copy.CopySenders;
import io.shardfence.shard.state.Access;
import io.shardfence.shard.state.Extent;
import io.shardfence.shard.state.RowAddress;
import io.shardfence.shard.state.ShardProbe;
import io.shardfence.shard.state.ShardState;
import io.shardfence.shard.state.WriteActions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves one shard's reads and writes, in one log entry and one read confirmation per turn. */
public final class OperationHandler {
    private static final Logger LOG = LoggerFactory.getLogger(OperationHandler.class);
    private static final long MAX_WAIT_MS = 1_000;
    /** Well below the silence after which a client abandons an attempt, whose outcome it then cannot know. */
    private static final long SLOWED_NOTICE_INTERVAL_MS = 40;

    private static final int MAX_WAITING_COUNT = 8_192;
    private static final int MAX_ENTRY_BYTES = 512 << 10;
    private static final int WRITE_OVERHEAD_BYTES = 48;
    /** Ends an entry at 32 values that each replica must read before it applies the entry. */
    private static final int READ_VALUE_BYTES = MAX_ENTRY_BYTES / 32;

    private static final int READ_OVERHEAD_BYTES = 1 << 10;
    private static final long MAX_UNAPPLIED_BYTES = 32 << 20;

    private final RequestContext server;
    private final ShardState state;
    private final Replica replica;
    private final Proposals proposals;
    private final CopySenders senders;
    private final DeferredTask flush;
    private final OwnershipTimes ownershipTimes;
    /** In the order of the log. */
    private final ArrayDeque<WriteListener> unappliedBatches = new ArrayDeque<>();

    private final StoreReads storeReads = new StoreReads();
    private ArrayDeque<PendingOperation> waiting = new ArrayDeque<>();
    /** The writes that wait for the copy of their chunk. */
    private ArrayDeque<PendingOperation> slowedWrites = new ArrayDeque<>();

    private long slowedNoticeTimeMs = Long.MIN_VALUE;
    private List<PendingOperation> reads = new ArrayList<>();
    private List<PendingOperation> scheduledReads = new ArrayList<>();
    private List<PendingOperation> writes = new ArrayList<>();
    /** Those of {@link #writes} that have a watch. */
    private final List<WatchedWrite> watchedWrites = new ArrayList<>();
    /** When the first of {@link #writes} passed the guard. */
    private long firstPassTime;

    private int writeBytes;
    private int pauseCount;
    private boolean closed;

    public OperationHandler(
            RequestContext server, ShardState state, Replica replica, Proposals proposals, CopySenders senders) {
        this.senders = senders;
        this.server = server;
        this.state = state;
        this.replica = replica;
        this.proposals = proposals;
        this.ownershipTimes = new OwnershipTimes(server.replies().getClock(), state, replica);
        this.flush = new DeferredTask(server.env().scheduler(), () -> {
            proposeWrites();
            confirmReads();
            readRows();
        });
    }

    public void handleOperation(PendingOperation pending) {
        Operation operation = pending.operation();
        if (UnknownFields.hasUnknownField(operation)
                || WriteActions.isBulkLoad(operation)
                || operation.getKey().size() > Limits.MAX_KEY_BYTES
                || operation.getValue().size() > Transactions.getMaxValueBytes(operation.getKind())
                || (Transactions.isTransaction(operation.getKind())
                        && !Transactions.isValid(operation, state.getClusterVersion()))) {
            sendResult(pending, ResultCode.RESULT_CODE_INVALID);
        } else if (pending.isRead() && !RowChecksums.isIntact(operation)) {
            refuseDamagedOperation(pending);
        } else if (!pending.isRead()
                && replica.isLeader()
                && isOverloaded(operation)
                && state.getAccess(locateRow(pending).chunk()) != Access.REDIRECT) {
            server.replies()
                    .sendResult(
                            pending,
                            createResult(ResultCode.RESULT_CODE_OVERLOADED)
                                    .setStorageCongested(isStoreUnavailable(operation)));
        } else if (replica.isLeader() && ReplyReservations.needsReservation(operation)) {
            dispatchWithReplySpace(pending);
        } else {
            dispatchOperation(pending);
        }
    }

    private void dispatchWithReplySpace(PendingOperation pending) {
        // A sender that has set max_value_bytes takes NO_REPLY_SPACE for a recorded result, and would send a second
        // write.
        ResultCode timeoutCode = pending.operation().getMaxValueBytes() > 0
                ? ResultCode.RESULT_CODE_OVERLOADED
                : ResultCode.RESULT_CODE_NO_REPLY_SPACE;
        server.replies()
                .getReservations()
                .reserveReply(
                        pending,
                        reserved -> {
                            if (closed) {
                                sendResult(reserved, ResultCode.RESULT_CODE_NOT_LEADER);
                            } else {
                                dispatchOperation(reserved);
                            }
                        },
                        () -> sendResult(pending, timeoutCode));
    }

    /** Dispatches the waiting operations again, after a change of ownership, of a freeze or of leadership. */
    public void retryWaiting() {
        ownershipTimes.updateTimes();
        retrySlowedWrites();
        if (!waiting.isEmpty()) {
            ArrayDeque<PendingOperation> retried = waiting;
            waiting = new ArrayDeque<>();
            retried.forEach(this::dispatchOperation);
        }
    }

    public void retrySlowedWrites() {
        if (!slowedWrites.isEmpty()) {
            ArrayDeque<PendingOperation> retried = slowedWrites;
            slowedWrites = new ArrayDeque<>();
            retried.forEach(this::dispatchOperation);
        }
    }

    /** Makes later writes wait until the result is run, or for {@code timeoutMs}. */
    public Runnable pauseWrites(long timeoutMs) {
        proposeWrites();
        pauseCount++;
        boolean[] released = {false};
        Runnable release = () -> {
            if (!released[0]) {
                released[0] = true;
                pauseCount--;
                retryWaiting();
            }
        };
        server.env().scheduler().schedule(timeoutMs, release);
        return release;
    }

    public boolean areWritesPaused() {
        return pauseCount > 0;
    }

    public void expireWaiting(long nowMs) {
        while (!waiting.isEmpty() && nowMs - waiting.element().arrivalMs() >= MAX_WAIT_MS) {
            sendResult(waiting.remove(), ResultCode.RESULT_CODE_UNAVAILABLE);
        }
        if (!slowedWrites.isEmpty() && nowMs >= slowedNoticeTimeMs) {
            slowedNoticeTimeMs = nowMs + SLOWED_NOTICE_INTERVAL_MS;
            expireSlowedWrites(nowMs);
        }
    }

    public void close() {
        closed = true;
        expireWaiting(Long.MAX_VALUE / 2);
    }

    public void abortStoreReads() {
        storeReads.abortAll();
    }

    private void expireSlowedWrites(long nowMs) {
        for (int count = slowedWrites.size(); count > 0; count--) {
            PendingOperation pending = slowedWrites.remove();
            int requestedWaitMs = pending.operation().getMaxWaitMs();
            if (nowMs - pending.arrivalMs()
                    >= (requestedWaitMs > 0 ? Math.min(requestedWaitMs, MAX_WAIT_MS) : MAX_WAIT_MS)) {
                server.replies()
                        .sendResult(
                                pending,
                                createResult(ResultCode.RESULT_CODE_UNAVAILABLE).setSlowedByCopy(true));
            } else {
                slowedWrites.add(pending);
                server.replies().announceSlowedWrites(pending.peer());
            }
        }
    }

    private boolean isOverloaded(Operation write) {
        return replica.getUnappliedByteCount() > MAX_UNAPPLIED_BYTES || isStoreUnavailable(write);
    }

    /** A full disk takes deletes, which are how it gets space back. */
    private boolean isStoreUnavailable(Operation write) {
        return server.store().isCongested()
                || ((server.store().isDiskNearlyFull() || replica.lacksQuorumWithSpace()) && mayAddRow(write));
    }

    private static boolean mayAddRow(Operation write) {
        return Transactions.isTransaction(write.getKind())
                ? Transactions.mayLeaveNewRow(Transactions.decodeTransaction(write))
                : write.getKind() != OperationKind.OPERATION_KIND_DELETE;
    }

    private void dispatchOperation(PendingOperation pending) {
        if (!replica.isLeader()) {
            if (replica.getLeader() == server.env().nodeId()) {
                enqueueOperation(pending);
            } else {
                sendResult(pending, ResultCode.RESULT_CODE_NOT_LEADER);
            }
            return;
        }
        if (state.doubtsOwnership()) {
            // The operation arrived during the election, before the doubt was applied.
            enqueueOperation(pending);
            return;
        }
        RowAddress row = locateRow(pending);
        if (!checkAccess(pending, row) || !checkDisputes(pending, row)) {
            return;
        }
        if (pending.isRead()) {
            flush.request();
            reads.add(pending);
        } else if (pauseCount > 0) {
            enqueueOperation(pending);
        } else if (senders.admitWrite(row, pending.getByteCount())) {
            guardWrite(pending.withCreditBytes(senders.getWriteCost(row, pending.getByteCount())), row);
        } else {
            enqueueOperation(pending, slowedWrites);
        }
    }

    /** Writes must enter the log in the order in which they pass the guard, and in the same term. */
    private void guardWrite(PendingOperation pending, RowAddress row) {
        long term = replica.getTerm();
        LateWriteGuard guard = server.replies().getWriteGuard();
        // A sender adopts a map version at once, so a current version does not show that its caller still waited after
        // a move.
        long ownershipTime = ownershipTimes.getTime(row.chunk());
        long loadStartTime = ownershipTimes.getLoadStartTime();
        guard.admitWrite(pending, ownershipTime, (passed, passTime) -> {
            if (ownershipTimes.getLoadStartTime() == loadStartTime) {
                addWrite(passed, term, passTime);
            } else {
                // Its confirmation may date from before the load, whose rows do not queue behind it in the guard.
                sendResult(passed, ResultCode.RESULT_CODE_UNCONFIRMED);
            }
        });
    }

    /**
     * Returns a time by which every passed write is applied. A write that is not applied yet fails the watch of its key,
     * because the caller's next GET may miss it.
     */
    private long getWatchTime(RowAddress row) {
        // The first use of an extent fixes its time, so that later moves of other chunks do not fail the watch.
        ownershipTimes.getTime(row.chunk());
        if (!unappliedBatches.isEmpty()) {
            return unappliedBatches.element().firstPassTime - 1;
        }
        return writes.isEmpty() ? server.replies().getClock().advanceTime() : firstPassTime - 1;
    }

    private void addWrite(PendingOperation pending, long term, long passTime) {
        if (!replica.isLeader() || replica.getTerm() != term) {
            sendResult(pending, ResultCode.RESULT_CODE_NOT_LEADER);
            return;
        }
        if (pauseCount > 0) {
            enqueueOperation(pending);
            return;
        }
        if (!RowChecksums.isIntact(pending.operation())) {
            refuseDamagedOperation(pending);
            return;
        }
        Transaction transaction = Transactions.decodeTransaction(pending.operation());
        if (Transactions.findChecksumViolation(transaction) != null) {
            // The operation is as its sender encoded it, so another attempt would have the same step.
            sendResult(pending, ResultCode.RESULT_CODE_INVALID);
            return;
        }
        flush.request();
        if (writes.isEmpty()) {
            firstPassTime = passTime;
        }
        if (transaction.getWatchesCount() > 0) {
            watchedWrites.add(new WatchedWrite(writes.size(), transaction.getWatchesList()));
        }
        writes.add(pending);
        writeBytes += READ_VALUE_BYTES * Transactions.countReadValues(transaction);
        writeBytes += WRITE_OVERHEAD_BYTES + pending.getByteCount();
        if (writeBytes >= MAX_ENTRY_BYTES) {
            proposeWrites();
        }
    }

    /** Returns true if the shard serves the row now. Otherwise it queues or redirects the operation. */
    private boolean checkAccess(PendingOperation pending, RowAddress row) {
        Access access = state.getAccess(row.chunk());
        if (access == Access.WAIT) {
            enqueueOperation(pending);
        } else if (access == Access.REDIRECT) {
            Result.Builder result = createResult(ResultCode.RESULT_CODE_NOT_OWNER)
                    .setChunkCount(state.getSpace().chunkCount());
            Extent hint = state.getOwnership().findExtent(row.chunk());
            server.replies().sendResult(pending, hint == null ? result : result.setOwnerShard(hint.owner()));
        }
        return access == Access.SERVE;
    }

    /** Refuses an operation whose result would depend on the leader. A plain SET or a DEL is how an operator ends a difference. */
    private boolean checkDisputes(PendingOperation pending, RowAddress row) {
        if (state.getScrub().getDisputesCount() == 0 || WriteActions.isUnconditional(pending.operation())) {
            return true;
        }
        ResultCode refusal = state.findDisputeRefusal(Disputes.createRange(row.position(), row.position()));
        if (refusal != null) {
            sendResult(pending, refusal);
        }
        return refusal == null;
    }

    private void enqueueOperation(PendingOperation pending) {
        enqueueOperation(pending, waiting);
    }

    private void enqueueOperation(PendingOperation pending, ArrayDeque<PendingOperation> queue) {
        if (queue.size() < MAX_WAITING_COUNT) {
            queue.add(pending);
        } else {
            sendResult(pending, ResultCode.RESULT_CODE_OVERLOADED);
        }
    }

    private void proposeWrites() {
        if (writes.isEmpty()) {
            return;
        }
        failOutdatedWatches();
        List<PendingOperation> batch = writes;
        writes = new ArrayList<>();
        writeBytes = 0;
        DataRequest.Builder request = DataRequest.newBuilder();
        batch.forEach(pending -> request.addOperations(pending.operation()));
        WriteListener listener = new WriteListener(batch, firstPassTime);
        if (proposals.proposeEntry(ShardEntry.newBuilder().setWrites(request), listener)) {
            unappliedBatches.add(listener);
        } else {
            // During a handover they wait, so that the answer can name the successor.
            batch.forEach(replica.isLeader() ? this::enqueueOperation : this::dispatchOperation);
        }
    }

    /**
     * The guard has compared each watch with the writes that pass through it, which keep their order from there on. The commit of a
     * load does not pass through it, and may have entered the log since the transaction arrived. So that comparison is repeated
     * here, in the call that fixes the transaction's index.
     */
    private void failOutdatedWatches() {
        for (WatchedWrite watched : watchedWrites) {
            PendingOperation pending = writes.get(watched.index());
            int chunk = locateRow(pending).chunk();
            long ownershipTime = state.getOwnership().findOwnedExtent(chunk) == null
                    ? Long.MAX_VALUE
                    : ownershipTimes.getTime(chunk);
            if (watched.watches().stream().anyMatch(watch -> watch.getTime() < ownershipTime)) {
                writes.set(watched.index(), pending.withFailedWatch());
            }
        }
        watchedWrites.clear();
    }

    private void confirmReads() {
        if (reads.isEmpty()) {
            return;
        }
        List<PendingOperation> batch = reads;
        reads = new ArrayList<>();
        replica.confirmRead(confirmed -> batch.forEach(
                confirmed ? this::scheduleRead : pending -> sendResult(pending, ResultCode.RESULT_CODE_NOT_LEADER)));
    }

    private void scheduleRead(PendingOperation pending) {
        if (pending.operation().getKind() == OperationKind.OPERATION_KIND_WATCH) {
            answerWatch(pending);
            return;
        }
        server.replies()
                .getReadScheduler()
                .scheduleRead(
                        pending.peer(),
                        Lane.DATA,
                        () -> {
                            if (Transactions.isTransaction(pending.operation().getKind())) {
                                readTransaction(pending);
                                return;
                            }
                            server.replies().getReadScheduler().beginStoreRead();
                            scheduledReads.add(pending);
                            flush.request();
                        },
                        () -> sendResult(pending, ResultCode.RESULT_CODE_NO_REPLY_SPACE));
    }

    private void answerWatch(PendingOperation pending) {
        RowAddress row = locateRow(pending);
        if (checkRead(pending, row, replica.getTerm())) {
            server.replies()
                    .sendResult(pending, createResult(ResultCode.RESULT_CODE_OK).setWatchTime(getWatchTime(row)));
        }
    }

    private void readTransaction(PendingOperation pending) {
        long term = replica.getTerm();
        RowAddress row = locateRow(pending);
        if (!checkRead(pending, row, term)) {
            return;
        }
        ReadTransaction read = new ReadTransaction(
                state,
                server.replies().getReadScheduler(),
                storeReads,
                pending.operation(),
                result -> sendResult(pending, createResult(result.getCode()).mergeFrom(result)));
        read.readEachRow(row, () -> {
            // A split during the first read has changed the chunk's index.
            RowAddress currentRow = row.relocate(state.getSpace());
            if (checkRead(pending, currentRow, term)) {
                read.readSnapshot(currentRow);
            }
        });
    }

    private void readRows() {
        if (scheduledReads.isEmpty()) {
            return;
        }
        List<PendingOperation> scheduled = scheduledReads;
        scheduledReads = new ArrayList<>();
        long term = replica.getTerm();
        List<StoreRead> batch = new ArrayList<>(scheduled.size());
        for (PendingOperation pending : scheduled) {
            RowAddress row = locateRow(pending);
            if (checkRead(pending, row, term)) {
                batch.add(new StoreRead(pending, row, state.getStorageId(row)));
            } else {
                server.replies().getReadScheduler().endStoreRead(0);
            }
        }
        ReadScheduler readScheduler = server.replies().getReadScheduler();
        state.readRows(
                batch.stream().map(StoreRead::row).toList(),
                readScheduler.beginStoreCall(batch.size()),
                storeReads.trackRead(
                        values -> {
                            readScheduler.endStoreCall();
                            for (int index = 0; index < batch.size(); index++) {
                                finishRead(batch.get(index), term, values.get(index));
                            }
                        },
                        () -> {
                            readScheduler.endStoreCall();
                            batch.forEach(this::abortRead);
                        }));
    }

    private void abortRead(StoreRead read) {
        server.replies().getReadScheduler().endStoreRead(0);
        sendResult(read.pending(), ResultCode.RESULT_CODE_NOT_LEADER);
    }

    /** Returns true if this replica leads in {@code term} and serves the row. Otherwise it disposes of the read. */
    private boolean checkRead(PendingOperation pending, RowAddress row, long term) {
        if (closed || !replica.isLeader() || replica.getTerm() != term) {
            sendResult(pending, ResultCode.RESULT_CODE_NOT_LEADER);
        } else if (!checkAccess(pending, row)) {
            server.env().tracer().hitProbe(ShardProbe.READ_BLOCKED_AFTER_READ_INDEX);
        } else if (!state.isCurrentRestoreToken(pending.operation().getRestoreToken())
                && !state.servesLoadedRows(pending.operation().getRestoreToken())) {
            sendResult(pending, ResultCode.RESULT_CODE_RESTORE_FENCE);
        } else {
            return true;
        }
        return false;
    }

    private void finishRead(StoreRead read, long term, byte @Nullable [] value) {
        PendingOperation pending = read.pending();
        boolean lacksValue =
                KeyValueStore.isOmitted(value) && pending.operation().getKind() == OperationKind.OPERATION_KIND_GET;
        int byteCount = READ_OVERHEAD_BYTES + (value == null ? 0 : value.length);
        server.replies().getReadScheduler().endStoreRead(lacksValue ? Limits.MAX_VALUE_BYTES : byteCount);
        server.replies().getReadScheduler().recordReadBytes(byteCount);
        // A split during the read has changed the chunk's index.
        RowAddress row = read.row().relocate(state.getSpace());
        // The rows of a chunk that left during the read may have been deleted, even if it has come back since.
        if (!checkRead(pending, row, term)) {
            return;
        } else if (state.getStorageId(row) != read.storageId()) {
            dispatchOperation(pending);
            return;
        } else if (lacksValue) {
            scheduleRead(pending);
            return;
        } else if (value == null && state.servesLoadedRows(pending.operation().getRestoreToken())) {
            sendResult(pending, ResultCode.RESULT_CODE_RESTORE_FENCE);
            return;
        } else if (value == null
                && state.getIncompleteRanges().getRestrictedPositions().contains(row.position())) {
            sendResult(pending, ResultCode.RESULT_CODE_INCOMPLETE_RANGE);
            return;
        }
        Result.Builder result =
                createResult(value == null ? ResultCode.RESULT_CODE_NO_MATCH : ResultCode.RESULT_CODE_OK);
        if (value != null && pending.operation().getKind() == OperationKind.OPERATION_KIND_GET) {
            Row decoded = state.getRowFormat().decodeRow(row, value);
            if (decoded == null) {
                state.reportDamagedRow("a GET");
                sendResult(pending, ResultCode.RESULT_CODE_NOT_LEADER);
                return;
            }
            result.setValue(decoded.getValue()).setChecksum(decoded.getChecksum());
        }
        sendResult(pending, result);
    }

    private void refuseDamagedOperation(PendingOperation pending) {
        LOG.warn(
                "shard={} refuses an operation of peer={} that does not match its checksum; check the memory of both machines",
                state.getShard(),
                pending.peer());
        sendResult(pending, ResultCode.RESULT_CODE_CHECKSUM_MISMATCH);
    }

    private RowAddress locateRow(PendingOperation pending) {
        return RowAddress.locate(pending.operation().getKey(), state.getSpace());
    }

    private void sendResult(PendingOperation pending, ResultCode code) {
        sendResult(pending, createResult(code));
    }

    private void sendResult(PendingOperation pending, Result.Builder result) {
        if (pending.operation().getReportsAppliedEntry()
                && (result.getCode() == ResultCode.RESULT_CODE_OK
                        || result.getCode() == ResultCode.RESULT_CODE_NO_MATCH)) {
            result.setAppliedEntry(state.getAppliedEntry());
        }
        server.replies().sendResult(pending, result);
    }

    private Result.Builder createResult(ResultCode code) {
        Result.Builder result = Result.newBuilder()
                .setCode(code)
                .setMapVersion(state.getMapVersion())
                .setMinEpoch(state.getMinEpoch());
        return replica.isLeader() ? result : result.setLeaderNode(replica.getLeader());
    }

    private record WatchedWrite(int index, List<KeyWatch> watches) {}

    private record StoreRead(PendingOperation pending, RowAddress row, long storageId) {}

    private final class WriteListener implements Proposals.Listener {
        private final List<PendingOperation> batch;
        private final long firstPassTime;

        WriteListener(List<PendingOperation> batch, long firstPassTime) {
            this.firstPassTime = firstPassTime;
            this.batch = batch;
        }

        @Override
        public void onWriteApplied(int index, Result result) {
            if (index == batch.size() - 1) {
                unappliedBatches.remove(this);
            }
            ResultCode code = result.getCode();
            PendingOperation pending = batch.get(index);
            if (code != ResultCode.RESULT_CODE_OK && pending.creditBytes() > 0) {
                senders.refundWrite(locateRow(pending), pending.creditBytes());
            } else if (code == ResultCode.RESULT_CODE_OK && !senders.isEmpty()) {
                senders.settleWrite(locateRow(pending), pending.getByteCount(), pending.creditBytes());
            }
            if (code != ResultCode.RESULT_CODE_UNAVAILABLE || checkAccess(pending, locateRow(pending))) {
                sendResult(pending, createResult(code).mergeFrom(result));
            }
        }

        @Override
        public void onLeadershipLost() {
            unappliedBatches.remove(this);
            batch.forEach(pending -> sendResult(pending, ResultCode.RESULT_CODE_LEADERSHIP_LOST));
        }
    }
}
