package io.shardfence.server.http;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** The connections of one listener, and the memory that their unanswered input and unsent responses hold. */
final class HttpConnections {
    private static final int MAX_CONNECTION_COUNT = 1_024;

    /** Above this, large queries wait, and the connections that make no progress are closed to make room for them. */
    private static final long BACKPRESSURE_BYTES = 32 << 20;

    private static final long MAX_STALL_MS = 1_000;

    /** Above this, connections are closed without waiting. The largest response, a list of chunks, fits. */
    private static final long MAX_HELD_BYTES = 160 << 20;

    private final LongSupplier clockMs;

    /** In the order of their last progress. */
    private final Map<Connection, Usage> usages = new LinkedHashMap<>();

    private long heldBytes;

    /** What the limits need of a connection. */
    interface Connection {
        boolean isAnsweringCommand();

        void close();
    }

    private record Usage(long heldBytes, long progressMs) {}

    HttpConnections(LongSupplier clockMs) {
        this.clockMs = clockMs;
    }

    /** At the limit, the connection that has waited longest makes room, so that readers cannot lock out a stop. */
    boolean add(Connection connection) {
        closeOldestWhile(() -> usages.size() >= MAX_CONNECTION_COUNT, usage -> true);
        if (usages.size() >= MAX_CONNECTION_COUNT) {
            return false;
        }
        usages.put(connection, new Usage(0, clockMs.getAsLong()));
        return true;
    }

    void remove(Connection connection) {
        Usage usage = usages.remove(connection);
        heldBytes -= usage == null ? 0 : usage.heldBytes();
    }

    /** Records that {@code connection} has read or written something, and now holds {@code byteCount} more. */
    void recordProgress(Connection connection, long byteCount) {
        Usage usage = usages.remove(connection);
        if (usage != null) {
            usages.put(connection, new Usage(usage.heldBytes() + byteCount, clockMs.getAsLong()));
            heldBytes += byteCount;
            closeOldestWhile(() -> heldBytes > MAX_HELD_BYTES, other -> other.heldBytes() > 0);
        }
    }

    /** Returns whether a large query may begin, after closing stalled connections if that is needed. */
    boolean makeRoomForLargeQuery() {
        long nowMs = clockMs.getAsLong();
        closeOldestWhile(
                () -> heldBytes > BACKPRESSURE_BYTES,
                usage -> usage.heldBytes() > 0 && nowMs - usage.progressMs() >= MAX_STALL_MS);
        return heldBytes <= BACKPRESSURE_BYTES;
    }

    private void closeOldestWhile(BooleanSupplier isOverLimit, Predicate<Usage> isCandidate) {
        while (isOverLimit.getAsBoolean()) {
            Optional<Connection> oldest = usages.entrySet().stream()
                    .filter(entry -> isCandidate.test(entry.getValue())
                            && !entry.getKey().isAnsweringCommand())
                    .map(Map.Entry::getKey)
                    .findFirst();
            if (oldest.isEmpty()) {
                return;
            }
            remove(oldest.get());
            oldest.get().close();
        }
    }
}
