package io.shardfence.protocol.env;

import io.shardfence.protocol.wire.Envelope;

/** The logic of one process, as the network sees it. */
public interface Endpoint {
    void onMessage(int peer, Envelope message);

    /** A connection with {@code peer} closed or was refused. This is a hint: silent failures produce no call. */
    default void onDisconnect(int peer) {}

    /** {@code message} was dropped before any byte of it left, so it can never arrive. Other losses produce no call. */
    default void onUnsent(int peer, Envelope message) {}
}
