package io.shardfence.api.backup;

import java.io.IOException;

/** A file is not an intact snapshot. The message names the file and, if its header is intact, the shard. */
final class CorruptSnapshotException extends IOException {
    private static final long serialVersionUID = 1;

    CorruptSnapshotException(String message) {
        super(message);
    }
}
