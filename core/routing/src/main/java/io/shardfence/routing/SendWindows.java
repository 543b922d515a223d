package io.shardfence.routing;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Limits the first attempts in flight to each server. Further operations wait here unsent, where they cost neither side
 * any work, so an overloaded server keeps its throughput. See journal/decisions/load-shedding.md.
 */
final class SendWindows {
    static final int WINDOW_SIZE = 2_048;
    /** A queue whose oldest operation has waited this long is not a burst, and accepts no more. */
    static final long MAX_QUEUE_DELAY_MS = 1_000;
    /** The limit until nothing has been shed for that long again. A longer standing queue only adds latency. */
    private static final int OVERLOADED_QUEUE_SIZE = WINDOW_SIZE;

    private final Int2ObjectLinkedOpenHashMap<Window> windows = new Int2ObjectLinkedOpenHashMap<>();
    private final Consumer<PendingOperation> starter;
    private final AdmissionLimit admissionLimit;
    private int queuedCount;
    private long overloadedUntilMs = Long.MIN_VALUE;

    /** The queue is in order of deadline. */
    static final class Window {
        private final ArrayDeque<PendingOperation> queue = new ArrayDeque<>();
        private int inFlightCount;
    }

    SendWindows(Consumer<PendingOperation> starter, AdmissionLimit admissionLimit) {
        this.starter = starter;
        this.admissionLimit = admissionLimit;
    }

    int getQueuedCount() {
        return queuedCount;
    }

    /** Starts or queues {@code operation}, never ahead of {@code predecessor}, or returns false if it must be shed. */
    boolean offerOperation(int node, PendingOperation operation, @Nullable PendingOperation predecessor) {
        Window requiredWindow = predecessor == null ? null : predecessor.queuedWindow;
        Window window =
                requiredWindow != null ? requiredWindow : windows.computeIfAbsent(node, ignored -> new Window());
        if (window.queue.isEmpty()
                ? window.inFlightCount < WINDOW_SIZE
                : operation.deadlineMs < window.queue.getLast().deadlineMs) {
            if (requiredWindow != null) {
                return false;
            }
            startOperation(window, operation);
        } else if (isQueueFull(window, operation.arrivalMs)) {
            recordOverload(operation.arrivalMs);
            return false;
        } else {
            window.queue.add(operation);
            operation.queuedWindow = window;
            queuedCount++;
        }
        admissionLimit.onFirstAttemptAccepted();
        return true;
    }

    void recordOverload(long nowMs) {
        overloadedUntilMs = nowMs + MAX_QUEUE_DELAY_MS;
    }

    /** Retries hold no slot, so a shard without a quorum cannot block the other shards of its servers. */
    void releaseSlot(PendingOperation operation) {
        if (operation.window != null) {
            operation.window.inFlightCount--;
            operation.window = null;
            admissionLimit.onFirstAttemptEnded();
        }
    }

    void fillWindow(int node, long nowMs) {
        Window window = windows.get(node);
        while (window != null
                && window.inFlightCount < WINDOW_SIZE
                && !window.queue.isEmpty()
                && nowMs < window.queue.getFirst().deadlineMs) {
            startOperation(window, removeOldest(window));
        }
    }

    void fillAllWindows(long nowMs) {
        if (queuedCount > 0) {
            windows.keySet().forEach((int node) -> fillWindow(node, nowMs));
        }
    }

    List<PendingOperation> removeExpired(long nowMs) {
        if (queuedCount == 0) {
            return List.of();
        }
        List<PendingOperation> expired = new ArrayList<>();
        for (Window window : windows.values()) {
            while (!window.queue.isEmpty() && nowMs >= window.queue.getFirst().deadlineMs) {
                expired.add(removeOldest(window));
                admissionLimit.onFirstAttemptEnded();
            }
        }
        return expired;
    }

    private boolean isQueueFull(Window window, long nowMs) {
        return (nowMs < overloadedUntilMs && window.queue.size() >= OVERLOADED_QUEUE_SIZE)
                || (!window.queue.isEmpty() && nowMs - window.queue.getFirst().arrivalMs >= MAX_QUEUE_DELAY_MS);
    }

    private PendingOperation removeOldest(Window window) {
        queuedCount--;
        PendingOperation operation = window.queue.remove();
        operation.queuedWindow = null;
        return operation;
    }

    private void startOperation(Window window, PendingOperation operation) {
        window.inFlightCount++;
        operation.window = window;
        starter.accept(operation);
    }
}
