package io.shardfence.server.metrics;

import io.shardfence.httpapi.ProtoTrees;
import io.shardfence.protocol.env.DiskUsage;
import io.shardfence.protocol.wire.LatencyCounts;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.VersionReport;
import io.shardfence.raft.host.RaftHost;
import io.shardfence.server.node.NodeContext;
import io.shardfence.shard.node.ServerNode;
import io.shardfence.shard.node.ShardView;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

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
        metrics.addGauge(
                "shards",
                "Shards in this node's topology.",
                context.topology().get().getShardsCount());
        addVersionMetrics(metrics, context);
        addDiskMetrics(metrics, host.getDiskUsage());
        ServerNode server = context.serverNode();
        if (server != null) {
            addAvailabilityMetrics(metrics, server);
            addLatencyMetrics(metrics, server);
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

    /** {@code certificates} maps the name of a file to its certificates. */
    public static void addCertificateMetrics(MetricSet metrics, Map<String, List<X509Certificate>> certificates) {
        certificates.forEach((file, loaded) -> metrics.addGauge(
                "certificate_expiry_timestamp_seconds",
                "When the first of the certificates expires that this node has loaded from a file.",
                loaded.stream()
                        .mapToDouble(certificate ->
                                certificate.getNotAfter().toInstant().getEpochSecond())
                        .min()
                        .orElse(0),
                "file",
                file));
    }

    private static void addVersionMetrics(MetricSet metrics, NodeContext context) {
        VersionReport version = context.version().getReport();
        metrics.addGauge(
                "build_info",
                "Always 1. The labels describe this node.",
                1,
                "node",
                context.node().name(),
                "role",
                ProtoTrees.formatEnum(context.node().toNodeInfo().getRole()),
                "version",
                version.getRelease());
        metrics.addGauge(
                "active_cluster_version", "The cluster version that this node uses.", version.getActiveVersion());
        metrics.addGauge(
                "max_cluster_version",
                "The highest cluster version that this build supports.",
                version.getMaxVersion());
    }

    private static void addDiskMetrics(MetricSet metrics, DiskUsage usage) {
        if (usage.capacityBytes() == 0) {
            return;
        }
        metrics.addGauge(
                "disk_capacity_bytes", "The size of the data directory's file system.", (double) usage.capacityBytes());
        metrics.addGauge("disk_free_bytes", "Its free space.", (double) usage.freeBytes());
        metrics.addGauge("disk_reserve_bytes", "The free space below which the node refuses writes.", (double)
                usage.reserveBytes());
        metrics.addGauge(
                "disk_used_ratio",
                "The used share of the file system without the reserve, whoever uses it. At 1 the node refuses writes.",
                (double) (usage.capacityBytes() - usage.freeBytes())
                        / (double) Math.max(1, usage.capacityBytes() - usage.reserveBytes()));
    }

    /** These need no coordinator, so they also show the outages that the cluster's metrics do not survive. */
    private static void addAvailabilityMetrics(MetricSet metrics, ServerNode server) {
        metrics.addGauge(
                "router_ready",
                "1 if GET /ready answers 200.",
                server.explainUnreadiness().isEmpty() ? 1 : 0);
        Set<Integer> ledShards = server.getShardViews().stream()
                .filter(view -> view.leader()
                        && !view.state().doubtsOwnership()
                        && server.getHistory().isVerified())
                .map(ShardView::shard)
                .collect(Collectors.toSet());
        metrics.addGauge(
                "incomplete_shards",
                "The shards that this server leads and that refuse requests in a range which has lost rows.",
                (double) server.getShardViews().stream()
                        .filter(view -> view.leader()
                                && !view.state()
                                        .getIncompleteRanges()
                                        .getRestrictedPositions()
                                        .isEmpty())
                        .count());
        for (int shard : server.getRaftHost().getGroups()) {
            metrics.addGauge(
                    "shard_leader",
                    "1 if this server is verified and leads the shard, and 0 for its other replicas.",
                    ledShards.contains(shard) ? 1 : 0,
                    "shard",
                    String.valueOf(shard));
        }
    }

    private static void addLatencyMetrics(MetricSet metrics, ServerNode server) {
        for (LatencyCounts counts : server.getRouterLatencies().getTotals()) {
            String kind = counts.getWrite() ? "write" : "read";
            metrics.addHistogram(
                    "request_seconds",
                    "Reads and writes of this router's clients, with all retries.",
                    counts,
                    "kind",
                    kind);
            metrics.addCounter(
                    "request_failures",
                    "Those that ended with UNAVAILABLE, UNKNOWN or OVERLOADED.",
                    (double) counts.getFailureCount(),
                    "kind",
                    kind);
        }
        for (LatencyCounts counts : server.getServerLatencies().getTotals()) {
            metrics.addHistogram(
                    "operation_seconds",
                    "Attempts of any client that this server has served as a shard's leader, in whole milliseconds.",
                    counts,
                    "kind",
                    counts.getWrite() ? "write" : "read");
        }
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
