package io.shardfence.protocol.env;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The Raft logs and hard states of all groups of a process, with one group-commit fsync. Writes are buffered and never
 * block. After a crash the store holds a prefix of all writes that includes every one whose sync completed.
 */
public interface LogStore {
    /** Returns what was recovered at start, in group order. Called once, before any write. */
    List<RecoveredLog> recover();

    /** Writes the entry at {@code index} and discards all later ones. It is at most the last index plus 1. */
    void append(int group, long index, long term, ByteString payload);

    /** Replaces the group's opaque metadata, such as its term and vote. */
    void saveMetadata(int group, ByteString metadata);

    /** Discards all entries, so that the next one appended has {@code nextIndex}. A new group begins at index 1. */
    void reset(int group, long nextIndex);

    /** Allows entries below {@code firstIndex} to be discarded. Some of them may still be recovered after a crash. */
    void compact(int group, long firstIndex);

    /** Discards the group's entries and metadata. */
    void removeGroup(int group);

    /**
     * Begins to delete the files that hold entries which were discarded before this call. A file stays while it holds a
     * retained entry, if the retained entries are too many to copy.
     */
    void eraseDiscardedEntries();

    /**
     * Returns the payload of an entry that was appended, synced or not, and neither discarded nor compacted. It waits for
     * the disk, so it is only for the start.
     */
    ByteString read(int group, long index);

    /**
     * Reads the payloads from {@code firstIndex} on, as they are at the call, until the log ends or they hold about {@code
     * maxBytes}. There is at least one. The callback never runs within the call.
     */
    void readEntries(int group, long firstIndex, int maxBytes, Consumer<List<ByteString>> onPayloads);

    /** Returns the size of the payloads from {@code firstIndex} up to, but excluding, {@code endIndex}. */
    long getPayloadByteCount(int group, long firstIndex, long endIndex);

    /** Returns the disk space in use, including that of discarded entries which share a file with others. */
    long getByteCount();

    /** Above {@code byteCount} the store frees space eagerly, even if it must copy entries. No write is refused. */
    void setByteLimit(long byteCount);

    /**
     * Returns the index through which {@code group} must be compacted so that the entries of all groups fit into the
     * newest {@code byteCount} bytes of the store, and into its memory. It is 0 if they do.
     */
    long findLastExcessIndex(int group, long byteCount);

    /**
     * Makes the next {@link #sync} also record durably that it completed, which takes a second flush. Otherwise, after a power
     * failure, damage to the last sync's writes is taken for a torn write, and the store recovers without them.
     */
    default void requestSecondSync() {}

    /** Runs {@code onDurable} when all earlier writes are durable, in the order of the calls. A full disk delays it. */
    void sync(Runnable onDurable);

    /** {@code listener} gets the microseconds that the disk took for each commit, on any thread. */
    void setCommitListener(LongConsumer listener);

    /** Returns the first byte of {@code payload}, or 0, by which the start finds the few entries that it must read. */
    static byte getTag(ByteString payload) {
        return payload.isEmpty() ? 0 : payload.byteAt(0);
    }

    /** {@code terms[i]} is the term of the entry at {@code firstIndex + i}, and {@code tags[i]} its {@link #getTag}. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared; millions of terms must not be boxed.
    record RecoveredLog(int group, ByteString metadata, long firstIndex, long[] terms, byte[] tags) {}
}
