package io.shardfence.coordinator.repository;

import io.shardfence.protocol.wire.JobCall;
import io.shardfence.protocol.wire.JobReply;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.WorkProgress;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** An upload or a task that any of several servers can do. It is polled at one of them, and passes to the next when that one fails. */
final class RemoteWork {
    private static final long CALL_TIMEOUT_MS = 1_500;
    private static final long SILENCE_TIMEOUT_MS = 5_000;

    /** For a replica that answers that it cannot upload yet. It is shorter than a leadership, so the next replica gets its turn. */
    private static final long UNAVAILABLE_TIMEOUT_MS = 1_000;

    private static final long MIN_POLL_INTERVAL_MS = 8;
    private static final long MAX_POLL_INTERVAL_MS = 1_024;
    /** Polling delays the end of the work by at most its duration divided by this. */
    private static final int AGE_PER_POLL_INTERVAL = 16;

    private final CallScope scope;
    private final List<Integer> servers;
    private final long timeoutMs;
    private final Supplier<JobCall.Builder> callSupplier;
    private final Listener listener;
    private final long startMs;
    /** The servers that have failed since the work last advanced. */
    private final Map<Integer, JobReply> failuresByServer = new LinkedHashMap<>();

    private int serverIndex;
    private boolean hasAnyReply;
    private long storedRowCount;
    private long lastReplyMs;
    private long firstFailureMs;

    interface Listener {
        default void onProgress(WorkProgress progress) {}

        void onComplete(JobReply reply);

        /** Every server has failed. The reply of a silent one has no code. */
        void onFailure(Collection<JobReply> failures, String reason);
    }

    private RemoteWork(
            CallScope scope,
            List<Integer> servers,
            long timeoutMs,
            Supplier<JobCall.Builder> callSupplier,
            Listener listener) {
        this.scope = scope;
        this.servers =
                servers.stream().sorted(Comparator.comparing(scope::isSilent)).toList();
        this.timeoutMs = timeoutMs;
        this.callSupplier = callSupplier;
        this.listener = listener;
        startMs = getNowMs();
        lastReplyMs = startMs;
    }

    /** The work fails once all {@code servers} have failed, and either no retry can succeed or it has not advanced for {@code timeoutMs}. With 0, one unanswered call fails a server. */
    static void startWork(
            CallScope scope,
            List<Integer> servers,
            long timeoutMs,
            Supplier<JobCall.Builder> callSupplier,
            Listener listener) {
        new RemoteWork(scope, servers, timeoutMs, callSupplier, listener).pollServer();
    }

    /** Returns whether the replica has lost the cut, or no other that it reaches still has it. */
    static boolean lacksCut(JobReply failure) {
        return failure.getCode() == ResultCode.RESULT_CODE_SNAPSHOT_EXPIRED
                || failure.getBackup().getProgress().getLacksConfirmer();
    }

    private void pollServer() {
        scope.sendCall(servers.get(serverIndex), callSupplier.get(), CALL_TIMEOUT_MS, this::onReply);
    }

    private void onReply(@Nullable JobReply reply) {
        if (reply == null || reply.getCode() == ResultCode.RESULT_CODE_UNAVAILABLE) {
            // Each leader selects the same first server, so a wait for it could outlast every leadership.
            boolean isFirstServerSilent = reply == null && !hasAnyReply && serverIndex == 0 && servers.size() > 1;
            if (!isFirstServerSilent
                    && scope.getContext().liveness().isWorking(servers.get(serverIndex))
                    && getNowMs() - lastReplyMs
                            < Math.min(reply == null ? SILENCE_TIMEOUT_MS : UNAVAILABLE_TIMEOUT_MS, timeoutMs)) {
                schedulePoll();
            } else {
                recordFailure(JobReply.getDefaultInstance());
            }
            return;
        }
        lastReplyMs = getNowMs();
        hasAnyReply = true;
        WorkProgress progress = reply.getBackup().getProgress();
        if (scope.getJob().awaitsNewToken(progress)) {
            scope.scheduleAction(MAX_POLL_INTERVAL_MS, this::pollServer);
        } else if (reply.getCode() != ResultCode.RESULT_CODE_OK
                || !progress.getFailure().isEmpty()) {
            recordFailure(reply);
        } else if (progress.getComplete()) {
            listener.onComplete(reply);
        } else if (!scope.getContext().liveness().isWorking(servers.get(serverIndex))
                && servers.stream().anyMatch(scope.getContext().liveness()::isWorking)) {
            // A server with a hung disk answers polls for ever.
            recordFailure(JobReply.getDefaultInstance());
        } else {
            if (progress.getRowCount() > storedRowCount) {
                storedRowCount = progress.getRowCount();
                failuresByServer.clear();
            }
            // The server is no longer silent.
            failuresByServer.remove(servers.get(serverIndex), JobReply.getDefaultInstance());
            listener.onProgress(progress);
            schedulePoll();
        }
    }

    /** The polls of one server fall on the same instants, so they share a message, and those of different servers do not. */
    private void schedulePoll() {
        long intervalMs = Long.highestOneBit(Math.max(
                MIN_POLL_INTERVAL_MS, Math.min(MAX_POLL_INTERVAL_MS, (getNowMs() - startMs) / AGE_PER_POLL_INTERVAL)));
        scope.scheduleAction(
                intervalMs - Math.floorMod(getNowMs() + servers.get(serverIndex), intervalMs), this::pollServer);
    }

    private void recordFailure(JobReply failure) {
        long nowMs = getNowMs();
        firstFailureMs = failuresByServer.isEmpty() ? nowMs : firstFailureMs;
        failuresByServer.put(servers.get(serverIndex), failure);
        serverIndex = (serverIndex + 1) % servers.size();
        lastReplyMs = nowMs;
        Collection<JobReply> failures = failuresByServer.values();
        if (failures.size() < servers.size()) {
            pollServer();
        } else if (nowMs - firstFailureMs >= timeoutMs
                || failures.stream()
                        .allMatch(reply -> reply.getBackup().getProgress().getRejected())
                || isCutLost()) {
            listener.onFailure(failures, describeFailures());
        } else {
            scope.scheduleAction(MAX_POLL_INTERVAL_MS / servers.size(), this::pollServer);
        }
    }

    /** The timeout begins again with each leader, so a server that is down or has a hung disk is not awaited if all others lack the cut. */
    private boolean isCutLost() {
        // The last live replica lacks a confirmer only until it knows that the others are dead, and no new cut could be
        // taken.
        boolean awaitsSoleUpload =
                servers.stream().filter(scope.getContext().liveness()::isAlive).count() == 1
                        && failuresByServer.values().stream()
                                .anyMatch(failure ->
                                        failure.getBackup().getProgress().getLacksConfirmer());
        return !awaitsSoleUpload
                && failuresByServer.values().stream().anyMatch(RemoteWork::lacksCut)
                && failuresByServer.entrySet().stream()
                        .allMatch(failure -> lacksCut(failure.getValue())
                                || (failure.getValue().getCode() != ResultCode.RESULT_CODE_OK
                                        && !scope.getContext().liveness().isWorking(failure.getKey())));
    }

    private String describeFailures() {
        return failuresByServer.entrySet().stream()
                .map(entry -> scope.getContext().liveness().getNodeName(entry.getKey()) + ": "
                        + describeFailure(entry.getValue()))
                .collect(Collectors.joining("; "));
    }

    private static String describeFailure(JobReply failure) {
        return switch (failure.getCode()) {
            case RESULT_CODE_OK -> failure.getBackup().getProgress().getFailure();
            case RESULT_CODE_SNAPSHOT_EXPIRED -> "does not have the cut";
            case RESULT_CODE_OVERLOADED -> "runs too many tasks";
            case RESULT_CODE_INVALID -> "cannot work on repositories";
            default -> "does not answer";
        };
    }

    private long getNowMs() {
        return scope.getContext().getNowMs();
    }
}
