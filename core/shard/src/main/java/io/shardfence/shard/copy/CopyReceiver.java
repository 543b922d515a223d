package io.shardfence.shard.copy;

import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.CopyReply;
import io.shardfence.protocol.wire.CopyRequest;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.protocol.wire.StagingReport;
import io.shardfence.protocol.wire.TableReply;
import io.shardfence.raft.Replica;
import io.shardfence.shard.context.Proposals;
import io.shardfence.shard.state.Copy;
import io.shardfence.shard.state.ShardProbe;
import io.shardfence.shard.state.ShardState;
import io.shardfence.transfer.Direction;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/** Puts donors' requests into the recipient's log, and answers each with the copy's cursor. */
public final class CopyReceiver implements StagingQueue.Listener {
    private static final long MAX_EARLY_WAIT_MS = 200;
    private static final long PENDING_REPLY_INTERVAL_MS = 200;
    private static final long MAX_WAITING_BYTES = 16 << 20;
    private static final long MAX_UNAPPLIED_BYTES = 16 << 20;

    private final CopyContext server;
    private final ShardState state;
    private final Replica replica;
    private final Proposals proposals;
    private final StagingQueue staging;
    /** Batches of rows that wait for the pacer, in order of arrival. */
    private final ArrayDeque<Arrival> paced = new ArrayDeque<>();
    /** Requests that arrived before the directive that announces their copy or move. */
    private ArrayDeque<Arrival> early = new ArrayDeque<>();

    private long waitingBytes;
    private long pendingReplyTimeMs;
    private boolean awaitsGrant;

    record Arrival(int peer, CopyRequest request, long timeMs) {}

    public CopyReceiver(
            CopyContext server, ShardState state, Replica replica, Proposals proposals, ReplicaTables tables) {
        this.server = server;
        this.state = state;
        this.replica = replica;
        this.proposals = proposals;
        staging = new StagingQueue(server, state, replica, proposals, tables, this);
    }

    public static void sendReply(CopyContext server, int peer, CopyRequest request, CopyReply.Builder reply) {
        reply.setDonor(request.getDonor())
                .setCopyId(request.getCopyId())
                .setRequestId(request.getRequestId())
                .setAnswersProbe(CopyRequests.isProbe(request));
        server.sendCopyMessage(peer, Lane.DATA, Envelope.newBuilder().setCopyReply(reply));
    }

    public void handleRequest(int peer, CopyRequest request) {
        dispatchRequest(new Arrival(peer, request, server.getNowMs()));
    }

    public void onTableReply(int peer, TableReply reply) {
        staging.onTableReply(peer, reply);
    }

    public void onStagingReport(int peer, StagingReport report) {
        staging.onReport(peer, report);
    }

    public boolean awaitsMember() {
        return staging.awaitsMember();
    }

    /** Returns whether the members have been asked to fetch a table file whose entry is not proposed yet. */
    public boolean isStagingTable() {
        return staging.isStagingTable();
    }

    /** Returns whether a member has received further bytes of a table file of {@code copyId} since {@code timeMs}. */
    public boolean hasFetchedSince(long copyId, long timeMs) {
        return staging.hasFetchedSince(copyId, timeMs);
    }

    /** Returns whether a batch with a table file would now be queued. */
    public boolean acceptsTables() {
        return !awaitsMember() && !server.store().isCongested() && !lacksSpace();
    }

    /** Reconsiders the waiting requests, after a directive or a change of leadership. */
    public void retryWaiting() {
        if (!replica.isLeader()) {
            staging.refuseAll();
            releasePaced(arrival -> true);
        }
        if (!early.isEmpty()) {
            ArrayDeque<Arrival> retried = early;
            early = new ArrayDeque<>();
            retried.forEach(arrival -> dispatchRequest(endWait(arrival)));
        }
    }

    public void onTick(long nowMs) {
        while (!early.isEmpty() && nowMs - early.element().timeMs() >= MAX_EARLY_WAIT_MS) {
            onRefused(endWait(early.remove()));
        }
        staging.onTick(nowMs);
        if (nowMs >= pendingReplyTimeMs && !paced.isEmpty()) {
            pendingReplyTimeMs = nowMs + PENDING_REPLY_INTERVAL_MS;
            paced.forEach(arrival -> onPending(arrival, false));
        }
    }

    @Override
    public void onStaged(Arrival arrival) {
        boolean proposed =
                proposals.proposeEntry(ShardEntry.newBuilder().setCopy(arrival.request()), new Proposals.Listener() {
                    @Override
                    public void onEntryApplied(boolean accepted) {
                        answerRequest(arrival, CopyReply.newBuilder().setAccepted(accepted));
                    }

                    @Override
                    public void onLeadershipLost() {
                        onRefused(arrival);
                    }
                });
        if (!proposed) {
            onRefused(arrival);
        }
    }

    @Override
    public void onRefused(Arrival arrival) {
        answerRequest(
                arrival, CopyReply.newBuilder().setDiskFull(lacksSpace()).setAwaitsMember(staging.awaitsMember()));
    }

    @Override
    public void onPending(Arrival arrival, boolean diskFull) {
        sendReply(
                server,
                arrival.peer(),
                arrival.request(),
                CopyReply.newBuilder().setPending(true).setDiskFull(diskFull));
    }

    private void dispatchRequest(Arrival arrival) {
        CopyRequest request = arrival.request();
        Copy copy = state.getCopies().findById(request.getCopyId());
        boolean isEarly = copy == null
                || request.getPrepare().getMoveId() > copy.getMoveId()
                || request.getClusterVersion() > state.getClusterVersion();
        boolean canWait = waitingBytes < MAX_WAITING_BYTES;
        if (isEarly && replica.isLeader() && canWait) {
            server.env().tracer().hitProbe(ShardProbe.COPY_REQUEST_BEFORE_DIRECTIVE);
            early.add(beginWait(arrival));
        } else if (isEarly || !replica.isLeader() || !acceptsRequest(request)) {
            onRefused(arrival);
        } else if (CopyRequests.isTableScan(request)) {
            if (!staging.addRequest(arrival)) {
                onRefused(arrival);
            }
        } else if (request.hasPrepare() && !staging.canPrepare(Objects.requireNonNull(copy))) {
            onRefused(arrival);
        } else if (request.getUrgent()) {
            releasePaced(earlier -> earlier.request().getCopyId() == request.getCopyId());
            proposeRows(arrival);
        } else if (canWait) {
            paced.add(beginWait(arrival));
            requestGrant();
        } else {
            onRefused(arrival);
        }
    }

    private boolean acceptsRequest(CopyRequest request) {
        return request.hasPrepare()
                || request.getBatch().getFrom().getAwaitsConfirmation()
                || (request.hasBatch()
                        && replica.getUnappliedByteCount() < MAX_UNAPPLIED_BYTES
                        && !server.store().isCongested()
                        && !lacksSpace());
    }

    /** A copy can wait, so unlike a write it never costs the shard a replica. */
    public boolean lacksSpace() {
        return server.store().isDiskNearlyFull() || replica.hasNearlyFullVoter();
    }

    private void requestGrant() {
        if (!awaitsGrant && !paced.isEmpty()) {
            awaitsGrant = true;
            server.pacer().acquire(Direction.INBOUND, 0, () -> {
                awaitsGrant = false;
                for (int byteCount = 0;
                        !paced.isEmpty() && byteCount < server.rules().getMaxPageBytes(); ) {
                    byteCount += paced.element().request().getSerializedSize();
                    proposeRows(endWait(paced.remove()));
                }
                requestGrant();
            });
        }
    }

    private void releasePaced(Predicate<Arrival> filter) {
        List<Arrival> released = paced.stream().filter(filter).toList();
        paced.removeIf(filter);
        released.forEach(arrival -> proposeRows(endWait(arrival)));
    }

    private void proposeRows(Arrival arrival) {
        server.pacer().charge(Direction.INBOUND, arrival.request().getSerializedSize());
        onStaged(arrival);
    }

    private Arrival beginWait(Arrival arrival) {
        waitingBytes += arrival.request().getSerializedSize();
        return arrival;
    }

    private Arrival endWait(Arrival arrival) {
        waitingBytes -= arrival.request().getSerializedSize();
        return arrival;
    }

    private void answerRequest(Arrival arrival, CopyReply.Builder reply) {
        Copy copy = state.getCopies().findById(arrival.request().getCopyId());
        if (copy != null && replica.isLeader()) {
            reply.setCursor(copy.getCursor());
        }
        sendReply(server, arrival.peer(), arrival.request(), reply.setLeaderNode(replica.getLeader()));
    }
}
