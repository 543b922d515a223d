package io.shardfence.checker;

/** What a client got back for one read or write. */
public enum OperationResult {
    /** No reply, or an UNKNOWN error. A write may be applied once, at any time after its invocation, or never. */
    UNKNOWN,
    /** The row was found, written or deleted. */
    OK,
    /** There was no such row, or the condition of the SET did not hold. */
    NO_MATCH,
    /** Any other error. A write must never be applied. */
    FAILED
}
