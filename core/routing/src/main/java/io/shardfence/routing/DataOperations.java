package io.shardfence.routing;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.client.DataResult.Status;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Transactions;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Scheduler.Cancellable;
import io.shardfence.protocol.wire.DataReply;
import io.shardfence.protocol.wire.DataRequest;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Result;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.Transaction;
import io.shardfence.protocol.wire.WriteId;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Retries reads and writes under one session, following the exactly-once rules of {@code data.proto}. */
final class DataOperations implements RefusalHandler.Operations {
    static final int MAX_PENDING_OPERATIONS = 1 << 16;
    static final int MAX_PENDING_BYTES = 64 << 20;

    private static final long MIN_SWEEP_INTERVAL_MS = 5;
    /** The interval grows with the number of pending operations, so that sweeping takes a fixed share of the time. */
    private static final int SWEPT_OPERATIONS_PER_MS = 1_000;
    /** A sweep this late shows that this process was paused, and replies may be waiting unread. */
    private static final long LOCAL_PAUSE_MS = 100;
    /** A shard holds an operation on a frozen chunk for up to 1 s before it replies. */
    private static final long SHARD_QUEUE_ALLOWANCE_MS = 1_200;
    /** The slowest supported link, 10 Mbit/s. */
    private static final int MIN_BYTES_PER_MS = 1_250;

    /** Covers the transport's reconnect backoff, after which it reports an attempt as unsent. */
    private static final long CONNECT_ALLOWANCE_MS = 100;

    private static final long WATCH_INTERVAL_MS = 1_000;
    private static final int MAX_TIMEOUT_DOUBLINGS = 3;
    private static final DataResult SHED_RESULT =
            DataResult.createFailure(Status.OVERLOADED, "the key's server cannot keep up");

    private final Environment env;
    private final RouteTable routes;
    private final LeaderCache leaders;
    private final PeerHealth health;
    private final long restoreToken;
    private final RequestBatcher batcher;
    private final WriteProofs proofs;
    private final WriteConfirmations confirmations;
    private final RefusalHandler refusals;
    private final Int2LongLinkedOpenHashMap nextWatchTimesMs = new Int2LongLinkedOpenHashMap();
    private final AdmissionLimit admissionLimit = new AdmissionLimit();
    private final FirstContacts firstContacts;
    private final SendWindows windows = new SendWindows(this::startOperation, admissionLimit);
    final AbandonedWrites abandonedWrites;
    private final SetChains chains = new SetChains();
    private final long session;
    /** In ascending order of sequence. */
    private final Long2ObjectLinkedOpenHashMap<PendingOperation> pending = new Long2ObjectLinkedOpenHashMap<>();

    private long nextSequence = 1;
    /** No pending write has a lower sequence. */
    private long sequenceFloor = 1;

    private long epoch = 1;
    /** Whether this is the client of a logic thread that has started a router thread. */
    private boolean hasGroupMembers;

    private long pendingBytes;
    private boolean sweepScheduled;
    boolean reportsAppliedEntries;

    boolean isImporting;

    DataOperations(Environment env, RouteTable routes, LeaderCache leaders, PeerHealth health, long restoreToken) {
        this.env = env;
        this.routes = routes;
        this.leaders = leaders;
        this.health = health;
        this.restoreToken = restoreToken;
        this.firstContacts = new FirstContacts(env.scheduler());
        this.batcher = new RequestBatcher(env);
        this.proofs = new WriteProofs(env, batcher, this::findOperation, this::cancelOperation);
        this.confirmations = new WriteConfirmations(env.scheduler(), batcher, proofs::onConfirmationRequest);
        this.refusals = new RefusalHandler(env, routes, leaders, restoreToken, this);
        this.abandonedWrites = new AbandonedWrites(batcher);
        this.session = env.random().nextLong();
    }

    /** This client has no callers yet, so it may adopt the times of {@code primary} without a poll. */
    void joinGroup(DataOperations primary, IntSupplier memberCount) {
        admissionLimit.setClientCount(memberCount);
        abandonedWrites.trackWrites();
        primary.hasGroupMembers = true;
        primary.copyAdoptedTimes().forEach(batcher::setConfirmedTime);
    }

    AdmissionLimit getAdmissionLimit() {
        return admissionLimit;
    }

    /** Sends a GET that has waited {@code elapsedMs} for the row cache in vain. */
    void sendRead(CachedReads.Read read, long elapsedMs) {
        var unused = execute(
                new Caller(),
                OperationKind.OPERATION_KIND_GET,
                read.key(),
                ByteString.EMPTY,
                read.maxValueBytes(),
                Math.max(1, read.timeoutMs() - elapsedMs),
                PendingOperation.NEVER_CANCELLED,
                read.callback());
    }

    long getSession() {
        return session;
    }

    Int2LongMap copyAdoptedTimes() {
        return batcher.copyConfirmedTimes();
    }

    int getPendingCount() {
        return pending.size() + windows.getQueuedCount();
    }

    boolean admitsOperation(int callerOperationCount, int callerCount) {
        return callerOperationCount == 0
                || (pendingBytes * admissionLimit.getClientCount() < MAX_PENDING_BYTES / 2
                        && firstContacts.admitsOperation()
                        && admissionLimit.admitsOperation(callerOperationCount, callerCount, getPendingCount()));
    }

    Cancellable execute(
            Caller caller,
            OperationKind kind,
            ByteString key,
            ByteString value,
            int maxValueBytes,
            long timeoutMs,
            BooleanSupplier isCancelled,
            Consumer<DataResult> callback) {
        Transaction transaction = Transactions.isTransaction(kind)
                ? Transactions.parseTransaction(value)
                : Transaction.getDefaultInstance();
        DataResult refusal = checkAdmission(kind, key, value, transaction);
        if (refusal != null) {
            env.scheduler().defer(() -> callback.accept(refusal));
            return () -> {};
        }
        long nowMs = env.scheduler().getNowMs();
        PendingOperation operation = new PendingOperation(
                caller, kind, key, value, Objects.requireNonNull(transaction), nowMs, timeoutMs, callback);
        operation.maxValueBytes = maxValueBytes;
        operation.isCancelledByCaller = isCancelled;
        int node = leaders.getLeader(routes.getOwner(operation.position));
        if (windows.offerOperation(node, operation, chains.addOperation(operation))) {
            SetChains.onAccepted(operation);
            pendingBytes += operation.getByteCount();
            scheduleSweep(nowMs);
        } else {
            env.tracer().hitProbe(ClientProbe.OPERATION_SHED_UNSENT);
            chains.removeOperation(operation);
            env.scheduler().defer(() -> callback.accept(SHED_RESULT));
        }
        return () -> cancelOperation(operation);
    }

    void onReply(int peer, DataReply reply) {
        firstContacts.onAnswer(peer);
        // A time alone does not show that the server is working on this client's operations.
        if (reply.getResultsCount() + reply.getUnconfirmedWritesCount() + reply.getLedShardsCount() > 0
                || reply.getHasSlowedWrites()) {
            health.recordReply(peer);
        }
        if (hasGroupMembers) {
            // As in ClientGroup: the handover of the next connection must cover a write whose client has its reply.
            confirmations.onReply(peer, reply, () -> handleResults(peer, reply));
        } else {
            confirmations.onReply(peer, reply);
            handleResults(peer, reply);
        }
    }

    private void handleResults(int peer, DataReply reply) {
        long nowMs = env.scheduler().getNowMs();
        for (Result result : reply.getResultsList()) {
            if (result.getSession() != session) {
                continue;
            }
            routes.observeMapVersion(result.getMapVersion());
            epoch = Math.max(epoch, result.getMinEpoch());
            PendingOperation operation = pending.get(result.getSequence());
            if (operation != null) {
                onResult(peer, operation, result, nowMs);
            }
        }
        reply.getLedShardsList().forEach(shard -> onSuccessor(peer, shard, nowMs));
        windows.fillWindow(peer, nowMs);
    }

    /** Attempts cannot find a successor promptly: their timeouts grow, so that they add no load to a slow server. */
    private void watchForSuccessor(int shard, int silentNode, long nowMs) {
        if (nowMs >= nextWatchTimesMs.getOrDefault(shard, Long.MIN_VALUE)) {
            nextWatchTimesMs.put(shard, nowMs + WATCH_INTERVAL_MS);
            leaders.listReplicas(shard).stream()
                    .filter(node -> node != silentNode)
                    .forEach(node -> batcher.addWatch(node, shard));
        }
    }

    private void onSuccessor(int peer, int ledShard, long nowMs) {
        nextWatchTimesMs.remove(ledShard);
        leaders.setLeader(ledShard, peer);
        for (PendingOperation operation : pending.values()) {
            if (operation.shard == ledShard && operation.isInFlight() && operation.node != peer) {
                abandonAttempt(operation, "has not replied", nowMs);
            }
        }
    }

    /** A pending operation may have begun at any version of the restored history. */
    void onRollback() {
        leaders.clearLeaders();
        pending.values().forEach(operation -> operation.firstMapVersion = 0);
    }

    void onDisconnect(int peer) {
        firstContacts.onAnswer(peer);
        long nowMs = env.scheduler().getNowMs();
        for (PendingOperation operation : pending.values()) {
            if (operation.node == peer) {
                env.tracer().hitProbe(ClientProbe.ATTEMPT_DISCONNECTED);
                abandonAttempt(operation, "closed or refused the connection", nowMs);
            }
        }
    }

    /** An attempt that never left this process was not applied, whether or not it has been abandoned since. */
    void onUnsent(DataRequest request) {
        for (Operation attempt : request.getOperationsList()) {
            PendingOperation operation = attempt.getSession() == session ? pending.get(attempt.getSequence()) : null;
            if (operation == null) {
                continue;
            }
            env.tracer().hitProbe(ClientProbe.ATTEMPT_UNSENT);
            if (operation.isInFlight() && attempt.getAttempt() == operation.attempt) {
                leaders.onRefusal(operation.shard, operation.node, LeaderCache.NO_NODE);
                operation.node = LeaderCache.NO_NODE;
                retryOperation(
                        operation, "refused the connection", 0, env.scheduler().getNowMs());
            } else {
                operation.ambiguousAttemptCount--;
            }
        }
    }

    /** The next sweep that finds the operation started finishes it. */
    private void cancelOperation(PendingOperation operation) {
        if (operation.mayBeApplied() && pending.containsKey(operation.sequence)) {
            env.tracer().hitProbe(ClientProbe.WRITE_CANCELLED_IN_FLIGHT);
        }
        operation.cancelled = true;
    }

    private @Nullable PendingOperation findOperation(WriteId write) {
        return write.getSession() == session ? pending.get(write.getSequence()) : null;
    }

    private @Nullable DataResult checkAdmission(
            OperationKind kind, ByteString key, ByteString value, @Nullable Transaction transaction) {
        if (Transactions.isTransaction(kind)) {
            String violation = transaction == null
                    ? "the transaction is malformed, or has over " + Limits.MAX_DECODED_STEP_COUNT + " steps"
                    : Transactions.findViolation(kind, key, transaction);
            if (violation != null) {
                return DataResult.createFailure(Status.INVALID, violation);
            }
        }
        if (key.size() > Limits.MAX_KEY_BYTES) {
            return DataResult.createFailure(
                    Status.INVALID, "key of " + key.size() + " bytes exceeds the limit of " + Limits.MAX_KEY_BYTES);
        }
        if (value.size() > Transactions.getMaxValueBytes(kind)) {
            return DataResult.createFailure(
                    Status.INVALID,
                    (Transactions.isTransaction(kind) ? "transaction of " : "value of ") + value.size()
                            + " bytes exceeds the limit of " + Transactions.getMaxValueBytes(kind));
        }
        if (getPendingCount() >= MAX_PENDING_OPERATIONS
                || pendingBytes + key.size() + value.size() > MAX_PENDING_BYTES) {
            env.tracer().hitProbe(ClientProbe.PENDING_LIMIT_REACHED);
            windows.recordOverload(env.scheduler().getNowMs());
            return DataResult.createFailure(
                    Status.OVERLOADED,
                    getPendingCount() + " operations of " + pendingBytes + " bytes are already pending; the limits are "
                            + MAX_PENDING_OPERATIONS + " operations and " + MAX_PENDING_BYTES + " bytes");
        }
        return null;
    }

    private void startOperation(PendingOperation operation) {
        operation.sequence = nextSequence++;
        if (operation.isWrite()) {
            abandonedWrites.recordStart(operation);
        }
        operation.firstMapVersion = routes.getMapVersion();
        operation.epoch = epoch;
        SetChains.onStarted(operation);
        pending.put(operation.sequence, operation);
        sendAttempt(operation, env.scheduler().getNowMs());
    }

    private void sendAttempt(PendingOperation operation, long nowMs) {
        if (operation.isAbandoned() && operation.hasLocalConflict()) {
            operation.failureCause = WriteProofs.OVERTAKEN_CAUSE;
            operation.cancelled = true;
        }
        if (!operation.isAwaited(nowMs)) {
            return;
        }
        int shard = routes.getOwner(operation.position);
        int node = leaders.getLeader(shard);
        if (node == LeaderCache.NO_NODE) {
            operation.shard = shard;
            windows.releaseSlot(operation);
            routes.onImpossibleRoute();
            operation.failureCause = "is not in the topology, and no coordinator has sent a newer one";
            return;
        }
        if (operation.attempt > 0
                && operation.deadlineMs - nowMs < CONNECT_ALLOWANCE_MS
                && health.isSuspected(node)
                && !operation.mayBeApplied()) {
            // An attempt that is still in flight at the deadline would turn a definite failure into UNKNOWN.
            return;
        }
        if (operation.attempt == 0) {
            operation.firstSentMs = nowMs;
        } else if (operation.mayBeApplied()) {
            env.tracer()
                    .hitProbe(
                            shard == operation.shard
                                    ? ClientProbe.AMBIGUOUS_WRITE_RETRIED
                                    : ClientProbe.AMBIGUOUS_WRITE_FOLLOWED_CHUNK);
        }
        boolean ambiguous = operation.ambiguousAttemptCount > 0 || SetChains.hasSuccessor(operation);
        if (!ambiguous) {
            operation.epoch = epoch;
        }
        firstContacts.onRequest(node);
        operation.attempt++;
        operation.shard = shard;
        operation.node = node;
        operation.sentMs = nowMs;
        operation.dueMs = nowMs + PeerHealth.MIN_SILENCE_TIMEOUT_MS;
        Operation.Builder attempt = Operation.newBuilder();
        attempt.setShard(shard)
                .setKind(operation.kind)
                .setKey(operation.key)
                .setValue(operation.value)
                .setChecksum(operation.checksum)
                .setSession(session)
                .setRestoreToken(restoreToken)
                .setReportsAppliedEntry(reportsAppliedEntries)
                .setIsImport(operation.isImport)
                .setSequence(operation.sequence)
                .setSequenceFloor(advanceSequenceFloor())
                .setAttempt(operation.attempt)
                .setMapVersion(routes.getMapVersion())
                .setFirstMapVersion(operation.firstMapVersion)
                .setAmbiguous(ambiguous)
                .setEpoch(operation.epoch)
                .setMaxValueBytes(operation.maxValueBytes)
                .setChainStart(SetChains.getChainStart(operation));
        long maxWaitMs = operation.getMaxWaitMs(nowMs);
        if (operation.isWrite() && maxWaitMs < SHARD_QUEUE_ALLOWANCE_MS) {
            attempt.setMaxWaitMs((int) Math.max(1, maxWaitMs));
        }
        proofs.addAttempt(node, operation, attempt);
    }

    /**
     * Returns the sequence of the oldest pending write, or the next sequence if there is none. Shards keep the record of every
     * write from the floor on, and a read needs none. Each sequence is passed once.
     */
    private long advanceSequenceFloor() {
        for (; sequenceFloor < nextSequence; sequenceFloor++) {
            PendingOperation operation = pending.get(sequenceFloor);
            if (operation != null && operation.isWrite()) {
                break;
            }
        }
        return sequenceFloor;
    }

    @Override
    public boolean isImporting() {
        return isImporting;
    }

    private void onResult(int peer, PendingOperation operation, Result result, long nowMs) {
        boolean current = operation.isInFlight() && result.getAttempt() == operation.attempt;
        ResultCode code = result.getCode();
        if (!operation.isIntact(result)) {
            if (current) {
                abandonAttempt(operation, "sent a row that does not match its checksum", nowMs);
            }
        } else if (code == ResultCode.RESULT_CODE_OK
                || code == ResultCode.RESULT_CODE_NO_MATCH
                || code == ResultCode.RESULT_CODE_RESULT_TOO_LARGE
                || code == ResultCode.RESULT_CODE_WATCH_FAILED) {
            // Late replies are sampled too, or a timeout below the real latency could never grow.
            health.recordLatency(peer, nowMs - (result.getAttempt() == 1 ? operation.firstSentMs : operation.sentMs));
            if (!current) {
                env.tracer().hitProbe(ClientProbe.RESULT_OF_EARLIER_ATTEMPT_ACCEPTED);
            }
            SetChains.onApplied(operation);
            finishOperation(operation, operation.createResult(result));
        } else if (current) {
            operation.node = LeaderCache.NO_NODE;
            refusals.onRefusal(peer, operation, result, nowMs);
        } else if (!result.getReason().isEmpty()) {
            // The transport refuses each attempt once, and before the shard sees it.
            operation.ambiguousAttemptCount--;
        }
    }

    private void abandonAttempt(PendingOperation operation, String cause, long nowMs) {
        leaders.onRefusal(operation.shard, operation.node, LeaderCache.NO_NODE);
        operation.ambiguousAttemptCount++;
        operation.node = LeaderCache.NO_NODE;
        retryOperation(operation, cause, 0, nowMs);
    }

    /** Never finishes the operation, so callers may be iterating over {@code pending}. */
    @Override
    public void retryOperation(PendingOperation operation, String cause, long minDelayMs, long nowMs) {
        windows.releaseSlot(operation);
        if (Backoff.getDelayMs(operation.attempt) > 0) {
            routes.onOwnerUnavailable(operation.position);
        }
        operation.failureCause = cause;
        operation.dueMs = nowMs + Math.max(minDelayMs, Backoff.getDelayMs(operation.attempt));
        if (operation.dueMs == nowMs) {
            sendAttempt(operation, nowMs);
        }
    }

    /** One timer serves every deadline, attempt timeout and backoff. */
    private void scheduleSweep(long nowMs) {
        if (!sweepScheduled && getPendingCount() > 0) {
            sweepScheduled = true;
            admissionLimit.advanceInterval(nowMs);
            long intervalMs = MIN_SWEEP_INTERVAL_MS + pending.size() / SWEPT_OPERATIONS_PER_MS;
            env.scheduler().schedule(intervalMs, () -> sweepOperations(nowMs + intervalMs));
        }
    }

    private void sweepOperations(long scheduledMs) {
        long nowMs = env.scheduler().getNowMs();
        boolean wasPaused = nowMs - scheduledMs > LOCAL_PAUSE_MS;
        List<PendingOperation> dueOperations = new ArrayList<>();
        for (PendingOperation operation : pending.values()) {
            if (nowMs >= operation.dueMs || !operation.isAwaited(nowMs)) {
                dueOperations.add(operation);
            }
        }
        for (PendingOperation operation : dueOperations) {
            if (!operation.isAwaited(nowMs)) {
                String suffix = operation.isCancelled() ? " (cancelled)" : " (timed out)";
                String cause = operation.pendingProofCount > 0 ? WriteProofs.UNPROVED_CAUSE : operation.failureCause;
                failOperation(operation, Status.UNAVAILABLE, cause + suffix);
            } else if (!operation.isInFlight()) {
                sendAttempt(operation, nowMs);
            } else if (!wasPaused && operation.pendingProofCount == 0) {
                checkAttemptTimeout(operation, nowMs);
            }
        }
        windows.removeExpired(nowMs).forEach(operation -> finishOperation(operation, SHED_RESULT));
        windows.fillAllWindows(nowMs);
        sweepScheduled = false;
        scheduleSweep(nowMs);
    }

    /**
     * A server that sends nothing at all is abandoned quickly. One that answers other operations is probably holding
     * this one in a queue, where a second attempt would only add load. Silence does not make a server suspected: it is
     * more often overloaded than dead, and every operation would then alternate between its followers.
     */
    private void checkAttemptTimeout(PendingOperation operation, long nowMs) {
        int doublings = Math.min(MAX_TIMEOUT_DOUBLINGS, operation.timeoutCount);
        long timeoutMs =
                (health.getSilenceTimeoutMs(operation.node) + operation.getByteCount() / MIN_BYTES_PER_MS) << doublings;
        long silentSinceMs = Math.max(
                operation.sentMs,
                Math.max(health.getLastReplyMs(operation.node), firstContacts.getLastProgressMs(operation.node)));
        long timeoutAtMs = Math.min(silentSinceMs + timeoutMs, operation.sentMs + timeoutMs + SHARD_QUEUE_ALLOWANCE_MS);
        if (nowMs - silentSinceMs >= PeerHealth.MIN_SILENCE_TIMEOUT_MS) {
            watchForSuccessor(operation.shard, operation.node, nowMs);
            routes.onOwnerUnavailable(operation.position);
        }
        operation.dueMs = Math.min(timeoutAtMs, nowMs + PeerHealth.MIN_SILENCE_TIMEOUT_MS);
        if (nowMs >= timeoutAtMs) {
            env.tracer().hitProbe(ClientProbe.ATTEMPT_TIMED_OUT);
            operation.timeoutCount++;
            abandonAttempt(operation, "has not replied", nowMs);
        }
    }

    @Override
    public boolean isPending(long sequence) {
        return pending.containsKey(sequence);
    }

    @Override
    public void failOperation(PendingOperation operation, Status statusIfNotApplied, String cause) {
        String reason =
                (operation.shard == RouteTable.NO_SHARD ? "the owner" : "shard " + operation.shard) + " " + cause;
        if (operation.mayBeApplied()) {
            env.tracer().hitProbe(ClientProbe.WRITE_ENDED_UNKNOWN);
            finishOperation(
                    operation, DataResult.createFailure(Status.UNKNOWN, "the write may have been applied: " + reason));
        } else {
            finishOperation(operation, DataResult.createFailure(statusIfNotApplied, reason));
        }
    }

    @Override
    public void finishOperation(PendingOperation operation, DataResult result) {
        if (operation.isUnconfirmed && operation.isInFlight()) {
            batcher.addWithdrawal(
                    operation.node,
                    WriteId.newBuilder()
                            .setSession(session)
                            .setSequence(operation.sequence)
                            .build());
        }
        windows.releaseSlot(operation);
        pending.remove(operation.sequence);
        chains.removeOperation(operation);
        pendingBytes -= operation.getByteCount();
        operation.callback.accept(result);
    }
}
