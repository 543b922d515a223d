package io.shardfence.server.resp;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.Scheduler.Cancellable;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.routing.DataResult;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Runs one connection's operations concurrently, up to a limit, so that those on one key take effect in order. */
final class OperationWindow {
    static final int MAX_OPERATION_COUNT = 1_024;

    private static final int MAX_RESERVED_BYTES = 8 << 20;
    /** A read's size is unknown until it returns, so it reserves the size of recent values, and at least this. */
    private static final int MIN_READ_RESERVATION_BYTES = 32 << 10;

    private static final DataResult CANCELLED_RESULT = new DataResult(
            DataResult.Status.UNAVAILABLE,
            ByteString.EMPTY,
            "the write was not applied, because its client closed the connection before the reply");

    private final Executor executor;
    private final Keyspace keyspace;
    private final Runnable onProgress;
    /** The keys that have an unfinished operation. */
    private final Map<ByteString, KeyQueue> keyQueues = new HashMap<>();

    private final Map<QueuedOperation, Cancellable> runningWrites = new HashMap<>();

    private boolean writesCancelled;
    private int operationCount;
    private int reservedBytes;
    private int recentValueBytes;

    OperationWindow(Executor executor, Keyspace keyspace, Runnable onProgress) {
        this.executor = executor;
        this.keyspace = keyspace;
        this.onProgress = onProgress;
    }

    boolean hasCapacity() {
        return operationCount < MAX_OPERATION_COUNT && reservedBytes < MAX_RESERVED_BYTES;
    }

    int getOperationCount() {
        return operationCount;
    }

    boolean isEmpty() {
        return operationCount == 0;
    }

    void addOperation(OperationKind kind, ByteString key, ByteString value, Consumer<DataResult> callback) {
        KeyQueue queue = keyQueues.computeIfAbsent(key, KeyQueue::new);
        QueuedOperation operation = new QueuedOperation(queue, kind, value, callback);
        operationCount++;
        reservedBytes += operation.reservationBytes;
        queue.waiting.add(operation);
        queue.startOperations();
    }

    /** Lets no write of this connection, present or future, make another attempt. */
    void cancelWrites() {
        writesCancelled = true;
        runningWrites.values().forEach(Cancellable::cancel);
    }

    private void startOperation(QueuedOperation operation) {
        if (!operation.isWrite()) {
            keyspace.execute(operation.kind, operation.queue.key, operation.value, operation);
        } else if (writesCancelled) {
            executor.execute(() -> operation.accept(CANCELLED_RESULT));
        } else {
            runningWrites.put(
                    operation, keyspace.execute(operation.kind, operation.queue.key, operation.value, operation));
        }
    }

    /** Runs one operation at a time, or any number of unconditional SETs, which the keyspace itself keeps in order. */
    private final class KeyQueue {
        private final ByteString key;
        private final ArrayDeque<QueuedOperation> waiting = new ArrayDeque<>(1);
        private int runningCount;
        private boolean runningSets;

        KeyQueue(ByteString key) {
            this.key = key;
        }

        void startOperations() {
            while (!waiting.isEmpty()
                    && (runningCount == 0 || (runningSets && waiting.element().isSet()))) {
                QueuedOperation operation = waiting.remove();
                runningCount++;
                runningSets = operation.isSet();
                startOperation(operation);
            }
        }

        void onOperationFinished() {
            runningCount--;
            startOperations();
            if (runningCount == 0) {
                keyQueues.remove(key);
            }
        }
    }

    private final class QueuedOperation implements Consumer<DataResult> {
        private final KeyQueue queue;
        private final OperationKind kind;
        private final ByteString value;
        private final Consumer<DataResult> callback;
        private final int reservationBytes;

        QueuedOperation(KeyQueue queue, OperationKind kind, ByteString value, Consumer<DataResult> callback) {
            this.queue = queue;
            this.kind = kind;
            this.value = value;
            this.callback = callback;
            this.reservationBytes = kind == OperationKind.OPERATION_KIND_GET
                    ? Math.max(MIN_READ_RESERVATION_BYTES, recentValueBytes)
                    : queue.key.size() + value.size();
        }

        boolean isWrite() {
            return kind != OperationKind.OPERATION_KIND_GET && kind != OperationKind.OPERATION_KIND_EXISTS;
        }

        boolean isSet() {
            return kind == OperationKind.OPERATION_KIND_SET;
        }

        @Override
        public void accept(DataResult result) {
            operationCount--;
            runningWrites.remove(this);
            reservedBytes -= reservationBytes;
            recentValueBytes = Math.max(result.value().size(), recentValueBytes - recentValueBytes / 16);
            queue.onOperationFinished();
            callback.accept(result);
            onProgress.run();
        }
    }
}
