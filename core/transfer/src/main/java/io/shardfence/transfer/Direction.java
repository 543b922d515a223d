package io.shardfence.transfer;

/** The kinds of background bytes. Each may flow at the pacer's whole rate, so that a node can relay what it receives. */
public enum Direction {
    INBOUND,
    OUTBOUND,
    /** Work that does not cross the network, such as an export. The operator's rate limit does not apply to it. */
    LOCAL
}
