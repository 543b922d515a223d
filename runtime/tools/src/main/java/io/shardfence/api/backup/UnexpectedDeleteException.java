package io.shardfence.api.backup;

import java.nio.file.Path;

/** A file of rows has a delete, and its reader is no {@link ChangeConsumer}. */
public final class UnexpectedDeleteException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    UnexpectedDeleteException(Path path, int lineNumber) {
        super(path + ", line " + lineNumber + ": only `import --overwrite` applies a delete");
    }
}
