package io.shardfence.api.data;

import io.shardfence.client.DataResult;

/** A failed request. Unless the status is {@code UNKNOWN}, a write was not applied and never will be. */
public final class ShardfenceException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final DataResult.Status status;

    ShardfenceException(DataResult.Status status, String reason) {
        super(status + ": " + reason);
        this.status = status;
    }

    public DataResult.Status getStatus() {
        return status;
    }
}
