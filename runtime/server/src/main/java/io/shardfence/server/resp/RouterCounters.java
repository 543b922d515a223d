package io.shardfence.server.resp;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** The totals of all of a router's threads. */
final class RouterCounters {
    final LongAdder commandCount = new LongAdder();
    final AtomicLong acceptedCount = new AtomicLong();
    final AtomicInteger connectedCount = new AtomicInteger();

    /** What {@link ClosedConnections} limits. */
    final AtomicLong closedConnectionBytes = new AtomicLong();

    /** Counts a new connection, unless {@code maxCount} are open. */
    boolean tryAddConnection(long maxCount) {
        return connectedCount.getAndUpdate(count -> count < maxCount ? count + 1 : count) < maxCount;
    }
}
