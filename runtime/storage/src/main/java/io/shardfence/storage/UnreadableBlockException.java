package io.shardfence.storage;

import java.io.IOException;

/** A failed read of an open file, which only the disk or the file system can cause. */
public final class UnreadableBlockException extends IOException {
    private static final long serialVersionUID = 1;

    public UnreadableBlockException(long offset, IOException cause) {
        super("the read at offset " + offset + " failed: " + cause.getMessage(), cause);
    }
}
