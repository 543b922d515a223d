package io.shardfence.storage.sst;

import java.io.IOException;

/** The bytes of a table file violate the format. */
public final class MalformedTableException extends IOException {
    private static final long serialVersionUID = 1;

    MalformedTableException(String message) {
        super(message);
    }
}
