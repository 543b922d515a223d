package io.shardfence.transfer;

/** The latencies that background work must not raise. */
public enum LatencyKind {
    /** A write through this node's router, which is nearly what its user sees. */
    ROUTED_WRITE,
    /** From a write's arrival at its leader until the reply. */
    WRITE,
    /** From a read's arrival at its leader until the reply. */
    READ,
    /** A sync of the log, which is a follower's share of a write's latency. */
    LOG_SYNC
}
