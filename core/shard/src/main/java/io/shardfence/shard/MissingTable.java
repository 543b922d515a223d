package io.shardfence.shard;

import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.CopyRequest;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.TableReply;
import io.shardfence.protocol.wire.TableRequest;
import io.shardfence.protocol.wire.TableState;
import io.shardfence.raft.Replica;
import io.shardfence.shard.state.ShardProbe;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Obtains the table file of the next entry to apply, for a replica that was slow or away when the file was sent. */
final class MissingTable {
    private static final Logger LOG = LoggerFactory.getLogger(MissingTable.class);
    private static final long POLL_INTERVAL_MS = 250;

    private final ServerContext server;
    private final Replica replica;
    private final ReplicaTables tables;
    private final TableRequest request;
    private final Map<Integer, TableState> peerStates = new TreeMap<>();
    private final Set<Integer> failedSources = new TreeSet<>();
    private long pollTimeMs = Long.MIN_VALUE;
    private boolean rebuildRequested;
    private boolean dropped;

    MissingTable(ServerContext server, Replica replica, ReplicaTables tables, long index, CopyRequest entry) {
        this.server = server;
        this.replica = replica;
        this.tables = tables;
        request = TableRequest.newBuilder()
                .setShard(entry.getRecipient())
                .setCopyId(entry.getCopyId())
                .setTable(entry.getBatch().getTable())
                .setAppliedIndex(index - 1)
                .build();
    }

    /** Returns whether a later entry drops the copy, so that this one can be applied without the file. */
    boolean isDropped() {
        return dropped;
    }

    boolean isResolved() {
        return dropped || getState() == TableState.TABLE_STATE_HELD;
    }

    void advanceSearch() {
        long nowMs = server.getNowMs();
        if (isResolved()) {
            replica.resumeApplying();
        } else if (nowMs >= pollTimeMs && !rebuildRequested && isLost()) {
            LOG.warn(
                    "shard={} needs a snapshot: no peer has the table file of entry {}",
                    request.getShard(),
                    request.getAppliedIndex() + 1);
            server.env().tracer().hitProbe(ShardProbe.TABLE_GONE);
            rebuildRequested = true;
            replica.requestRebuild();
        } else if (nowMs >= pollTimeMs) {
            pollTimeMs = nowMs + POLL_INTERVAL_MS;
            if (server.tableFiles().isStored(request.getTable().getId())) {
                // A file that was recovered at start is only verified.
                fetchFrom(List.of());
            }
            // Also during a fetch, whose sources delete the file when the copy is dropped.
            listPeers()
                    .forEach(peer ->
                            server.send(peer, Lane.DATA, Envelope.newBuilder().setTableRequest(request)));
        }
    }

    void onReply(int peer, TableReply reply) {
        if (reply.getTableId() != request.getTable().getId() || reply.getAppliedIndex() != request.getAppliedIndex()) {
            return;
        }
        peerStates.put(peer, reply.getState());
        switch (reply.getState()) {
            case TABLE_STATE_DROPPED -> {
                server.env().tracer().hitProbe(ShardProbe.TABLE_OF_DROPPED_COPY_SKIPPED);
                dropped = true;
                replica.resumeApplying();
            }
            case TABLE_STATE_HELD -> {
                onHolderFound(peer);
            }
            default -> {}
        }
    }

    /**
     * Two voters that each lack a file could together still be the only complete replica besides their source. So a voter
     * gives up its state only when a quorum has flushed the entry, or no member has the file. A learner's counts for nothing.
     */
    private boolean isLost() {
        int self = server.env().nodeId();
        boolean allLackIt = replica.getMembers().stream()
                .allMatch(node -> node == self
                        || peerStates.getOrDefault(node, TableState.TABLE_STATE_HELD) != TableState.TABLE_STATE_HELD);
        boolean awaitsHolder = getState() == TableState.TABLE_STATE_FETCHING
                || (getState() == TableState.TABLE_STATE_NO_SPACE
                        && replica.getMembers().stream()
                                .anyMatch(node ->
                                        replica.isAlive(node) && peerStates.get(node) == TableState.TABLE_STATE_HELD));
        return !awaitsHolder
                && isAnyPeerPast()
                && (allLackIt
                        || peerStates.containsValue(TableState.TABLE_STATE_SUPERSEDED)
                        || !replica.getVoters().contains(self));
    }

    private boolean isAnyPeerPast() {
        return peerStates.containsValue(TableState.TABLE_STATE_GONE)
                || peerStates.containsValue(TableState.TABLE_STATE_SUPERSEDED);
    }

    /** A peer that answers but could not supply the file, as with a hung disk, counts as lacking it if a snapshot would do. */
    private void onHolderFound(int peer) {
        if (failedSources.contains(peer) && isAnyPeerPast()) {
            peerStates.put(peer, TableState.TABLE_STATE_ABSENT);
        } else if (getState() != TableState.TABLE_STATE_FETCHING) {
            server.env().tracer().hitProbe(ShardProbe.TABLE_FETCHED_FOR_ENTRY);
            fetchFrom(peerStates.keySet().stream()
                    .filter(node -> peerStates.get(node) == TableState.TABLE_STATE_HELD)
                    .toList());
        }
    }

    private void fetchFrom(List<Integer> sources) {
        tables.fetchTable(request.toBuilder().addAllSources(sources).build(), () -> {
            if (getState() == TableState.TABLE_STATE_ABSENT) {
                failedSources.addAll(sources);
            }
            replica.resumeApplying();
        });
    }

    private List<Integer> listPeers() {
        // The log's membership may be older than the entry, so the topology's counts too.
        return Stream.concat(replica.getMembers().stream(), server.directory().getReplicas(request.getShard()).stream())
                .filter(node -> node != server.env().nodeId())
                .distinct()
                .toList();
    }

    private TableState getState() {
        return tables.getState(request.getTable().getId());
    }
}
