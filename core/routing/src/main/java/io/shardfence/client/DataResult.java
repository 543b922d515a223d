package io.shardfence.client;

import com.google.protobuf.ByteString;

/**
 * The final result of a read or write. {@code value} is set by a GET that found its row, and {@code reason} by every
 * failure. Programs import it, so it keeps this package.
 */
public record DataResult(Status status, ByteString value, String reason) {
    /** Every failure but {@code UNKNOWN} means that a write was not applied and never will be. */
    public enum Status {
        /** The row was found, written or deleted. */
        OK,
        /** No such row, or the condition of the SET did not hold. */
        NO_MATCH,
        /**
         * The write may have been applied, or may yet be, but not after a write of its key that begins later. A read
         * never ends with this status.
         */
        UNKNOWN,
        UNAVAILABLE,
        OVERLOADED,
        INVALID,
        /** The cluster was created again, restored from volumes or recovered. Every later request of this client fails too. */
        HISTORY_CHANGED
    }

    /** The result of a read with a size limit, if a higher limit is needed. */
    public static final DataResult NO_REPLY_SPACE =
            createFailure(Status.OVERLOADED, "the value may exceed the space that was reserved for it");

    public static DataResult createFailure(Status status, String reason) {
        return new DataResult(status, ByteString.EMPTY, reason);
    }

    public boolean isFailure() {
        return status != Status.OK && status != Status.NO_MATCH;
    }
}
