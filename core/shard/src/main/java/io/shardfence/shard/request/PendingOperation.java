package io.shardfence.shard.request;

import io.shardfence.protocol.Transactions;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.WriteId;

/**
 * A read or write that has arrived from {@code peer} and has not been answered, with its request's confirmed time. It holds
 * {@code replyBytes} of the {@link ReplyReservations}.
 */
public record PendingOperation(
        int peer, Operation operation, long arrivalMs, long confirmedTime, int creditBytes, int replyBytes) {
    public PendingOperation(int peer, Operation operation, long arrivalMs, long confirmedTime) {
        this(peer, operation, arrivalMs, confirmedTime, 0, 0);
    }

    /** Returns this write with the bytes that its admission has taken from a {@code WriteCredit}. */
    PendingOperation withCreditBytes(int byteCount) {
        return byteCount == creditBytes
                ? this
                : new PendingOperation(peer, operation, arrivalMs, confirmedTime, byteCount, replyBytes);
    }

    PendingOperation withReplyBytes(int byteCount) {
        return new PendingOperation(peer, operation, arrivalMs, confirmedTime, creditBytes, byteCount);
    }

    PendingOperation withFailedWatch() {
        return new PendingOperation(
                peer,
                operation.toBuilder().setWatchFailed(true).build(),
                arrivalMs,
                confirmedTime,
                creditBytes,
                replyBytes);
    }

    public WriteId getId() {
        return WriteId.newBuilder()
                .setSession(operation.getSession())
                .setSequence(operation.getSequence())
                .build();
    }

    boolean isRead() {
        return Transactions.isRead(operation.getKind());
    }

    int getByteCount() {
        return operation.getKey().size() + operation.getValue().size();
    }
}
