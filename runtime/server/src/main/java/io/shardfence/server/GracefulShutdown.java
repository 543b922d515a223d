package io.shardfence.server;

import io.shardfence.coordinator.CoordinatorNode;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.server.node.Listener;
import io.shardfence.server.node.NodeContext;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Hands over the node's leaderships and lets its listeners answer the requests in flight. */
final class GracefulShutdown {
    /** Ends a shutdown whose disk or event loop hangs, so that the process exits within 8 s. */
    private static final long TIMEOUT_MS = 7_500;

    /** Lets the responses to timed-out requests leave. A client that does not read must not prevent the shutdown token. */
    private static final long DRAIN_TIMEOUT_MS = Listener.DRAIN_REQUEST_TIMEOUT_MS + 500;

    /** A group without another live voter has no successor, for example when the whole cluster stops. */
    private static final long HANDOVER_TIMEOUT_MS = 1_000;

    private static final long POLL_INTERVAL_MS = 10;

    /** Lets successors collect this node's vote, and the last replies leave. */
    private static final long LINGER_MS = 100;

    private final NodeContext context;
    private final List<Listener> listeners;
    private final Scheduler scheduler;
    private final CompletableFuture<Result> completion = new CompletableFuture<>();
    private int drainedCount;

    GracefulShutdown(NodeContext context, List<Listener> listeners) {
        this.context = context;
        this.listeners = listeners;
        this.scheduler = context.runtime().getEnvironment().scheduler();
    }

    enum Result {
        COMPLETE,
        /** A request or a leadership remained at its timeout. The node has still saved its shutdown token. */
        UNFINISHED_WORK,
        TIMED_OUT
    }

    Result awaitCompletion() {
        context.runtime().execute(() -> {
            context.raftHost().handOverAll();
            listeners.forEach(listener -> listener.drain(() -> drainedCount++));
            pollProgress(scheduler.getNowMs());
        });
        return completion
                .completeOnTimeout(Result.TIMED_OUT, TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .join();
    }

    private void finishShutdown(Result result) {
        CoordinatorNode coordinator = context.coordinatorNode();
        if (coordinator != null) {
            coordinator.sealReplica(() -> completion.complete(result));
        } else {
            Objects.requireNonNull(context.serverNode()).sealReplicas(() -> completion.complete(result));
        }
    }

    private void pollProgress(long startTimeMs) {
        long elapsedMs = scheduler.getNowMs() - startTimeMs;
        boolean handedOver = context.raftHost().getLeaderCount() == 0;
        boolean drained = drainedCount >= listeners.size();
        if ((drained || elapsedMs >= DRAIN_TIMEOUT_MS) && (handedOver || elapsedMs >= HANDOVER_TIMEOUT_MS)) {
            Result result = drained && handedOver ? Result.COMPLETE : Result.UNFINISHED_WORK;
            scheduler.schedule(LINGER_MS, () -> finishShutdown(result));
        } else {
            scheduler.schedule(POLL_INTERVAL_MS, () -> pollProgress(startTimeMs));
        }
    }
}
