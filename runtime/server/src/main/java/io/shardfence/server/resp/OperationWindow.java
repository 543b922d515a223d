package io.shardfence.server.resp;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Steps;
import io.shardfence.protocol.Transactions;
import io.shardfence.protocol.env.Scheduler.Cancellable;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Step;
import io.shardfence.routing.Caller;
import io.shardfence.routing.KeyQueues;
import io.shardfence.routing.TagTransaction;
import io.shardfence.transport.MemoryBudget;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs one connection's operations concurrently, within its memory, so that those on one key take effect in order. */
final class OperationWindow {
    static final int MAX_OPERATION_COUNT = 1_024;

    private static final int MAX_EXPECTED_BYTES = 8 << 20;
    /** A read reserves twice the size of recent values, and at least this. It is repeated if its value is longer. */
    private static final int MIN_READ_RESERVATION_BYTES = 8 << 10;

    private static final int READ_RESERVATION_GROWTH = 16;
    /** A smaller value is copied, because it would keep the whole message that brought it in memory. */
    private static final int MIN_ALIASED_VALUE_BYTES = 256 << 10;

    private static final DataResult CANCELLED_RESULT = new DataResult(
            DataResult.Status.UNAVAILABLE,
            ByteString.EMPTY,
            "the write was not applied, because its client closed the connection before the reply; end a script with"
                    + " QUIT instead");

    private static final DataResult EXPIRED_RESULT = DataResult.createFailure(
            DataResult.Status.UNAVAILABLE,
            "the write was not applied, because an outage may have kept it waiting for " + OutageClock.MAX_WAIT_SECONDS
                    + " s");

    private static final DataResult TIMED_OUT_RESULT = DataResult.createFailure(
            DataResult.Status.UNAVAILABLE,
            "the write was not applied, because the timeout of " + Keyspace.TIMEOUT_MS
                    + " ms passed before the router had memory for the previous value");

    private final Keyspace keyspace;
    private final OutageClock outageClock;
    private final Caller caller;
    private final ConnectionMemory memory;
    private final BooleanSupplier isRevoked;
    private final Runnable onProgress;
    private final KeyQueues<QueuedOperation> keyQueues = new KeyQueues<>(this::releaseOperation);
    /** The operations that wait only for memory. The oldest goes first, because later replies wait for its own. */
    private final PriorityQueue<QueuedOperation> ready =
            new PriorityQueue<>(Comparator.comparingLong(operation -> operation.index));

    private final Map<QueuedOperation, Cancellable> runningWrites = new HashMap<>();
    private boolean writesCancelled;
    private boolean readsCancelled;
    private boolean closed;
    private long nextIndex;
    private int operationCount;
    private int recentValueBytes;

    OperationWindow(
            Keyspace keyspace,
            Caller caller,
            OutageClock outageClock,
            ConnectionMemory memory,
            BooleanSupplier isRevoked,
            Runnable onProgress) {
        this.keyspace = keyspace;
        this.caller = caller;
        this.outageClock = outageClock;
        this.memory = memory;
        this.isRevoked = isRevoked;
        this.onProgress = onProgress;
    }

    ConnectionMemory getMemory() {
        return memory;
    }

    OutageClock getOutageClock() {
        return outageClock;
    }

    boolean hasCapacity() {
        return operationCount < MAX_OPERATION_COUNT
                && ready.isEmpty()
                && memory.admission.hasCapacity(operationCount)
                && (long) operationCount * recentValueBytes < MAX_EXPECTED_BYTES;
    }

    int getOperationCount() {
        return operationCount;
    }

    boolean isEmpty() {
        return operationCount == 0;
    }

    boolean isClosed() {
        return closed;
    }

    boolean areReadsCancelled() {
        return readsCancelled;
    }

    void requestTurn() {
        onProgress.run();
    }

    /** {@code callback} may run within the call. */
    void addOperation(Step step, Consumer<DataResult> callback) {
        TagTransaction work = new TagTransaction(List.of(step));
        OperationKind kind = Steps.isWrite(step) && Steps.needsValue(step)
                ? OperationKind.OPERATION_KIND_TRANSACTION
                : step.getKind();
        QueuedOperation operation = new QueuedOperation(kind, work, work.listKeys(), callback);
        operation.isSingleStep = true;
        operation.isMergeable = true;
        queueOperation(operation);
    }

    /** As {@link #addOperation}. {@code callback} gets the result of the whole transaction. */
    void addTransaction(TagTransaction transaction, Consumer<DataResult> callback) {
        queueOperation(new QueuedOperation(transaction.getKind(), transaction, transaction.listKeys(), callback));
    }

    /** Runs one WATCH after the earlier operations of all {@code keys}, which share a position. */
    void addWatch(List<ByteString> keys, Consumer<DataResult> callback) {
        Step step = Steps.createStep(OperationKind.OPERATION_KIND_WATCH, keys.get(0));
        queueOperation(new QueuedOperation(step.getKind(), new TagTransaction(List.of(step)), keys, callback));
    }

    private void queueOperation(QueuedOperation operation) {
        operationCount++;
        keyQueues.addOperation(operation);
        startReadyOperations();
    }

    /** Runs a part of an operation that already holds the keys. */
    private void addPart(OperationKind kind, TagTransaction work, Consumer<DataResult> callback) {
        QueuedOperation part = new QueuedOperation(kind, work, List.of(), callback);
        part.index = Long.MIN_VALUE;
        operationCount++;
        ready.add(part);
    }

    void startReadyOperations() {
        // Permissions are checked when a command is parsed, and the operations of an abandoned connection outlast its
        // channel.
        if (!closed && isRevoked.getAsBoolean()) {
            close();
        }
        while (!ready.isEmpty()) {
            QueuedOperation operation = ready.element();
            if (operation.isWrite() ? writesCancelled : readsCancelled) {
                ready.remove().finishOperation(CANCELLED_RESULT);
            } else if (operation.isWrite() && outageClock.hasExpired(operation.arrivalSeconds)) {
                ready.remove().finishOperation(EXPIRED_RESULT);
            } else if (operation.getTimeoutMs() <= 0) {
                ready.remove().finishOperation(TIMED_OUT_RESULT);
            } else if (operation.reserveMemory()) {
                memory.resetWait();
                ready.remove().startOperation();
            } else if (memory.hasWaitTimedOut()) {
                memory.resetWait();
                ready.remove().finishOperation(ConnectionMemory.WAIT_TIMED_OUT);
            } else {
                return;
            }
        }
    }

    /** Lets no write of this connection, present or future, make another attempt. */
    void cancelWrites() {
        writesCancelled = true;
        runningWrites.values().forEach(Cancellable::cancel);
    }

    /** Fails the reads that have not started, present or future, because no reply can be sent any more. */
    void cancelReads() {
        readsCancelled = true;
    }

    void close() {
        closed = true;
        cancelReads();
        cancelWrites();
    }

    private void releaseOperation(QueuedOperation operation) {
        ready.add(shouldMerge(operation) ? mergeOperations(operation) : operation);
    }

    /**
     * Operations of one key that are released one at a time each wait for a commit. Behind a backlog each also needs a proof of
     * the connection, so the stream would fall behind. Without one, only an operation that is a transaction anyway takes its
     * successors along. A leading read needs no log entry, and unconditional SETs run concurrently.
     */
    private boolean shouldMerge(QueuedOperation first) {
        ByteString key = first.work.getFirstKey();
        return (caller.isProvisionallyAbandoned() || first.kind == OperationKind.OPERATION_KIND_TRANSACTION)
                && first.isWrite()
                && first.isMergeable
                && keyQueues.hasOneHolder(key)
                && keyQueues
                        .listWaiting(key)
                        .takeWhile(next -> next.isMergeable)
                        .anyMatch(next -> !first.isSet() || !next.isSet());
    }

    /** Replaces {@code first} and the operations that wait behind it with one transaction. */
    private QueuedOperation mergeOperations(QueuedOperation first) {
        ByteString key = first.work.getFirstKey();
        List<QueuedOperation> members = new ArrayList<>();
        int maxValueBytes = recentValueBytes;
        long requestBytes = 0;
        long replyBytes = 0;
        for (var iterator = Stream.concat(Stream.of(first), keyQueues.listWaiting(key))
                        .iterator();
                iterator.hasNext()
                        && members.size() < Limits.MAX_STEP_COUNT
                        && requestBytes < Limits.MAX_VALUE_BYTES; ) {
            QueuedOperation member = iterator.next();
            Step step = member.isMergeable ? member.work.steps().get(0) : null;
            replyBytes += step != null && step.getReturnsValue() ? maxValueBytes : 0;
            if (step == null || (member != first && replyBytes > Limits.MAX_VALUE_BYTES)) {
                break;
            }
            members.add(member);
            maxValueBytes = Math.max(maxValueBytes, step.getValue().size());
            requestBytes += step.getSerializedSize();
        }
        keyQueues.absorbWaiting(key, members.size() - 1);
        TagTransaction transaction = new TagTransaction(
                members.stream().map(member -> member.work.steps().get(0)).toList());
        QueuedOperation merged =
                new QueuedOperation(OperationKind.OPERATION_KIND_TRANSACTION, transaction, List.of(key), result -> {
                    operationCount -= members.size() - 1;
                    List<DataResult> results = transaction.getStepResults(result);
                    for (int index = 0; index < members.size(); index++) {
                        members.get(index).callback.accept(results.get(index));
                    }
                });
        merged.members = members;
        merged.index = first.index;
        merged.arrivalSeconds = first.arrivalSeconds;
        return merged;
    }

    private final class QueuedOperation extends KeyQueues.Member {
        private long index = nextIndex++;
        private long arrivalSeconds = outageClock.getCommandArrivalSeconds();
        private final long creationNs = outageClock.getNowNs();
        private final OperationKind kind;
        private final TagTransaction work;
        private final Consumer<DataResult> callback;
        /** Whether {@link #callback} takes the result of the only step, and not that of a transaction. */
        private boolean isSingleStep;

        private boolean isMergeable;
        /** The operations that this one has replaced. */
        private List<QueuedOperation> members = List.of();

        private int minReservationBytes;
        private int reservedBytes;
        private int transferBytes;
        private long startNs;
        /** Null until a write has started. A repeat with a larger reservation keeps it, because the client's timeout runs on. */
        private @Nullable Long writeDeadlineNs;

        QueuedOperation(OperationKind kind, TagTransaction work, List<ByteString> keys, Consumer<DataResult> callback) {
            super(KeyQueues.Sharing.forKind(kind), keys);
            this.kind = kind;
            this.work = work;
            this.callback = callback;
            // An attempt that lacks reply space counts as a write of its keys, so a repeat would fail its own watch.
            this.minReservationBytes = work.watches().isEmpty() ? MIN_READ_RESERVATION_BYTES : Integer.MAX_VALUE;
        }

        boolean isWrite() {
            return !Transactions.isRead(kind);
        }

        boolean isSet() {
            return kind == OperationKind.OPERATION_KIND_SET;
        }

        long getTimeoutMs() {
            return writeDeadlineNs == null
                    ? Keyspace.TIMEOUT_MS
                    : TimeUnit.NANOSECONDS.toMillis(writeDeadlineNs - outageClock.getNowNs());
        }

        /** The bytes of a write were reserved when it was parsed. */
        boolean reserveMemory() {
            if (reservedBytes == 0 && work.returnsValue()) {
                int byteCount = Math.min(
                        Transactions.getMaxResultBytes(kind), Math.max(minReservationBytes, 2 * recentValueBytes));
                if (!memory.reserveBytes(byteCount)) {
                    return false;
                }
                reservedBytes = byteCount;
            }
            int valueBytes = reservedBytes + work.getValueBytes();
            if (valueBytes > MemoryBudget.GUARANTEED_BYTES) {
                if (!memory.reserveTransfer(valueBytes)) {
                    return false;
                }
                transferBytes = valueBytes;
            }
            return true;
        }

        void startOperation() {
            memory.runningOperationCount++;
            startNs = outageClock.getRunningNs();
            ByteString value = Transactions.isTransaction(kind)
                    ? work.encodeValue()
                    : work.steps().get(0).getValue();
            // A watch is a proof of its own, so the state of the connection does not matter.
            Caller origin = work.isFullyWatched() ? new Caller() : caller;
            long timeoutMs = getTimeoutMs();
            Cancellable running =
                    keyspace.execute(origin, kind, work.getFirstKey(), value, reservedBytes, timeoutMs, this::onResult);
            if (isWrite()) {
                writeDeadlineNs = outageClock.getNowNs() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
                runningWrites.put(this, running);
            }
        }

        void finishOperation(DataResult result) {
            operationCount--;
            keyQueues.finishOperation(this);
            if (members.isEmpty()) {
                recordLatency(result);
            } else {
                members.forEach(member -> member.recordLatency(result));
            }
            callback.accept(
                    isSingleStep && Transactions.isTransaction(kind)
                            ? work.getStepResults(result).get(0)
                            : result);
            releaseMemory();
        }

        /** The parts of a large read count as their operation. A failed watch, or an invalid request, is no failure of the cluster. */
        private void recordLatency(DataResult result) {
            if (holdsKeys() || isSingleStep) {
                keyspace.recordLatency(
                        isWrite(),
                        TimeUnit.NANOSECONDS.toMicros(outageClock.getNowNs() - creationNs),
                        isClusterFailure(result)
                                && !result.equals(CANCELLED_RESULT)
                                && result.status() != DataResult.Status.INVALID);
            }
        }

        private static boolean isClusterFailure(DataResult result) {
            return result.isFailure()
                    && !result.equals(TagTransaction.WATCH_FAILED)
                    && !result.equals(TagTransaction.RESULT_TOO_LARGE);
        }

        private void onResult(DataResult result) {
            memory.runningOperationCount--;
            runningWrites.remove(this);
            int valueBytes = result.value().size();
            if (result.equals(DataResult.NO_REPLY_SPACE)) {
                minReservationBytes = READ_RESERVATION_GROWTH * reservedBytes;
                releaseMemory();
                ready.add(this);
            } else if (result.equals(TagTransaction.RESULT_TOO_LARGE) && !members.isEmpty()) {
                releaseMemory();
                members.forEach(member -> member.isMergeable = false);
                keyQueues.restoreWaiting(work.getFirstKey(), members.subList(1, members.size()));
                members.get(0).writeDeadlineNs = writeDeadlineNs;
                ready.add(members.get(0));
            } else if (result.equals(TagTransaction.RESULT_TOO_LARGE) && !isWrite() && holdsKeys()) {
                releaseMemory();
                new LargeRead(work.steps(), memory, OperationWindow.this::addPart, this::finishOperation).start();
            } else {
                if (isClusterFailure(result)) {
                    outageClock.recordFailure(startNs);
                }
                recentValueBytes = Math.max(valueBytes, recentValueBytes - recentValueBytes / 16);
                finishOperation(valueBytes == 0 || valueBytes >= MIN_ALIASED_VALUE_BYTES ? result : copyValue(result));
            }
            startReadyOperations();
            onProgress.run();
        }

        private void releaseMemory() {
            memory.bytes.addBytes(-reservedBytes);
            memory.transfers.addBytes(-transferBytes);
            reservedBytes = 0;
            transferBytes = 0;
        }

        private static DataResult copyValue(DataResult result) {
            ByteString copy = UnsafeByteOperations.unsafeWrap(result.value().toByteArray());
            return new DataResult(result.status(), copy, result.reason());
        }
    }
}
