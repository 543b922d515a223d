package io.shardfence.api.data;

import io.shardfence.client.DataResult.Status;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Hands requests from any thread to the event loop, bounds them, and completes those that the loop never will. */
final class RequestTracker {
    /** The loop enforces the real limits. This one only bounds its task queue when callers outrun it. */
    private static final long MAX_QUEUED_BYTES = 128 << 20;

    private static final int REQUEST_OVERHEAD_BYTES = 512;

    private final Set<Request<?>> requests = ConcurrentHashMap.newKeySet();
    private final AtomicLong queuedBytes = new AtomicLong();
    private volatile @Nullable Failure refusal;

    /** Why a request got no result from the cluster. {@code UNKNOWN} means that it may have been sent. */
    record Failure(Status status, String reason) {}

    private final class Request<T> implements Consumer<T> {
        final CompletableFuture<T> future = new CompletableFuture<>();
        final Function<Failure, T> failureMapper;

        Request(Function<Failure, T> failureMapper) {
            this.failureMapper = failureMapper;
        }

        @Override
        public void accept(T result) {
            requests.remove(this);
            future.complete(result);
        }

        void failRequest(Status status, String reason) {
            accept(failureMapper.apply(new Failure(status, reason)));
        }
    }

    /** Runs {@code starter} on {@code eventLoop}, with the callback that completes the returned future. */
    <T> CompletableFuture<T> submitRequest(
            Executor eventLoop, int byteCount, Function<Failure, T> failureMapper, Consumer<Consumer<T>> starter) {
        Request<T> request = new Request<>(failureMapper);
        // Registered before refusal is read, so that either this thread or failRequests completes it.
        requests.add(request);
        Failure failure = refusal;
        long chargedBytes = (long) byteCount + REQUEST_OVERHEAD_BYTES;
        if (failure != null) {
            request.failRequest(failure.status(), failure.reason());
        } else if (queuedBytes.get() > MAX_QUEUED_BYTES) {
            request.failRequest(Status.OVERLOADED, "over " + MAX_QUEUED_BYTES + " bytes of requests wait to be sent");
        } else {
            queuedBytes.addAndGet(chargedBytes);
            try {
                eventLoop.execute(() -> {
                    queuedBytes.addAndGet(-chargedBytes);
                    starter.accept(request);
                });
            } catch (RejectedExecutionException e) {
                request.failRequest(Status.UNAVAILABLE, "the client is closed");
            }
        }
        return request.future;
    }

    /** Fails every pending request as {@code UNKNOWN}, and every later one with {@code status}. */
    void failRequests(Status status, String reason) {
        refusal = new Failure(status, reason);
        requests.forEach(request -> request.failRequest(Status.UNKNOWN, reason));
    }

    /** Returns the status of a read that failed with {@code status}. Unlike a write, it has no effect that could be unknown. */
    Status getReadStatus(Status status) {
        Failure failure = refusal;
        return failure != null && failure.status() == Status.HISTORY_CHANGED ? Status.HISTORY_CHANGED : status;
    }
}
