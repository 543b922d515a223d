package io.shardfence.routing;

import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.wire.HistoryStatus;

/** Keeps a client that is no node in one history. In a node, the network already belongs to the node's history. */
final class ClientHistory {
    private final Environment env;
    /** Any thread may read it. */
    private volatile long id;

    ClientHistory(Environment env) {
        this.env = env;
    }

    long getId() {
        return id;
    }

    void onPeerStatus(HistoryStatus status) {
        if (env.nodeId() == 0 && id == 0) {
            id = status.getHistory().getId();
        }
    }
}
