package io.shardfence.transfer;

/** Receives the outcome of a fetch: exactly one call unless it is cancelled, and never within the call that began it. */
public interface FetchListener {
    /** What the disk holds is verified. The caller must delete the file. */
    void onFetched();

    /** The file arrived damaged, each source lacks it, or none has supplied anything for long. A later fetch may succeed. */
    void onUnavailable();

    /** The file does not fit on the disk. */
    void onNoSpace();
}
