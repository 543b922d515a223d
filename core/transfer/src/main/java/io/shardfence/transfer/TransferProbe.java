package io.shardfence.transfer;

/** Rare windows of a transfer that a simulation campaign must reach. */
public enum TransferProbe {
    PIECE_RELAYED_BEFORE_FILE_COMPLETE,
    PIECE_REQUESTED_AGAIN,

    FETCH_RESUMED_AT_OTHER_SOURCE,
    FETCHED_FILE_CORRUPT,

    FETCH_UNAVAILABLE,
    FETCH_WITHOUT_SPACE
}
