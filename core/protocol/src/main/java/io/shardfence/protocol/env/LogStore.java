package io.shardfence.protocol.env;

import com.google.protobuf.ByteString;
import java.util.List;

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

    /** Returns the payload of an entry that was appended, synced or not, and neither discarded nor compacted. */
    ByteString read(int group, long index);

    /** Runs {@code onDurable} when all earlier writes are durable. Callbacks run in the order of the calls. */
    void sync(Runnable onDurable);

    /** {@code terms[i]} is the term of the entry at {@code firstIndex + i}. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared; millions of terms must not be boxed.
    record RecoveredLog(int group, ByteString metadata, long firstIndex, long[] terms) {}
}
