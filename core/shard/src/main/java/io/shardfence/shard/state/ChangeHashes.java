package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.ChangeHash;
import io.shardfence.protocol.wire.ShardEntryId;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import net.openhft.hashing.LongHashFunction;

/**
 * Maintains the {@link ChangeHash} of each outgoing copy. Every write but a plain SET depends on the replica's own row, so a
 * replica with a wrong row records other changes than its peers, and numbers the later ones differently. Replicas with equal
 * hashes have recorded the same changes. See changes.pml and journal/decisions/change-confirmation.md.
 *
 * <p>A new leader must compare the hash with which its predecessor sent the last batch. So every hash that a copy has had while it
 * sent changes is stored, in a ring.
 */
public final class ChangeHashes {
    private static final LongHashFunction HASH = LongHashFunction.xx();

    private final ShardState state;

    public enum Comparison {
        EQUAL,
        DIFFERENT,
        /** This replica has not applied the hash's entry, or its slot has been overwritten. */
        UNKNOWN
    }

    ChangeHashes(ShardState state) {
        this.state = state;
    }

    static long extendHash(long hash, long value) {
        return HASH.hashLong(HASH.hashLong(hash) + value);
    }

    /** Compares {@code hash} with the one that this replica had after the same entry. The callback may run within the call. */
    public void compareHash(Copy copy, ChangeHash hash, Consumer<Comparison> onResult) {
        if (!state.history.containsEntry(hash.getLastEntry())) {
            onResult.accept(Comparison.UNKNOWN);
        } else if (hash.getEntryCount() == copy.changeHash.getEntryCount()) {
            onResult.accept(compareValues(hash.getValue(), copy.changeHash.getValue()));
        } else {
            state.store.read(List.of(encodeSlotKey(copy, hash)), Long.MAX_VALUE, values -> {
                byte[] stored = values.get(0);
                ByteBuffer slot = stored == null ? null : ByteBuffer.wrap(stored);
                onResult.accept(
                        slot != null && slot.getLong() == hash.getEntryCount()
                                ? compareValues(hash.getValue(), slot.getLong())
                                : Comparison.UNKNOWN);
            });
        }
    }

    /** {@code effectHash} covers the rows that the write has changed, and is 0 if there are none. */
    void recordWrite(Copy copy, long effectHash) {
        if (state.getClusterVersion() < VersionRange.VERSION_9 || !state.rules.confirmsChanges()) {
            return;
        }
        ChangeHash.Builder hash = copy.changeHash.toBuilder();
        ShardEntryId entry = state.history.getCurrentEntry();
        if (hash.getEntryCount() == 0 || !entry.equals(hash.getLastEntry())) {
            saveHash(copy);
            hash.setEntryCount(hash.getEntryCount() + 1).setLastEntry(entry);
        }
        copy.changeHash = hash.setValue(extendHash(hash.getValue(), effectHash)).build();
        state.markCheckpointChanged();
    }

    /** Must precede each entry's first change of the hash, and each directive that may end {@link Copy#sendsChanges}. */
    void saveHash(Copy copy) {
        ChangeHash hash = copy.changeHash;
        if (hash.getEntryCount() > 0 && copy.sendsChanges()) {
            state.store.put(
                    encodeSlotKey(copy, hash),
                    ByteBuffer.allocate(2 * Long.BYTES)
                            .putLong(hash.getEntryCount())
                            .putLong(hash.getValue())
                            .array());
        }
    }

    void deleteHashes(Copy copy, DeletionBatch deletions) {
        if (copy.changeHash.getEntryCount() > 0) {
            deletions.addId(StoreKeys.CHANGE_HASH, copy.getId());
        }
    }

    private byte[] encodeSlotKey(Copy copy, ChangeHash hash) {
        long slot = hash.getEntryCount() % state.rules.getChangeHashSlotCount();
        return StoreKeys.encodeKey(StoreKeys.CHANGE_HASH, copy.getId(), slot, ByteString.EMPTY);
    }

    private static Comparison compareValues(long value, long otherValue) {
        return value == otherValue ? Comparison.EQUAL : Comparison.DIFFERENT;
    }
}
