package io.shardfence.transport;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** What the other nodes' {@link ProcessArbiter arbiters} have said of this process. Any thread may use it. */
final class Admission {
    private final CompletableFuture<Boolean> acceptance = new CompletableFuture<>();
    private volatile boolean refused;

    /** While true, this process may be a copy, and serves no client. */
    private volatile boolean pending;

    boolean isPending() {
        return pending;
    }

    void setPending(boolean isPending) {
        pending = isPending;
    }

    void recordAcceptance() {
        acceptance.complete(true);
    }

    void recordRefusal() {
        refused = true;
    }

    /** Waits for an acceptance. {@code timeoutMs} applies only if no node has refused this process until then. */
    void awaitResult(long timeoutMs) {
        if (!acceptance
                        .copy()
                        .completeOnTimeout(false, timeoutMs, TimeUnit.MILLISECONDS)
                        .join()
                && refused) {
            acceptance.join();
        }
    }
}
