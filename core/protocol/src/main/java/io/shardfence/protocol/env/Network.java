package io.shardfence.protocol.env;

import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.HistoryStatus;
import io.shardfence.protocol.wire.NodeInfo;
import java.util.List;

/**
 * Unreliable messages: any may be lost, duplicated, delayed or reordered. A peer is a node id if positive, and a
 * connected client if negative. A message to the local node is delivered like any other, never within the call.
 */
public interface Network {
    /** No connected client has a lower peer. The logic may use those for clients that it reaches through another node. */
    int MIN_CLIENT_PEER = Integer.MIN_VALUE / 2;

    /** Queues {@code message}, connecting if needed. It is dropped if the peer is unreachable or its queue is full. */
    void send(int peer, Lane lane, Envelope message);

    /** Returns false while earlier replies to {@code peer} fill its queue, so that a large one should wait. */
    default boolean canSendReply(int peer, Lane lane) {
        return true;
    }

    /** Sets the addresses of {@code nodes}. Every other node keeps its address. */
    void setNodes(List<NodeInfo> nodes);

    /** From now on exchanges no message with a node for which {@link VersionRange#isCompatible} is false. */
    default void setVersions(VersionRange supported, int activeVersion) {}

    /**
     * Announces {@code status} to all peers. From now on, a peer of another history exchanges only its handshake with this process.
     * If a history id other than 0 is replaced, every connection closes. Wrappers of a network need not forward this call.
     */
    default void setHistoryStatus(HistoryStatus status) {}

    /**
     * From now on, one of {@code nodes} that connects gets {@code Verification.LOST_NOTICE}, even if its history or version would be
     * refused, provided that {@code Histories.appliesLostNodes}. Wrappers of a network need not forward this call.
     */
    default void setLostNodes(List<Integer> nodes) {}
}
