package io.shardfence.transfer;

/** Receives the outcome of a fetch: exactly one call unless it is cancelled, and never within {@code fetchTable}. */
public interface FetchListener {
    /** The file is stored and verified. */
    void onFetched();

    /** Each source lacks the file, supplied corrupt bytes, or has supplied nothing for long. A later fetch may succeed. */
    void onUnavailable();

    /** The file does not fit on the disk. */
    void onNoSpace();
}
