package io.shardfence.shard;

import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.CopyReply;
import io.shardfence.protocol.wire.CopyRequest;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.raft.Replica;
import io.shardfence.shard.state.Copy;
import io.shardfence.shard.state.ShardProbe;
import io.shardfence.shard.state.ShardState;
import java.util.ArrayDeque;

/** Puts donors' requests into the recipient's log, and answers each with the copy's cursor. */
final class CopyReceiver {
    private static final long MAX_WAIT_MS = 200;
    private static final long MAX_WAITING_BYTES = 8 << 20;
    private static final long MAX_UNAPPLIED_BYTES = 16 << 20;

    private final ServerContext server;
    private final ShardState state;
    private final Replica replica;
    private final Proposals proposals;
    /** Requests that arrived before the directive that announces their copy or move. */
    private ArrayDeque<Arrival> waiting = new ArrayDeque<>();

    private long waitingBytes;

    CopyReceiver(ServerContext server, ShardState state, Replica replica, Proposals proposals) {
        this.server = server;
        this.state = state;
        this.replica = replica;
        this.proposals = proposals;
    }

    static void sendReply(ServerContext server, int peer, CopyRequest request, CopyReply.Builder reply) {
        reply.setDonor(request.getDonor()).setCopyId(request.getCopyId()).setRequestId(request.getRequestId());
        server.send(peer, Lane.DATA, Envelope.newBuilder().setCopyReply(reply));
    }

    void handleRequest(int peer, CopyRequest request) {
        dispatchRequest(new Arrival(peer, request, server.getNowMs()));
    }

    void retryWaiting() {
        if (!waiting.isEmpty()) {
            ArrayDeque<Arrival> retried = waiting;
            waiting = new ArrayDeque<>();
            waitingBytes = 0;
            retried.forEach(this::dispatchRequest);
        }
    }

    void expireWaiting(long nowMs) {
        while (!waiting.isEmpty() && nowMs - waiting.element().timeMs() >= MAX_WAIT_MS) {
            Arrival arrival = waiting.remove();
            waitingBytes -= arrival.request().getSerializedSize();
            answerRequest(arrival, false);
        }
    }

    private void dispatchRequest(Arrival arrival) {
        CopyRequest request = arrival.request();
        Copy copy = state.getCopies().findById(request.getCopyId());
        boolean early = copy == null || request.getPrepare().getMoveId() > copy.getMoveId();
        if (early && replica.isLeader() && waitingBytes < MAX_WAITING_BYTES) {
            server.env().tracer().hitProbe(ShardProbe.COPY_REQUEST_BEFORE_DIRECTIVE);
            waiting.add(arrival);
            waitingBytes += request.getSerializedSize();
        } else if (early || !acceptsRequest(request) || !proposeRequest(arrival)) {
            answerRequest(arrival, false);
        }
    }

    private boolean acceptsRequest(CopyRequest request) {
        return request.hasPrepare()
                || (request.hasBatch()
                        && replica.getUnappliedByteCount() < MAX_UNAPPLIED_BYTES
                        && !server.storeCongested().getAsBoolean());
    }

    private boolean proposeRequest(Arrival arrival) {
        return proposals.proposeEntry(ShardEntry.newBuilder().setCopy(arrival.request()), new Proposals.Listener() {
            @Override
            public void onEntryApplied(boolean accepted) {
                answerRequest(arrival, accepted);
            }

            @Override
            public void onLeadershipLost() {
                answerRequest(arrival, false);
            }
        });
    }

    private void answerRequest(Arrival arrival, boolean accepted) {
        CopyReply.Builder reply = CopyReply.newBuilder().setAccepted(accepted).setLeaderNode(replica.getLeader());
        Copy copy = state.getCopies().findById(arrival.request().getCopyId());
        if (copy != null && replica.isLeader()) {
            reply.setCursor(copy.getCursor());
        }
        sendReply(server, arrival.peer(), arrival.request(), reply);
    }

    private record Arrival(int peer, CopyRequest request, long timeMs) {}
}
