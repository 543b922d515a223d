package io.shardfence.protocol.env;

import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.HistoryStatus;

/** The logic of one process, as the network sees it. */
public interface Endpoint {
    void onMessage(int peer, Envelope message);

    /**
     * A process that calls itself {@code peer} has announced {@code status}, in a handshake or later. The call precedes every message
     * that the peer sent in that status, and may repeat. It is all that arrives from a process of another history.
     */
    default void onHistoryStatus(int peer, HistoryStatus status) {}

    /** A connection with {@code peer} closed or was refused. This is a hint: silent failures produce no call. */
    default void onDisconnect(int peer) {}

    /** {@code message} was dropped before any byte of it left, so it can never arrive. Other losses produce no call. */
    default void onUnsent(int peer, Envelope message) {}
}
