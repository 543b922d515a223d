package io.shardfence.shard.request;

import io.shardfence.protocol.LatencyRecorder;
import io.shardfence.protocol.env.DeferredTask;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.Network;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.DataReply;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.LatencySource;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.Result;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.shard.state.PrefetchBudget;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;

/** Counts a server's unanswered operations, holds the limits that they share, and sends their results in one message per client and turn. */
public final class ClientReplies {
    private static final int MAX_PENDING_COUNT = 32_768;
    private static final long MAX_PENDING_BYTES = 64 << 20;
    private static final int MAX_REPLY_BYTES = 1 << 20;
    private static final int RESULT_OVERHEAD_BYTES = 32;

    private static final int MAX_RESULT_CODE = ResultCode.getDescriptor().getValues().stream()
            .mapToInt(value -> value.getNumber())
            .max()
            .orElseThrow();

    private final Network network;
    private final DeferredTask flush;
    private final Int2ObjectLinkedOpenHashMap<Batch> batches = new Int2ObjectLinkedOpenHashMap<>();
    private final long[] resultCounts = new long[MAX_RESULT_CODE + 1];
    private final LatencyRecorder latencies = new LatencyRecorder(LatencySource.LATENCY_SOURCE_SERVER);
    private final Scheduler scheduler;
    private final LogicalClock clock;
    private final LateWriteGuard writeGuard;
    private final ReadScheduler readScheduler;
    private final ReplyReservations reservations;
    private final PrefetchBudget prefetchBudget = new PrefetchBudget();

    private int pendingCount;
    private long pendingBytes;

    public ClientReplies(Environment env) {
        network = env.network();
        scheduler = env.scheduler();
        flush = new DeferredTask(env.scheduler(), this::sendAll);
        clock = new LogicalClock(env.random());
        writeGuard = new LateWriteGuard(this, env.tracer());
        readScheduler = new ReadScheduler(env);
        reservations = new ReplyReservations(env);
    }

    public LogicalClock getClock() {
        return clock;
    }

    public LateWriteGuard getWriteGuard() {
        return writeGuard;
    }

    public ReadScheduler getReadScheduler() {
        return readScheduler;
    }

    public PrefetchBudget getPrefetchBudget() {
        return prefetchBudget;
    }

    ReplyReservations getReservations() {
        return reservations;
    }

    /** Counts the operation until it is answered, and returns whether the server is still within its limits. */
    public boolean admitOperation(PendingOperation pending) {
        pendingCount++;
        pendingBytes += pending.getByteCount();
        while (pendingCount > MAX_PENDING_COUNT || pendingBytes > MAX_PENDING_BYTES) {
            // A client that gets no replies confirms nothing, and its writes must not keep out those of others.
            if (!writeGuard.refuseOldestUnconfirmed()) {
                return false;
            }
        }
        return true;
    }

    public void sendResult(PendingOperation pending, Result.Builder result) {
        Operation operation = pending.operation();
        if (operation.getMaxValueBytes() > 0 && result.getValue().size() > operation.getMaxValueBytes()) {
            result.clearValue().clearChecksum().setCode(ResultCode.RESULT_CODE_NO_REPLY_SPACE);
        }

        countResult(result.getCode());
        if (result.getCode() == ResultCode.RESULT_CODE_INCOMPLETE_RANGE) {
            result.setCode(ResultCode.RESULT_CODE_REPLICAS_DIFFER).setIsIncompleteRange(true);
        }
        if (result.getCode() == ResultCode.RESULT_CODE_OK || result.getCode() == ResultCode.RESULT_CODE_NO_MATCH) {
            latencies.recordOperation(!pending.isRead(), 1000 * (scheduler.getNowMs() - pending.arrivalMs()), false);
        }
        pendingCount--;
        pendingBytes -= pending.getByteCount();
        Batch batch = getBatch(pending.peer());
        batch.reply.addResults(result.setSession(operation.getSession())
                .setSequence(operation.getSequence())
                .setAttempt(operation.getAttempt()));
        batch.byteCount += RESULT_OVERHEAD_BYTES + result.getValue().size();
        if (batch.byteCount >= MAX_REPLY_BYTES) {
            sendDataReply(pending.peer(), batches.remove(pending.peer()));
        }
        reservations.releaseReply(pending);
    }

    void requestConfirmation(PendingOperation pending) {
        getBatch(pending.peer()).reply.addUnconfirmedWrites(pending.getId());
    }

    public void announceTime(int peer) {
        getBatch(peer);
    }

    void announceSlowedWrites(int peer) {
        getBatch(peer).reply.setHasSlowedWrites(true);
    }

    void announceLeadership(int peer, int shard) {
        getBatch(peer).reply.addLedShards(shard);
    }

    public LatencyRecorder getLatencies() {
        return latencies;
    }

    void countResult(ResultCode code) {
        resultCounts[code.getNumber()]++;
    }

    public int getPendingCount() {
        return pendingCount;
    }

    public long getResultCount(ResultCode code) {
        return resultCounts[code.getNumber()];
    }

    private Batch getBatch(int peer) {
        flush.request();
        return batches.computeIfAbsent(peer, unused -> new Batch());
    }

    private void sendAll() {
        while (!batches.isEmpty()) {
            sendDataReply(batches.firstIntKey(), batches.removeFirst());
        }
    }

    private void sendDataReply(int peer, Batch batch) {
        batch.reply.setLogicalTime(clock.advanceTime());
        network.send(
                peer, Lane.DATA, Envelope.newBuilder().setDataReply(batch.reply).build());
    }

    private static final class Batch {
        private final DataReply.Builder reply = DataReply.newBuilder();
        private int byteCount;
    }
}
