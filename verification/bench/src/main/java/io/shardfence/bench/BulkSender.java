package io.shardfence.bench;

import io.shardfence.checker.OperationType;
import io.shardfence.client.DataResult;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Sends one operation to each of many keys as fast as the cluster takes them: the preload and the final reads. */
record BulkSender(OperationRecorder recorder, KeySpace keys, List<? extends DataConnection> connections) {
    private static final int MAX_PENDING_PERMITS = 4_096;
    private static final int LARGE_ROW_PERMITS = 16;
    private static final int MAX_PASS_COUNT = 5;
    /** A pass ends after this many failures, so that an unavailable cluster does not cost a timeout for every key. */
    private static final int MAX_FAILURES_PER_PASS = MAX_PENDING_PERMITS;

    /** Sends the operation of one key. */
    interface OperationSender {
        void sendOperation(DataConnection connection, int key, Consumer<DataResult> callback);
    }

    /** Sends operations that are recorded in the history. */
    void sendToKeys(OperationType type, IntStream keyStream) {
        sendToKeys(
                type.name(),
                keyStream,
                (connection, key, callback) -> recorder.sendOperation(connection, type, key, callback));
    }

    /** Sends each operation again after a failure, and throws if some never succeed. */
    void sendToKeys(String description, IntStream keyStream, OperationSender sender) {
        int[] remainingKeys = keyStream.toArray();
        AtomicReference<String> lastReason = new AtomicReference<>("");
        for (int pass = 0; pass < MAX_PASS_COUNT && remainingKeys.length > 0; pass++) {
            remainingKeys = runPass(sender, remainingKeys, lastReason);
        }
        if (remainingKeys.length > 0) {
            throw new BenchException(description + " of " + remainingKeys.length + " keys had not succeeded after "
                    + MAX_PASS_COUNT + " passes: " + lastReason.get());
        }
    }

    private int[] runPass(OperationSender sender, int[] passKeys, AtomicReference<String> lastReason) {
        Semaphore permits = new Semaphore(MAX_PENDING_PERMITS);
        Queue<Integer> failedKeys = new ConcurrentLinkedQueue<>();
        AtomicInteger failureCount = new AtomicInteger();
        int sentCount = 0;
        for (; sentCount < passKeys.length && failureCount.get() < MAX_FAILURES_PER_PASS; sentCount++) {
            int key = passKeys[sentCount];
            int permitCount = keys.isLargeRow(key) ? LARGE_ROW_PERMITS : 1;
            permits.acquireUninterruptibly(permitCount);
            sender.sendOperation(connections.get(sentCount % connections.size()), key, result -> {
                if (result.isFailure()) {
                    failedKeys.add(key);
                    failureCount.incrementAndGet();
                    lastReason.set(result.reason());
                }
                permits.release(permitCount);
            });
        }
        permits.acquireUninterruptibly(MAX_PENDING_PERMITS);
        return IntStream.concat(
                        failedKeys.stream().mapToInt(key -> key), Arrays.stream(passKeys, sentCount, passKeys.length))
                .toArray();
    }
}
