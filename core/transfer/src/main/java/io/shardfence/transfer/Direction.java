package io.shardfence.transfer;

/** The kinds of background bytes, each of which has its own {@link TokenBucket}. */
public enum Direction {
    INBOUND,
    OUTBOUND,
    /** Reads of the node's disk. */
    LOCAL
}
