package io.shardfence.raft.context;

import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.RaftBatch;
import io.shardfence.protocol.wire.RaftHeartbeat;
import io.shardfence.protocol.wire.RaftMessage;
import io.shardfence.protocol.wire.RaftRelay;
import java.util.LinkedHashMap;
import java.util.Map;

/** Collects the messages of one turn into one batch for each peer and lane. */
public final class Outbox {
    /** A batch is sent early at this size, to stay far below the transport's message limit. */
    private static final int MAX_BATCH_BYTES = 1 << 20;

    private final HostContext host;
    private final Map<Destination, Batch> batches = new LinkedHashMap<>();
    private long joinId;

    Outbox(HostContext host) {
        this.host = host;
    }

    public void setJoinId(long newJoinId) {
        joinId = newJoinId;
    }

    public void add(int peer, Lane lane, RaftMessage message) {
        Destination destination = new Destination(peer, lane);
        Batch batch = getBatch(destination);
        batch.builder.addMessages(message);
        sendIfFull(destination, batch, message.getSerializedSize());
    }

    void addRelay(int peer, RaftRelay relay) {
        Destination destination = new Destination(peer, Lane.CONTROL);
        Batch batch = getBatch(destination);
        batch.builder.addRelays(relay);
        sendIfFull(destination, batch, relay.getSerializedSize());
    }

    private void sendIfFull(Destination destination, Batch batch, int addedByteCount) {
        batch.byteCount += addedByteCount;
        if (batch.byteCount >= MAX_BATCH_BYTES) {
            batches.remove(destination);
            send(destination, batch);
        }
    }

    void addHeartbeat(int peer, RaftHeartbeat heartbeat) {
        getBatch(new Destination(peer, Lane.CONTROL)).builder.setHeartbeat(heartbeat);
    }

    public void flush() {
        batches.forEach(this::send);
        batches.clear();
    }

    private Batch getBatch(Destination destination) {
        host.turns.request();
        return batches.computeIfAbsent(destination, unused -> new Batch());
    }

    private void send(Destination destination, Batch batch) {
        if (host.sealed) {
            return;
        }
        Envelope envelope =
                Envelope.newBuilder().setRaft(batch.builder.setJoinId(joinId)).build();
        host.environment.network().send(destination.peer(), destination.lane(), envelope);
    }

    private record Destination(int peer, Lane lane) {}

    private static final class Batch {
        final RaftBatch.Builder builder = RaftBatch.newBuilder();
        int byteCount;
    }
}
