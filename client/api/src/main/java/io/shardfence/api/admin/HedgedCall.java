package io.shardfence.api.admin;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.shardfence.config.NodeEntry;
import io.shardfence.httpapi.HttpApi;
import io.shardfence.httpapi.HttpCall;
import io.shardfence.httpapi.InvalidInputException;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One call with all of its attempts, at most one in flight to each node. The next node is tried at once after a
 * failure, and after {@link #HEDGE_DELAY_NS} of silence. The first definite reply wins.
 *
 * <p>A node that refuses the token speaks only for itself, because nodes learn a new token one by one. That refusal is
 * the result only if no attempt at another node can take effect.
 */
final class HedgedCall<T> {
    private static final long HEDGE_DELAY_NS = MILLISECONDS.toNanos(40);
    /** Multiplied by the number of rounds in which every node failed. */
    private static final long BACKOFF_STEP_NS = MILLISECONDS.toNanos(10);

    private static final long MAX_BACKOFF_NS = MILLISECONDS.toNanos(200);
    /** Reserved at the end of the timeout, so that a retryable reply and its blockers arrive before the deadline. */
    private static final long MAX_REPLY_MARGIN_NS = MILLISECONDS.toNanos(500);

    private final HttpConnector connector;
    private final Executor executor;
    private final NodeRotation rotation;
    private final Exchange<T> exchange;
    private final Queue<NodeEntry> idleNodes;
    private final BlockingQueue<Attempt<T>> finishedAttempts;
    private final int nodeCount;
    private final long deadlineNs;
    private final long replyMarginNs;
    private long nextAttemptNs = System.nanoTime();
    private int failureCount;
    private Attempt<T> bestFailure;
    private final Set<NodeEntry> pendingNodes = new HashSet<>();
    private final Set<NodeEntry> triedNodes = new HashSet<>();
    private @Nullable Attempt<T> denial;

    /** How far an attempt got. A later constant explains a failure better. */
    private enum Progress {
        /** The node refused the token. */
        DENIED,
        NOT_SENT,
        NO_REPLY,
        REPLIED,
        REPLIED_WITH_BLOCKERS
    }

    private record Attempt<T>(NodeEntry node, Progress progress, T reply, int leaderId) {}

    HedgedCall(
            HttpConnector connector, Executor executor, NodeRotation rotation, Exchange<T> exchange, Duration timeout) {
        this.connector = connector;
        this.executor = executor;
        this.rotation = rotation;
        this.exchange = exchange;
        idleNodes = new ArrayDeque<>(rotation.beginCall());
        nodeCount = idleNodes.size();
        finishedAttempts = new ArrayBlockingQueue<>(nodeCount);
        deadlineNs = nextAttemptNs + timeout.toNanos();
        replyMarginNs = Math.min(MAX_REPLY_MARGIN_NS, timeout.toNanos() / 10);
        bestFailure = createFailure(idleNodes.element(), Progress.NOT_SENT, "no reply before the timeout");
    }

    /** Returns the definite reply, or the most informative retryable one when the timeout or an interrupt ends it. */
    T awaitReply() {
        NodeEntry firstTarget = idleNodes.element();
        for (Attempt<T> attempt = awaitAttempt(); attempt != null; attempt = awaitAttempt()) {
            if (attempt.progress() == Progress.DENIED) {
                denial = attempt;
                nextAttemptNs = System.nanoTime();
                continue;
            }
            if (exchange.getOutcome(attempt.reply()).getStatus() != OutcomeStatus.OUTCOME_STATUS_RETRYABLE) {
                rotation.recordReply(firstTarget, attempt.node(), attempt.leaderId());
                return attempt.reply();
            }
            if (!exchange.isIdempotent() && attempt.progress() != Progress.NOT_SENT) {
                return attempt.reply();
            }
            recordFailure(attempt);
        }
        rotation.recordTimeout();
        // A node that is still silent explains the failure better than another node's refused connection.
        for (NodeEntry node : rotation.getNodes()) {
            if (bestFailure.progress() == Progress.NOT_SENT && pendingNodes.contains(node)) {
                bestFailure = createFailure(node, Progress.NO_REPLY, "the timeout expired");
            }
        }
        return denial == null ? bestFailure.reply() : explainDenial(denial);
    }

    private T explainDenial(Attempt<T> denied) {
        if (bestFailure.progress() == Progress.NOT_SENT
                || (!exchange.changesState() && bestFailure.progress() == Progress.NO_REPLY)) {
            return denied.reply();
        }
        Outcome unknown = exchange.getOutcome(bestFailure.reply());
        return exchange.createFailure(unknown.toBuilder()
                .setReason(unknown.getReason() + "; " + denied.node().name() + " refused the token: "
                        + exchange.getOutcome(denied.reply()).getReason())
                .build());
    }

    /** Returns whether every node has either refused the token or been unreachable, and at least one the former. */
    private boolean isDeniedEverywhere() {
        return denial != null
                && pendingNodes.isEmpty()
                && triedNodes.size() == nodeCount
                && bestFailure.progress() == Progress.NOT_SENT;
    }

    /** Starts attempts as they become due. Returns the next that finishes, or null if none can before the deadline. */
    private @Nullable Attempt<T> awaitAttempt() {
        try {
            for (long nowNs = System.nanoTime(); nowNs - deadlineNs < 0; nowNs = System.nanoTime()) {
                boolean isInFlight = !pendingNodes.isEmpty();
                boolean canSend = !idleNodes.isEmpty()
                        && (exchange.isIdempotent() || !isInFlight)
                        && deadlineNs - nextAttemptNs > replyMarginNs
                        && deadlineNs - nowNs > replyMarginNs;
                if ((!canSend && !isInFlight) || isDeniedEverywhere()) {
                    return null;
                }
                Attempt<T> attempt = finishedAttempts.poll((canSend ? nextAttemptNs : deadlineNs) - nowNs, NANOSECONDS);
                if (attempt != null) {
                    pendingNodes.remove(attempt.node());
                    return attempt;
                }
                if (canSend) {
                    startAttempt(idleNodes.remove());
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        return null;
    }

    private void startAttempt(NodeEntry node) {
        long remainingNs = deadlineNs - System.nanoTime();
        HttpCall call = exchange.encodeCall(clampMillis(remainingNs - replyMarginNs, HttpApi.MAX_TIMEOUT_MS));
        int socketTimeoutMs = clampMillis(remainingNs, 2 * HttpApi.MAX_TIMEOUT_MS);
        pendingNodes.add(node);
        triedNodes.add(node);
        executor.execute(() -> finishedAttempts.add(runAttempt(node, call, socketTimeoutMs)));
        nextAttemptNs = System.nanoTime() + HEDGE_DELAY_NS;
    }

    private Attempt<T> runAttempt(NodeEntry node, HttpCall call, int socketTimeoutMs) {
        try {
            HttpConnector.Response response =
                    connector.sendRequest(node, call, exchange.isIdempotent(), socketTimeoutMs);
            // The JDK discards the body of a 401 if the request was streamed.
            T reply = response.status() == HTTP_UNAUTHORIZED && response.body().length == 0
                    ? exchange.createFailure(Outcomes.createRejected(node.name() + " does not accept the token"))
                    : exchange.decodeReply(response);
            if (response.status() == HTTP_UNAUTHORIZED || response.status() == HTTP_FORBIDDEN) {
                return new Attempt<>(node, Progress.DENIED, reply, 0);
            }
            boolean hasBlockers = exchange.getOutcome(reply).getBlockersCount() > 0;
            return new Attempt<>(
                    node, hasBlockers ? Progress.REPLIED_WITH_BLOCKERS : Progress.REPLIED, reply, response.leaderId());
        } catch (HttpConnector.NotSentException e) {
            return createFailure(node, Progress.NOT_SENT, e.getMessage());
        } catch (IOException | InvalidInputException e) {
            return createFailure(node, Progress.NO_REPLY, e.getMessage());
        }
    }

    private void recordFailure(Attempt<T> attempt) {
        if (attempt.progress().compareTo(bestFailure.progress()) >= 0) {
            bestFailure = attempt;
        }
        failureCount++;
        long roundCount = failureCount / nodeCount;
        // While another attempt is silent only some nodes take part in a round, so every later failure backs off.
        nextAttemptNs = System.nanoTime() + Math.min(MAX_BACKOFF_NS, roundCount * BACKOFF_STEP_NS);
        idleNodes.add(attempt.node());
    }

    private Attempt<T> createFailure(NodeEntry node, Progress progress, @Nullable String cause) {
        String problem = progress == Progress.NOT_SENT ? "cannot reach " : "no reply from ";
        Outcome outcome = Outcomes.createOutcome(
                OutcomeStatus.OUTCOME_STATUS_RETRYABLE,
                problem + node.name() + " at " + node.formatAddress(node.httpPort())
                        + (nodeCount > 1 ? " or any other coordinator: " : ": ") + cause);
        return new Attempt<>(node, progress, exchange.createFailure(outcome), 0);
    }

    private static int clampMillis(long durationNs, int maximumMs) {
        return (int) Math.max(1, Math.min(maximumMs, NANOSECONDS.toMillis(durationNs)));
    }
}
