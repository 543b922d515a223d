package io.shardfence.peers;

import java.util.List;

/** A cluster of two shards, with one process for each replica. All rows begin on the first shard. */
interface Store extends AutoCloseable {
    /** Starts the cluster and returns the store's version. */
    String startCluster() throws Exception;

    /** Writes version 0 of the rows from {@code firstRow} to {@code endRow}, exclusive. Thread-safe. */
    void loadRows(int firstRow, int endRow);

    /** Returns when the replicas have the loaded rows. */
    default void finishLoad() throws Exception {}

    /** Returns once the write is acknowledged as durable, or throws. Thread-safe. */
    void writeRow(int row, byte[] value);

    /** Returns the values of the rows from {@code firstRow} to {@code endRow}, exclusive; empty for a missing one. */
    List<byte[]> readRows(int firstRow, int endRow);

    /** Moves rows to the second shard, and returns their fraction of all rows once it serves and replicates them. */
    double moveRows() throws Exception;

    /** Tells the first shard to delete the moved rows, if it does not do so by itself. It is not timed. */
    default void finishMove() {}

    /** Closes the clients. The {@link Workspace} ends the servers. */
    @Override
    void close();
}
