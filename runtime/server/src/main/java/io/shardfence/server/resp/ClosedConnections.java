package io.shardfence.server.resp;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits the closed connections whose commands still run. No backpressure slows their clients, and no other limit counts
 * them. Past the limit the oldest is cancelled, which leaves the outcome of its writes as unknown as it was.
 */
final class ClosedConnections {
    /** The objects of a connection that its account does not count. */
    private static final long OVERHEAD_BYTES = 8 << 10;

    private static final int BUDGET_SHARE_DIVISOR = 16;

    private final long maxBytes;
    /** By the task that cancels each, in the order of their closes. */
    private final Map<Runnable, Long> heldBytes = new LinkedHashMap<>();

    /** Of all threads of the router. Each thread cancels only its own connections. */
    private final AtomicLong totalBytes;

    ClosedConnections(long budgetBytes, AtomicLong totalBytes) {
        this.totalBytes = totalBytes;
        maxBytes = budgetBytes / BUDGET_SHARE_DIVISOR;
    }

    /** It may run {@code cancellation}, but never that of the only connection. */
    void setHeldBytes(Runnable cancellation, long byteCount) {
        Long previousBytes = heldBytes.put(cancellation, OVERHEAD_BYTES + byteCount);
        totalBytes.addAndGet(OVERHEAD_BYTES + byteCount - (previousBytes == null ? 0 : previousBytes));
        while (totalBytes.get() > maxBytes && heldBytes.size() > 1) {
            Runnable oldest = heldBytes.keySet().iterator().next();
            removeConnection(oldest);
            oldest.run();
        }
    }

    void removeConnection(Runnable cancellation) {
        Long byteCount = heldBytes.remove(cancellation);
        totalBytes.addAndGet(byteCount == null ? 0 : -byteCount);
    }
}
