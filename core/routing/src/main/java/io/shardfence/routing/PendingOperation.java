package io.shardfence.routing;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.RowChecksums;
import io.shardfence.protocol.Transactions;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Result;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.Transaction;
import io.shardfence.protocol.wire.TransactionResult;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A read or write that has no final result yet. */
final class PendingOperation {
    static final BooleanSupplier NEVER_CANCELLED = () -> false;

    /** The time that the refusal of a slowed write, or its commit, may need to arrive. */
    private static final long REPLY_ALLOWANCE_MS = 400;

    final Caller caller;
    final OperationKind kind;
    final ByteString key;
    final ByteString value;
    /** Empty unless {@link #value} holds one. */
    final Transaction transaction;

    final long position;
    final int checksum;
    final long arrivalMs;
    final long deadlineMs;
    final Consumer<DataResult> callback;

    /** For a GET or a transaction; 0 means no limit. */
    int maxValueBytes;

    /** See {@code Operation.is_import}. */
    boolean isImport;

    boolean cancelled;
    /** Read before each attempt and confirmation, so that another thread can cancel without a task on the event loop. */
    BooleanSupplier isCancelledByCaller = NEVER_CANCELLED;

    /** An upper bound on the lower sequences with which other callers wrote one of its keys. */
    long conflictSequence;
    /** A shard has refused an attempt because another write of the key may have overtaken it. */
    boolean hasShardConflict;
    /** The latest attempt was sent without a time, and no confirmation has followed it, so no shard can apply it. */
    boolean isUnconfirmed;
    /** The requests for a confirmation that wait for a proof of the caller's connection. */
    int pendingProofCount;

    /** Assigned when the operation leaves its queue in {@link SendWindows}. */
    long sequence;
    /** The window in which the first attempt holds a slot. */
    SendWindows.@Nullable Window window;

    /** The number of the latest attempt, counted from 1. */
    int attempt;

    /** The window in whose queue the operation waits. */
    SendWindows.@Nullable Window queuedWindow;

    /** The nodes that have refused the client's password, or null before the first. */
    @Nullable
    Set<Integer> refusingNodes;

    SetChains.@Nullable Chain chain;
    long firstMapVersion;
    long epoch;
    long firstSentMs;
    /** The attempts before the current one that may have been applied. */
    int ambiguousAttemptCount;

    int shard = RouteTable.NO_SHARD;
    /** The node whose reply is due, or NO_NODE during a backoff. */
    int node = LeaderCache.NO_NODE;

    long sentMs;
    /** When the backoff ends, or the earliest time at which the attempt in flight can time out. */
    long dueMs;

    int timeoutCount;
    int overloadCount;
    /** Why the latest attempt failed. */
    String failureCause = "has not replied";

    PendingOperation(
            Caller caller,
            OperationKind kind,
            ByteString key,
            ByteString value,
            Transaction transaction,
            long arrivalMs,
            long timeoutMs,
            Consumer<DataResult> callback) {
        this.caller = caller;
        this.kind = kind;
        this.key = key;
        this.value = value;
        this.transaction = transaction;
        this.position = Positions.hashKey(key);
        this.checksum = RowChecksums.computeChecksum(position, key, value);
        this.arrivalMs = arrivalMs;
        this.deadlineMs = arrivalMs + timeoutMs;
        this.callback = callback;
    }

    int getByteCount() {
        return key.size() + value.size();
    }

    /** Returns whether the caller still waits, so that an attempt may be sent or confirmed. */
    boolean isAwaited(long nowMs) {
        return !isCancelled() && nowMs < deadlineMs;
    }

    /** Returns how long a shard may still slow this write. An attempt in flight at the deadline would make it UNKNOWN. */
    long getMaxWaitMs(long nowMs) {
        return deadlineMs - nowMs - Math.min(REPLY_ALLOWANCE_MS, (deadlineMs - arrivalMs) / 2);
    }

    boolean isCancelled() {
        return cancelled || isCancelledByCaller.getAsBoolean();
    }

    /** Returns whether the caller's abandonment is final. */
    boolean isAbandoned() {
        return caller.abandonmentTimes != null && !caller.isProvisionallyAbandoned();
    }

    /** Returns whether a write of the key with a lower sequence may have begun after the caller's abandonment. */
    boolean hasLocalConflict() {
        return caller.abandonmentTimes != null && conflictSequence > caller.abandonmentSequence;
    }

    List<ByteString> listWrittenKeys() {
        return Transactions.isTransaction(kind) ? Transactions.listWrittenKeys(transaction) : List.of(key);
    }

    /** Returns false if {@code result} carries a row that is not its key's as it was written. */
    boolean isIntact(Result result) {
        if (!Transactions.isTransaction(kind)) {
            return !result.hasChecksum() || matchesChecksum(key, result.getValue(), result.getChecksum());
        }
        try {
            return TransactionResult.parseFrom(result.getValue()).getStepsList().stream()
                    .allMatch(step -> step.getIndex() >= 0
                            && step.getIndex() < transaction.getStepsCount()
                            && (!step.hasValue()
                                    || matchesChecksum(
                                            transaction
                                                    .getSteps(step.getIndex())
                                                    .getKey(),
                                            step.getValue(),
                                            step.getChecksum())));
        } catch (InvalidProtocolBufferException e) {
            return false;
        }
    }

    private boolean matchesChecksum(ByteString rowKey, ByteString rowValue, int rowChecksum) {
        return rowChecksum == RowChecksums.computeChecksum(position, rowKey, rowValue);
    }

    boolean isInFlight() {
        return node != LeaderCache.NO_NODE;
    }

    boolean isWrite() {
        return !Transactions.isRead(kind);
    }

    /** Converts a shard's definite result. {@link TagTransaction} decodes that of a transaction. */
    DataResult createResult(Result result) {
        boolean isMatch = result.getCode() == ResultCode.RESULT_CODE_OK;
        ByteString resultValue = result.getValue();
        if (result.getCode() == ResultCode.RESULT_CODE_WATCH_FAILED) {
            return TagTransaction.WATCH_FAILED;
        } else if (result.getCode() == ResultCode.RESULT_CODE_RESULT_TOO_LARGE) {
            return TagTransaction.RESULT_TOO_LARGE;
        } else if (result.getValueLost()) {
            return TagTransaction.VALUE_LOST;
        } else if (kind == OperationKind.OPERATION_KIND_WATCH) {
            resultValue = ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES)
                    .putLong(result.getWatchTime())
                    .array());
        } else if (isImport && !isMatch) {
            return ClusterClient.NO_MATCH_IN_INCOMPLETE_RANGE;
        }
        return new DataResult(isMatch ? DataResult.Status.OK : DataResult.Status.NO_MATCH, resultValue, "");
    }

    boolean mayBeApplied() {
        return isWrite() && (ambiguousAttemptCount > 0 || (isInFlight() && !isUnconfirmed));
    }
}
