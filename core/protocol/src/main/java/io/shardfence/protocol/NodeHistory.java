package io.shardfence.protocol;

import io.shardfence.protocol.env.HistoryStore;
import io.shardfence.protocol.env.Network;
import io.shardfence.protocol.wire.ClusterHistory;
import io.shardfence.protocol.wire.HistoryStatus;
import io.shardfence.protocol.wire.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The history of one node, and whether this process is verified. It is the only writer of the {@link HistoryStore}, and keeps the
 * network's handshake in step with it. It runs on the logic thread. See docs/concepts/histories.md.
 */
public final class NodeHistory {
    private final HistoryStore store;
    private final Network network;
    private final List<Runnable> listeners = new ArrayList<>();
    private final Map<Integer, HistoryStatus> peerStatuses = new TreeMap<>();
    private HistoryStatus status;

    /** {@code network} must be the process's own, and not a wrapper of it. */
    public NodeHistory(HistoryStore store, Network network) {
        this.store = store;
        this.network = network;
        status = HistoryStatus.newBuilder().setHistory(store.loadHistory()).build();
        network.setHistoryStatus(status);
    }

    public ClusterHistory getHistory() {
        return status.getHistory();
    }

    /** Returns 0 while the node is empty. */
    public long getId() {
        return getHistory().getId();
    }

    /** Returns whether this process has evidence, from after its start, that its history is in use. */
    public boolean isVerified() {
        return status.getVerified();
    }

    /** {@code listener} runs after each change of the history or of {@link #isVerified}. */
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    /** Makes an empty node a member of {@code history}, durably. It does nothing on any other node. */
    public void joinHistory(ClusterHistory history) {
        if (getId() == 0 && history.getId() != 0) {
            saveHistory(history);
        }
    }

    /** Announces the id of an empty coordinator's disk, durably, until the node joins a history. It does nothing on any other node. */
    public void setFounderDiskId(long diskId) {
        if (getId() == 0) {
            saveHistory(ClusterHistory.newBuilder().addFounderDiskIds(diskId).build());
        }
    }

    /** As {@link #joinHistory}, for a new cluster's first topology, or one that data directory 7 or earlier has stored. */
    public void joinHistoryOf(Topology topology) {
        joinHistory(ClusterHistory.newBuilder()
                .setId(Topologies.getHistoryId(topology))
                .build());
    }

    /**
     * Moves the node to {@code child}, durably, if it is empty, belongs to the parent, or has missed only recoveries of the
     * coordinators. The process is then unverified, and the connections of its former history close.
     *
     * @return whether the node belongs to {@code child} afterwards, which includes a repeated call
     */
    public boolean adoptChild(ClusterHistory child) {
        if (child.getId() == 0 || child.getId() == child.getParentId()) {
            throw new IllegalArgumentException("a child history needs an id of its own, but has " + child.getId());
        }
        if (getId() == child.getParentId()) {
            saveHistory(Histories.addAncestors(child, getHistory()));
        } else if (getId() == 0 || Histories.isRecoveredFrom(child, getId())) {
            saveHistory(child);
        }
        return getId() == child.getId();
    }

    /** Only a node that has a history can be verified. */
    public void setVerified(boolean verified) {
        if (verified && getId() == 0) {
            throw new IllegalStateException("a node with history_id 0 cannot be verified");
        }
        if (verified != isVerified()) {
            publishStatus(status.toBuilder().setVerified(verified).build());
        }
    }

    /** Announces the node's entry in the {@code join_ids} of its own topology. */
    void setJoinId(long joinId) {
        if (joinId != status.getJoinId()) {
            status = status.toBuilder().setJoinId(joinId).build();
            network.setHistoryStatus(status);
        }
    }

    /** Has the handshake tell {@code nodes} that they are lost. */
    void setLostNodes(List<Integer> nodes) {
        network.setLostNodes(nodes);
    }

    long getJoinId() {
        return status.getJoinId();
    }

    /** A node that was empty when its history began has only the parent's id, so it takes the other ancestors from a peer after each start. */
    void recordPeerStatus(int peer, HistoryStatus peerStatus) {
        peerStatuses.put(peer, peerStatus);
        ClusterHistory peerHistory = peerStatus.getHistory();
        if (peerHistory.getId() == getId() && Histories.hasMoreAncestors(peerHistory, getHistory())) {
            status = status.toBuilder().setHistory(peerHistory).build();
            network.setHistoryStatus(status);
        }
    }

    /** Returns what a process with the id {@code node} last announced, whatever its history, or the default instance. */
    public HistoryStatus getPeerStatus(int node) {
        return peerStatuses.getOrDefault(node, HistoryStatus.getDefaultInstance());
    }

    /** Returns whether a process with the id {@code node} has completed a handshake with this one. */
    public boolean hasPeerStatus(int node) {
        return peerStatuses.containsKey(node);
    }

    private void saveHistory(ClusterHistory history) {
        store.saveHistory(history);
        publishStatus(status.toBuilder().setHistory(history).setVerified(false).build());
    }

    private void publishStatus(HistoryStatus next) {
        status = next;
        network.setHistoryStatus(next);
        listeners.forEach(Runnable::run);
    }
}
