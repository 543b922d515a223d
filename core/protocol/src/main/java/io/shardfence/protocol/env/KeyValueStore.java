package io.shardfence.protocol.env;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A state machine's storage. Methods and callbacks run on the logic thread, and only {@link #get} and {@link #scan} wait
 * for the disk. Writes are visible at once. Callers never modify an array that they passed or got.
 */
public interface KeyValueStore extends StoreReader {
    /** Stands for a value that {@link #read} found and did not return. Test for it with {@link #isOmitted}. */
    @SuppressWarnings("MutablePublicArray")
    byte[] OMITTED_VALUE = new byte[0];

    static boolean isOmitted(byte @Nullable [] value) {
        return value == OMITTED_VALUE;
    }

    void put(byte[] key, byte[] value);

    void delete(byte[] key);

    /** Takes constant time for a range of any size. The store reclaims the space by itself, within seconds of the last move. */
    void deleteRange(byte[] start, byte[] end);

    /**
     * Reads each key as of some moment between the call and the callback, which may run within the call. An absent key
     * has the value null. Once the values read, in any order, have {@code maxBytes} or more, the others are {@link
     * #OMITTED_VALUE}. That of the first key is omitted only if {@code maxBytes} is 0, which tests for existence.
     */
    void read(List<byte[]> keys, long maxBytes, Consumer<List<byte @Nullable []>> onValues);

    /**
     * Returns the value that {@code key} has at some moment during the call, or {@link #OMITTED_VALUE} if that is not at hand in
     * memory. Unlike the other methods it runs on any thread, and it never waits.
     */
    byte @Nullable [] readCached(byte[] key);

    /** Includes uncommitted writes. Until it is closed it keeps old versions on the disk, also outside {@code range}. */
    StoreSnapshot openSnapshot(KeyRange range);

    /**
     * Puts all rows of a file that {@link TableFiles#has} reports. Its keys are absolute: no namespace adds a prefix. The
     * caller keeps the file until {@code onEnd} learns whether the rows are stored, which then survive a crash without a flush.
     * It runs in the order of the calls, never within them, and before the callback of any later flush.
     *
     * <p>A file that cannot be ingested, for example because it is damaged, adds no row. This call's batch then puts {@code
     * failureRecord}, which reads may miss until the next flush.
     *
     * <p>The file's key range, from its first key to its last, is an exception to atomicity. After a crash that loses
     * this call's batch, the range may already hold all of the file's rows, and may have lost the rows that earlier calls
     * deleted. Ingesting the file again is harmless.
     */
    void ingestTable(long tableId, @Nullable FailureRecord failureRecord, Consumer<Boolean> onEnd);

    /**
     * Declares that no row of {@code range} has had {@code version} or a later one so far, which lets {@link
     * StoreSnapshot#scanRows} skip all that is written up to now. The mark is local to this store, and is durable before any
     * later ingestion. Two marked ranges are equal or disjoint. See journal/decisions/incremental-reads.md.
     */
    void markVersion(KeyRange range, int version);

    /** Withdraws the marks above {@code lastKeptVersion}, and declares that rows may have had any version up to {@code currentVersion}. */
    void unmarkVersions(KeyRange range, int lastKeptVersion, int currentVersion);

    @SuppressWarnings("ArrayRecordComponent")
    record FailureRecord(byte[] key, byte[] value) {}
}
