package io.shardfence.shard;

import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.CopyCursor;
import io.shardfence.protocol.wire.CopyDirective;
import io.shardfence.protocol.wire.CopyReply;
import io.shardfence.protocol.wire.CopyRequest;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.shard.state.Copy;
import io.shardfence.shard.state.CopySource;
import io.shardfence.shard.state.ShardProbe;
import io.shardfence.shard.state.ShardState;
import java.util.ArrayDeque;

/** Streams one copy from the donor's leader. It remembers nothing that the recipient's cursor cannot restore. */
final class CopySender {
    private static final int MAX_IN_FLIGHT_COUNT = 16;
    private static final long MIN_TIMEOUT_MS = 500;
    private static final long MAX_TIMEOUT_MS = 4_000;
    private static final long REFUSAL_BACKOFF_MS = 10;
    /** A copy that has caught up collects changes for this long, instead of doubling the entries of every write. */
    private static final long TAIL_INTERVAL_MS = 50;

    private final ServerContext server;
    private final Copy copy;
    private final CopySource source;
    private final Runnable onCaughtUp;
    private final Throttle throttle = new Throttle();
    private final ArrayDeque<SentRequest> inFlight = new ArrayDeque<>();
    /** Where the recipient will be after the requests in flight. The first guess is the beginning. */
    private CopyCursor cursor = CopyCursor.getDefaultInstance();

    private boolean admitted;
    private boolean probeNeeded;
    private long sentByteCount;
    private long caughtUpMoveId;
    private long prepareSentMoveId;
    private long timeoutMs = 2 * MIN_TIMEOUT_MS;
    private long retryTimeMs = Long.MIN_VALUE;
    private long tailTimeMs = Long.MIN_VALUE;

    CopySender(ServerContext server, ShardState state, Copy copy, Runnable onCaughtUp) {
        this.server = server;
        this.copy = copy;
        this.source = new CopySource(state, copy);
        this.onCaughtUp = onCaughtUp;
    }

    boolean isActive() {
        return copy.getMoveId() != 0 && copy.getState() != CopyState.COPY_STATE_APPLIED;
    }

    boolean isAdmitted() {
        return admitted;
    }

    void markAdmitted() {
        admitted = true;
    }

    long getSentByteCount() {
        return sentByteCount;
    }

    boolean isCaughtUp() {
        return isActive() && caughtUpMoveId == copy.getMoveId();
    }

    boolean isAwaitingCredit() {
        return inFlight.isEmpty() && !probeNeeded && server.getNowMs() >= retryTimeMs && !source.isComplete(cursor);
    }

    /** Does whatever is due. It is called after every event that concerns the copy, and on every tick. */
    void advanceCopy() {
        long nowMs = server.getNowMs();
        SentRequest oldest = inFlight.peek();
        if (oldest != null && nowMs - oldest.transfer().sendTimeMs() >= timeoutMs) {
            timeoutMs = Math.min(MAX_TIMEOUT_MS, 2 * timeoutMs);
            abandonLeader(oldest.transfer().node(), 0);
        }
        if (!canSend(nowMs)) {
            return;
        }
        if (probeNeeded || (!copy.isFrozen() && !isCaughtUp() && source.isComplete(cursor))) {
            if (inFlight.isEmpty()) {
                sendRequest(CopyRequest.newBuilder());
            }
        } else if (copy.isFrozen()) {
            // Users wait on a frozen chunk, so its last batches bypass the window and the throttles.
            while (prepareSentMoveId != copy.getMoveId() && inFlight.size() < MAX_IN_FLIGHT_COUNT) {
                sendNext(server.copyScheduler().getMaxBatchBytes());
            }
        } else if (hasBatchDue(nowMs)) {
            server.copyScheduler().enqueue(this);
        }
    }

    /** Takes the turn that {@link CopyScheduler} grants. */
    void sendBatch(int maxBytes) {
        long nowMs = server.getNowMs();
        if (canSend(nowMs) && !probeNeeded && hasBatchDue(nowMs)) {
            sendNext(maxBytes);
            advanceCopy();
        }
    }

    void onReply(CopyReply reply) {
        if (inFlight.stream().noneMatch(sent -> sent.requestId() == reply.getRequestId())) {
            return;
        }
        // An accepted batch implies all earlier ones, whose replies may have been lost.
        SentRequest sent = takeOldest();
        while (sent.requestId() != reply.getRequestId()) {
            sent = takeOldest();
        }
        if (!reply.hasCursor()) {
            abandonLeader(sent.transfer().node(), reply.getLeaderNode());
        } else if (reply.getAccepted() && !sent.probe()) {
            onAcceptance(sent);
        } else {
            resumeAt(reply.getCursor(), sent.probe());
        }
        advanceCopy();
    }

    void onDisconnect(int node) {
        if (inFlight.stream().anyMatch(sent -> sent.transfer().node() == node)) {
            abandonLeader(node, 0);
        }
    }

    void close() {
        discardInFlight();
        server.copyScheduler().dequeue(this);
    }

    private boolean canSend(long nowMs) {
        return isActive() && nowMs >= retryTimeMs && inFlight.size() < MAX_IN_FLIGHT_COUNT;
    }

    private boolean hasBatchDue(long nowMs) {
        return !source.isComplete(cursor)
                && nowMs >= tailTimeMs
                && throttle.isOpen(copy.getDirective().getBytesPerSecond(), nowMs);
    }

    private void sendNext(int maxBytes) {
        CopyRequest.Builder request = CopyRequest.newBuilder();
        if (!source.isComplete(cursor)) {
            request.setBatch(source.buildBatch(cursor, maxBytes));
            cursor = request.getBatch().getTo();
        }
        if (source.isComplete(cursor)) {
            tailTimeMs = server.getNowMs() + TAIL_INTERVAL_MS;
            if (copy.isFrozen()) {
                request.setPrepare(source.buildPrepare());
                prepareSentMoveId = copy.getMoveId();
            }
        }
        sendRequest(request);
    }

    private void sendRequest(CopyRequest.Builder builder) {
        CopyDirective directive = copy.getDirective();
        CopyRequest request = builder.setDonor(directive.getDonor())
                .setRecipient(directive.getRecipient())
                .setCopyId(copy.getId())
                .setRequestId(server.env().random().nextLong())
                .build();
        int node = server.directory().guessLeader(directive.getRecipient());
        // A lone final request has nothing to overtake, so it need not queue behind other copies.
        Lane lane = request.hasPrepare() && inFlight.isEmpty() ? Lane.DATA : Lane.BULK;
        int byteCount = request.getSerializedSize();
        boolean probe = !request.hasBatch() && !request.hasPrepare();
        CopyWindow.Transfer transfer = server.copyScheduler().acquireCredit(node, byteCount);
        inFlight.add(new SentRequest(request.getRequestId(), transfer, probe, source.isComplete(cursor)));
        sentByteCount += byteCount;
        throttle.consumeBytes(byteCount);
        if (node != 0) {
            server.send(node, lane, Envelope.newBuilder().setCopyRequest(request));
        }
    }

    private void onAcceptance(SentRequest sent) {
        long nowMs = server.getNowMs();
        timeoutMs = Math.min(
                MAX_TIMEOUT_MS, MIN_TIMEOUT_MS + 4 * (nowMs - sent.transfer().sendTimeMs()));
        server.copyScheduler().getWindow().onAcknowledgement(sent.transfer(), nowMs);
        if (sent.complete()) {
            markCaughtUp();
        }
    }

    private void resumeAt(CopyCursor recipientCursor, boolean probe) {
        discardInFlight();
        probeNeeded = source.isBehind(recipientCursor);
        if (probeNeeded || !probe) {
            retryTimeMs = server.getNowMs() + REFUSAL_BACKOFF_MS;
        }
        if (!probeNeeded) {
            if (recipientCursor.hasScanCursor()) {
                server.env().tracer().hitProbe(ShardProbe.COPY_RESUMED);
            }
            cursor = recipientCursor;
            if (source.isComplete(cursor)) {
                markCaughtUp();
            }
        }
    }

    private void markCaughtUp() {
        if (isActive() && !isCaughtUp()) {
            caughtUpMoveId = copy.getMoveId();
            onCaughtUp.run();
        }
    }

    private void abandonLeader(int node, int hintedLeader) {
        discardInFlight();
        server.directory().correctLeader(copy.getDirective().getRecipient(), node, hintedLeader);
        probeNeeded = true;
        if (hintedLeader == 0 || hintedLeader == node || server.getNowMs() - REFUSAL_BACKOFF_MS < retryTimeMs) {
            retryTimeMs = server.getNowMs() + REFUSAL_BACKOFF_MS;
        } else {
            retryTimeMs = server.getNowMs();
        }
    }

    private void discardInFlight() {
        while (!inFlight.isEmpty()) {
            takeOldest();
        }
        prepareSentMoveId = 0;
        tailTimeMs = Long.MIN_VALUE;
    }

    private SentRequest takeOldest() {
        SentRequest sent = inFlight.remove();
        server.copyScheduler().releaseCredit(sent.transfer().byteCount());
        return sent;
    }

    /** {@code complete} means that the request carried everything that the donor had applied when it was built. */
    private record SentRequest(long requestId, CopyWindow.Transfer transfer, boolean probe, boolean complete) {}
}
