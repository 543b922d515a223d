package io.shardfence.coordinator.repository;

import io.shardfence.coordinator.context.DriverRecords;
import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.PendingCuts;
import io.shardfence.protocol.NodeMessages;
import io.shardfence.protocol.wire.DriverRecord;
import io.shardfence.protocol.wire.JobCall;
import io.shardfence.protocol.wire.JobReply;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.WorkFailure;
import io.shardfence.protocol.wire.WorkProgress;
import io.shardfence.protocol.wire.WorkState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An upload or a task that any of several servers can do. It is polled at one of them, and passes to the next when that one fails. Its
 * record has the servers, their failures and the timers, so the next leader polls the same server and continues the timeouts.
 */
final class RemoteWork {
    static final long CALL_TIMEOUT_MS = 1_500;

    private static final long SILENCE_TIMEOUT_MS = 5_000;

    /** For a replica that answers that it cannot upload yet. */
    private static final long UNAVAILABLE_TIMEOUT_MS = 1_000;

    private static final long MIN_POLL_INTERVAL_MS = 8;
    private static final long MAX_POLL_INTERVAL_MS = 1_024;
    /** Polling delays the end of the work by at most its duration divided by this. */
    private static final int AGE_PER_POLL_INTERVAL = 16;

    /** Covers several rolling restarts of all servers. Work that crashes every server which runs it still fails. */
    private static final int MAX_ENDED_SILENCE_COUNT = 20;

    /** Failures that are further apart than this, and than the work's timeout, are taken to have different causes. */
    private static final long FAILURE_EXPIRY_MS = 300_000;

    /** Long work that always fails near its end still fails. */
    private static final int MAX_EXPIRY_COUNT = 10;

    /** When a store fails, each of thousands of records has a failure. */
    private static final int MAX_LOGGED_FAILURE_LENGTH = 512;

    private final CallScope scope;
    private final DriverRecords records;
    private final String recordId;
    private final List<Integer> servers;
    private final long timeoutMs;
    private final Supplier<JobCall.Builder> callSupplier;
    private final Listener listener;
    private final long startMs;
    /** The servers that have failed since the work last advanced, the latest one last. */
    private final Map<Integer, JobReply> failuresByServer = new LinkedHashMap<>();

    private int serverIndex;
    private boolean hasAnyReply;
    private boolean isSilent = true;
    private boolean hasFailed;
    private int endedSilenceCount;
    private long storedRowCount;
    private long lastReplyMs;
    private long firstFailureMs;
    private long lastFailureMs;
    private int expiryCount;

    interface Listener {
        default void onProgress(WorkProgress progress) {}

        /** Returns whether the work is an upload whose cut {@code server} may still have. */
        default boolean mayHaveCut(int server) {
            return false;
        }

        /** Returns the servers that may take the place of one which has left the cluster. */
        default List<Integer> listSubstitutes() {
            return List.of();
        }

        void onComplete(JobReply reply);

        /** Every server has failed. The reply of a silent one has no code. */
        void onFailure(Collection<JobReply> failures, String reason);
    }

    private RemoteWork(
            CallScope scope,
            String recordId,
            List<Integer> candidates,
            long timeoutMs,
            Supplier<JobCall.Builder> callSupplier,
            Listener listener) {
        this.scope = scope;
        this.recordId = recordId;
        this.timeoutMs = timeoutMs;
        this.callSupplier = callSupplier;
        this.listener = listener;
        records = scope.getJob().getRecords();
        startMs = scope.getContext().getNowMs();
        WorkState state = records.startRecord(recordId).getWork();
        servers = new ArrayList<>(
                state.getServersCount() > 0
                        ? state.getServersList()
                        : candidates.stream()
                                .sorted(Comparator.comparing(scope::isSilent))
                                .toList());
        serverIndex = state.getServerIndex();
        hasAnyReply = state.getHasAnyReply();
        lastReplyMs = state.hasSilenceStartMs() ? state.getSilenceStartMs() : records.getClockMs();
        state.getFailuresList().forEach(failure -> failuresByServer.put(failure.getServer(), failure.getReply()));
        firstFailureMs = state.getFirstFailureMs();
        lastFailureMs = state.getLastFailureMs();
        expiryCount = state.getExpiryCount();
        storedRowCount = state.getStoredRowCount();
        hasFailed = state.getHasFailed();
        endedSilenceCount = state.getEndedSilenceCount();
    }

    /**
     * Starts the work, or continues it from the record {@code recordId}, whose servers then replace {@code candidates}. It fails once all
     * servers have failed, and either no retry can succeed or it has not advanced for {@code timeoutMs}.
     */
    static void startWork(
            CallScope scope,
            String recordId,
            List<Integer> candidates,
            long timeoutMs,
            Supplier<JobCall.Builder> callSupplier,
            Listener listener) {
        new RemoteWork(scope, recordId, candidates, timeoutMs, callSupplier, listener).start();
    }

    /** Returns the server that runs the work of {@code recordId}, if that has started. */
    static Optional<Integer> findServer(DriverRecords records, String recordId) {
        return records.findRecord(recordId)
                .map(record -> record.getWork().getServers(record.getWork().getServerIndex()));
    }

    /** Describes the latest failure of some work that is retried although all its servers have failed. */
    static Optional<String> describeRetry(LeaderContext context, Collection<DriverRecord> records) {
        return records.stream()
                .map(DriverRecord::getWork)
                .filter(work -> !work.getHasFailed()
                        && work.getFailuresCount() > 0
                        && work.getFailuresCount() == work.getServersCount())
                .findFirst()
                .map(work -> work.getFailures(work.getFailuresCount() - 1))
                .map(failure -> "a retry, after " + context.liveness().getNodeName(failure.getServer()) + ": "
                        + describeFailure(failure.getReply()));
    }

    /** Returns whether the replica has lost the cut, or no other that it reaches still has it. */
    static boolean lacksCut(JobReply failure) {
        return failure.getCode() == ResultCode.RESULT_CODE_SNAPSHOT_EXPIRED
                || failure.getBackup().getProgress().getLacksConfirmer();
    }

    private void start() {
        if (hasFailed) {
            scope.scheduleAction(0, this::reportFailure);
            return;
        }
        // A leadership can be shorter than the timeout of a call, so the silence under earlier leaders counts.
        long remainingMs = Math.max(CALL_TIMEOUT_MS, getSilenceTimeoutMs()) - (records.getClockMs() - lastReplyMs);
        sendCall(Math.max(StagedDriver.MIN_REPLY_WAIT_MS, Math.min(CALL_TIMEOUT_MS, remainingMs)));
        saveState();
    }

    private void pollServer() {
        sendCall(CALL_TIMEOUT_MS);
    }

    private void sendCall(long callTimeoutMs) {
        scope.sendCall(servers.get(serverIndex), callSupplier.get(), callTimeoutMs, this::onReply);
    }

    /** A first server that has never answered has no work to lose. Any other that works gets a second call, because one may be lost. */
    private long getSilenceTimeoutMs() {
        return (!hasAnyReply && serverIndex == 0 && servers.size() > 1) || !isServerWorking()
                ? 0
                : Math.min(SILENCE_TIMEOUT_MS, Math.max(2 * CALL_TIMEOUT_MS, timeoutMs));
    }

    private boolean isServerWorking() {
        return scope.getContext().liveness().isWorking(servers.get(serverIndex));
    }

    private void onReply(@Nullable JobReply reply) {
        isSilent = reply == null || reply.getCode() == ResultCode.RESULT_CODE_UNAVAILABLE;
        if (reply == null || isSilent) {
            long silenceTimeoutMs = reply == null ? getSilenceTimeoutMs() : Math.min(UNAVAILABLE_TIMEOUT_MS, timeoutMs);
            if (isServerWorking() && records.getClockMs() - lastReplyMs < silenceTimeoutMs) {
                saveState();
                schedulePoll();
            } else {
                recordFailure(JobReply.getDefaultInstance());
            }
            return;
        }
        lastReplyMs = records.getClockMs();
        hasAnyReply = true;
        WorkProgress progress = reply.getBackup().getProgress();
        if (scope.getJob().awaitsNewToken(progress)) {
            saveState();
            scope.scheduleAction(MAX_POLL_INTERVAL_MS, this::pollServer);
        } else if (reply.getCode() != ResultCode.RESULT_CODE_OK
                || !progress.getFailure().isEmpty()) {
            recordFailure(reply);
        } else if (progress.getComplete()) {
            failuresByServer.clear();
            saveState();
            listener.onComplete(reply);
        } else if (!isServerWorking()
                && servers.stream().anyMatch(scope.getContext().liveness()::isWorking)) {
            // A server with a hung disk answers polls for ever.
            recordFailure(JobReply.getDefaultInstance());
        } else {
            if (progress.getRowCount() > storedRowCount) {
                storedRowCount = progress.getRowCount();
                failuresByServer.clear();
                endedSilenceCount = 0;
                expiryCount = 0;
            }
            removeEndedSilences();
            saveState();
            listener.onProgress(progress);
            schedulePoll();
        }
    }

    /** A task reports no rows, so the silences of a rolling restart would otherwise add up to a failure of all servers. */
    private void removeEndedSilences() {
        for (int server : servers) {
            if (endedSilenceCount < MAX_ENDED_SILENCE_COUNT
                    && (server == servers.get(serverIndex)
                            || scope.getContext().liveness().isWorking(server))
                    && failuresByServer.remove(server, JobReply.getDefaultInstance())) {
                endedSilenceCount++;
            }
        }
    }

    /** The polls of one server fall on the same instants, so they share a message, and those of different servers do not. */
    private void schedulePoll() {
        long nowMs = scope.getContext().getNowMs();
        long intervalMs = Long.highestOneBit(Math.max(
                MIN_POLL_INTERVAL_MS, Math.min(MAX_POLL_INTERVAL_MS, (nowMs - startMs) / AGE_PER_POLL_INTERVAL)));
        scope.scheduleAction(
                intervalMs - Math.floorMod(nowMs + servers.get(serverIndex), intervalMs), this::pollServer);
    }

    private void recordFailure(JobReply failure) {
        long clockMs = records.getClockMs();
        if (!failuresByServer.isEmpty()
                && clockMs - lastFailureMs > Math.max(FAILURE_EXPIRY_MS, timeoutMs)
                && expiryCount < MAX_EXPIRY_COUNT
                && !failure.getBackup().getProgress().getRejected()) {
            failuresByServer.clear();
            expiryCount++;
        }
        firstFailureMs = failuresByServer.isEmpty() ? clockMs : firstFailureMs;
        lastFailureMs = clockMs;
        failuresByServer.remove(servers.get(serverIndex));
        failuresByServer.put(servers.get(serverIndex), failure);
        replaceRemovedServers();
        serverIndex = (serverIndex + 1) % servers.size();
        lastReplyMs = clockMs;
        isSilent = true;
        Collection<JobReply> failures = failuresByServer.values();
        hasFailed = failures.size() == servers.size()
                && (clockMs - firstFailureMs >= timeoutMs
                        || failures.stream()
                                .allMatch(
                                        reply -> reply.getBackup().getProgress().getRejected())
                        || isCutLost());
        saveState();
        if (hasFailed) {
            reportFailure();
        } else if (failures.size() < servers.size()) {
            pollServer();
        } else {
            scope.scheduleAction(MAX_POLL_INTERVAL_MS / servers.size(), this::pollServer);
        }
    }

    /** A server that is merely down is kept, or work that crashes each server which runs it would crash the whole cluster. */
    private void replaceRemovedServers() {
        for (int index = 0; index < servers.size(); index++) {
            int current = servers.get(index);
            if (scope.getContext().state().getTopology().getNodesList().stream()
                    .anyMatch(node -> node.getId() == current)) {
                continue;
            }
            List<Integer> substitutes = listener.listSubstitutes().stream()
                    .filter(server -> !servers.contains(server))
                    .toList();
            if (!substitutes.isEmpty()) {
                // The record's id spreads the items of one stage over the new servers.
                int substitute = substitutes.get(Math.floorMod(recordId.hashCode(), substitutes.size()));
                failuresByServer.remove(servers.set(index, substitute));
            }
        }
    }

    private void reportFailure() {
        listener.onFailure(failuresByServer.values(), describeFailures());
    }

    /** Leaves out what changes with each successful poll, so that healthy work is logged once. */
    private void saveState() {
        WorkState.Builder state = WorkState.newBuilder()
                .addAllServers(servers)
                .setServerIndex(serverIndex)
                .setHasAnyReply(hasAnyReply)
                .setEndedSilenceCount(endedSilenceCount)
                .setExpiryCount(expiryCount)
                .setHasFailed(hasFailed);
        if (isSilent) {
            state.setSilenceStartMs(lastReplyMs);
        }
        if (!failuresByServer.isEmpty()) {
            state.setFirstFailureMs(firstFailureMs)
                    .setLastFailureMs(lastFailureMs)
                    .setStoredRowCount(storedRowCount);
        }
        failuresByServer.forEach((server, reply) -> state.addFailures(WorkFailure.newBuilder()
                .setServer(server)
                .setReply(shortenFailure(reply, state.getFailuresCount() == failuresByServer.size() - 1))));
        records.putRecord(records.editRecord(recordId).setWork(state));
    }

    private static JobReply shortenFailure(JobReply reply, boolean keepsText) {
        JobReply.Builder shortened = reply.toBuilder().clearId();
        String text = reply.getBackup().getProgress().getFailure();
        if (!text.isEmpty()) {
            shortened
                    .getBackupBuilder()
                    .getProgressBuilder()
                    .clearExpiredTokenHash()
                    .setFailure(
                            keepsText
                                    ? text.substring(0, Math.min(text.length(), MAX_LOGGED_FAILURE_LENGTH))
                                    : "has failed too");
        }
        return shortened.build();
    }

    /**
     * A new cut discards the uploads of all shards, so two replicas that may have the cut get the whole timeout to reach each other.
     * Otherwise a server that is down or has a hung disk is not awaited if all others lack the cut.
     */
    private boolean isCutLost() {
        long holderCount = failuresByServer.entrySet().stream()
                .filter(failure -> failure.getValue().getCode() != ResultCode.RESULT_CODE_SNAPSHOT_EXPIRED
                        && listener.mayHaveCut(failure.getKey()))
                .count();
        // The last live replica lacks a confirmer only until it knows that the others are dead, and no new cut could be
        // taken.
        boolean awaitsSoleUpload =
                servers.stream().filter(scope.getContext().liveness()::isAlive).count() == 1
                        && failuresByServer.values().stream()
                                .anyMatch(failure ->
                                        failure.getBackup().getProgress().getLacksConfirmer());
        return holderCount < PendingCuts.REQUIRED_REPLICA_COUNT
                && !awaitsSoleUpload
                && failuresByServer.values().stream().anyMatch(RemoteWork::lacksCut)
                && failuresByServer.entrySet().stream()
                        .allMatch(failure -> lacksCut(failure.getValue())
                                || (failure.getValue().getCode() != ResultCode.RESULT_CODE_OK
                                        && !scope.getContext().liveness().isWorking(failure.getKey())));
    }

    private String describeFailures() {
        return NodeMessages.joinMessages(failuresByServer.entrySet().stream()
                .sorted(Comparator.comparing(entry -> servers.indexOf(entry.getKey())))
                .map(entry -> scope.getContext().liveness().getNodeName(entry.getKey()) + ": "
                        + describeFailure(entry.getValue()))
                .toList());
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
}
