package io.shardfence.fakes;

/** A store detected corruption, and has crashed its process. */
public final class DiskFailureException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    DiskFailureException(String message) {
        super(message);
    }
}
