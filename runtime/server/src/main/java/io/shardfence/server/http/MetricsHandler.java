package io.shardfence.server.http;

import io.shardfence.httpapi.HttpApi;
import io.shardfence.httpapi.Json;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.ShardsQuery;
import io.shardfence.protocol.wire.StatusQuery;
import io.shardfence.server.metrics.ClusterMetrics;
import io.shardfence.server.metrics.MetricSet;
import io.shardfence.server.metrics.NodeMetrics;
import io.shardfence.server.node.ListenerSecurity;
import io.shardfence.server.node.NodeContext;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Serves the node's metrics, and on a coordinator also the cluster's, in the Prometheus text format. */
record MetricsHandler(NodeContext context, QueryGate gate) {
    private static final int QUERY_TIMEOUT_MS = 2_000;

    List<Route> createRoutes() {
        return List.of(
                new Route(
                        "GET",
                        HttpApi.METRICS_PATH,
                        Route.Access.READ_ONLY,
                        request -> gate.submitQuery(QUERY_TIMEOUT_MS, this::collectMetrics)),
                new Route(
                        "GET",
                        HttpApi.TARGETS_PATH,
                        Route.Access.READ_ONLY,
                        request -> gate.submitQuery(QUERY_TIMEOUT_MS, this::listTargets)));
    }

    /** Lists the nodes for Prometheus's HTTP service discovery. It needs no quorum. */
    private CompletableFuture<Response> listTargets(int timeoutMs, Executor encoder) {
        List<NodeInfo> nodes = context.topology().get().getNodesList();
        return CompletableFuture.supplyAsync(
                () -> Response.create(
                        200,
                        "application/json",
                        Json.formatBytes(nodes.stream()
                                .map(MetricsHandler::describeTarget)
                                .toList())),
                encoder);
    }

    private static Map<String, Object> describeTarget(NodeInfo node) {
        String host = node.getHost().contains(":") ? "[" + node.getHost() + "]" : node.getHost();
        return Map.of(
                "targets", List.of(host + ":" + node.getHttpPort()), "labels", Map.of("instance", node.getName()));
    }

    private CompletableFuture<Response> collectMetrics(int timeoutMs, Executor encoder) {
        MetricSet metrics = new MetricSet();
        NodeMetrics.addLogicMetrics(metrics, context);
        ListenerSecurity security = context.security();
        if (security != null) {
            NodeMetrics.addCertificateMetrics(metrics, security.certificates());
        }
        return queryLeader(AdminRequest.newBuilder().setStatus(StatusQuery.getDefaultInstance()), timeoutMs)
                .thenCombineAsync(
                        queryLeader(AdminRequest.newBuilder().setShards(ShardsQuery.getDefaultInstance()), timeoutMs),
                        (status, shards) -> encodeMetrics(metrics, status, shards),
                        encoder);
    }

    /**
     * Returns an empty reply on a server. Followers ask too: targets are scraped at different times, so a round of scrapes can miss
     * a leader that changes often, and each gap restarts the {@code for} period of an alert.
     */
    private CompletableFuture<AdminReply> queryLeader(AdminRequest.Builder request, int timeoutMs) {
        if (context.coordinatorNode() == null) {
            return CompletableFuture.completedFuture(AdminReply.getDefaultInstance());
        }
        CompletableFuture<AdminReply> reply = new CompletableFuture<>();
        context.client().sendAdminRequest(request.build(), timeoutMs, reply::complete);
        return reply;
    }

    private static Response encodeMetrics(MetricSet metrics, AdminReply status, AdminReply shards) {
        NodeMetrics.addProcessMetrics(metrics);
        if (status.hasStatus() && shards.hasShards()) {
            ClusterMetrics.addStatusMetrics(metrics, status.getStatus());
            ClusterMetrics.addShardMetrics(metrics, shards.getShards());
        }
        return Response.create(200, MetricSet.CONTENT_TYPE, metrics.formatText());
    }
}
