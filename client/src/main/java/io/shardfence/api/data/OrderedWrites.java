package io.shardfence.api.data;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.OperationKind;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Makes the writes of one key take effect in the order of the calls. It is confined to the event loop. */
final class OrderedWrites {
    private static final long MAX_WAITING_BYTES = 64 << 20;
    private static final int WRITE_OVERHEAD_BYTES = 1 << 10;

    private final Scheduler scheduler;
    private final Sender sender;
    private final Map<ByteString, KeyQueue> queues = new HashMap<>();
    private long waitingBytes;

    /** Keeps unconditional SETs in order by itself, and never calls back within the call. */
    interface Sender {
        void execute(
                OperationKind kind,
                ByteString key,
                ByteString value,
                long timeoutMs,
                BooleanSupplier isCancelled,
                Consumer<DataResult> callback);
    }

    private record Write(
            OperationKind kind,
            ByteString value,
            long deadlineMs,
            BooleanSupplier isCancelled,
            Consumer<DataResult> callback) {
        boolean isSet() {
            return kind == OperationKind.OPERATION_KIND_SET;
        }

        int getByteCount() {
            return WRITE_OVERHEAD_BYTES + value.size();
        }
    }

    private static final class KeyQueue {
        final ArrayDeque<Write> waiting = new ArrayDeque<>(1);
        int runningCount;
        boolean runningSets;
    }

    OrderedWrites(Scheduler scheduler, Sender sender) {
        this.scheduler = scheduler;
        this.sender = sender;
    }

    /** {@code timeoutMs} includes the wait for earlier writes, whose deadlines must not be later. */
    void addWrite(
            OperationKind kind,
            ByteString key,
            ByteString value,
            long timeoutMs,
            BooleanSupplier isCancelled,
            Consumer<DataResult> callback) {
        if (waitingBytes > MAX_WAITING_BYTES && queues.containsKey(key)) {
            String reason = "over " + MAX_WAITING_BYTES + " bytes of writes wait for earlier writes of their keys";
            callback.accept(new DataResult(DataResult.Status.OVERLOADED, ByteString.EMPTY, reason));
            return;
        }
        Write write = new Write(kind, value, scheduler.getNowMs() + timeoutMs, isCancelled, callback);
        KeyQueue queue = queues.computeIfAbsent(key, unused -> new KeyQueue());
        queue.waiting.add(write);
        waitingBytes += write.getByteCount();
        startWrites(key, queue);
    }

    private void startWrites(ByteString key, KeyQueue queue) {
        while (!queue.waiting.isEmpty()
                && (queue.runningCount == 0
                        || (queue.runningSets && queue.waiting.element().isSet()))) {
            Write write = queue.waiting.remove();
            waitingBytes -= write.getByteCount();
            long timeoutMs = write.deadlineMs() - scheduler.getNowMs();
            if (timeoutMs <= 0) {
                String reason = "an earlier write of the key was pending until the timeout";
                write.callback().accept(new DataResult(DataResult.Status.UNAVAILABLE, ByteString.EMPTY, reason));
                continue;
            }
            queue.runningCount++;
            queue.runningSets = write.isSet();
            sender.execute(write.kind(), key, write.value(), timeoutMs, write.isCancelled(), result -> {
                queue.runningCount--;
                write.callback().accept(result);
                startWrites(key, queue);
            });
        }
        if (queue.runningCount == 0) {
            queues.remove(key);
        }
    }
}
