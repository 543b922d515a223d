package io.shardfence.server;

import io.shardfence.protocol.env.Scheduler;
import io.shardfence.server.node.Listener;
import io.shardfence.server.node.NodeContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Hands over the node's leaderships and lets its listeners answer the requests in flight. */
final class GracefulShutdown {
    private static final long TIMEOUT_MS = 8_000;

    /** A group without another live voter has no successor, for example when the whole cluster stops. */
    private static final long HANDOVER_TIMEOUT_MS = 1_000;

    private static final long POLL_INTERVAL_MS = 10;

    /** Lets successors collect this node's vote, and the last replies leave. */
    private static final long LINGER_MS = 100;

    private final NodeContext context;
    private final List<Listener> listeners;
    private final Scheduler scheduler;
    private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
    private int drainedCount;

    GracefulShutdown(NodeContext context, List<Listener> listeners) {
        this.context = context;
        this.listeners = listeners;
        this.scheduler = context.runtime().getEnvironment().scheduler();
    }

    /** Blocks, and returns false if a request or a leadership remained at its timeout. */
    boolean awaitCompletion() {
        context.runtime().execute(() -> {
            context.raftHost().handOverAll();
            listeners.forEach(listener -> listener.drain(() -> drainedCount++));
            pollProgress(scheduler.getNowMs() + HANDOVER_TIMEOUT_MS);
        });
        return completion
                .completeOnTimeout(false, TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .join();
    }

    /** A coordinator leaves no shutdown token, because only its own group could grant it. */
    private void finishShutdown(boolean handedOver) {
        if (context.serverNode() == null) {
            completion.complete(handedOver);
        } else {
            context.raftHost().sealReplicas(() -> completion.complete(handedOver));
        }
    }

    private void pollProgress(long handoverDeadlineMs) {
        boolean handedOver = context.raftHost().getLeaderCount() == 0;
        if (drainedCount >= listeners.size() && (handedOver || scheduler.getNowMs() >= handoverDeadlineMs)) {
            scheduler.schedule(LINGER_MS, () -> finishShutdown(handedOver));
        } else {
            scheduler.schedule(POLL_INTERVAL_MS, () -> pollProgress(handoverDeadlineMs));
        }
    }
}
