package io.shardfence.model;

/** Spin or the C compiler is missing or failed, so there is no verdict about the model. */
public final class ModelToolException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    ModelToolException(String message) {
        super(message);
    }

    ModelToolException(String message, Throwable cause) {
        super(message, cause);
    }
}
