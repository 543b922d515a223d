package io.shardfence.server.metrics;

import io.shardfence.httpapi.ProtoTrees;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.raft.host.RaftHost;
import io.shardfence.server.node.NodeContext;
import io.shardfence.shard.node.ServerNode;
import io.shardfence.shard.node.ShardView;

/** What one node knows by itself. */
public final class NodeMetrics {
    private NodeMetrics() {}

    /** Reads the node's logic, so it runs on the event loop. */
    public static void addLogicMetrics(MetricSet metrics, NodeContext context) {
        RaftHost host = context.raftHost();
        metrics.addGauge(
                "replicas", "Raft replicas on this node.", host.getGroups().size());
        metrics.addGauge("led_groups", "Raft groups that this node leads.", host.getLeaderCount());
        metrics.addGauge(
                "waiting_replicas",
                "Replicas that wait for peers to recover.",
                host.getWaitingReplicas().size());
        metrics.addCounter("elections", "Elections that this node won.", (double) host.getElectionCount());
        TransferMetrics.addMetrics(metrics, host.getTransfers(), host.getPacer());
        ServerNode server = context.serverNode();
        if (server != null) {
            addServerMetrics(
                    metrics,
                    server,
                    context.runtime().getEnvironment().scheduler().getNowMs());
        }
    }

    public static void addProcessMetrics(MetricSet metrics) {
        Runtime runtime = Runtime.getRuntime();
        metrics.addGauge("heap_used_bytes", "Java heap in use, garbage included.", (double)
                (runtime.totalMemory() - runtime.freeMemory()));
        ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .ifPresent(duration ->
                        metrics.addCounter("cpu_seconds", "CPU time of this process.", duration.toMillis() / 1e3));
    }

    private static void addServerMetrics(MetricSet metrics, ServerNode server, long nowMs) {
        for (ResultCode code : ResultCode.values()) {
            if (code != ResultCode.UNRECOGNIZED && code != ResultCode.RESULT_CODE_UNSPECIFIED) {
                metrics.addCounter(
                        "operations",
                        "Attempts at reads and writes that this server answered.",
                        (double) server.getResultCount(code),
                        "result",
                        ProtoTrees.formatEnum(code));
            }
        }
        metrics.addGauge("pending_operations", "Reads and writes not yet answered.", server.getPendingOperationCount());
        metrics.addCounter(
                "copy_sent_bytes", "Copy bytes that this server sent, those of aborted moves included.", (double)
                        server.getSentCopyByteCount());
        metrics.addCounter(
                "found_damaged_replicas",
                "Replicas on this server that had a damaged table file, or that the scrub outvoted. Replaced stores count as one.",
                (double) server.getDamageCount());
        long frozenMs = server.getShardViews().stream()
                .filter(ShardView::leader)
                .flatMap(view -> view.state().getCopies().getAll().stream())
                .mapToLong(copy -> copy.getFrozenDurationMs(nowMs))
                .max()
                .orElse(0);
        metrics.addGauge(
                "longest_freeze_seconds",
                "Age of the oldest freeze on a shard that this server leads.",
                frozenMs / 1e3);
    }
}
