package io.shardfence.server.resp;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Transactions;
import io.shardfence.protocol.env.Scheduler.Cancellable;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.routing.Caller;
import io.shardfence.routing.KeyTransaction;
import io.shardfence.routing.KeyTransaction.Step;
import io.shardfence.transport.MemoryBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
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
    private final Runnable onProgress;
    /** The keys that have an unfinished operation. */
    private final Map<ByteString, KeyQueue> keyQueues = new HashMap<>();
    /** The operations that wait only for memory. The oldest goes first, because later replies wait for its own. */
    private final PriorityQueue<QueuedOperation> ready =
            new PriorityQueue<>(Comparator.comparingLong(operation -> operation.index));

    private final Map<QueuedOperation, Cancellable> runningWrites = new HashMap<>();
    private boolean writesCancelled;
    private boolean closed;
    private long nextIndex;
    private int operationCount;
    private int recentValueBytes;

    OperationWindow(
            Keyspace keyspace, Caller caller, OutageClock outageClock, ConnectionMemory memory, Runnable onProgress) {
        this.keyspace = keyspace;
        this.caller = caller;
        this.outageClock = outageClock;
        this.memory = memory;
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

    void requestTurn() {
        onProgress.run();
    }

    /** {@code callback} may run within the call. */
    void addOperation(ByteString key, Step step, Consumer<DataResult> callback) {
        KeyTransaction work = new KeyTransaction(key, List.of(step), null);
        if (step.isWrite() && step.returnsValue()) {
            addTransaction(
                    work, result -> callback.accept(work.getStepResults(result).get(0)));
        } else {
            queueOperation(step.kind(), work, callback);
        }
    }

    /** As {@link #addOperation}. {@code callback} gets the result of the whole transaction. */
    void addTransaction(KeyTransaction transaction, Consumer<DataResult> callback) {
        queueOperation(OperationKind.OPERATION_KIND_TRANSACTION, transaction, callback);
    }

    private void queueOperation(OperationKind kind, KeyTransaction work, Consumer<DataResult> callback) {
        KeyQueue queue = keyQueues.computeIfAbsent(work.key(), KeyQueue::new);
        operationCount++;
        queue.waiting.add(new QueuedOperation(queue, kind, work, callback));
        queue.releaseOperations();
        startReadyOperations();
    }

    void startReadyOperations() {
        while (!ready.isEmpty()) {
            QueuedOperation operation = ready.element();
            if (closed || (writesCancelled && operation.isWrite())) {
                ready.remove().finishOperation(CANCELLED_RESULT);
            } else if (operation.isWrite() && outageClock.hasExpired(operation.arrivalSeconds)) {
                ready.remove().finishOperation(EXPIRED_RESULT);
            } else if (operation.getTimeoutMs() <= 0) {
                ready.remove().finishOperation(TIMED_OUT_RESULT);
            } else if (operation.reserveMemory()) {
                ready.remove().startOperation();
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

    /** Also fails the reads that have not started, because no reply can be sent any more. */
    void close() {
        closed = true;
        cancelWrites();
    }

    /** Releases one operation or merged transaction at a time, or any number of unconditional SETs, which the keyspace keeps in order. */
    private final class KeyQueue {
        private final ByteString key;
        private final ArrayDeque<QueuedOperation> waiting = new ArrayDeque<>(1);
        private int releasedCount;
        private boolean releasedSets;

        KeyQueue(ByteString key) {
            this.key = key;
        }

        void releaseOperations() {
            while (!waiting.isEmpty()
                    && (releasedCount == 0 || (releasedSets && waiting.element().isSet()))) {
                QueuedOperation operation = shouldMerge() ? mergeOperations() : waiting.remove();
                releasedCount++;
                releasedSets = operation.isSet();
                ready.add(operation);
            }
        }

        /**
         * Behind a backlog each write of a contended key needs a proof of the connection, so a stream that is released one
         * operation at a time would fall behind. A leading read goes alone, because a retry can lose a transaction's value.
         * Unconditional SETs need no merging, since they run concurrently.
         */
        private boolean shouldMerge() {
            return releasedCount == 0
                    && caller.isProvisionallyAbandoned()
                    && waiting.size() > 1
                    && waiting.element().isWrite()
                    && waiting.element().isMergeable()
                    && !waiting.stream().takeWhile(QueuedOperation::isMergeable).allMatch(QueuedOperation::isSet);
        }

        /** Replaces the first waiting operations with one transaction, which needs one proof. */
        private QueuedOperation mergeOperations() {
            List<QueuedOperation> members = new ArrayList<>();
            List<Step> steps = new ArrayList<>();
            int maxValueBytes = recentValueBytes;
            long replyBytes = 0;
            while (!waiting.isEmpty() && waiting.element().isMergeable() && replyBytes < MAX_EXPECTED_BYTES) {
                members.add(waiting.element());
                Step step = waiting.remove().work.steps().get(0);
                steps.add(step);
                maxValueBytes = Math.max(maxValueBytes, step.value().size());
                replyBytes += step.returnsValue() ? maxValueBytes : 0;
            }
            KeyTransaction transaction = new KeyTransaction(key, steps, null);
            QueuedOperation merged =
                    new QueuedOperation(this, OperationKind.OPERATION_KIND_TRANSACTION, transaction, result -> {
                        operationCount -= members.size() - 1;
                        List<DataResult> results = transaction.getStepResults(result);
                        for (int index = 0; index < members.size(); index++) {
                            members.get(index).callback.accept(results.get(index));
                        }
                    });
            merged.index = members.get(0).index;
            merged.arrivalSeconds = members.get(0).arrivalSeconds;
            return merged;
        }

        void onOperationFinished() {
            releasedCount--;
            releaseOperations();
            if (releasedCount == 0) {
                keyQueues.remove(key);
            }
        }
    }

    private final class QueuedOperation {
        private long index = nextIndex++;
        private long arrivalSeconds = outageClock.getCommandArrivalSeconds();
        private final KeyQueue queue;
        private final OperationKind kind;
        private final KeyTransaction work;
        private final Consumer<DataResult> callback;
        private int minReservationBytes;
        private int reservedBytes;
        private int transferBytes;
        private long startNs;
        /** Null until a write has started. A repeat with a larger reservation keeps it, because the client's timeout runs on. */
        private @Nullable Long writeDeadlineNs;

        QueuedOperation(KeyQueue queue, OperationKind kind, KeyTransaction work, Consumer<DataResult> callback) {
            this.queue = queue;
            this.kind = kind;
            this.work = work;
            this.callback = callback;
            // An attempt that lacks reply space counts as a write of its key, so a repeat would fail its own watch.
            this.minReservationBytes = work.watch() == null ? MIN_READ_RESERVATION_BYTES : Limits.MAX_VALUE_BYTES;
        }

        boolean isWrite() {
            return !Transactions.isRead(kind);
        }

        /** Only EXEC has several steps, and it has a watch. */
        boolean isMergeable() {
            return work.watch() == null && kind != OperationKind.OPERATION_KIND_WATCH;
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
            if (work.needsPreviousValue() && reservedBytes == 0) {
                int byteCount = Math.min(Limits.MAX_VALUE_BYTES, Math.max(minReservationBytes, 2 * recentValueBytes));
                if (!memory.reserveBytes(byteCount)) {
                    return false;
                }
                reservedBytes = byteCount;
            }
            int valueBytes = reservedBytes + work.getMaxValueBytes();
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
            ByteString value = kind == OperationKind.OPERATION_KIND_TRANSACTION
                    ? work.encodeValue()
                    : work.steps().get(0).value();
            // A watch is a proof of its own, so the state of the connection does not matter.
            Caller origin = work.watch() == null ? caller : new Caller();
            long timeoutMs = getTimeoutMs();
            Cancellable running =
                    keyspace.execute(origin, kind, queue.key, value, reservedBytes, timeoutMs, this::onResult);
            if (isWrite()) {
                writeDeadlineNs = outageClock.getNowNs() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
                runningWrites.put(this, running);
            }
        }

        void finishOperation(DataResult result) {
            operationCount--;
            queue.onOperationFinished();
            callback.accept(result);
            releaseMemory();
        }

        private void onResult(DataResult result) {
            memory.runningOperationCount--;
            runningWrites.remove(this);
            int valueBytes = result.value().size();
            if (result.equals(DataResult.NO_REPLY_SPACE)) {
                minReservationBytes = READ_RESERVATION_GROWTH * reservedBytes;
                releaseMemory();
                ready.add(this);
            } else {
                if (result.isFailure() && !result.equals(KeyTransaction.WATCH_FAILED)) {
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
