package io.shardfence.shard.request;

import io.shardfence.protocol.Transactions;
import io.shardfence.protocol.env.DeferredTask;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Step;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Starts a write that returns stored values only once its largest possible reply fits into the queue of its peer's link. Unlike a
 * read, it cannot be repeated if the link drops that reply: it has replaced the values, and its shard keeps only a few large results.
 *
 * <p>{@link ClientReplies} limits the number and the size of the waiting writes.
 */
final class ReplyReservations {
    /** For each peer. It is half of a link's queue, which leaves the other half to the replies of reads. */
    static final long MAX_RESERVED_BYTES = 32 << 20;

    private final Environment env;
    private final Int2LongOpenHashMap reservedBytes = new Int2LongOpenHashMap();
    private final Int2ObjectLinkedOpenHashMap<ArrayDeque<Write>> queues = new Int2ObjectLinkedOpenHashMap<>();
    private final DeferredTask resumeTask;
    private boolean pollScheduled;

    private record Write(
            PendingOperation pending, long expiryMs, Consumer<PendingOperation> onReserved, Runnable onTimeout) {}

    ReplyReservations(Environment env) {
        this.env = env;
        resumeTask = new DeferredTask(env.scheduler(), this::startWaitingWrites);
    }

    /** Returns whether the valid {@code operation} is a write whose reply may hold stored values. */
    static boolean needsReservation(Operation operation) {
        return operation.getKind() == OperationKind.OPERATION_KIND_TRANSACTION
                && Transactions.decodeTransaction(operation).getStepsList().stream()
                        .anyMatch(Step::getReturnsValue);
    }

    /** Runs either {@code onReserved}, possibly within the call, with the write that holds the reservation, or {@code onTimeout}. */
    void reserveReply(PendingOperation pending, Consumer<PendingOperation> onReserved, Runnable onTimeout) {
        Write write = new Write(pending, env.scheduler().getNowMs() + ReadScheduler.MAX_WAIT_MS, onReserved, onTimeout);
        if (!queues.containsKey(pending.peer()) && canReserve(pending.peer())) {
            startWrite(write);
        } else {
            queues.computeIfAbsent(pending.peer(), unused -> new ArrayDeque<>()).add(write);
            schedulePoll();
        }
    }

    /** Call it when {@code pending} is answered. Its reply is in the link's queue before the next write starts. */
    void releaseReply(PendingOperation pending) {
        if (pending.replyBytes() == 0) {
            return;
        }
        if (reservedBytes.addTo(pending.peer(), -pending.replyBytes()) == pending.replyBytes()) {
            reservedBytes.remove(pending.peer());
        }
        if (queues.containsKey(pending.peer())) {
            resumeTask.request();
        }
    }

    private boolean canReserve(int peer) {
        return reservedBytes.get(peer) < MAX_RESERVED_BYTES && env.network().canSendReply(peer, Lane.DATA);
    }

    private void startWrite(Write write) {
        Operation operation = write.pending().operation();
        int maxResultBytes = Transactions.getMaxResultBytes(operation.getKind());
        int replyBytes = operation.getMaxValueBytes() > 0
                ? Math.min(operation.getMaxValueBytes(), maxResultBytes)
                : maxResultBytes;
        reservedBytes.addTo(write.pending().peer(), replyBytes);
        write.onReserved().accept(write.pending().withReplyBytes(replyBytes));
    }

    /** The network does not report that a link's queue has drained. */
    private void schedulePoll() {
        if (!pollScheduled && !queues.isEmpty()) {
            pollScheduled = true;
            env.scheduler().schedule(1, () -> {
                pollScheduled = false;
                startWaitingWrites();
                schedulePoll();
            });
        }
    }

    private void startWaitingWrites() {
        long nowMs = env.scheduler().getNowMs();
        for (int peer : queues.keySet().toIntArray()) {
            ArrayDeque<Write> queue = queues.get(peer);
            while (!queue.isEmpty()) {
                if (nowMs >= queue.element().expiryMs()) {
                    queue.remove().onTimeout().run();
                } else if (canReserve(peer)) {
                    startWrite(queue.remove());
                } else {
                    break;
                }
            }
            if (queue.isEmpty()) {
                queues.remove(peer);
            }
        }
    }
}
