package io.shardfence.backup.job;

import io.shardfence.api.backup.Failures;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.protocol.wire.BackupQuery;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.protocol.wire.WorkProgress;
import io.shardfence.routing.QueryResult;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Work that any of several servers can do. It is polled at one of them, and passes to the next when that one fails. */
final class RemoteWork {
    /** How often the owner calls {@link #poll}. */
    static final long POLL_INTERVAL_MS = 50;

    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(5);
    private static final long MAX_QUERY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    private final ShardfenceClient client;
    private final Topology topology;
    private final int shard;
    private final BackupQuery query;
    private final List<Integer> nodes;
    private final long timeoutNs;
    private final long startNs = System.nanoTime();
    /** The nodes that have failed since the work last advanced, with their reasons. */
    private final Map<Integer, String> failures = new LinkedHashMap<>();

    /** Those of {@code failures} that found the repository damaged. One server's view of it may be outdated. */
    private final Set<Integer> rejectingNodes = new HashSet<>();

    private @Nullable CompletableFuture<QueryResult> request;
    private WorkProgress progress = WorkProgress.getDefaultInstance();
    private boolean lastQueryAnswered;
    private int nodeIndex;
    private long firstFailureNs;
    private long nextQueryNs = startNs;

    /** The work fails once all {@code nodes} have failed, and it has not advanced for {@code timeout} since the first did, or all have rejected it. */
    RemoteWork(
            ShardfenceClient client,
            Topology topology,
            int shard,
            BackupQuery query,
            List<Integer> nodes,
            Duration timeout) {
        this.client = client;
        this.topology = topology;
        this.shard = shard;
        this.query = query;
        this.nodes = nodes;
        this.timeoutNs = timeout.toNanos();
    }

    /** Returns the latest progress without waiting, or throws an {@link AdminException} if the work has failed. */
    WorkProgress poll() {
        long nowNs = System.nanoTime();
        if (request != null && request.isDone()) {
            QueryResult result = request.join();
            request = null;
            nextQueryNs = nowNs + Math.min(MAX_QUERY_INTERVAL_NS, (nowNs - startNs) / 20);
            handleResult(result, nowNs);
        }
        if (request == null && !progress.getComplete() && nowNs - nextQueryNs >= 0) {
            request = client.sendBackupQuery(nodes.get(nodeIndex), shard, query, QUERY_TIMEOUT);
        }
        return progress;
    }

    /** Passes the work that a server has reported as complete to the next one. Throws as {@link #poll} does. */
    void discardCompletion(String failure) {
        progress = progress.toBuilder().setComplete(false).build();
        recordFailure(failure, false, System.nanoTime());
    }

    /** Returns whether the server answered the latest query that has ended, even if with a failure of the work. */
    boolean isLastQueryAnswered() {
        return lastQueryAnswered;
    }

    private void handleResult(QueryResult result, long nowNs) {
        lastQueryAnswered = result.isOk();
        WorkProgress reported = result.reply().getBackup().getProgress();
        String failure = result.isOk() ? reported.getFailure() : result.reason();
        if (failure.isEmpty()) {
            if (reported.getRowCount() > progress.getRowCount()) {
                failures.clear();
                rejectingNodes.clear();
            }
            if (reported.getComplete() || reported.getRowCount() >= progress.getRowCount()) {
                progress = reported;
            }
            return;
        }
        recordFailure(failure, reported.getRejected(), nowNs);
    }

    private void recordFailure(String failure, boolean rejected, long nowNs) {
        int node = nodes.get(nodeIndex);
        firstFailureNs = failures.isEmpty() ? nowNs : firstFailureNs;
        failures.put(node, failure);
        if (rejected) {
            rejectingNodes.add(node);
        }
        nodeIndex = (nodeIndex + 1) % nodes.size();
        if (failures.size() == nodes.size()) {
            if (rejectingNodes.size() == nodes.size() || nowNs - firstFailureNs >= timeoutNs) {
                String reason = failures.entrySet().stream()
                        .map(entry -> getNodeName(entry.getKey()) + ": " + entry.getValue())
                        .collect(Collectors.joining("; "));
                throw 2 * rejectingNodes.size() > nodes.size()
                        ? Failures.createRejected(reason)
                        : Failures.createRetryable(reason);
            }
            nextQueryNs = nowNs + MAX_QUERY_INTERVAL_NS;
        }
    }

    private String getNodeName(int id) {
        return topology.getNodesList().stream()
                .filter(node -> node.getId() == id)
                .map(NodeInfo::getName)
                .findFirst()
                .orElse("node " + id);
    }
}
