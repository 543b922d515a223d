package io.shardfence.transfer;

/** The latencies that background work must not raise. */
public enum LatencyKind {
    /** From a write's arrival at its leader until the reply. */
    WRITE,
    /** From a read's arrival at its leader until the reply. */
    READ,
    /** A sync of the log, which is a follower's share of a write's latency. */
    LOG_SYNC
}
