package io.shardfence.protocol;

import io.shardfence.protocol.wire.DataRelay;
import io.shardfence.protocol.wire.Envelope;

/** Which messages may travel in a {@link DataRelay}. See journal/bugs/clients-8.md. */
public final class DataRelays {
    private DataRelays() {}

    /** Snapshots and backups are left out: their pages are large, and they stay with one node. */
    public static boolean isRelayableRequest(Envelope message) {
        return message.hasDataRequest()
                || message.getShardQuery().hasScanKeys()
                || message.getShardQuery().hasListChunks()
                || message.getShardQuery().hasCheckEntries();
    }

    public static boolean isReply(Envelope message) {
        return message.hasDataReply() || message.hasShardQueryReply();
    }

    /** Returns what the sender of {@code message} sends to a forwarder. */
    public static Envelope wrapMessage(int destination, Envelope message) {
        return Envelope.newBuilder()
                .setDataRelay(DataRelay.newBuilder().setDestination(destination).setMessage(message))
                .build();
    }

    /** Returns the relayed message, or {@code message} itself if it is no DataRelay. */
    public static Envelope unwrapMessage(Envelope message) {
        return message.hasDataRelay() ? message.getDataRelay().getMessage() : message;
    }
}
