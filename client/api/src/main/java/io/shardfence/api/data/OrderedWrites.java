package io.shardfence.api.data;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.Transactions;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.routing.KeyQueues;
import io.shardfence.routing.KeyQueues.Sharing;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Makes the writes of one key take effect in the order of the calls. It is confined to the event loop. */
final class OrderedWrites {
    private static final long MAX_WAITING_BYTES = 64 << 20;
    private static final int WRITE_OVERHEAD_BYTES = 1 << 10;
    /**
     * A server reserves the largest possible reply of each write that returns a value, which without a limit allows 31 at a time. So
     * such writes are sent with a limit of at least this, and one that exceeds its limit, and so has no effect, is sent again.
     */
    private static final int SMALL_RESULT_BYTES = 16 << 10;
    /** For the sum of the larger limits of first attempts. One large result must not slow a burst of small ones. */
    private static final long MAX_PREDICTED_BYTES = 32 << 20;

    private final Scheduler scheduler;
    private final Sender sender;
    private final ArrayDeque<Write> released = new ArrayDeque<>();
    private final KeyQueues<Write> queues = new KeyQueues<>(released::add);
    private long waitingBytes;
    /** Twice the size of the last result if that was large, and else SMALL_RESULT_BYTES. */
    private int expectedResultBytes = SMALL_RESULT_BYTES;

    private long predictedBytes;

    /** Keeps unconditional SETs in order by itself, and never calls back within the call. */
    interface Sender {
        void execute(
                OperationKind kind,
                ByteString key,
                ByteString value,
                int maxValueBytes,
                long timeoutMs,
                BooleanSupplier isCancelled,
                Consumer<DataResult> callback);
    }

    private record Request(
            OperationKind kind,
            ByteString key,
            ByteString value,
            boolean returnsValue,
            long deadlineMs,
            BooleanSupplier isCancelled,
            Consumer<DataResult> callback) {
        int getByteCount() {
            return WRITE_OVERHEAD_BYTES + value.size();
        }
    }

    private static final class Write extends KeyQueues.Member {
        final Request request;

        Write(Sharing sharing, List<ByteString> keys, Request request) {
            super(sharing, keys);
            this.request = request;
        }
    }

    OrderedWrites(Scheduler scheduler, Sender sender) {
        this.scheduler = scheduler;
        this.sender = sender;
    }

    /** The first of {@code keys} is that of the operation. {@code timeoutMs} includes the wait for earlier writes, whose deadlines must not be later. */
    void addWrite(
            OperationKind kind,
            Sharing sharing,
            List<ByteString> keys,
            ByteString value,
            boolean returnsValue,
            long timeoutMs,
            BooleanSupplier isCancelled,
            Consumer<DataResult> callback) {
        if (waitingBytes > MAX_WAITING_BYTES && keys.stream().anyMatch(queues::hasKey)) {
            String reason = "over " + MAX_WAITING_BYTES + " bytes of writes wait for earlier writes of their keys";
            callback.accept(new DataResult(DataResult.Status.OVERLOADED, ByteString.EMPTY, reason));
            return;
        }
        Request request = new Request(
                kind, keys.get(0), value, returnsValue, scheduler.getNowMs() + timeoutMs, isCancelled, callback);
        waitingBytes += request.getByteCount();
        queues.addOperation(new Write(sharing, keys, request));
        startReleasedWrites();
    }

    private void startReleasedWrites() {
        while (!released.isEmpty()) {
            Write write = released.remove();
            Request request = write.request;
            waitingBytes -= request.getByteCount();
            long timeoutMs = request.deadlineMs() - scheduler.getNowMs();
            if (timeoutMs <= 0) {
                String reason = "an earlier write of the key was pending until the timeout";
                finishWrite(write, new DataResult(DataResult.Status.UNAVAILABLE, ByteString.EMPTY, reason));
            } else if (!request.returnsValue()) {
                sendWrite(write, 0, 0, timeoutMs);
            } else if (expectedResultBytes > SMALL_RESULT_BYTES
                    && predictedBytes + expectedResultBytes <= MAX_PREDICTED_BYTES) {
                sendWrite(write, expectedResultBytes, expectedResultBytes, timeoutMs);
            } else {
                sendWrite(write, SMALL_RESULT_BYTES, 0, timeoutMs);
            }
        }
    }

    /** A {@code maxValueBytes} of 0 is no limit. {@code countedBytes} are part of {@link #predictedBytes} until the reply. */
    private void sendWrite(Write write, int maxValueBytes, int countedBytes, long timeoutMs) {
        Request request = write.request;
        predictedBytes += countedBytes;
        sender.execute(
                request.kind(),
                request.key(),
                request.value(),
                maxValueBytes,
                timeoutMs,
                request.isCancelled(),
                result -> {
                    predictedBytes -= countedBytes;
                    if (result.equals(DataResult.NO_REPLY_SPACE)) {
                        boolean hasLargerLimit =
                                maxValueBytes == SMALL_RESULT_BYTES && expectedResultBytes > maxValueBytes;
                        sendWrite(
                                write,
                                hasLargerLimit ? expectedResultBytes : 0,
                                0,
                                Math.max(0, request.deadlineMs() - scheduler.getNowMs()));
                        return;
                    }
                    if (request.returnsValue() && !result.isFailure()) {
                        recordResultSize(result.value().size());
                    }
                    finishWrite(write, result);
                    startReleasedWrites();
                });
    }

    private void recordResultSize(int resultBytes) {
        int maxResultBytes = Transactions.getMaxResultBytes(OperationKind.OPERATION_KIND_TRANSACTION);
        expectedResultBytes =
                resultBytes > SMALL_RESULT_BYTES ? Math.min(2 * resultBytes, maxResultBytes) : SMALL_RESULT_BYTES;
    }

    private void finishWrite(Write write, DataResult result) {
        queues.finishOperation(write);
        write.request.callback().accept(result);
    }
}
