package io.shardfence.api.local;

/** A local cluster could not be started or stopped. The message names the cause. */
public final class LocalClusterException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    LocalClusterException(String message) {
        super(message);
    }

    LocalClusterException(String message, Throwable cause) {
        super(message + ": " + cause, cause);
    }
}
