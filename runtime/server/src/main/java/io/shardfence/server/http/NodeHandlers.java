package io.shardfence.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.shardfence.coordinator.CoordinatorNode;
import io.shardfence.httpapi.HttpApi;
import io.shardfence.httpapi.InvalidInputException;
import io.shardfence.httpapi.ProtoBinder;
import io.shardfence.protocol.Histories;
import io.shardfence.protocol.RecoveryAdvice;
import io.shardfence.protocol.wire.ClusterHistory;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.HealthReply;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeReply;
import io.shardfence.protocol.wire.RecoverReply;
import io.shardfence.protocol.wire.RecoverRequest;
import io.shardfence.protocol.wire.WaitingGroup;
import io.shardfence.protocol.wire.WaitingReplica;
import io.shardfence.server.node.NodeContext;
import io.shardfence.shard.node.ServerNode;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The routes that a node answers by itself, also when no group has a quorum. */
record NodeHandlers(NodeContext context, AuditOutbox outbox) {
    private static final Logger LOG = LoggerFactory.getLogger(NodeHandlers.class);
    private static final int MAX_CALLER_LENGTH = 512;

    /** The reply waits this long for its audit record, because the coordinators may need another node's recovery. */
    private static final long AUDIT_WAIT_MS = 1_000;

    List<Route> createRoutes() {
        return List.of(
                new Route("GET", HttpApi.HEALTH_PATH, Route.Access.PUBLIC, request -> reportHealth(Optional.empty())),
                new Route(
                        "GET", HttpApi.READY_PATH, Route.Access.PUBLIC, request -> reportHealth(explainUnreadiness())),
                new Route("GET", HttpApi.NODE_PATH, Route.Access.READ_ONLY, request -> describeNode()),
                new Route("POST", HttpApi.RECOVER_PATH, Route.Access.OPERATOR, this::recoverReplicas));
    }

    List<WaitingGroup> getWaitingGroups() {
        return context.getMarkerKeeper().isParked() ? describeParkedNode() : describeWaitingGroups(waiting -> true);
    }

    private List<WaitingGroup> describeParkedNode() {
        return List.of(createAdvice().describeParkedNode(context.node().id()));
    }

    private RecoveryAdvice createAdvice() {
        return new RecoveryAdvice(this::getNodeName, node -> false);
    }

    private List<WaitingGroup> describeWaitingGroups(Predicate<WaitingReplica> filter) {
        RecoveryAdvice advice = createAdvice();
        List<WaitingGroup> groups = context.raftHost().getWaitingReplicas().stream()
                .filter(filter)
                .map(waiting -> advice.describeWait(context.node().id(), waiting))
                .toList();
        return Optional.ofNullable(context.coordinatorNode())
                .flatMap(CoordinatorNode::explainBootstrapWait)
                .map(reason -> RecoveryAdvice.replaceBootstrapAdvice(groups, reason))
                .orElse(groups);
    }

    private Optional<String> explainUnreadiness() {
        ServerNode server = context.serverNode();
        if (server != null) {
            return server.explainUnreadiness();
        }
        return context.raftHost().listGroupsWithLeader().isEmpty()
                ? Optional.of("it hears no coordinator leader")
                : Optional.empty();
    }

    private CompletableFuture<Response> reportHealth(Optional<String> problem) {
        HealthReply.Builder reply = HealthReply.newBuilder()
                .setStatus(problem.orElse("ok"))
                .setNode(context.node().name())
                .setRole(context.node().toNodeInfo().getRole());
        return completedFuture(Response.createJson(problem.isEmpty() ? 200 : 503, reply.build()));
    }

    private CompletableFuture<Response> describeNode() {
        NodeReply.Builder reply = NodeReply.newBuilder()
                .setNode(context.node().name())
                .setRole(context.node().toNodeInfo().getRole())
                .setClusterId(context.clusterFile().clusterId())
                .setPid(ProcessHandle.current().pid())
                .setReplicaCount(context.raftHost().getGroups().size())
                .setLeaderCount(context.raftHost().getLeaderCount())
                .setElectionCount(context.raftHost().getElectionCount())
                .setParked(context.getMarkerKeeper().isParked())
                .addAllWaitingGroups(getWaitingGroups())
                .setTopologyVersion(context.topology().get().getVersion())
                .setVerified(context.getHistory().isVerified());
        ClusterHistory history = context.getHistory().getHistory();
        if (history.getId() != 0) {
            reply.setHistoryId(Histories.formatId(history.getId()));
        }
        if (history.getParentId() != 0) {
            reply.setParentHistoryId(Histories.formatId(history.getParentId()));
        }
        return completedFuture(Response.createJson(200, reply.build()));
    }

    private CompletableFuture<Response> recoverReplicas(Request request) {
        RecoverRequest recover = ProtoBinder.STRICT
                .bindFields(request.parseFields(), RecoverRequest.newBuilder())
                .build();
        if (recover.getCaller().length() > MAX_CALLER_LENGTH) {
            throw new InvalidInputException("field 'caller' must have at most " + MAX_CALLER_LENGTH + " characters");
        }
        if (!recover.getTrustDisks()) {
            throw new InvalidInputException("field 'trust_disks' must be true; if the disk of this node is old or"
                    + " empty, recovering without its peers loses acknowledged writes and commands");
        }
        if (context.getMarkerKeeper().isParked()) {
            return completedFuture(createRecoverResponse(List.of(), describeParkedNode()));
        }
        Predicate<WaitingReplica> isTrusted = waiting -> context.raftHost().canTrustDisk(waiting.getGroup());
        List<WaitingGroup> groups = describeWaitingGroups(isTrusted);
        Command record = createAuditRecord(request.caller().formatCaller(recover.getCaller()), groups);
        return outbox.saveCommand(record)
                .thenComposeAsync(
                        saved -> {
                            LOG.warn("{} overrides the recovery of {} replicas", request.caller(), groups.size());
                            Response response = createRecoverResponse(
                                    describeWaitingGroups(isTrusted), describeWaitingGroups(isTrusted.negate()));
                            context.raftHost().trustDisks();
                            CompletableFuture<Response> reply = new CompletableFuture<>();
                            outbox.sendCommand(record, () -> reply.complete(response));
                            context.runtime()
                                    .getEnvironment()
                                    .scheduler()
                                    .schedule(AUDIT_WAIT_MS, () -> reply.complete(response));
                            return reply;
                        },
                        context.runtime());
    }

    private static Response createRecoverResponse(List<WaitingGroup> recovered, List<WaitingGroup> refused) {
        RecoverReply.Builder reply =
                RecoverReply.newBuilder().addAllRecoveredGroups(recovered).addAllRefusedGroups(refused);
        return Response.createJson(200, reply.build());
    }

    private Command createAuditRecord(String caller, List<WaitingGroup> groups) {
        Command.Builder record = Command.newBuilder()
                .setId("recover-" + Long.toHexString(ThreadLocalRandom.current().nextLong()))
                .setCaller(caller);
        record.getTrustDisksBuilder()
                .setNode(context.node().name())
                .addAllGroups(groups.stream().map(WaitingGroup::getGroup).toList())
                .setWallTimeUs(context.runtime().getEnvironment().scheduler().getWallTimeUs());
        return record.build();
    }

    private String getNodeName(int nodeId) {
        return context.topology().get().getNodesList().stream()
                .filter(node -> node.getId() == nodeId)
                .map(NodeInfo::getName)
                .findFirst()
                .orElse("node " + nodeId);
    }
}
