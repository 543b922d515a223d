package io.shardfence.storage;

/** A disk error, a checksum mismatch or a wrong data directory. The node must stop. */
public final class StorageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private static final String CORRUPTION_REMEDY =
            ". The data directory is corrupt: move it aside and start the node again, and it will copy its replicas from the other nodes";

    private final boolean corruption;

    public StorageException(String message) {
        this(message, false);
    }

    private StorageException(String message, boolean corruption) {
        super(message);
        this.corruption = corruption;
    }

    public StorageException(String message, Throwable cause) {
        super(message + ": " + cause.getMessage(), cause);
        corruption = cause instanceof UnreadableBlockException;
    }

    /** Returns whether stored data is lost, so that a restart on the same files would fail again. */
    public boolean isCorruption() {
        return corruption;
    }

    /** Returns {@code failure} itself if it has this type, and otherwise wraps it with {@code message}. */
    public static StorageException forFailure(String message, Throwable failure) {
        return failure instanceof StorageException e ? e : new StorageException(message, failure);
    }

    /** Returns the message without the operator's remedy, for a node that repairs itself. */
    public static String describeProblem(Throwable corruption) {
        return String.valueOf(corruption.getMessage()).replace(CORRUPTION_REMEDY, "");
    }

    /** Returns the error for stored data that cannot be trusted, with the remedy. */
    public static StorageException forCorruption(String problem) {
        return new StorageException(problem + CORRUPTION_REMEDY, true);
    }
}
