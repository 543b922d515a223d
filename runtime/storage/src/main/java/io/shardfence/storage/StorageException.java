package io.shardfence.storage;

/** A disk error, a checksum mismatch or a wrong data directory. The node must stop. */
public final class StorageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public StorageException(String message) {
        super(message);
    }

    public StorageException(String message, Throwable cause) {
        super(message + ": " + cause.getMessage(), cause);
    }

    /** Returns {@code failure} itself if it has this type, and otherwise wraps it with {@code message}. */
    public static StorageException forFailure(String message, Throwable failure) {
        return failure instanceof StorageException e ? e : new StorageException(message, failure);
    }

    /** Returns the error for stored data that cannot be trusted, with the remedy. */
    public static StorageException forCorruption(String problem) {
        return new StorageException(problem + ". The data directory is corrupt: move it aside and start the node"
                + " again, and it will copy its replicas from the other nodes");
    }
}
