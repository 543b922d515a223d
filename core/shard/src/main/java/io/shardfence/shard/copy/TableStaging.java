package io.shardfence.shard.copy;

import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.CopyRequest;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.TableReply;
import io.shardfence.protocol.wire.TableRequest;
import io.shardfence.protocol.wire.TableState;
import io.shardfence.shard.context.ServerContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A recipient leader's distribution of one table file to its replicas. They fetch it in a chain, so that no machine
 * sends it twice.
 */
final class TableStaging {
    private final ServerContext server;
    private final ReplicaTables tables;
    private final int donorNode;
    private final TableRequest request;
    private final Map<Integer, TableState> peerStates = new TreeMap<>();
    /** A fetch that is repeated after a failure advances only beyond its earlier bytes. */
    private final Map<Integer, Long> maxReceivedByteCounts = new TreeMap<>();

    private long fetchTimeMs = Long.MIN_VALUE;

    TableStaging(
            ServerContext server, ReplicaTables tables, long appliedIndex, int senderNode, CopyRequest copyRequest) {
        this.server = server;
        this.tables = tables;
        donorNode = copyRequest.getExporterNode() != 0 ? copyRequest.getExporterNode() : senderNode;
        request = TableRequest.newBuilder()
                .setShard(copyRequest.getRecipient())
                .setCopyId(copyRequest.getCopyId())
                .setTable(copyRequest.getBatch().getTable())
                .setFrom(copyRequest.getBatch().getFrom())
                .setAppliedIndex(appliedIndex)
                .build();
    }

    /** Asks {@code nodes} to fetch the file, or to keep it. {@code onFetchEnd} concerns the local fetch. */
    void requestFetches(List<Integer> nodes, Runnable onFetchEnd) {
        tables.fetchTable(request.toBuilder().addSources(donorNode).build(), onFetchEnd);
        int self = server.env().nodeId();
        recordReceivedBytes(self, tables.getReceivedByteCount(request.getTable().getId()));
        TableRequest.Builder followerRequest = request.toBuilder();
        if (request.getTable().hasPacedByteCount()) {
            // Members that each waited for their own rate would burst at different times, and never hold the same file.
            if (!tables.holdsTable(request.getTable().getId())) {
                return;
            }
            followerRequest.getTableBuilder().setPacedByteCount(0);
        }
        int previous = self;
        List<Integer> chain = new ArrayList<>(nodes);
        chain.removeIf(node -> node == self);
        // Each file takes another path, because a pair of machines has a lower limit than a machine.
        Collections.rotate(chain, (int) request.getTable().getId());
        for (int node : chain) {
            List<Integer> sources = node == donorNode
                    ? List.of(donorNode, self)
                    : Stream.of(previous, self, donorNode).distinct().toList();
            server.send(
                    node,
                    Lane.DATA,
                    Envelope.newBuilder()
                            .setTableRequest(followerRequest.clearSources().addAllSources(sources)));
            previous = node;
        }
    }

    /** Returns whether {@code reply} concerns this file. */
    boolean recordReply(int peer, TableReply reply) {
        boolean matches = reply.getTableId() == request.getTable().getId();
        if (matches) {
            peerStates.put(peer, reply.getState());
            recordReceivedBytes(peer, reply.getReceivedByteCount());
        }
        return matches;
    }

    /** Returns when a member was last seen to receive further bytes. */
    long getFetchTimeMs() {
        return fetchTimeMs;
    }

    /** Returns whether the donor could not supply the file, and must export its rows again. */
    boolean hasFailed() {
        return getState(server.env().nodeId()) == TableState.TABLE_STATE_FAILED;
    }

    boolean lacksSpaceOn(List<Integer> nodes) {
        return nodes.stream().anyMatch(node -> getState(node) == TableState.TABLE_STATE_NO_SPACE);
    }

    boolean isHeldBy(List<Integer> nodes) {
        return nodes.stream().allMatch(node -> getState(node) == TableState.TABLE_STATE_HELD);
    }

    private void recordReceivedBytes(int node, long byteCount) {
        if (byteCount > maxReceivedByteCounts.getOrDefault(node, 0L)) {
            maxReceivedByteCounts.put(node, byteCount);
            fetchTimeMs = server.getNowMs();
        }
    }

    private TableState getState(int node) {
        return node == server.env().nodeId()
                ? tables.getReportedState(request.getTable().getId())
                : peerStates.getOrDefault(node, TableState.TABLE_STATE_PENDING);
    }
}
