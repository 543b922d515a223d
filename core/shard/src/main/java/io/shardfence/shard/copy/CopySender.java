package io.shardfence.shard.copy;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.env.TokenBucket;
import io.shardfence.protocol.wire.CopyBatch;
import io.shardfence.protocol.wire.CopyCursor;
import io.shardfence.protocol.wire.CopyReply;
import io.shardfence.protocol.wire.CopyReport;
import io.shardfence.protocol.wire.CopyRequest;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.CopyWaitReason;
import io.shardfence.raft.Replica;
import io.shardfence.raft.host.RaftHost;
import io.shardfence.shard.copy.CopyRequests.Sent;
import io.shardfence.shard.state.Copy;
import io.shardfence.shard.state.CopySource;
import io.shardfence.shard.state.RecentChanges;
import io.shardfence.shard.state.ShardProbe;
import io.shardfence.shard.state.ShardState;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Streams one copy from the donor's leader. It remembers nothing that the recipient's cursor cannot restore. */
public final class CopySender {
    private static final Logger LOG = LoggerFactory.getLogger(CopySender.class);

    private static final long REFUSAL_BACKOFF_MS = 10;
    private static final long ABSENT_MEMBER_BACKOFF_MS = 100;
    private static final long DISK_FULL_BACKOFF_MS = 1_000;
    /** Above the interval of the ticks on which a throttled copy resumes. */
    private static final long MAX_THROTTLE_CREDIT_US = 50_000;
    /** A copy that has caught up collects changes for this long, instead of doubling the entries of every write. */
    private static final long TAIL_INTERVAL_MS = 50;
    /** The backlog with which a copy may be frozen, in pages. */
    private static final int MAX_BACKLOG_PAGES = 2;

    /** After this many failures in a row, further attempts no longer count as progress. */
    private static final int MAX_FAILED_BATCH_COUNT = 3;

    /** Higher, so that the stall is reported before a handover restarts both counts. */
    private static final int MAX_FAILED_FETCH_COUNT = MAX_FAILED_BATCH_COUNT + 2;

    /** Writes stay slowed this long without a working recipient. Otherwise each change of leader would admit all that wait. */
    private static final long RECIPIENT_GRACE_MS = 500;
    /** A file that is discarded sooner is no sign that files are too large. */
    private static final long MIN_INTERRUPTED_TRANSFER_MS = 1_000;

    private static final int MIN_BATCH_BYTES = 4 << 10;
    private static final int MIN_TABLE_BYTES = 1 << 20;
    private static final int BATCHES_PER_DISK = 512;
    private static final int REQUEST_OVERHEAD_BYTES = 1 << 10;

    private final CopyContext server;
    private final ShardState state;
    private final Replica replica;
    private final Copy copy;
    private final CopySource source;
    private final ExportDelegator delegator;
    private final Runnable onReportChange;
    private final CopyRequests requests;
    private final TokenBucket throttle;
    private final WriteCredit writeCredit;
    private final ScanCredit scanCredit;
    private final SilentLeader silentLeader;
    private final TableSizeLimit tableSizeLimit;
    /** Where the recipient will be after the requests in flight. The first guess is the beginning. */
    private CopyCursor cursor = CopyCursor.getDefaultInstance();

    private CopyCursor acceptedCursor = cursor;
    /** Releases the reservation of the batch that is being built. */
    private @Nullable Runnable buildRelease;

    private boolean probeNeeded;
    private boolean awaitsReadConfirmation;
    /** The recipient holds changes that the donor has lost. */
    private boolean diverged;

    /** Why the recipient has not taken the latest request. */
    private CopyWaitReason recipientWait = CopyWaitReason.COPY_WAIT_REASON_NONE;

    /** The batches of {@link #failedMoveId} that have failed since the recipient's cursor last advanced. */
    private int failedBatchCount;

    private long failedMoveId;
    /** The same for this leader's own files that were refused after a long wait, in any move. */
    private int failedFetchCount;

    private long acceptedByteCount;
    private long scannedByteCount;
    private long caughtUpMoveId;
    private long prepareSentMoveId;
    private long retryTimeMs = Long.MIN_VALUE;
    private long tailTimeMs = Long.MIN_VALUE;
    private long recipientGraceEndMs = Long.MIN_VALUE;
    private boolean awaitsTakeoverCursor;
    /** The recipient's cursor has changed since requests were last discarded. */
    private boolean hasAdvanced;

    /** What the sender does next. It follows from the replicated copy, the cursor and the unanswered requests. */
    private enum State {
        /** The copy has no move, or its move has committed. */
        INACTIVE,
        /** The recipient's cursor is unknown, or the recipient refuses table files for now. */
        PROBING,
        SCANNING_ROWS,
        SCANNING_TABLES,
        REQUESTING_CONFIRMATION,
        AWAITING_CONFIRMATION,
        /** Other copies of the job are still scanning. */
        CATCH_UP_DEFERRED,
        CATCHING_UP,
        /** Users wait, so the last batches wait for neither the scheduler nor the throttle. */
        FROZEN,
        PREPARE_SENT
    }

    CopySender(
            CopyContext server,
            ShardState state,
            Replica replica,
            Copy copy,
            ExportDelegator delegator,
            TableSizeLimit tableSizeLimit,
            Runnable onReportChange) {
        this.delegator = delegator;
        this.tableSizeLimit = tableSizeLimit;
        this.server = server;
        this.throttle = new TokenBucket(server.env().scheduler(), MAX_THROTTLE_CREDIT_US);
        this.state = state;
        this.replica = replica;
        this.copy = copy;
        this.source =
                new CopySource(state, copy, RaftHost.getGroupPrefix(getRecipient()), getMinTableCopyBytes(server));
        this.onReportChange = onReportChange;
        requests = new CopyRequests(server);
        scanCredit = new ScanCredit(copy, server.getNowMs());
        silentLeader = new SilentLeader(server.directory());
        writeCredit = new WriteCredit((long) MAX_BACKLOG_PAGES * server.rules().getMaxPageBytes());
        // A table file costs too much to be built on a guess.
        probeNeeded = source.needsTable(cursor);
    }

    /** Each replica fetches a file within its own server's rate limit, whereas rows in the log reach followers unasked. */
    private static long getMinTableCopyBytes(CopyContext server) {
        long minBytes = server.rules().getMinTableCopyBytes();
        return server.pacer().hasRateLimit() ? Math.min(minBytes, Limits.MIN_RATE_LIMITED_TABLE_COPY_BYTES) : minBytes;
    }

    /** Continues a copy that an earlier leader began, without granting its writes a new credit. */
    void takeOverCopy() {
        // A guessed batch would wait for its confirmation, even if the copy is frozen.
        probeNeeded = true;
        if (isActive()) {
            tableSizeLimit.onInterruption();
        }
        if (isActive() && copy.getChangeByteCount() > writeCredit.getInitialBytes()) {
            awaitsTakeoverCursor = true;
            recipientGraceEndMs = server.getNowMs() + RECIPIENT_GRACE_MS;
        }
    }

    long getCopyId() {
        return copy.getId();
    }

    int getRecipient() {
        return copy.getDirective().getRecipient();
    }

    boolean isCaughtUp() {
        return copy.sendsChanges() && caughtUpMoveId == copy.getMoveId();
    }

    /** Adds what only the donor's leader knows. */
    public void describeProgress(CopyReport.Builder line) {
        CopyWaitReason reason = getWaitReason();
        long unscannedBytes =
                acceptedCursor.getScanComplete() ? 0 : Math.max(0, copy.getByteCount() - scannedByteCount);
        boolean started = acceptedCursor.getScanComplete() || acceptedCursor.hasScanCursor();
        line.setScanned(acceptedCursor.getScanComplete())
                .setSentByteCount(acceptedByteCount)
                .setRemainingByteCount(unscannedBytes + (started ? source.estimateChangeBytes(cursor) : 0))
                .setWaitReason(reason)
                .setAwaitingCredit(recipientWait == CopyWaitReason.COPY_WAIT_REASON_NONE
                        && !probeNeeded
                        && !isFailing()
                        && !isDisputed()
                        && (requests.isEmpty()
                                ? !source.isComplete(cursor) || !copy.sendsChanges()
                                : isScanningTables()));
        if (diverged) {
            line.setState(CopyState.COPY_STATE_MISMATCH);
        } else if (copy.getState() == CopyState.COPY_STATE_COPYING && isCaughtUp()) {
            line.setState(CopyState.COPY_STATE_CAUGHT_UP);
        }
    }

    /** Returns by how much a write of {@code byteCount} bytes to {@code key} may increase the backlog. */
    int getWriteCost(ByteString key, int byteCount) {
        if (isScanOutrun()) {
            return byteCount + ScanCredit.ROW_OVERHEAD_BYTES;
        }
        RecentChanges recentChanges = copy.getRecentChanges();
        return recentChanges == null || !acceptedCursor.getScanComplete()
                ? 0
                : Math.max(0, byteCount - recentChanges.getListedBytes(key));
    }

    /** Charges what the write that was just applied has added to the backlog, beyond the {@code paidBytes} of its admission. */
    void settleWrite(int byteCount, int paidBytes) {
        RecentChanges recentChanges = copy.getRecentChanges();
        int addedBytes = recentChanges == null ? 0 : byteCount - recentChanges.takeSupersededBytes();
        if (addedBytes > paidBytes && acceptedCursor.getScanComplete()) {
            writeCredit.chargeAppliedWrite(addedBytes - paidBytes);
            checkOverdraft();
        }
    }

    /** Returns the cost of an admitted write that has changed no row. */
    void refundWrite(int costBytes) {
        getCredit().refundWrite(costBytes);
    }

    /** Returns false if a write of {@code key} must wait for the copy to catch up. It never waits for a faulty recipient. */
    boolean admitWrite(ByteString key, int byteCount) {
        writeCredit.recordWriteSize(byteCount);
        int costBytes = getWriteCost(key, byteCount);
        if (awaitsTakeoverCursor) {
            return server.getNowMs() >= recipientGraceEndMs;
        }
        WriteCredit credit = getCredit();
        SharedCredit sharedCredit = server.copyScheduler().getSharedCredit();
        if (!credit.admitsWrite(costBytes) && isDelayingWrites()) {
            return canUseSharedCredit() && sharedCredit.admitWrite(costBytes);
        }
        credit.chargeWrite(costBytes);
        sharedCredit.chargeWrite(costBytes);
        checkOverdraft();
        return true;
    }

    /** Only its own credit bounds a copy that its job throttles, and the backlog of one that is about to be frozen. */
    private boolean canUseSharedCredit() {
        return copy.getDirective().getBytesPerSecond() == 0
                && (!cursor.getScanComplete()
                        || (!isCaughtUp() && buildRelease == null && !requests.anyMatch(Sent::complete)));
    }

    /** Does whatever is due. It is called after every event that concerns the copy, and on every tick. */
    void advanceCopy() {
        Sent expired = requests.findExpired();
        if (expired != null) {
            if (!expired.isProbe()) {
                recordFailedBatch();
            }
            onRequestFailed(expired.node());
        }
        if (!copy.sendsChanges()) {
            caughtUpMoveId = 0;
            writeCredit.resetBalance();
        } else if (writeCredit.isExhausted()
                && source.isComplete(acceptedCursor)
                && replica.getUnappliedByteCount() < server.rules().getMaxPageBytes()) {
            // Duplicates and refused writes have used the credit, and no batch will follow that earns it back.
            writeCredit.resetBalance();
        }
        if (!canSend()) {
            return;
        }
        switch (getState()) {
            case PROBING -> sendProbe();
            case SCANNING_ROWS, SCANNING_TABLES -> requestTurn();
            case REQUESTING_CONFIRMATION, FROZEN -> buildBatch();
            case CATCHING_UP -> advanceCatchUp();
            case INACTIVE, AWAITING_CONFIRMATION, CATCH_UP_DEFERRED, PREPARE_SENT -> {}
        }
    }

    /** Takes the turn that {@link CopyScheduler} grants. */
    void takeTurn() {
        if (canSend() && hasBatchDue()) {
            buildBatch();
        }
    }

    public void onReply(CopyReply reply) {
        if (!requests.anyMatch(sent -> sent.request().getRequestId() == reply.getRequestId())) {
            return;
        }
        recipientWait = getRecipientWait(reply);
        if (reply.getPending()) {
            requests.onPendingReply();
            return;
        }
        List<Sent> answered = requests.takeThrough(reply);
        Sent sent = answered.get(answered.size() - 1);
        if (!reply.getAccepted() && isLongTransfer(sent)) {
            tableSizeLimit.onInterruption();
        }
        if (!reply.hasCursor()) {
            abandonLeader(sent.node(), reply.getLeaderNode());
            if (silentLeader.isCutOff(reply.getLeaderNode(), server.getNowMs())) {
                avoidLink(reply.getLeaderNode());
            }
        } else if (reply.getAccepted() && !sent.isProbe()) {
            // An accepted batch implies all earlier ones.
            answered.forEach(this::onAcceptance);
        } else {
            if (sent.request().getExporterNode() != 0 && mayHaveFailedFetch(reply, answered)) {
                delegator.onFileRefused(sent.request().getExporterNode());
            }
            if (CopyRequests.isTableScan(sent.request()) && recipientWait == CopyWaitReason.COPY_WAIT_REASON_NONE) {
                onTableRefused(sent);
            }
            resumeAt(reply, sent.isProbe());
        }
        advanceCopy();
    }

    void onDisconnect(int node) {
        if (requests.anyMatch(sent -> sent.node() == node)) {
            onRequestFailed(node);
        }
    }

    void close() {
        discardInFlight();
    }

    private void checkOverdraft() {
        if (writeCredit.isOverdrawn()) {
            caughtUpMoveId = 0;
        }
    }

    private State getState() {
        if (!isActive()) {
            return State.INACTIVE;
        } else if (probeNeeded) {
            return State.PROBING;
        } else if (source.needsTable(cursor)) {
            return State.SCANNING_TABLES;
        } else if (cursor.getAwaitsConfirmation()) {
            return State.REQUESTING_CONFIRMATION;
        } else if (isScanningTables()) {
            return State.AWAITING_CONFIRMATION;
        } else if (copy.isFrozen()) {
            return prepareSentMoveId == copy.getMoveId() ? State.PREPARE_SENT : State.FROZEN;
        } else if (!cursor.getScanComplete()) {
            return State.SCANNING_ROWS;
        }
        return copy.sendsChanges() ? State.CATCHING_UP : State.CATCH_UP_DEFERRED;
    }

    private void sendProbe() {
        if (requests.isEmpty()) {
            sendRequest(CopyRequest.newBuilder(), false, () -> {});
        }
    }

    private void requestTurn() {
        if (hasBatchDue()) {
            server.copyScheduler().enqueue(this, source.needsTable(cursor));
        }
    }

    private void advanceCatchUp() {
        if (!isCaughtUp() && source.isComplete(cursor)) {
            sendProbe();
        } else if (isUrgent() && hasBatchDue()) {
            buildBatch();
        } else {
            requestTurn();
        }
    }

    /** Rows in the log reach an absent member later, so only table files and their confirmation wait for one. */
    private CopyWaitReason getRecipientWait(CopyReply reply) {
        if (reply.getDiskFull()) {
            return CopyWaitReason.COPY_WAIT_REASON_RECIPIENT_DISK_FULL;
        }
        return reply.getAwaitsMember()
                        && (source.needsTable(reply.getCursor())
                                || reply.getCursor().getAwaitsConfirmation())
                ? CopyWaitReason.COPY_WAIT_REASON_RECIPIENT_MEMBER_ABSENT
                : CopyWaitReason.COPY_WAIT_REASON_NONE;
    }

    private boolean isActive() {
        return copy.getMoveId() != 0 && copy.getState() != CopyState.COPY_STATE_APPLIED;
    }

    private void recordFailedBatch() {
        failedBatchCount = failedMoveId == copy.getMoveId() ? failedBatchCount + 1 : 1;
        failedMoveId = copy.getMoveId();
    }

    private boolean isFailing() {
        return failedMoveId == copy.getMoveId() && failedBatchCount >= MAX_FAILED_BATCH_COUNT;
    }

    private boolean isScanningTables() {
        return requests.anyMatch(sent -> CopyRequests.isTableScan(sent.request()));
    }

    private boolean isLongTransfer(Sent sent) {
        return sent.request().getBatch().hasTable()
                && server.getNowMs() - sent.sendTimeMs() >= MIN_INTERRUPTED_TRANSFER_MS;
    }

    private boolean isScanOutrun() {
        return isActive()
                && !acceptedCursor.getScanComplete()
                && scanCredit.hasDoubled()
                && (!scanCredit.isIdle(server.getNowMs()) || !isThrottleOpen());
    }

    private WriteCredit getCredit() {
        return isScanOutrun() ? scanCredit.releaseCredit(server.getNowMs()) : writeCredit;
    }

    private boolean isDelayingWrites() {
        return getCredit().isExhausted()
                && (isRecipientWorking() || server.getNowMs() < recipientGraceEndMs)
                && server.copyScheduler().hasCoordinatorContact();
    }

    private boolean isRecipientWorking() {
        return recipientWait == CopyWaitReason.COPY_WAIT_REASON_NONE
                && !probeNeeded
                && server.getNowMs() >= retryTimeMs;
    }

    /** Returns whether users wait for this copy, so that pacing it for their sake would only harm them. */
    private boolean isUrgent() {
        return copy.isFrozen() || (writeCredit.isExhausted() && !server.pacer().hasRateLimit());
    }

    private CopyWaitReason getWaitReason() {
        if (!isActive() || recipientWait != CopyWaitReason.COPY_WAIT_REASON_NONE) {
            return isActive() ? recipientWait : CopyWaitReason.COPY_WAIT_REASON_NONE;

        } else if (isDisputed()) {
            return CopyWaitReason.COPY_WAIT_REASON_DONOR_REPLICAS_DIFFER;
        } else if (isFailing()) {
            return CopyWaitReason.COPY_WAIT_REASON_BATCHES_FAILING;
        } else if (isDelayingWrites()) {
            return CopyWaitReason.COPY_WAIT_REASON_HOT_ROWS;
        } else if (!requests.isEmpty() || buildRelease != null || (cursor.getScanComplete() && isCaughtUp())) {
            return CopyWaitReason.COPY_WAIT_REASON_NONE;
        }
        return isThrottleOpen() ? CopyWaitReason.COPY_WAIT_REASON_QUEUED : CopyWaitReason.COPY_WAIT_REASON_THROTTLED;
    }

    private boolean isDisputed() {
        return CopySource.isScanning(cursor) && source.isDisputed();
    }

    private boolean canSend() {
        return buildRelease == null && server.getNowMs() >= retryTimeMs && !requests.isFull();
    }

    private boolean hasBatchDue() {
        return switch (getState()) {
            case SCANNING_ROWS -> isThrottleOpen() && !isDisputed();
            case SCANNING_TABLES ->
                isThrottleOpen() && !isDisputed() && (requests.isEmpty() || !tableSizeLimit.isInterrupted());
            case CATCHING_UP -> hasChangesDue() && isThrottleOpen();
            default -> false;
        };
    }

    private boolean hasChangesDue() {
        return !source.isComplete(cursor)
                && (server.getNowMs() >= tailTimeMs
                        || writeCredit.isExhausted()
                        || source.estimateChangeBytes(cursor) >= server.rules().getMaxPageBytes());
    }

    private boolean isThrottleOpen() {
        long bytesPerSecond = copy.getDirective().getBytesPerSecond();
        throttle.setRate(bytesPerSecond == 0 ? Double.POSITIVE_INFINITY : (double) bytesPerSecond);
        return !throttle.isDelaying();
    }

    private void buildBatch() {
        if (source.isComplete(cursor)) {
            sendRequest(CopyRequest.newBuilder(), true, () -> {});
            return;
        }
        if (source.needsTable(cursor)) {
            buildScanBatch(true, getMaxBatchBytes(true), server.copyScheduler().reserveTable(getRecipient()));
            return;
        }
        int maxBytes = getMaxBatchBytes(false);
        long expectedBytes = cursor.getScanComplete() ? source.estimateChangeBytes(cursor) : copy.getByteCount();
        Runnable release = server.copyScheduler()
                .reserveWindow(
                        cursor.getAwaitsConfirmation()
                                ? 0
                                : REQUEST_OVERHEAD_BYTES + Math.min(maxBytes, expectedBytes));
        if (CopySource.isScanning(cursor) || CopySource.needsDeleteRecords(cursor)) {
            buildScanBatch(false, maxBytes, release);
        } else {
            source.buildBatch(cursor, maxBytes, beginBuild(0, () -> true, release));
        }
    }

    private void buildScanBatch(boolean usesTable, int maxBytes, Runnable releaseReservation) {
        ExportDelegator.Export export = delegator.openExport(usesTable);
        Consumer<@Nullable CopyBatch> onBatch = beginBuild(export.getFollowerNode(), export::needsBackoff, () -> {
            export.close();
            releaseReservation.run();
        });
        export.buildBatch(copy, source, cursor, maxBytes, onBatch);
    }

    /** Returns the callback that sends the batch. {@code exporterNode} is 0 unless a follower builds it. */
    private Consumer<@Nullable CopyBatch> beginBuild(int exporterNode, BooleanSupplier needsBackoff, Runnable release) {
        buildRelease = release;
        long changeCount = copy.getChangeCount();
        boolean isFromCache = acceptedCursor.getScanComplete() && source.hasCachedChanges(cursor);
        return batch -> {
            buildRelease = null;
            if (batch == null) {
                release.run();
                if (exporterNode == 0) {
                    recordFailedBatch();
                }
                retryTimeMs =
                        server.getNowMs() + (needsBackoff.getAsBoolean() ? DISK_FULL_BACKOFF_MS : REFUSAL_BACKOFF_MS);
            } else {
                cursor = batch.getTo();
                // A new leader's first batch is a guess, which must not evict the changes that the recipient lacks.
                long unlistedBytes = source.recordSent(acceptedCursor.getScanComplete() ? cursor : acceptedCursor);
                if (isFromCache) {
                    writeCredit.chargeRelistedKeys(batch, state.getRowFormat(), unlistedBytes);
                }
                // Delete records need a confirmer, for which a frozen chunk must not wait.
                boolean complete = cursor.getScanComplete()
                        && !CopySource.needsDeleteRecords(cursor)
                        && cursor.getChangeCount() >= changeCount;
                sendRequest(
                        CopyRequest.newBuilder()
                                .setBatch(allowBurstIfNeeded(batch))
                                .setExporterNode(exporterNode),
                        complete,
                        release);
            }
            advanceCopy();
        };
    }

    /** A row cannot be divided, so under a low server rate its file could outlast every term. */
    private CopyBatch allowBurstIfNeeded(CopyBatch batch) {
        return tableSizeLimit.isInterrupted()
                        && requests.isEmpty()
                        && batch.getTable().getByteCount() > server.pacer().getRateLimit()
                ? batch.toBuilder()
                        .setTable(batch.getTable().toBuilder().setPacedByteCount(1))
                        .build()
                : batch;
    }

    /** A batch takes at most half a second at the job's throttle, and all files in progress a second at the server rate. */
    private int getMaxBatchBytes(boolean needsTable) {
        int maxBytes = needsTable
                ? limitToDiskShare(MIN_TABLE_BYTES, server.rules().getMaxTableBytes())
                : limitToDiskShare(MIN_BATCH_BYTES, server.rules().getMaxPageBytes());
        if (copy.isFrozen()) {
            return maxBytes;
        }
        long rateShareBytes =
                server.pacer().getRateLimit() / server.tableFiles().getMaxExportCount();
        maxBytes = (int) Math.min(maxBytes, Math.max(MIN_BATCH_BYTES, rateShareBytes));
        // The limits above count bytes on the disk and the link, and those below count rows.
        maxBytes = needsTable ? delegator.getMaxRowBytes(maxBytes) : maxBytes;
        long bytesPerSecond = copy.getDirective().getBytesPerSecond();
        if (bytesPerSecond > 0) {
            maxBytes = (int) Math.min(maxBytes, Math.max(MIN_BATCH_BYTES, bytesPerSecond / 2));
        }
        return Math.min(
                maxBytes,
                needsTable
                        ? tableSizeLimit.getMaxBytes()
                        : server.copyScheduler().getMaxBatchBytes());
    }

    /** The batches in progress must fit into the reserve of a full disk. */
    private int limitToDiskShare(int minBytes, int maxBytes) {
        long shareBytes = server.store().getDiskUsage().capacityBytes() / BATCHES_PER_DISK;
        return (int) Math.min(maxBytes, Math.max(minBytes, shareBytes));
    }

    private void sendRequest(CopyRequest.Builder request, boolean complete, Runnable release) {
        if (complete) {
            tailTimeMs = server.getNowMs() + TAIL_INTERVAL_MS;
            if (copy.isFrozen() && source.isComplete(cursor)) {
                request.setPrepare(source.buildPrepare());
                prepareSentMoveId = copy.getMoveId();
            }
        }
        request.setUrgent(isUrgent())
                .setDonor(copy.getDirective().getDonor())
                .setRecipient(getRecipient())
                .setCopyId(copy.getId())
                .setClusterVersion(state.getClusterVersion())
                .setRequestId(server.env().random().nextLong());
        Sent sent = requests.sendRequest(
                server.directory().guessLeader(getRecipient()), request.build(), complete, release);
        throttle.charge(sent.getRowByteCount());
    }

    private void onAcceptance(Sent sent) {
        CopyBatch batch = sent.request().getBatch();
        acceptedByteCount += sent.getRowByteCount();
        if (batch.getFrom().getScanComplete()) {
            long changeBytes = WriteCredit.countChangeBytes(batch, state.getRowFormat());
            writeCredit.onChangesAccepted(changeBytes);
            server.copyScheduler().getSharedCredit().onBatchAccepted(changeBytes);
        } else {
            server.copyScheduler().getSharedCredit().onBatchAccepted(sent.getRowByteCount());
            scannedByteCount += sent.getRowByteCount();
            scanCredit.onBatchAccepted(sent.getRowByteCount(), server.getNowMs());
        }
        if (batch.hasTable()) {
            tableSizeLimit.onTableAccepted();
        }
        if (sent.request().hasBatch()) {
            setAcceptedCursor(batch.getTo());
        }
        if (sent.complete()) {
            markCaughtUp();
        }
    }

    private void resumeAt(CopyReply reply, boolean probe) {
        discardInFlight();
        boolean awaitsMember = recipientWait == CopyWaitReason.COPY_WAIT_REASON_RECIPIENT_MEMBER_ABSENT;
        boolean canResume = source.canResumeAt(reply.getCursor());
        if (!canResume) {
            checkForDivergence(reply.getCursor());
        }
        // A table file costs too much to be built for a recipient that will refuse it.
        probeNeeded = !canResume || awaitsMember || (reply.getDiskFull() && source.needsTable(reply.getCursor()));
        if (probeNeeded || !probe) {
            long backoffMs = awaitsMember ? ABSENT_MEMBER_BACKOFF_MS : REFUSAL_BACKOFF_MS;
            retryTimeMs = server.getNowMs() + (reply.getDiskFull() ? DISK_FULL_BACKOFF_MS : backoffMs);
        }
        if (!probeNeeded) {
            cursor = reply.getCursor();
            if (cursor.hasScanCursor()) {
                server.env().tracer().hitProbe(ShardProbe.COPY_RESUMED);
            }
            if (!cursor.getScanComplete()) {
                scannedByteCount = source.estimateScannedBytes(cursor);
            }
            setAcceptedCursor(cursor);
            if (awaitsTakeoverCursor) {
                restoreCredit();
            }
            if (source.isComplete(cursor)) {
                markCaughtUp();
            }
        }
    }

    /**
     * Derives the earlier leader's balance from the backlog. Its last write overdrew the credit by an unknown part of a row, so a
     * random part keeps the mean rate of writes right even if a term sends only one row.
     */
    private void restoreCredit() {
        awaitsTakeoverCursor = false;
        long debtBytes = server.env().random().nextLong(1 + copy.getMeanChangeBytes());
        if (!cursor.getScanComplete()) {
            scanCredit.releaseCredit(server.getNowMs()).setBalance(-debtBytes);
            return;
        }
        long unusedBytes = writeCredit.getInitialBytes() - source.estimateChangeBytes(cursor);
        if (source.hasCachedChanges(cursor) && unusedBytes >= -writeCredit.getInitialBytes()) {
            markCaughtUp();
        }
        // A pass that skips most of its keys earns too little to begin without credit.
        boolean keepsCredit = source.hasCachedChanges(cursor) || source.isPassSparse(cursor);
        writeCredit.setBalance(keepsCredit ? Math.max(unusedBytes, -debtBytes) : -debtBytes);
    }

    /** The entry that {@code recipientCursor} names was committed, so a replica that lacks it after a confirmed read has lost it. */
    private void checkForDivergence(CopyCursor recipientCursor) {
        if (diverged || awaitsReadConfirmation) {
            return;
        }
        awaitsReadConfirmation = true;
        replica.confirmRead(confirmed -> {
            awaitsReadConfirmation = false;
            if (confirmed && !source.canResumeAt(recipientCursor)) {
                LOG.warn(
                        "shard={} copy={} will restart, because its recipient's cursor is not of this shard's history",
                        state.getShard(),
                        copy.getId());
                diverged = true;
                onReportChange.run();
            }
        });
    }

    private void setAcceptedCursor(CopyCursor accepted) {
        if (accepted.getScanComplete() && !acceptedCursor.getScanComplete()) {
            onReportChange.run();
        }
        if (!accepted.equals(acceptedCursor)) {
            hasAdvanced = true;
            failedBatchCount = 0;
            failedFetchCount = 0;
        }
        acceptedCursor = accepted;
        source.recordSent(accepted);
    }

    private void markCaughtUp() {
        writeCredit.resetBalance();
        if (copy.sendsChanges() && !isCaughtUp()) {
            caughtUpMoveId = copy.getMoveId();
            onReportChange.run();
        }
    }

    /** A recipient that waits, or whose cursor no request continues, refuses the file of any exporter. */
    private boolean mayHaveFailedFetch(CopyReply refusal, List<Sent> answered) {
        return recipientWait == CopyWaitReason.COPY_WAIT_REASON_NONE
                && answered.stream()
                        .anyMatch(sent -> sent.request().getBatch().getFrom().equals(refusal.getCursor()));
    }

    /** A refusal that took long means that the recipient could not fetch the file, which another leader's link may allow. */
    private void onTableRefused(Sent sent) {
        recordFailedBatch();
        if (sent.request().getExporterNode() == 0
                && server.getNowMs() - sent.sendTimeMs() >= SilentLeader.MIN_SILENCE_MS
                && ++failedFetchCount >= MAX_FAILED_FETCH_COUNT) {
            failedFetchCount = 0;
            avoidLink(sent.node());
        }
    }

    private void onRequestFailed(int node) {
        silentLeader.recordFailure(node, server.getNowMs());
        abandonLeader(node, 0);
        // No follower can confirm that a sole replica still leads.
        if (server.directory().getReplicas(getRecipient()).size() == 1
                && silentLeader.isCutOff(node, server.getNowMs())) {
            useNextDetour(node);
        }
    }

    private void avoidLink(int recipientLeader) {
        if (replica.getVoters().size() > 1) {
            stepDown(recipientLeader);
        } else {
            useNextDetour(recipientLeader);
        }
    }

    private void useNextDetour(int recipientLeader) {
        silentLeader.clearFailures();
        server.transfers()
                .getDetours()
                .selectNextForwarder(
                        recipientLeader,
                        server.directory().listForwarders(server.env().nodeId(), recipientLeader),
                        server.getNowMs());
    }

    private void stepDown(int recipientLeader) {
        LOG.warn(
                "shard={} tries to hand over its leadership, because copy={} cannot reach node={}, which leads shard={}",
                state.getShard(),
                copy.getId(),
                recipientLeader,
                getRecipient());
        silentLeader.clearFailures();
        replica.stepDownSuspendingPreference();
    }

    private void abandonLeader(int node, int hintedLeader) {
        discardInFlight();
        server.directory().correctLeader(getRecipient(), node, hintedLeader);
        probeNeeded = true;
        long nowMs = server.getNowMs();
        boolean hasNewLeader = hintedLeader != 0 && hintedLeader != node;
        if (!hasNewLeader || silentLeader.isSilent(hintedLeader, nowMs)) {
            recipientWait = CopyWaitReason.COPY_WAIT_REASON_RECIPIENT_UNREACHABLE;
        }
        retryTimeMs = hasNewLeader && nowMs - REFUSAL_BACKOFF_MS >= retryTimeMs ? nowMs : nowMs + REFUSAL_BACKOFF_MS;
    }

    private void discardInFlight() {
        if (hasAdvanced) {
            hasAdvanced = false;
            recipientGraceEndMs = server.getNowMs() + RECIPIENT_GRACE_MS;
        }
        if (requests.anyMatch(this::isLongTransfer)) {
            tableSizeLimit.onInterruption();
        }
        source.cancelBuild();
        if (buildRelease != null) {
            buildRelease.run();
            buildRelease = null;
        }
        requests.discardAll();
        server.copyScheduler().dequeue(this);
        prepareSentMoveId = 0;
        tailTimeMs = Long.MIN_VALUE;
    }
}
