package io.shardfence.protocol.env;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The one store of a process. It has no write-ahead log, because the Raft log is one. After a crash it holds some prefix
 * of the committed batches, no shorter than the last durable {@link #flush} covered, and no uncommitted write.
 */
public interface StateStore extends KeyValueStore {
    /** The most files of one ingestion. */
    int MAX_INGESTED_FILE_COUNT = 16;

    /** Ends an atomic batch, which may become durable at any later moment. */
    void commit();

    /** Commits, and makes all batches durable. Callbacks run in the order of the calls, and never within them. */
    void flush(Runnable onDurable);

    /** Begins to rewrite all files without their deleted values. It is meant for a store that has hardly any other. */
    void compactAllFiles();

    /**
     * Like {@link #openSnapshot}, directly after a {@link #commit}. Unless the store needs the space, {@link
     * #recoverCheckpoints} returns the snapshot after each restart, from soon after this call until soon after it is closed.
     * Its batches are durable if it does.
     */
    StoreSnapshot openCheckpoint(KeyRange range, ByteString label);

    /**
     * Keeps the present rows of {@code range} for the operator, who alone deletes them, unless {@code name} is taken. It must
     * directly follow a {@link #commit}, and takes effect before any later batch.
     */
    void archiveRange(KeyRange range, String name);

    /** As {@link #archiveRange}, but the rows count among the {@link DamagedStores#deleteDiscardedStores discarded stores}. */
    void retainRange(KeyRange range, String name);

    /**
     * As {@link #ingestTables}, for {@link StoreFiles.Export#base} files of another store. It fails while this store has any trace of a key
     * in a file's range, or is compacting there. The store removes the traces of deleted keys by itself, so a later call may succeed.
     */
    void ingestStoreFiles(List<Long> tableIds, Consumer<Boolean> onEnd);

    /**
     * As {@link #ingestTable}, for files with ascending, disjoint ranges, which succeed or fail together. The exception to atomicity spans
     * them all. An ingestion's cost grows with the store's file count, and hardly with its own.
     */
    void ingestTables(List<Long> tableIds, Consumer<Boolean> onEnd);

    /** Returns the checkpoints of earlier processes by their labels. It is called once, and the caller closes them. */
    Map<ByteString, StoreSnapshot> recoverCheckpoints();

    /** Returns the memory that the writes since the last commit take. */
    long getUncommittedByteCount();

    /**
     * Returns whether committed batches wait in memory up to their limit, so that the caller must pause its writes. It
     * ends by itself, without a notification.
     */
    boolean isWriteStalled();

    /** Returns whether background work is so far behind that new load should be refused. */
    boolean isCongested();

    /** Call it only for a file that waits for its ingestion, because the store then compacts faster. It changes without a notification. */
    IngestionCapacity requestIngestionCapacity();

    /** Returns whether the disk is down to its reserve, so that growth should be refused. Deletions still work. */
    boolean isDiskNearlyFull();

    /** Identifies the oldest call of {@link #read} that waits for the disk, or returns 0 if none does. */
    long getOldestReadId();

    DiskUsage getDiskUsage();

    /**
     * Estimates the space that {@code range} takes after compression, with its old versions. Rows that are still in
     * memory count uncompressed. The callback may run within the call.
     */
    void estimateStoredBytes(KeyRange range, LongConsumer onEstimate);

    /** Returns the files that this store exports to and ingests from. */
    TableFiles getTableFiles();

    /** Begins a table file in memory. Unlike the other methods, any thread may call it. */
    TableOutput openTableOutput() throws IOException;

    /** Paces flushes and compactions. The store exceeds the rate when it must, to avoid a stall or a full disk. */
    void setBackgroundRate(long bytesPerSecond);

    /** Defers the reclamation of space while the disk has room. The caller repeats it every second while a move is open. */
    void recordMoveActivity();

    /**
     * Reports damaged table files, instead of stopping the process. {@code listener} gets a range that encloses the
     * damage, perhaps repeatedly, until the owner deletes it. A range that starts at the empty key means that no deletion
     * removes the damage. An asynchronous call that met it never completes, and a blocking one throws {@link
     * DamagedKeysException}.
     */
    void setCorruptionListener(Consumer<KeyRange> listener);
}
