package io.shardfence.shard;

import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.CopyRequest;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.TableReply;
import io.shardfence.protocol.wire.TableRequest;
import io.shardfence.protocol.wire.TableState;
import io.shardfence.raft.Replica;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A recipient leader's distribution of one table file to its replicas. They fetch it in a chain, so that no machine
 * sends it twice.
 */
final class TableStaging {
    /** How long a slow replica holds up a file that a quorum has. It then fetches the file when it applies the entry. */
    private static final long MAX_STRAGGLER_WAIT_MS = 2_000;

    private final ServerContext server;
    private final Replica replica;
    private final ReplicaTables tables;
    private final int donorNode;
    private final TableRequest request;
    /** The replicas that the shard's files do not wait for, until they hold one in time again. */
    private final Set<Integer> stragglers;

    private final Map<Integer, TableState> peerStates = new TreeMap<>();
    private long quorumTimeMs = Long.MAX_VALUE;

    TableStaging(
            ServerContext server,
            Replica replica,
            ReplicaTables tables,
            Set<Integer> stragglers,
            int donorNode,
            CopyRequest copyRequest) {
        this.server = server;
        this.replica = replica;
        this.tables = tables;
        this.stragglers = stragglers;
        this.donorNode = donorNode;
        request = TableRequest.newBuilder()
                .setShard(copyRequest.getRecipient())
                .setCopyId(copyRequest.getCopyId())
                .setTable(copyRequest.getBatch().getTable())
                .setFrom(copyRequest.getBatch().getFrom())
                .setAppliedIndex(replica.getAppliedIndex())
                .build();
    }

    /** Asks every live replica that lacks the file to fetch it. {@code onFetchEnd} concerns the local one. */
    void requestFetches(Runnable onFetchEnd) {
        tables.fetchTable(request.toBuilder().addSources(donorNode).build(), onFetchEnd);
        int self = server.env().nodeId();
        int previous = self;
        List<Integer> chain = new ArrayList<>(listLivePeers());
        // Each file takes another path, because a pair of machines has a lower limit than a machine.
        Collections.rotate(chain, (int) request.getTable().getId());
        for (int node : chain) {
            if (getState(node) != TableState.TABLE_STATE_HELD) {
                List<Integer> sources = Stream.of(previous, self, donorNode)
                        .filter(source -> source != node)
                        .distinct()
                        .toList();
                server.send(
                        node,
                        Lane.DATA,
                        Envelope.newBuilder()
                                .setTableRequest(request.toBuilder().addAllSources(sources)));
            }
            previous = stragglers.contains(node) ? previous : node;
        }
    }

    void onReply(int peer, TableReply reply) {
        if (reply.getTableId() == request.getTable().getId() && getState(peer) != TableState.TABLE_STATE_HELD) {
            peerStates.put(peer, reply.getState());
        }
    }

    boolean hasFailed() {
        return getState(server.env().nodeId()) == TableState.TABLE_STATE_ABSENT;
    }

    boolean lacksSpace() {
        return replica.getVoters().stream()
                .anyMatch(node -> replica.isAlive(node) && getState(node) == TableState.TABLE_STATE_NO_SPACE);
    }

    /** Returns whether the log may name the file: this replica and a quorum hold it, and the others have had their time. */
    boolean isReady() {
        List<Integer> voters = replica.getVoters();
        long holderCount = voters.stream()
                .filter(node -> getState(node) == TableState.TABLE_STATE_HELD)
                .count();
        if (getState(server.env().nodeId()) != TableState.TABLE_STATE_HELD
                || !server.rules().isTableQuorum(holderCount, voters.size())
                || lacksSpace()) {
            return false;
        }
        quorumTimeMs = Math.min(quorumTimeMs, server.getNowMs());
        boolean timedOut = server.getNowMs() - quorumTimeMs >= MAX_STRAGGLER_WAIT_MS;
        boolean waits = false;
        for (int node : listLivePeers()) {
            if (getState(node) == TableState.TABLE_STATE_HELD) {
                stragglers.remove(node);
            } else if (timedOut) {
                stragglers.add(node);
            } else {
                waits |= !stragglers.contains(node) && getState(node) == TableState.TABLE_STATE_FETCHING;
            }
        }
        return !waits;
    }

    private TableState getState(int node) {
        return node == server.env().nodeId()
                ? tables.getState(request.getTable().getId())
                : peerStates.getOrDefault(node, TableState.TABLE_STATE_FETCHING);
    }

    private List<Integer> listLivePeers() {
        return replica.getMembers().stream()
                .filter(node -> node != server.env().nodeId() && replica.isAlive(node))
                .toList();
    }
}
