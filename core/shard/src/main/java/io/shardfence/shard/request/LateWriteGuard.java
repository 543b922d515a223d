package io.shardfence.shard.request;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.RecentWrites;
import io.shardfence.protocol.Transactions;
import io.shardfence.protocol.env.Tracer;
import io.shardfence.protocol.wire.KeyWatch;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.Result;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.Transaction;
import io.shardfence.protocol.wire.WriteId;
import io.shardfence.shard.context.ServerContext;
import io.shardfence.shard.state.ShardProbe;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;

/**
 * Keeps a write that its caller has abandoned from entering a log after that caller's next write of the key.
 *
 * <p>An attempt carries a logical time of this server at which its caller still waited for it. The next write begins
 * later, so it arrives at a higher time. An attempt therefore passes only if no write of its key that arrived after that
 * time has passed. Otherwise it waits until its sender confirms it with a newer time. See journal/decisions/abandoned-writes.md.
 *
 * <p>A transaction waits in the queue of each key that it writes or watches, and passes once it is the first in all of them.
 */
public final class LateWriteGuard {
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
        final Transaction transaction;
        final List<ByteString> writtenKeys;
        /** Also the watched keys. */
        final List<ByteString> keys;

        final long arrivalTime;
        final long ownershipTime;
        final ObjLongConsumer<PendingOperation> onPass;
        long confirmedTime;
        /** The number of its queues in which it is the first. */
        int leadingCount;
        /** The ticks for which a confirmed attempt has waited behind this one. */
        int blockingTickCount;

        Attempt(
                PendingOperation pending,
                long arrivalTime,
                long ownershipTime,
                ObjLongConsumer<PendingOperation> onPass) {
            this.pending = pending;
            this.transaction = Transactions.decodeTransaction(pending.operation());
            this.writtenKeys = Transactions.isTransaction(pending.operation().getKind())
                    ? Transactions.listWrittenKeys(transaction)
                    : List.of(pending.operation().getKey());
            this.keys = transaction.getWatchesCount() == 0
                    ? writtenKeys
                    : Stream.concat(
                                    writtenKeys.stream(),
                                    transaction.getWatchesList().stream().map(KeyWatch::getKey))
                            .distinct()
                            .toList();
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
     *
     * <p>A transaction passes as a failed watch if another write of a watched key may have passed since. Only the log can tell
     * whether that write was an earlier attempt of the transaction.
     */
    void admitWrite(PendingOperation pending, long ownershipTime, ObjLongConsumer<PendingOperation> onPass) {
        Attempt attempt = new Attempt(pending, replies.getClock().advanceTime(), ownershipTime, onPass);
        Operation write = pending.operation();
        if (Transactions.isFullyWatched(attempt.transaction)) {
            attempt.confirmedTime = attempt.arrivalTime;
        }
        setConfirmedTime(attempt, write.hasAbandonmentTime() ? write.getAbandonmentTime() : pending.confirmedTime());
        if (canPass(attempt)) {
            passAttempt(attempt);
        } else if (isConfirmed(attempt)) {
            // It must not overtake a queued write, whose confirmation may date from before this one began.
            enqueueAttempt(attempt);
        } else if (write.hasAbandonmentTime() && write.getConfirmationDelayMs() == 0) {
            // Nobody can confirm it.
            sendRefusal(attempt);
        } else {
            tracer.hitProbe(ShardProbe.WRITE_AWAITED_CONFIRMATION);
            Attempt superseded = unconfirmed.put(attempt.getId(), attempt);
            enqueueAttempt(attempt);
            replies.requestConfirmation(pending);
            if (superseded != null) {
                refuseAttempt(superseded);
            }
        }
    }

    public void confirmWrites(List<WriteId> writes, long confirmedTime) {
        for (WriteId write : writes) {
            Attempt attempt = unconfirmed.get(write);
            if (attempt != null) {
                setConfirmedTime(attempt, confirmedTime);
                if (isConfirmed(attempt)) {
                    unconfirmed.remove(attempt.getId());
                    passReadyAttempts(List.of(attempt));
                }
            }
        }
    }

    public void withdrawWrites(List<WriteId> writes) {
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
    public void onTick(long nowMs) {
        Set<Attempt> blocking = new LinkedHashSet<>();
        for (ArrayDeque<Attempt> queue : queues.values()) {
            boolean isBlocking = false;
            for (var iterator = queue.descendingIterator(); iterator.hasNext(); ) {
                Attempt attempt = iterator.next();
                if (isConfirmed(attempt)) {
                    isBlocking = true;
                } else if (isBlocking) {
                    blocking.add(attempt);
                }
            }
        }
        for (Attempt attempt : List.copyOf(unconfirmed.values())) {
            if (nowMs - attempt.pending.arrivalMs() >= MAX_WAIT_MS
                    || (blocking.contains(attempt)
                            && attempt.blockingTickCount++ >= getMaxBlockingTickCount(attempt.pending.operation()))) {
                refuseAttempt(attempt);
            }
        }
    }

    /** Each further attempt may delay the others twice as long. */
    private static long getMaxBlockingTickCount(Operation write) {
        int doublings = Math.min(MAX_BLOCKING_DOUBLINGS, Math.max(0, write.getAttempt() - 1));
        long delayMs = Math.min(MAX_CONFIRMATION_DELAY_MS, write.getConfirmationDelayMs());
        return Math.max(1 << doublings, delayMs / ServerContext.TICK_INTERVAL_MS);
    }

    private void enqueueAttempt(Attempt attempt) {
        for (ByteString key : attempt.keys) {
            ArrayDeque<Attempt> queue = queues.computeIfAbsent(key, unused -> new ArrayDeque<>(2));
            attempt.leadingCount += queue.isEmpty() ? 1 : 0;
            queue.add(attempt);
        }
    }

    /** Returns the attempts that have thereby become the first in all of their queues. */
    private List<Attempt> dequeueAttempt(Attempt attempt) {
        List<Attempt> successors = new ArrayList<>();
        for (ByteString key : attempt.keys) {
            ArrayDeque<Attempt> queue = Objects.requireNonNull(queues.get(key));
            boolean wasFirst = queue.element() == attempt;
            queue.remove(attempt);
            if (queue.isEmpty()) {
                queues.remove(key);
            } else if (wasFirst
                    && ++queue.element().leadingCount == queue.element().keys.size()) {
                successors.add(queue.element());
            }
        }
        return successors;
    }

    private void setConfirmedTime(Attempt attempt, long time) {
        if (replies.getClock().hasIssued(time)) {
            attempt.confirmedTime = Math.max(attempt.confirmedTime, time);
        }
    }

    private static boolean isConfirmed(Attempt attempt) {
        return attempt.confirmedTime >= attempt.arrivalTime;
    }

    /** For an attempt that is in no queue. */
    private boolean canPass(Attempt attempt) {
        Operation write = attempt.pending.operation();
        for (ByteString key : attempt.keys) {
            if (queues.containsKey(key)
                    || attempt.confirmedTime
                            < recentWrites.getConflictTime(
                                    Positions.hashWholeKey(key), write.getSession(), write.getSequence())) {
                return false;
            }
        }
        return attempt.confirmedTime >= attempt.ownershipTime || attempt.keys.isEmpty();
    }

    /** A confirmed attempt can pass: the writes of each key pass in order of arrival. */
    private void passReadyAttempts(List<Attempt> candidates) {
        for (ArrayDeque<Attempt> remaining = new ArrayDeque<>(candidates); !remaining.isEmpty(); ) {
            Attempt attempt = remaining.remove();
            if (isConfirmed(attempt) && attempt.leadingCount == attempt.keys.size()) {
                remaining.addAll(dequeueAttempt(attempt));
                passAttempt(attempt);
            }
        }
    }

    private void passAttempt(Attempt attempt) {
        Operation write = attempt.pending.operation();
        long passTime = replies.getClock().advanceTime();
        for (KeyWatch watch : attempt.transaction.getWatchesList()) {
            if (!isUnchanged(watch, attempt.ownershipTime)) {
                attempt.onPass.accept(attempt.pending.withFailedWatch(), passTime);
                return;
            }
        }
        for (ByteString key : attempt.writtenKeys) {
            recentWrites.addWrite(
                    Positions.hashWholeKey(key),
                    write.getSession(),
                    write.getSequence(),
                    attempt.arrivalTime,
                    passTime);
        }
        attempt.onPass.accept(attempt.pending, passTime);
    }

    private boolean isUnchanged(KeyWatch watch, long ownershipTime) {
        return replies.getClock().hasIssued(watch.getTime())
                && watch.getTime() >= ownershipTime
                && watch.getTime() >= recentWrites.getLastPassTime(Positions.hashWholeKey(watch.getKey()));
    }

    private void refuseAttempt(Attempt attempt) {
        List<Attempt> successors = dequeueAttempt(attempt);
        sendRefusal(attempt);
        passReadyAttempts(successors);
    }

    private void sendRefusal(Attempt attempt) {
        tracer.hitProbe(ShardProbe.UNCONFIRMED_WRITE_REFUSED);
        unconfirmed.remove(attempt.getId(), attempt);
        replies.sendResult(attempt.pending, Result.newBuilder().setCode(ResultCode.RESULT_CODE_UNCONFIRMED));
    }
}
