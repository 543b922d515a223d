package io.shardfence.routing;

import io.shardfence.protocol.Histories;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.wire.HistoryStatus;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.function.Consumer;

/**
 * Keeps a client that is no node in the first verified history that it meets, and notices when another has replaced it. The network
 * refuses the nodes of every other history, so no answer depends on that notice. In a node, the node's history does the same.
 */
final class ClientHistory {
    /** One node of another history may only have taken an address, so the client's own get this long to answer. */
    private static final long CHANGE_TIMEOUT_MS = 2_000;

    private final Environment env;
    private final Runnable probeCluster;
    private final IntLinkedOpenHashSet verifiedNodes = new IntLinkedOpenHashSet();
    private Consumer<String> changeListener = reason -> {};
    /** Any thread may read it. */
    private volatile long id;

    private boolean isTimerRunning;
    private boolean hasOwnReply;

    /** {@code probeCluster} sends a request that any node of the client's history can answer. */
    ClientHistory(Environment env, Runnable probeCluster) {
        this.env = env;
        this.probeCluster = probeCluster;
    }

    long getId() {
        return id;
    }

    void setChangeListener(Consumer<String> listener) {
        changeListener = listener;
    }

    /** A node announces that it is verified before it serves a row, so the id is fixed before the first answer. */
    void onPeerStatus(int node, HistoryStatus status) {
        if (env.nodeId() != 0) {
            return;
        }
        long peerId = status.getHistory().getId();
        if (status.getVerified() && id == 0) {
            id = peerId;
            env.network()
                    .setHistoryStatus(HistoryStatus.newBuilder()
                            .setHistory(status.getHistory())
                            .build());
        }
        if (status.getVerified() && peerId == id) {
            verifiedNodes.add(node);
            return;
        }
        verifiedNodes.remove(node);
        if (status.getVerified() && !isTimerRunning) {
            isTimerRunning = true;
            hasOwnReply = false;
            env.scheduler().schedule(CHANGE_TIMEOUT_MS, () -> checkForChange(node, peerId));
            env.scheduler().defer(probeCluster);
        }
    }

    void onMessage(int node) {
        hasOwnReply |= isTimerRunning && verifiedNodes.contains(node);
    }

    private void checkForChange(int node, long peerId) {
        isTimerRunning = false;
        if (!hasOwnReply) {
            changeListener.accept(
                    "the cluster was created again, restored or recovered: this client belongs to history "
                            + Histories.formatId(id) + ", but node " + node + " to " + Histories.formatId(peerId)
                            + "; connect a new client to use it");
        }
    }
}
