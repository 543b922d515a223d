package io.shardfence.shard.state;

/** What a shard does with a read or write of one chunk. */
public enum Access {
    SERVE,
    /** A cutover of the chunk is under way, here or towards here. */
    WAIT,
    REDIRECT
}
