package io.shardfence.protocol.env;

/**
 * The one store of a process. It has no write-ahead log, because the Raft log is one: after a crash it holds exactly the
 * writes that preceded some call of {@link #checkpoint}, no older than the last that completed.
 */
public interface StateStore extends KeyValueStore {
    /** Fixes the present contents within the call, and saves them in the background. One runs at a time. */
    void checkpoint(Runnable onDurable);

    /** Returns the table files on the same disk. */
    TableFiles getTableFiles();

    /** Returns the memory used by the writes since the last checkpoint began. */
    long getDirtyByteCount();

    /** Returns whether background work is behind or the disk is nearly full, so that new load should be refused. */
    boolean isCongested();

    /** Returns whether the congestion is caused by low disk space, and so will not end by itself. */
    boolean isDiskNearlyFull();
}
