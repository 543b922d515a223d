package io.shardfence.api.backup;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.wire.OperationKind;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Repeats the operations of a bulk load, which must be idempotent, for as long as any of them makes progress. A waiting
 * operation keeps its share of the caller's window, so an overloaded cluster slows the load down.
 */
final class RetryingSender {
    /** A cluster that refuses everything for this long, such as one with a full disk, fails the load. */
    static final long STALL_TIMEOUT_NS = TimeUnit.MINUTES.toNanos(2);

    private static final long MIN_BACKOFF_MS = 20;
    private static final long MAX_BACKOFF_MS = 2_000;

    private final OperationSender sender;
    private final LongSupplier clockNs;
    private final boolean isOnlyWriter;
    private final AtomicLong successCount = new AtomicLong();
    private volatile long lastSuccessNs;

    interface OperationSender {
        CompletableFuture<DataResult> sendOperation(OperationKind kind, ByteString key, ByteString value);
    }

    /** For a load into a fenced cluster. */
    RetryingSender(OperationSender sender, LongSupplier clockNs) {
        this(sender, clockNs, true);
    }

    private RetryingSender(OperationSender sender, LongSupplier clockNs, boolean isOnlyWriter) {
        this.isOnlyWriter = isOnlyWriter;
        this.sender = sender;
        this.clockNs = clockNs;
        lastSuccessNs = clockNs.getAsLong();
    }

    /** Repeats no write that may have applied, because a second application would undo another client's write. */
    static RetryingSender createForLiveCluster(OperationSender sender, LongSupplier clockNs) {
        return new RetryingSender(sender, clockNs, false);
    }

    /** The result is a failure only if retrying is of no use. */
    CompletableFuture<DataResult> sendOperation(OperationKind kind, ByteString key, ByteString value) {
        return sendWithBackoff(kind, key, value, MIN_BACKOFF_MS);
    }

    private CompletableFuture<DataResult> sendWithBackoff(
            OperationKind kind, ByteString key, ByteString value, long backoffMs) {
        long initialSuccessCount = successCount.get();
        return sender.sendOperation(kind, key, value).thenCompose(result -> {
            if (!result.isFailure()) {
                successCount.incrementAndGet();
                lastSuccessNs = clockNs.getAsLong();
            } else if (isRetryable(result, successCount.get() > initialSuccessCount)) {
                long delayMs = ThreadLocalRandom.current().nextLong(backoffMs / 2, backoffMs);
                return CompletableFuture.completedFuture(result)
                        .thenComposeAsync(
                                unused -> sendWithBackoff(kind, key, value, Math.min(MAX_BACKOFF_MS, 2 * backoffMs)),
                                CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS, Runnable::run));
            }
            return CompletableFuture.completedFuture(result);
        });
    }

    private boolean isRetryable(DataResult failure, boolean othersSucceeded) {
        boolean isStalled = clockNs.getAsLong() - lastSuccessNs >= STALL_TIMEOUT_NS;
        return switch (failure.status()) {
            case OVERLOADED -> !isStalled;
            case UNKNOWN -> isOnlyWriter && !isStalled;
            // The client has already retried for its whole timeout, or the shard refuses it for good.
            case UNAVAILABLE -> othersSucceeded;
            default -> false;
        };
    }
}
