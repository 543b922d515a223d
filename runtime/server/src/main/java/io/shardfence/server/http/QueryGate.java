package io.shardfence.server.http;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import io.shardfence.protocol.wire.OutcomeStatus;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Lets a few queries run at once, from their request to their encoded response. The others wait in order. */
final class QueryGate {
    /** A closed connection's query stays until its timeout, so the connection limit does not bound this. */
    private static final int MAX_WAITING_COUNT = 2_048;

    private static final long ROOM_POLL_INTERVAL_MS = 50;

    private final EventExecutor eventLoop;
    private final Executor encoder;
    private final int maxRunningCount;
    private final BooleanSupplier hasRoom;
    private final Set<Waiter> waiters = new LinkedHashSet<>();
    private int runningCount;
    private boolean isPolling;

    /** Starts on the event loop, and does on {@code encoder} whatever grows with the reply. */
    interface Query {
        CompletableFuture<Response> start(int timeoutMs, Executor encoder);
    }

    private record Waiter(Query query, long deadlineNs, CompletableFuture<Response> response) {}

    QueryGate(EventExecutor eventLoop, Executor encoder, int maxRunningCount, BooleanSupplier hasRoom) {
        this.eventLoop = eventLoop;
        this.encoder = encoder;
        this.maxRunningCount = maxRunningCount;
        this.hasRoom = hasRoom;
    }

    /** A query waits for at most half of {@code timeoutMs}, so that one that starts has time to finish. */
    @SuppressWarnings("FutureReturnValueIgnored") // The listener only cancels a timer.
    CompletableFuture<Response> submitQuery(int timeoutMs, Query query) {
        Waiter waiter = new Waiter(
                query, System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMs), new CompletableFuture<>());
        waiters.add(waiter);
        startQueries();
        if (waiters.size() > MAX_WAITING_COUNT) {
            refuseQuery(waiter);
        } else if (waiters.contains(waiter)) {
            Future<?> timer = eventLoop.schedule(() -> refuseQuery(waiter), timeoutMs / 2, TimeUnit.MILLISECONDS);
            waiter.response().thenRun(() -> timer.cancel(false));
        }
        return waiter.response();
    }

    private void refuseQuery(Waiter waiter) {
        if (waiters.remove(waiter)) {
            waiter.response()
                    .complete(Response.createError(
                            OutcomeStatus.OUTCOME_STATUS_RETRYABLE,
                            "this node is overloaded, with " + (runningCount + waiters.size()) + " queries pending"));
        }
    }

    private void startQueries() {
        while (!waiters.isEmpty() && runningCount < maxRunningCount) {
            if (!hasRoom.getAsBoolean()) {
                pollForRoom();
                return;
            }
            startQuery(waiters.iterator().next());
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The result and any failure go to the waiter.
    private void startQuery(Waiter waiter) {
        waiters.remove(waiter);
        runningCount++;
        int timeoutMs = (int) Math.max(1, TimeUnit.NANOSECONDS.toMillis(waiter.deadlineNs() - System.nanoTime()));
        CompletableFuture.completedFuture(waiter.query())
                .thenCompose(query -> query.start(timeoutMs, encoder))
                .whenCompleteAsync(
                        (response, failure) -> {
                            if (failure == null) {
                                waiter.response().complete(response);
                            } else {
                                waiter.response().completeExceptionally(failure);
                            }
                            // After the connection has accounted for the response.
                            eventLoop.execute(() -> {
                                runningCount--;
                                startQueries();
                            });
                        },
                        eventLoop);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The task cannot fail.
    private void pollForRoom() {
        if (!isPolling) {
            isPolling = true;
            eventLoop.schedule(
                    () -> {
                        isPolling = false;
                        startQueries();
                    },
                    ROOM_POLL_INTERVAL_MS,
                    TimeUnit.MILLISECONDS);
        }
    }
}
