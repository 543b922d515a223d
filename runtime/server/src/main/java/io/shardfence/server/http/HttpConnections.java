package io.shardfence.server.http;

import io.shardfence.transport.MemoryBudget;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * The connections of one listener, and the memory that their unanswered input and unsent responses hold. That counts
 * toward the process's budget. The limits here are lower, so that operators' queries leave most of it to reads and writes.
 */
final class HttpConnections {
    private static final int MAX_CONNECTION_COUNT = 1_024;

    /** Above this, large queries wait, and the connections that make no progress are closed to make room for them. */
    private static final long BACKPRESSURE_BYTES = 32 << 20;

    private static final long MAX_STALL_MS = 1_000;

    /** Above this, or the budget's limit, connections are closed without waiting. The largest response, a list of chunks, fits. */
    private static final long MAX_HELD_BYTES = 160 << 20;

    private final MemoryBudget budget;
    private final LongSupplier clockMs;
    private final int maxConnectionCount;

    /** In the order of their last progress. */
    private final Map<Connection, Usage> usages = new LinkedHashMap<>();

    private long heldBytes;

    /** What the limits need of a connection. */
    interface Connection {
        boolean isAnsweringCommand();

        void close();
    }

    private record Usage(MemoryBudget.Account account, long heldBytes, long progressMs) {}

    HttpConnections(MemoryBudget budget, LongSupplier clockMs) {
        this(budget, clockMs, MAX_CONNECTION_COUNT);
    }

    HttpConnections(MemoryBudget budget, LongSupplier clockMs, int descriptorCount) {
        this.maxConnectionCount = Math.min(MAX_CONNECTION_COUNT, descriptorCount);
        this.budget = budget;
        this.clockMs = clockMs;
    }

    /** At the limit, the connection that has waited longest makes room, so that readers cannot lock out a stop. */
    boolean add(Connection connection) {
        closeOldestWhile(() -> usages.size() >= maxConnectionCount, usage -> true);
        if (usages.size() >= maxConnectionCount) {
            return false;
        }
        usages.put(
                connection,
                new Usage(budget.openAccount(() -> {}, () -> closeConnection(connection)), 0, clockMs.getAsLong()));
        return true;
    }

    void remove(Connection connection) {
        Usage usage = usages.remove(connection);
        if (usage != null) {
            heldBytes -= usage.heldBytes();
            usage.account().addBytes(-usage.heldBytes());
            usage.account().close();
        }
    }

    /** Records that {@code connection} has read or written something, and now holds {@code byteCount} more. */
    void recordProgress(Connection connection, long byteCount) {
        Usage usage = usages.remove(connection);
        if (usage != null) {
            usages.put(connection, new Usage(usage.account(), usage.heldBytes(), clockMs.getAsLong()));
            usage.account()
                    .setClientWait(
                            connection.isAnsweringCommand()
                                    ? MemoryBudget.ClientWait.NONE
                                    : MemoryBudget.ClientWait.OUTPUT);
            usage.account().recordProgress(MemoryBudget.ClientWait.OUTPUT);
            addHeldBytes(connection, byteCount);
        }
    }

    /** Records that {@code connection} holds {@code byteCount} more, without having made progress. */
    void addHeldBytes(Connection connection, long byteCount) {
        Usage usage = usages.get(connection);
        if (usage != null) {
            usages.put(connection, new Usage(usage.account(), usage.heldBytes() + byteCount, usage.progressMs()));
            heldBytes += byteCount;
            usage.account().addBytes(byteCount);
            closeOldestWhile(
                    () -> heldBytes > Math.min(MAX_HELD_BYTES, budget.getLimitBytes()), other -> other.heldBytes() > 0);
        }
    }

    /** Returns whether a large query may begin, after closing stalled connections if that is needed. */
    boolean makeRoomForLargeQuery() {
        long nowMs = clockMs.getAsLong();
        closeOldestWhile(
                () -> heldBytes > BACKPRESSURE_BYTES,
                usage -> usage.heldBytes() > 0 && nowMs - usage.progressMs() >= MAX_STALL_MS);
        return heldBytes <= BACKPRESSURE_BYTES && budget.getUsedBytes() < budget.getLimitBytes();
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
            closeConnection(oldest.get());
        }
    }

    private void closeConnection(Connection connection) {
        remove(connection);
        connection.close();
    }
}
