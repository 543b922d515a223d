package io.shardfence.protocol.env;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The log and the state store that a node has moved aside because it could not run on them, and the restarts that exchange
 * stores. A restart never returns. Callbacks run on the logic thread, and never within the call.
 */
public interface DamagedStores {
    boolean hasKeptStores();

    /** Returns whatever is readable of the kept stores' records. It waits for the disk, so it is only for the start. */
    Records readRecords(KeyRange stateRange);

    /** Reads the kept stores completely. {@code onIntact} gets their records if it met no damage, and {@code onEnd} follows. */
    void verifyKeptStores(KeyRange stateRange, Consumer<Records> onIntact, Runnable onEnd);

    /** Durably makes {@link #releaseKeptStores} rename the kept stores instead of discarding them. */
    void preventDeletion();

    /** Discards the kept stores. Afterwards {@link #hasKeptStores} is false. */
    void releaseKeptStores(Runnable onReleased);

    /** Deletes the discarded stores, if there are any. They stay until this call if the disk has the space for a rebuild too. */
    void deleteDiscardedStores();

    /** Durably renames the discarded stores, if there are any, so that only an operator deletes them. */
    void archiveDiscardedStores();

    /** Deletes the present stores, and restarts the node on the kept ones. */
    void restartWithKeptStores();

    /** Discards the present stores, and restarts the node. */
    void restartWithEmptyStores();

    /** As {@link #restartWithEmptyStores}, for intact stores without an assigned replica. It deletes them, and needs no free space. */
    void deleteStoresAndRestart();

    /**
     * The last {@link LogStore#saveMetadata metadata} of each group, and the state store's values by their keys. {@code logEnds}
     * omits each group whose log may continue in an unreadable or missing record.
     */
    record Records(
            Map<Integer, ByteString> logMetadata,
            Map<Integer, LogEnd> logEnds,
            Map<ByteString, ByteString> stateValues) {}

    /** The last entry of a log. {@code term} is 0 if only the index was read. */
    record LogEnd(long index, long term) {}
}
