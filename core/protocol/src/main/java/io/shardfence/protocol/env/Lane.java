package io.shardfence.protocol.env;

/** Each lane has its own connection to a peer, so that control traffic never queues behind data. */
public enum Lane {
    /** Liveness, votes, the coordinator group, directives, reports and operator requests. */
    CONTROL,
    /** Reads, writes and shard log replication. */
    DATA,
    /** Batches of copied rows, and snapshots for clients. */
    BULK,
    /** Transfers of table files between nodes. The network owns a piece once it is sent, and may reuse its memory. */
    TABLE
}
