package io.shardfence.shard.copy;

import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.CopyReply;
import io.shardfence.protocol.wire.CopyRequest;
import io.shardfence.protocol.wire.Envelope;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The unanswered requests of one copy, oldest first, with their reservations and temporary files. */
final class CopyRequests {
    private static final int MAX_COUNT = 16;
    private static final long MIN_TIMEOUT_MS = 500;
    private static final long MAX_TIMEOUT_MS = 4_000;

    private final CopyContext server;
    private final ArrayDeque<Sent> inFlight = new ArrayDeque<>();
    private long timeoutMs = 2 * MIN_TIMEOUT_MS;
    private long lastPendingReplyMs = Long.MIN_VALUE;

    /** {@code complete} means that the request carries everything that the donor had applied when its batch began. */
    record Sent(CopyRequest request, int node, long sendTimeMs, boolean complete, Runnable release) {
        boolean isProbe() {
            return CopyRequests.isProbe(request);
        }

        long getRowByteCount() {
            return request.getBatch().hasTable()
                    ? request.getBatch().getTableRowByteCount()
                    : request.getSerializedSize();
        }
    }

    CopyRequests(CopyContext server) {
        this.server = server;
    }

    static boolean isProbe(CopyRequest request) {
        return !request.hasBatch() && !request.hasPrepare();
    }

    /** Returns whether the request is part of a scan by table files, even if its own range had no rows. */
    static boolean isTableScan(CopyRequest request) {
        return request.getBatch().getTo().getUsesTables()
                && !request.getBatch().getFrom().getScanComplete();
    }

    boolean isEmpty() {
        return inFlight.isEmpty();
    }

    boolean isFull() {
        return inFlight.size() >= MAX_COUNT;
    }

    boolean anyMatch(Predicate<Sent> filter) {
        return !inFlight.isEmpty() && inFlight.stream().anyMatch(filter);
    }

    /** Runs {@code release} when the request is answered or discarded. */
    Sent sendRequest(int node, CopyRequest request, boolean complete, Runnable release) {
        // A lone final request has nothing to overtake, so it need not queue behind other copies.
        boolean isUrgent = isTableScan(request) || (request.hasPrepare() && inFlight.isEmpty());
        Sent sent = new Sent(request, node, server.getNowMs(), complete, release);
        inFlight.add(sent);
        server.copyScheduler().onRequestSent(request.getSerializedSize(), sent.getRowByteCount());
        if (isProbe(request) && server.transfers().getDetours().hasDetour(node)) {
            // The recipient may only have been down. A reply on the direct link ends the detour.
            server.send(node, Lane.DATA, Envelope.newBuilder().setCopyRequest(request));
        }
        if (node != 0) {
            server.sendCopyMessage(
                    node,
                    isUrgent ? Lane.DATA : Lane.BULK,
                    Envelope.newBuilder().setCopyRequest(request));
        }
        return sent;
    }

    void onPendingReply() {
        lastPendingReplyMs = server.getNowMs();
    }

    /** Returns the oldest request if it has timed out. */
    @Nullable
    Sent findExpired() {
        Sent oldest = inFlight.peek();
        if (oldest == null
                || server.getNowMs() - Math.max(oldest.sendTimeMs(), lastPendingReplyMs) < timeoutMs
                || isQueued(oldest)) {
            return null;
        }
        recordDuration(oldest);
        timeoutMs = Math.min(MAX_TIMEOUT_MS, 2 * timeoutMs);
        return oldest;
    }

    /** Removes and returns the request that {@code reply} answers, and the earlier ones, whose replies may be lost. */
    List<Sent> takeThrough(CopyReply reply) {
        List<Sent> answered = new ArrayList<>();
        Sent sent;
        do {
            sent = takeOldest();
            answered.add(sent);
        } while (sent.request().getRequestId() != reply.getRequestId());
        if (reply.getAccepted() && !isTableScan(sent.request())) {
            recordDuration(sent);
            timeoutMs = computeTimeoutMs(server.getNowMs() - sent.sendTimeMs());
            if (sent.request().getUrgent()) {
                server.copyScheduler()
                        .getUrgentReplies()
                        .recordReply(sent.node(), sent.sendTimeMs(), server.getNowMs());
            }
        }
        return answered;
    }

    void discardAll() {
        while (!inFlight.isEmpty()) {
            takeOldest();
        }
    }

    /** Returns whether the node still accepts the urgent requests of other copies, and those take about as long as {@code sent} has. */
    private boolean isQueued(Sent sent) {
        long nowMs = server.getNowMs();
        long latencyMs = server.copyScheduler().getUrgentReplies().getLatencyMs(sent.node(), nowMs - timeoutMs);
        return sent.request().getUrgent() && nowMs - sent.sendTimeMs() < computeTimeoutMs(latencyMs);
    }

    private static long computeTimeoutMs(long latencyMs) {
        return Math.min(MAX_TIMEOUT_MS, MIN_TIMEOUT_MS + 4 * latencyMs);
    }

    private void recordDuration(Sent sent) {
        if (!isTableScan(sent.request())) {
            server.copyScheduler()
                    .onBatchEnded(
                            sent.request().getSerializedSize(),
                            server.getNowMs() - sent.sendTimeMs(),
                            sent.request().getBatch().getFrom().getScanComplete()
                                    && !sent.request().getUrgent());
        }
    }

    private Sent takeOldest() {
        Sent sent = inFlight.remove();
        sent.release().run();
        if (sent.request().getBatch().hasTable()) {
            server.tableFiles()
                    .deleteExport(sent.request().getBatch().getTable().getId());
        }
        return sent;
    }
}
