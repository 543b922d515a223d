package io.shardfence.routing;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.FakeScheduler;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.Network;
import io.shardfence.protocol.env.Tracer;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.DataReply;
import io.shardfence.protocol.wire.DataRequest;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Result;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.ShardQuery;
import io.shardfence.protocol.wire.ShardQueryReply;
import io.shardfence.protocol.wire.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A client whose messages a test reads and answers by hand. Shard 0 begins with every chunk. */
final class ScriptedCluster implements Network {
    static final List<Integer> COORDINATORS = List.of(1, 2, 3);
    static final List<List<Integer>> REPLICAS = List.of(List.of(4, 5, 6), List.of(7, 8, 9));
    static final int CHUNK_COUNT = 16;
    static final long TIMEOUT_MS = 10_000;

    final FakeScheduler scheduler = new FakeScheduler(1);
    final List<Sent<Operation>> operations = new ArrayList<>();
    final List<Sent<AdminRequest>> adminRequests = new ArrayList<>();
    final List<Sent<ShardQuery>> queries = new ArrayList<>();
    final List<DataResult> results = new ArrayList<>();
    final ClusterClient client = new ClusterClient(
            new Environment(0, scheduler, this, scheduler.createRandom(), Tracer.NONE), createTopology(1, REPLICAS));
    Consumer<Sent<Operation>> operationListener = sent -> {};
    int dataRequestCount;
    List<NodeInfo> addressedNodes = List.of();

    record Sent<T>(int node, T message) {}

    static Topology createTopology(long version, List<List<Integer>> replicas) {
        Topology.Builder topology = Topology.newBuilder().setVersion(version).setChunkCount(CHUNK_COUNT);
        COORDINATORS.forEach(id -> topology.addNodesBuilder().setId(id).setRole(NodeRole.NODE_ROLE_COORDINATOR));
        for (int shard = 0; shard < replicas.size(); shard++) {
            replicas.get(shard)
                    .forEach(id -> topology.addNodesBuilder().setId(id).setRole(NodeRole.NODE_ROLE_SERVER));
            topology.addShardsBuilder()
                    .setId(shard)
                    .addAllReplicas(replicas.get(shard))
                    .addAllTargetReplicas(replicas.get(shard))
                    .setInitialChunks(ChunkSpace.createRange(0, shard == 0 ? CHUNK_COUNT : 0));
        }
        return topology.build();
    }

    @Override
    public void send(int peer, Lane lane, Envelope message) {
        if (message.hasAdminRequest()) {
            adminRequests.add(new Sent<>(peer, message.getAdminRequest()));
        } else if (message.hasShardQuery()) {
            queries.add(new Sent<>(peer, message.getShardQuery()));
        } else {
            dataRequestCount++;
            for (Operation operation : message.getDataRequest().getOperationsList()) {
                operations.add(new Sent<>(peer, operation));
                operationListener.accept(new Sent<>(peer, operation));
            }
        }
    }

    @Override
    public void setNodes(List<NodeInfo> nodes) {
        addressedNodes = nodes;
    }

    void executeOperation(OperationKind kind, String key) {
        client.execute(kind, ByteString.copyFromUtf8(key), ByteString.EMPTY, TIMEOUT_MS, results::add);
    }

    void writeKey(String key) {
        executeOperation(OperationKind.OPERATION_KIND_SET, key);
    }

    <T> Sent<T> takeNext(List<Sent<T>> messages) {
        scheduler.waitUntil(() -> !messages.isEmpty(), TIMEOUT_MS);
        return messages.remove(0);
    }

    Sent<Operation> takeOperation() {
        return takeNext(operations);
    }

    DataResult waitForResult() {
        scheduler.waitUntil(() -> !results.isEmpty(), 2 * TIMEOUT_MS);
        return results.remove(0);
    }

    static Result.Builder createResult(ResultCode code) {
        return Result.newBuilder().setCode(code);
    }

    void sendResult(Sent<Operation> sent, ResultCode code) {
        sendResult(sent, createResult(code));
    }

    void sendResult(Sent<Operation> sent, Result.Builder result) {
        Operation operation = sent.message();
        result.setSession(operation.getSession())
                .setSequence(operation.getSequence())
                .setAttempt(operation.getAttempt());
        client.onMessage(
                sent.node(),
                Envelope.newBuilder()
                        .setDataReply(DataReply.newBuilder().addResults(result))
                        .build());
    }

    void reportUnsent(Sent<Operation> sent) {
        client.onUnsent(
                sent.node(),
                Envelope.newBuilder()
                        .setDataRequest(DataRequest.newBuilder().addOperations(sent.message()))
                        .build());
    }

    void sendAdminReply(Sent<AdminRequest> sent, AdminReply.Builder reply) {
        reply.setRequestId(sent.message().getRequestId());
        client.onMessage(sent.node(), Envelope.newBuilder().setAdminReply(reply).build());
    }

    void sendQueryReply(Sent<ShardQuery> sent, ShardQueryReply.Builder reply) {
        reply.setRequestId(sent.message().getRequestId());
        client.onMessage(
                sent.node(), Envelope.newBuilder().setShardQueryReply(reply).build());
    }
}
