package io.shardfence.shard;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.RecentWrites;
import io.shardfence.protocol.env.Tracer;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.Result;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.Transaction;
import io.shardfence.protocol.wire.WriteId;
import io.shardfence.shard.state.ShardProbe;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a write that its caller has abandoned from entering a log after that caller's next write of the key.
 *
 * <p>An attempt carries a logical time of this server at which its caller still waited for it. The next write begins
 * later, so it arrives at a higher time. An attempt therefore passes only if no write of its key that arrived after that
 * time has passed. Otherwise it waits until its sender confirms it with a newer time. See journal/decisions/abandoned-writes.md.
 */
final class LateWriteGuard {
    /** Above the longest timeout of an attempt at a round trip of 2 s. */
    private static final long MAX_WAIT_MS = 8_000;

    private static final int MAX_BLOCKING_DOUBLINGS = 5;
    /** Leaves the delayed writes a third of a router's timeout. */
    private static final long MAX_CONFIRMATION_DELAY_MS = 1_200;

    private final ClientReplies replies;
    private final Tracer tracer;
    private final RecentWrites recentWrites = new RecentWrites();
    /** In order of arrival, so that a distant sender is not overtaken for ever. ClientReplies limits their size. */
    private final Map<ByteString, ArrayDeque<Attempt>> queues = new LinkedHashMap<>();

    private final Map<WriteId, Attempt> unconfirmed = new LinkedHashMap<>();

    private static final class Attempt {
        final PendingOperation pending;
        final long keyHash;
        final long arrivalTime;
        final long ownershipTime;
        final ObjLongConsumer<PendingOperation> onPass;
        long confirmedTime;
        /** Null unless the write is a transaction with a watch. */
        @Nullable
        Transaction watched;
        /** The ticks for which a confirmed attempt has waited behind this one. */
        int blockingTickCount;

        Attempt(
                PendingOperation pending,
                long arrivalTime,
                long ownershipTime,
                ObjLongConsumer<PendingOperation> onPass) {
            this.pending = pending;
            this.keyHash = Positions.hashWholeKey(pending.operation().getKey());
            this.arrivalTime = arrivalTime;
            this.ownershipTime = ownershipTime;
            this.onPass = onPass;
        }

        WriteId getId() {
            return pending.getId();
        }
    }

    LateWriteGuard(ClientReplies replies, Tracer tracer) {
        this.replies = replies;
        this.tracer = tracer;
    }

    /**
     * Passes the write to {@code onPass}, now or later and with the logical time of that call, or refuses it. The writes that earlier leaders or owners passed arrived
     * before the logical time {@code ownershipTime}.
     */
    void admitWrite(PendingOperation pending, long ownershipTime, ObjLongConsumer<PendingOperation> onPass) {
        Attempt attempt = new Attempt(pending, replies.getClock().advanceTime(), ownershipTime, onPass);
        Operation write = pending.operation();
        setConfirmedTime(attempt, write.hasAbandonmentTime() ? write.getAbandonmentTime() : pending.confirmedTime());
        ByteString key = write.getKey();
        if (!queues.containsKey(key) && canPass(attempt)) {
            passAttempt(attempt);
            return;
        }
        tracer.hitProbe(ShardProbe.WRITE_AWAITED_CONFIRMATION);
        getQueue(key).add(attempt);
        Attempt superseded = unconfirmed.put(attempt.getId(), attempt);
        replies.requestConfirmation(pending);
        if (superseded != null) {
            refuseAttempt(superseded);
        }
    }

    /** As {@link #admitWrite}, for a write that nobody can confirm, so it never waits. */
    void admitAbandonedWrite(PendingOperation pending, long ownershipTime, ObjLongConsumer<PendingOperation> onPass) {
        Attempt attempt = new Attempt(pending, replies.getClock().advanceTime(), ownershipTime, onPass);
        setConfirmedTime(attempt, pending.operation().getAbandonmentTime());
        if (!queues.containsKey(pending.operation().getKey()) && canPass(attempt)) {
            passAttempt(attempt);
        } else {
            sendRefusal(attempt);
        }
    }

    /**
     * As {@link #admitWrite}, for a {@code transaction} with a watch. It always passes, but as a failed watch if another write of
     * its key may have passed since. Only the log can tell whether that write was an earlier attempt of the transaction.
     */
    void admitWatchedWrite(
            PendingOperation pending,
            Transaction transaction,
            long ownershipTime,
            ObjLongConsumer<PendingOperation> onPass) {
        Attempt attempt = new Attempt(pending, replies.getClock().advanceTime(), ownershipTime, onPass);
        attempt.watched = transaction;
        attempt.confirmedTime = attempt.arrivalTime;
        // It must not overtake a queued write, whose confirmation may date from before this one began.
        getQueue(pending.operation().getKey()).add(attempt);
        advanceQueue(pending.operation().getKey());
    }

    void confirmWrites(List<WriteId> writes, long confirmedTime) {
        for (WriteId write : writes) {
            Attempt attempt = unconfirmed.get(write);
            if (attempt != null) {
                setConfirmedTime(attempt, confirmedTime);
                if (isConfirmed(attempt)) {
                    unconfirmed.remove(attempt.getId());
                    advanceQueue(attempt.pending.operation().getKey());
                }
            }
        }
    }

    void withdrawWrites(List<WriteId> writes) {
        for (WriteId write : writes) {
            Attempt attempt = unconfirmed.get(write);
            if (attempt != null) {
                refuseAttempt(attempt);
            }
        }
    }

    /** Returns false if no attempt waits for its confirmation. */
    boolean refuseOldestUnconfirmed() {
        if (unconfirmed.isEmpty()) {
            return false;
        }
        refuseAttempt(unconfirmed.values().iterator().next());
        return true;
    }

    /** Refuses the attempts whose confirmation is overdue. */
    void onTick(long nowMs) {
        for (ByteString key : List.copyOf(queues.keySet())) {
            List<Attempt> overdue = new ArrayList<>();
            boolean isBlocking = false;
            for (var iterator = getQueue(key).descendingIterator(); iterator.hasNext(); ) {
                Attempt attempt = iterator.next();
                if (isConfirmed(attempt)) {
                    isBlocking = true;
                } else if (nowMs - attempt.pending.arrivalMs() >= MAX_WAIT_MS
                        || (isBlocking
                                && attempt.blockingTickCount++
                                        >= getMaxBlockingTickCount(attempt.pending.operation()))) {
                    iterator.remove();
                    overdue.add(attempt);
                }
            }
            overdue.forEach(this::sendRefusal);
            advanceQueue(key);
        }
    }

    /** Each further attempt may delay the others twice as long. */
    private static long getMaxBlockingTickCount(Operation write) {
        int doublings = Math.min(MAX_BLOCKING_DOUBLINGS, Math.max(0, write.getAttempt() - 1));
        long delayMs = Math.min(MAX_CONFIRMATION_DELAY_MS, write.getConfirmationDelayMs());
        return Math.max(1 << doublings, delayMs / ServerNode.TICK_INTERVAL_MS);
    }

    private ArrayDeque<Attempt> getQueue(ByteString key) {
        return queues.computeIfAbsent(key, unused -> new ArrayDeque<>(2));
    }

    private void setConfirmedTime(Attempt attempt, long time) {
        if (replies.getClock().hasIssued(time)) {
            attempt.confirmedTime = Math.max(attempt.confirmedTime, time);
        }
    }

    private static boolean isConfirmed(Attempt attempt) {
        return attempt.confirmedTime >= attempt.arrivalTime;
    }

    private boolean canPass(Attempt attempt) {
        Operation write = attempt.pending.operation();
        return attempt.confirmedTime >= attempt.ownershipTime
                && attempt.confirmedTime
                        >= recentWrites.getConflictTime(attempt.keyHash, write.getSession(), write.getSequence());
    }

    private void advanceQueue(ByteString key) {
        ArrayDeque<Attempt> queue = queues.get(key);
        // A confirmed attempt can pass: the writes of its key pass in order of arrival.
        while (queue != null && !queue.isEmpty() && isConfirmed(queue.element())) {
            passAttempt(queue.remove());
        }
        if (queue != null && queue.isEmpty()) {
            queues.remove(key, queue);
        }
    }

    private void passAttempt(Attempt attempt) {
        Operation write = attempt.pending.operation();
        long passTime = replies.getClock().advanceTime();
        Transaction watched = attempt.watched;
        if (watched != null && !isUnchangedSince(attempt, watched.getWatchTime())) {
            attempt.onPass.accept(attempt.pending.withFailedWatch(), passTime);
            return;
        }
        if (watched == null || watched.getStepsCount() > 0) {
            recentWrites.addWrite(
                    attempt.keyHash, write.getSession(), write.getSequence(), attempt.arrivalTime, passTime);
        }
        attempt.onPass.accept(attempt.pending, passTime);
    }

    private boolean isUnchangedSince(Attempt attempt, long watchTime) {
        return replies.getClock().hasIssued(watchTime)
                && watchTime >= attempt.ownershipTime
                && watchTime >= recentWrites.getLastPassTime(attempt.keyHash);
    }

    private void refuseAttempt(Attempt attempt) {
        ByteString key = attempt.pending.operation().getKey();
        getQueue(key).remove(attempt);
        sendRefusal(attempt);
        advanceQueue(key);
    }

    private void sendRefusal(Attempt attempt) {
        tracer.hitProbe(ShardProbe.UNCONFIRMED_WRITE_REFUSED);
        unconfirmed.remove(attempt.getId(), attempt);
        replies.sendResult(attempt.pending, Result.newBuilder().setCode(ResultCode.RESULT_CODE_UNCONFIRMED));
    }
}
