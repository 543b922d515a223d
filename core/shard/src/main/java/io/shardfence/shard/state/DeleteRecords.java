package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.RowVersioning;
import io.shardfence.protocol.wire.StoredDeleteRecords;
import io.shardfence.protocol.wire.StoredDeleteVersion;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;

/**
 * The keys that were deleted at each recent row version, for incremental backups. A record says only that its key was
 * absent at some time in that version, so it stays true when its chunk leaves or its key is written again.
 */
final class DeleteRecords {
    /** The records of this many row versions stay even if the coordinator knows of no backup that needs them. */
    static final int MIN_VERSION_COUNT = 16;

    /** Of the versions that have records. It bounds the work of a delete and of a move, and is 42 hours of backups at intervals of five minutes. */
    static final int MAX_VERSION_COUNT = 512;
    /** The records may take one part in this many of the rows' bytes. */
    private static final int ROW_BYTES_PER_RECORD_BYTE = 16;

    private static final byte[] NO_VALUE = {};

    private final ShardState state;
    private final TreeMap<Integer, StoredDeleteVersion.Builder> versions = new TreeMap<>();
    private int minVersion;

    DeleteRecords(ShardState state, StoredDeleteRecords stored) {
        this.state = state;
        minVersion = Math.max(1, stored.getMinVersion());
        stored.getVersionsList().forEach(version -> versions.put(version.getVersion(), version.toBuilder()));
    }

    /** Returns the row version from which no record is missing. */
    int getMinVersion() {
        return minVersion;
    }

    List<Integer> listVersions() {
        return List.copyOf(versions.keySet());
    }

    long getByteCount() {
        return versions.values().stream()
                .mapToLong(StoredDeleteVersion.Builder::getByteCount)
                .sum();
    }

    /** Returns a row version that no record exceeds. */
    int getMaxVersion() {
        return Math.max(state.getRowFormat().getVersion(), versions.isEmpty() ? 0 : versions.lastKey());
    }

    /** Returns the {@code delete_cursor} with which a copy's scan ends. */
    ByteString getFirstCursor() {
        return versions.isEmpty()
                ? ByteString.EMPTY
                : ByteString.copyFrom(getTableRange().start());
    }

    static KeyRange getTableRange() {
        return new KeyRange(new byte[] {StoreKeys.DELETE_RECORD}, new byte[] {StoreKeys.DELETE_RECORD + 1});
    }

    /** Returns the store keys from {@code firstKey} of the records of {@code chunks} at {@code rowVersions}. */
    static List<KeyRange> listRanges(
            List<Integer> rowVersions, List<ChunkRange> chunks, ChunkSpace space, byte[] firstKey) {
        List<KeyRange> ranges = new ArrayList<>();
        for (int version : rowVersions) {
            for (ChunkRange range : chunks) {
                KeyRange keys = StoreKeys.encodeRange(
                        StoreKeys.DELETE_RECORD,
                        version,
                        StoreKeys.createCursor(space, range.getStart()),
                        space.getLastPosition(range.getEnd() - 1));
                if (Arrays.compareUnsigned(firstKey, keys.start()) <= 0) {
                    ranges.add(keys);
                } else if (Arrays.compareUnsigned(firstKey, keys.end()) < 0) {
                    ranges.add(new KeyRange(firstKey, keys.end()));
                }
            }
        }
        return ranges;
    }

    static int decodeVersion(byte[] storeKey) {
        return (int) ByteBuffer.wrap(storeKey).getLong(1);
    }

    void recordDelete(int version, RowAddress row) {
        importRecord(StoreKeys.encodeKey(StoreKeys.DELETE_RECORD, version, row.position(), row.key()));
    }

    void importRecord(byte[] storeKey) {
        int version = decodeVersion(storeKey);
        if (version < minVersion) {
            return;
        }
        state.store.put(storeKey, NO_VALUE);
        state.markCheckpointChanged();
        StoredDeleteVersion.Builder counts = versions.computeIfAbsent(
                version, unused -> StoredDeleteVersion.newBuilder().setVersion(version));
        counts.setByteCount(counts.getByteCount() + ChunkSamples.getRowBytes(StoreKeys.getKeyLength(storeKey), 0))
                .setPeakRowByteCount(Math.max(counts.getPeakRowByteCount(), state.getByteCount()));
        if (exceedsBudget()) {
            // Staged rows count too, but summing them costs too much to do for every record.
            counts.setPeakRowByteCount(Math.max(
                    counts.getPeakRowByteCount(),
                    state.samples.sumBytes(0, state.getSpace().chunkCount())));
        }
        while (exceedsBudget()) {
            dropVersionsBelow(versions.firstKey() + 1);
        }
    }

    /** The shard must own none of {@code chunks}. The records still count toward the budget until their version is dropped. */
    void discardRecords(Collection<Integer> rowVersions, List<ChunkRange> chunks) {
        List<Integer> storedVersions =
                rowVersions.stream().filter(versions::containsKey).toList();
        listRanges(storedVersions, chunks, state.getSpace(), new byte[0])
                .forEach(range -> state.store.deleteRange(range.start(), range.end()));
    }

    /** Drops the versions that precede the oldest base in use. */
    void dropUnneededVersions(RowVersioning versioning) {
        int nextVersion = versioning.getVersion() + 1;
        int baseVersion = versioning.getMinBaseVersion() == 0 ? nextVersion : versioning.getMinBaseVersion();
        dropVersionsBelow(Math.min(baseVersion, nextVersion - MIN_VERSION_COUNT));
        if (state.getClusterVersion() < VersionRange.VERSION_9) {
            dropVersionsBelow(nextVersion - MAX_VERSION_COUNT);
            return;
        }
        while (versions.size() > MAX_VERSION_COUNT) {
            dropVersionsBelow(versions.firstKey() + 1);
        }
    }

    void dropVersionsBelow(int version) {
        minVersion = Math.max(minVersion, version);
        if (!versions.headMap(minVersion).isEmpty()) {
            versions.headMap(minVersion).clear();
            state.store.deleteRange(getTableRange().start(), StoreKeys.encodeId(StoreKeys.DELETE_RECORD, minVersion));
        }
    }

    StoredDeleteRecords toStored() {
        StoredDeleteRecords.Builder stored = StoredDeleteRecords.newBuilder().setMinVersion(minVersion);
        versions.values().forEach(stored::addVersions);
        return stored.build();
    }

    /** The budget follows the peak size, so that a shard that is being drained keeps the records that it must pass on. */
    private boolean exceedsBudget() {
        long byteCount = 0;
        long budgetBytes = state.rules.getMinDeleteRecordBudgetBytes();
        for (StoredDeleteVersion.Builder counts : versions.values()) {
            byteCount += counts.getByteCount();
            budgetBytes = Math.max(budgetBytes, counts.getPeakRowByteCount() / ROW_BYTES_PER_RECORD_BYTE);
        }
        return byteCount > budgetBytes;
    }
}
