package io.shardfence.shard.copy;

import io.shardfence.protocol.Limits;
import io.shardfence.protocol.wire.ChangeHash;
import io.shardfence.protocol.wire.CopyBatch;
import io.shardfence.protocol.wire.CopyCursor;
import io.shardfence.protocol.wire.CopyReply;
import io.shardfence.protocol.wire.CopyReport;
import io.shardfence.protocol.wire.CopyRequest;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.CopyWaitReason;
import io.shardfence.protocol.wire.ExportReply;
import io.shardfence.raft.Replica;
import io.shardfence.raft.host.RaftHost;
import io.shardfence.shard.copy.CopyRequests.Sent;
import io.shardfence.shard.copy.FreezeConfirmation.Verdict;
import io.shardfence.shard.state.ChangeHashes.Comparison;
import io.shardfence.shard.state.Copy;
import io.shardfence.shard.state.CopySource;
import io.shardfence.shard.state.ShardProbe;
import io.shardfence.shard.state.ShardState;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Streams one copy from the donor's leader. It remembers nothing that the recipient's cursor cannot restore. */
public final class CopySender {
    private static final Logger LOG = LoggerFactory.getLogger(CopySender.class);

    private static final long REFUSAL_BACKOFF_MS = 10;
    private static final long ABSENT_MEMBER_BACKOFF_MS = 100;
    private static final long DISK_FULL_BACKOFF_MS = 1_000;
    /** A copy that has caught up collects changes for this long, instead of doubling the entries of every write. */
    private static final long TAIL_INTERVAL_MS = 50;
    /** A file that is discarded sooner is no sign that files are too large. */
    private static final long MIN_INTERRUPTED_TRANSFER_MS = 1_000;

    private static final int REQUEST_OVERHEAD_BYTES = 1 << 10;

    private final CopyContext server;
    private final ShardState state;
    private final Replica replica;
    private final Copy copy;
    private final CopySource source;
    private final ExportDelegator delegator;
    private final ScanExports exports;
    private final Runnable onReportChange;
    private final CopyRequests requests;
    private final BatchLimits limits;
    private final WriteAdmission admission;
    private final RecipientLink link;
    private final FreezeConfirmation confirmation;
    private final BatchFailures failures = new BatchFailures();
    private final TableSizeLimit tableSizeLimit;
    /** Where the recipient will be after the requests in flight. The first guess is the beginning. */
    private CopyCursor cursor = CopyCursor.getDefaultInstance();

    private CopyCursor acceptedCursor = cursor;
    /** Releases the reservation of the batch after the scan that is being built. */
    private @Nullable Runnable buildRelease;

    /** The change count of the copy when its latest batch was begun. */
    private long buildChangeCount;

    private boolean probeNeeded;
    private boolean isCheckingCursor;
    /** The copy must restart: the recipient holds changes that the donor has lost, or that a second replica does not have. */
    private boolean diverged;
    /** The last hash of an earlier leader that this replica has found in its own history. */
    private ChangeHash verifiedHash = ChangeHash.getDefaultInstance();

    private boolean closed;

    /** Why the recipient has not taken the latest request. */
    private CopyWaitReason recipientWait = CopyWaitReason.COPY_WAIT_REASON_NONE;

    private long acceptedByteCount;
    private long scannedByteCount;
    private long caughtUpMoveId;
    private long prepareSentMoveId;
    private long retryTimeMs = Long.MIN_VALUE;
    private long tailTimeMs = Long.MIN_VALUE;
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
        this.state = state;
        this.replica = replica;
        this.copy = copy;
        this.onReportChange = onReportChange;
        source = createSource();
        exports = new ScanExports(server, copy, delegator, this::createSource, new ExportListener());
        requests = new CopyRequests(server);
        limits = new BatchLimits(server, copy, delegator, tableSizeLimit);
        admission = new WriteAdmission(server, copy, new AdmissionView());
        link = new RecipientLink(server, replica, copy);
        confirmation = new FreezeConfirmation(server, replica, copy, delegator::getOwnOriginNode);
        // A table file costs too much to be built on a guess.
        probeNeeded = source.needsTable(cursor);
    }

    static boolean isActive(Copy copy) {
        return copy.getMoveId() != 0 && copy.getState() != CopyState.COPY_STATE_APPLIED;
    }

    /** Continues a copy that an earlier leader began, without granting its writes a new credit. */
    void takeOverCopy() {
        // A guessed batch would wait for its confirmation, even if the copy is frozen.
        probeNeeded = true;
        if (isActive(copy)) {
            tableSizeLimit.onInterruption();
            admission.onTakeover();
        }
    }

    WriteAdmission getAdmission() {
        return admission;
    }

    long getCopyId() {
        return copy.getId();
    }

    int getRecipient() {
        return copy.getDirective().getRecipient();
    }

    /** Returns whether exports that hold reservations cannot be sent before another one. */
    boolean hasBlockedExports() {
        return exports.hasMissingPart();
    }

    boolean isCaughtUp() {
        return copy.sendsChanges() && caughtUpMoveId == copy.getMoveId();
    }

    /** Returns whether the copy is scanned, and has caught up or may not do so yet. */
    public boolean awaitsCoordinator() {
        return acceptedCursor.getScanComplete() && (isCaughtUp() || !copy.sendsChanges());
    }

    /** Returns whether {@link #advanceCopy}, which must just have run, has nothing to do until another entry is applied. */
    boolean isIdle() {
        if (!requests.isEmpty() || isBuilding() || admission.isExhausted() || isCheckingCursor) {
            return false;
        }
        return switch (getState()) {
            case INACTIVE, CATCH_UP_DEFERRED -> true;
            case CATCHING_UP -> isCaughtUp() && source.isComplete(cursor);
            case PREPARE_SENT -> confirmation.getVerdict() != Verdict.PENDING;
            default -> false;
        };
    }

    /** Adds what only the donor's leader knows. */
    public void describeProgress(CopyReport.Builder line) {
        CopyWaitReason reason = getWaitReason();
        long unscannedBytes =
                acceptedCursor.getScanComplete() ? 0 : Math.max(0, copy.getByteCount() - scannedByteCount);
        boolean started = acceptedCursor.getScanComplete() || acceptedCursor.hasScanCursor();
        line.setScanned(acceptedCursor.getScanComplete())
                .setSentByteCount(acceptedByteCount)
                .setRemainingByteCount(unscannedBytes + (started ? source.estimateBacklogBytes(cursor) : 0))
                .setWaitReason(reason)
                .setAwaitingCredit(recipientWait == CopyWaitReason.COPY_WAIT_REASON_NONE
                        && !probeNeeded
                        && !failures.isFailing(copy.getMoveId())
                        && !isDisputed()
                        && (requests.isEmpty()
                                ? !source.isComplete(cursor) || !copy.sendsChanges()
                                : isScanningTables()));
        if (diverged) {
            line.setState(CopyState.COPY_STATE_MISMATCH);
        } else if (copy.getState() == CopyState.COPY_STATE_COPYING && isCaughtUp()) {
            line.setState(CopyState.COPY_STATE_CAUGHT_UP);
        }
        line.setAwaitsHashConfirmation(copy.isFrozen() && confirmation.getVerdict() != Verdict.CONFIRMED);
    }

    /** Does whatever is due. It is called after every event that concerns the copy, and on every tick unless it is idle. */
    void advanceCopy() {
        advanceConfirmation();
        Sent expired = requests.findExpired();
        if (expired != null) {
            if (!expired.isProbe()) {
                failures.recordFailure(copy.getMoveId());
            }
            onRequestFailed(expired.node());
        }
        if (!copy.sendsChanges()) {
            caughtUpMoveId = 0;
            admission.suspendCredit();
        } else if (admission.isSuspended()) {
            admission.resumeCredit(source.estimateChangeBytes(acceptedCursor));
        } else if (admission.isExhausted()
                && source.isComplete(acceptedCursor)
                && replica.getUnappliedByteCount() < server.rules().getMaxPageBytes()) {
            // Duplicates and refused writes have used the credit, and no batch will follow that earns it back.
            admission.resetCredit();
        }
        if (exports.hasMissingPart() && (!isActive(copy) || isDisputed() || failures.isFailing(copy.getMoveId()))) {
            // They would keep their reservations from other copies.
            exports.discardAll();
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
            link.checkHintedLeader(reply.getLeaderNode());
        } else if (reply.getAccepted() && !sent.isProbe()) {
            // An accepted batch implies all earlier ones.
            answered.forEach(this::onAcceptance);
        } else {
            if (sent.request().getExporterNode() != 0 && mayHaveFailedFetch(reply, answered)) {
                delegator.onFileRefused(sent.request().getExporterNode());
            }
            if (CopyRequests.isTableScan(sent.request()) && recipientWait == CopyWaitReason.COPY_WAIT_REASON_NONE) {
                failures.recordFailure(copy.getMoveId());
                link.onTableRefused(sent);
            }
            resumeAt(reply, sent.isProbe());
        }
        advanceCopy();
    }

    void onFreezeProposed() {
        confirmation.onFreezeProposed();
    }

    public void onHashReply(int node, ExportReply reply) {
        confirmation.onReply(node, reply);
        advanceConfirmation();
    }

    void onDisconnect(int node) {
        if (requests.anyMatch(sent -> sent.node() == node)) {
            onRequestFailed(node);
        }
    }

    void close() {
        closed = true;
        discardInFlight();
    }

    /** Each replica fetches a file within its own server's rate limit, whereas rows in the log reach followers unasked. */
    private CopySource createSource() {
        long minTableBytes = server.rules().getMinTableCopyBytes();
        if (server.pacer().hasRateLimit()) {
            minTableBytes = Math.min(minTableBytes, Limits.MIN_RATE_LIMITED_TABLE_COPY_BYTES);
        }
        return new CopySource(state, copy, RaftHost.getGroupPrefix(getRecipient()), minTableBytes);
    }

    private State getState() {
        if (!isActive(copy)) {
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

    private void advanceConfirmation() {
        if (confirmation.advanceConfirmation()) {
            if (confirmation.getVerdict() == Verdict.REFUTED) {
                onChangeMismatch();
            }
            onReportChange.run();
        }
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

    private boolean isScanningTables() {
        return requests.anyMatch(sent -> CopyRequests.isTableScan(sent.request()));
    }

    private boolean isLongTransfer(Sent sent) {
        return sent.request().getBatch().hasTable()
                && server.getNowMs() - sent.sendTimeMs() >= MIN_INTERRUPTED_TRANSFER_MS;
    }

    /** Returns whether users wait for this copy, so that pacing it for their sake would only harm them. */
    private boolean isUrgent() {
        return copy.isFrozen() || (admission.isExhausted() && !server.pacer().hasRateLimit());
    }

    private CopyWaitReason getWaitReason() {
        if (!isActive(copy) || recipientWait != CopyWaitReason.COPY_WAIT_REASON_NONE) {
            return isActive(copy) ? recipientWait : CopyWaitReason.COPY_WAIT_REASON_NONE;
        } else if (isDisputed()) {
            return CopyWaitReason.COPY_WAIT_REASON_DONOR_REPLICAS_DIFFER;
        } else if (failures.isFailing(copy.getMoveId())) {
            return CopyWaitReason.COPY_WAIT_REASON_BATCHES_FAILING;
        } else if (admission.isDelayingWrites()) {
            return CopyWaitReason.COPY_WAIT_REASON_HOT_ROWS;
        } else if (!requests.isEmpty() || isBuilding() || (cursor.getScanComplete() && isCaughtUp())) {
            return CopyWaitReason.COPY_WAIT_REASON_NONE;
        }
        return limits.isThrottleOpen()
                ? CopyWaitReason.COPY_WAIT_REASON_QUEUED
                : CopyWaitReason.COPY_WAIT_REASON_THROTTLED;
    }

    private boolean isDisputed() {
        return CopySource.isScanning(cursor) && source.isDisputed();
    }

    private boolean isBuilding() {
        return buildRelease != null || !exports.isEmpty();
    }

    private boolean canSend() {
        return buildRelease == null
                && exports.canStartExport(limits.allowsParallelExports())
                && server.getNowMs() >= retryTimeMs
                && !requests.isFull();
    }

    private boolean hasBatchDue() {
        return switch (getState()) {
            case SCANNING_ROWS -> limits.isThrottleOpen() && !isDisputed();
            case SCANNING_TABLES ->
                limits.isThrottleOpen() && !isDisputed() && (requests.isEmpty() || !tableSizeLimit.isInterrupted());
            case CATCHING_UP -> hasChangesDue() && limits.isThrottleOpen();
            default -> false;
        };
    }

    private boolean hasChangesDue() {
        return !source.isComplete(cursor)
                && (server.getNowMs() >= tailTimeMs
                        || admission.isExhausted()
                        || source.estimateChangeBytes(cursor) >= server.rules().getMaxPageBytes());
    }

    private void buildBatch() {
        if (source.isComplete(cursor)) {
            sendRequest(CopyRequest.newBuilder(), true, () -> {});
            return;
        }
        buildChangeCount = copy.getChangeCount();
        if (source.needsTable(cursor)) {
            exports.startExport(
                    true,
                    limits.allowsParallelExports(),
                    limits.getMaxBatchBytes(true),
                    server.copyScheduler().reserveTable(getRecipient()));
            if (canSend()) {
                requestTurn();
            }
            return;
        }
        int maxBytes = limits.getMaxBatchBytes(false);
        long expectedBytes = cursor.getScanComplete() ? source.estimateChangeBytes(cursor) : copy.getByteCount();
        Runnable release = server.copyScheduler()
                .reserveWindow(
                        cursor.getAwaitsConfirmation()
                                ? 0
                                : REQUEST_OVERHEAD_BYTES + Math.min(maxBytes, expectedBytes));
        if (CopySource.isScanning(cursor) || CopySource.needsDeleteRecords(cursor)) {
            exports.startExport(false, false, maxBytes, release);
        } else {
            buildLaterBatch(maxBytes, release);
        }
    }

    /** Builds the scan's confirmation, or a batch of changes. */
    private void buildLaterBatch(int maxBytes, Runnable release) {
        buildRelease = release;
        boolean isFromCache = acceptedCursor.getScanComplete() && source.hasCachedChanges(cursor);
        boolean hasChanges = cursor.getScanComplete();
        source.buildBatch(cursor, maxBytes, batch -> {
            buildRelease = null;
            if (batch == null) {
                release.run();
                onBuildFailed(0, true);
            } else if (hasChanges && !copy.sendsChanges()) {
                // The move has ended during the read. No replica stores the present hash, so no later leader could
                // compare it.
                release.run();
            } else {
                sendBatch(hasChanges ? addChangeHash(batch) : batch, 0, isFromCache, release);
            }
            advanceCopy();
        });
    }

    /** Must follow the batch's read, which may have seen every change that this replica has applied. */
    private CopyBatch addChangeHash(CopyBatch batch) {
        return copy.getChangeHash().getEntryCount() == 0
                ? batch
                : batch.toBuilder()
                        .setTo(batch.getTo().toBuilder()
                                .setChangeHash(copy.getChangeHash())
                                .setSenderLeadershipId(replica.getLastLogLeadershipId()))
                        .build();
    }

    private void onBuildFailed(int exporterNode, boolean needsBackoff) {
        if (exporterNode == 0) {
            failures.recordFailure(copy.getMoveId());
        }
        retryTimeMs = server.getNowMs() + (needsBackoff ? DISK_FULL_BACKOFF_MS : REFUSAL_BACKOFF_MS);
    }

    /** {@code exporterNode} is 0 unless a follower has built {@code batch}. */
    private void sendBatch(CopyBatch batch, int exporterNode, boolean isFromCache, Runnable release) {
        cursor = batch.getTo();
        // A new leader's first batch is a guess, which must not evict the changes that the recipient lacks.
        long unlistedBytes = source.recordSent(acceptedCursor.getScanComplete() ? cursor : acceptedCursor);
        if (isFromCache) {
            admission.chargeRelistedKeys(batch, state.getRowFormat(), unlistedBytes);
        }
        // Delete records need a confirmer, for which a frozen chunk must not wait.
        boolean complete = cursor.getScanComplete()
                && !CopySource.needsDeleteRecords(cursor)
                && cursor.getChangeCount() >= buildChangeCount;
        sendRequest(
                CopyRequest.newBuilder()
                        .setBatch(requests.isEmpty() ? limits.allowBurstIfNeeded(batch) : batch)
                        .setExporterNode(exporterNode),
                complete,
                release);
    }

    private void sendRequest(CopyRequest.Builder request, boolean complete, Runnable release) {
        if (complete) {
            tailTimeMs = server.getNowMs() + TAIL_INTERVAL_MS;
            if (copy.isFrozen() && source.isComplete(cursor)) {
                request.setPrepare(source.buildPrepare().toBuilder()
                        .setCursorChangeHash(cursor.getChangeHash().getValue()));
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
        limits.chargeThrottle(sent.getRowByteCount());
    }

    private void onAcceptance(Sent sent) {
        CopyBatch batch = sent.request().getBatch();
        acceptedByteCount += sent.getRowByteCount();
        admission.onAcceptance(sent, state.getRowFormat());
        if (!batch.getFrom().getScanComplete()) {
            scannedByteCount += sent.getRowByteCount();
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
        boolean canResume = source.canResumeAt(reply.getCursor()) && hasVerifiedHash(reply.getCursor());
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
            admission.restoreCredit(source, cursor, this::markCaughtUp);
            if (source.isComplete(cursor)) {
                markCaughtUp();
            }
        }
    }

    /** Returns whether the sender of the recipient's changes is known to have had the same changes as this replica. */
    private boolean hasVerifiedHash(CopyCursor recipientCursor) {
        ChangeHash hash = recipientCursor.getChangeHash();
        return !recipientCursor.hasChangeHash()
                || recipientCursor.getSenderLeadershipId() == replica.getLastLogLeadershipId()
                || hash.equals(copy.getChangeHash())
                || hash.equals(verifiedHash);
    }

    /** The entries that {@code recipientCursor} names were committed, so a replica that lacks one after a confirmed read has lost it. */
    private void checkForDivergence(CopyCursor recipientCursor) {
        if (diverged || isCheckingCursor) {
            return;
        }
        isCheckingCursor = true;
        replica.confirmRead(confirmed -> {
            if (!confirmed || closed) {
                isCheckingCursor = false;
            } else if (!recipientCursor.hasChangeHash()) {
                endCursorCheck(recipientCursor, Comparison.EQUAL);
            } else {
                state.getChangeHashes()
                        .compareHash(
                                copy,
                                recipientCursor.getChangeHash(),
                                comparison -> endCursorCheck(recipientCursor, comparison));
            }
        });
    }

    private void endCursorCheck(CopyCursor recipientCursor, Comparison comparison) {
        isCheckingCursor = false;
        if (closed) {
            return;
        } else if (comparison == Comparison.EQUAL && source.canResumeAt(recipientCursor)) {
            verifiedHash = recipientCursor.getChangeHash();
            return;
        } else if (comparison == Comparison.DIFFERENT) {
            onChangeMismatch();
        } else {
            LOG.warn(
                    "shard={} copy={} will restart, because its recipient's cursor is not in this shard's retained history",
                    state.getShard(),
                    copy.getId());
            diverged = true;
        }
        onReportChange.run();
    }

    private void onChangeMismatch() {
        if (!diverged) {
            LOG.error(
                    "shard={} copy={} will restart, because the same writes have had different effects on this shard's replicas; the scrub will find the wrong replica",
                    state.getShard(),
                    copy.getId());
            diverged = true;
            delegator.onChangeMismatch();
        }
    }

    private void setAcceptedCursor(CopyCursor accepted) {
        if (accepted.getScanComplete() && !acceptedCursor.getScanComplete()) {
            onReportChange.run();
        }
        if (!accepted.equals(acceptedCursor)) {
            hasAdvanced = true;
            failures.onCursorAdvanced();
            link.onCursorAdvanced();
        }
        acceptedCursor = accepted;
        source.recordSent(accepted);
    }

    private void markCaughtUp() {
        source.onCaughtUp();
        admission.resetCredit();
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

    private void onRequestFailed(int node) {
        link.recordFailure(node);
        abandonLeader(node, 0);
        link.checkSoleReplica(node);
    }

    private void abandonLeader(int node, int hintedLeader) {
        discardInFlight();
        server.directory().correctLeader(getRecipient(), node, hintedLeader);
        probeNeeded = true;
        long nowMs = server.getNowMs();
        boolean hasNewLeader = hintedLeader != 0 && hintedLeader != node;
        if (!hasNewLeader || link.isSilent(hintedLeader)) {
            recipientWait = CopyWaitReason.COPY_WAIT_REASON_RECIPIENT_UNREACHABLE;
        }
        retryTimeMs = hasNewLeader && nowMs - REFUSAL_BACKOFF_MS >= retryTimeMs ? nowMs : nowMs + REFUSAL_BACKOFF_MS;
    }

    private void discardInFlight() {
        if (hasAdvanced) {
            hasAdvanced = false;
            admission.beginGracePeriod();
        }
        if (requests.anyMatch(this::isLongTransfer)) {
            tableSizeLimit.onInterruption();
        }
        exports.discardAll();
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

    private final class ExportListener implements ScanExports.Listener {
        @Override
        public CopyCursor getCursor() {
            return cursor;
        }

        @Override
        public void onBatch(CopyBatch batch, int exporterNode, Runnable release) {
            sendBatch(batch, exporterNode, false, release);
        }

        @Override
        public void onExportFailed(int exporterNode, boolean needsBackoff) {
            onBuildFailed(exporterNode, needsBackoff);
        }

        @Override
        public void onExportEnded() {
            advanceCopy();
        }
    }

    private final class AdmissionView implements WriteAdmission.Sender {
        @Override
        public boolean isScanAccepted() {
            return acceptedCursor.getScanComplete();
        }

        @Override
        public boolean isRecipientWorking() {
            return recipientWait == CopyWaitReason.COPY_WAIT_REASON_NONE
                    && !probeNeeded
                    && server.getNowMs() >= retryTimeMs;
        }

        @Override
        public boolean isThrottleOpen() {
            return limits.isThrottleOpen();
        }

        @Override
        public boolean mayFreezeSoon() {
            return cursor.getScanComplete() && (isCaughtUp() || isBuilding() || requests.anyMatch(Sent::complete));
        }

        @Override
        public void onOverdraft() {
            caughtUpMoveId = 0;
        }
    }
}
