package io.shardfence.protocol.env;

/** The state store lacks batches that it had flushed, and the log has discarded their entries. No crash causes that. */
public final class OutdatedStateException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public OutdatedStateException(String message) {
        super(message);
    }
}
