package io.shardfence.api.data;

import io.shardfence.client.DataResult;
import java.util.concurrent.CompletionException;

/**
 * A failed request. Unless the status is {@code UNKNOWN}, a write was not applied and never will be. It has no stack trace,
 * which would only show the client's I/O thread, and would take most of that thread's time under overload.
 */
public final class ShardfenceException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final DataResult.Status status;

    ShardfenceException(DataResult.Status status, String reason) {
        super(status + ": " + reason, null, true, false);
        this.status = status;
    }

    public DataResult.Status getStatus() {
        return status;
    }

    /** Returns what a stage of a future throws. It would wrap any other exception in one that has a stack trace. */
    CompletionException wrapForFuture() {
        return new StacklessCompletionException(this);
    }

    private static final class StacklessCompletionException extends CompletionException {
        private static final long serialVersionUID = 1;

        StacklessCompletionException(ShardfenceException cause) {
            super(cause.getMessage(), cause);
        }

        @Override
        public synchronized Throwable fillInStackTrace() {
            return this;
        }
    }
}
