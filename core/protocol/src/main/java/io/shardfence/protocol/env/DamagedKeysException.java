package io.shardfence.protocol.env;

/** A blocking read met a damaged block, which the store also reports to its corruption listener. The store still works. */
public final class DamagedKeysException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public DamagedKeysException(String message) {
        super(message);
    }
}
