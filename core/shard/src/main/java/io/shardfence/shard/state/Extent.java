package io.shardfence.shard.state;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.StoredOwnership;
import java.util.List;
import java.util.stream.Stream;

/**
 * The chunks from {@code start} to {@code end} (exclusive), which went to {@code owner} at {@code mapVersion}. If the owner
 * is this shard their rows are stored under {@code storageId}; otherwise the extent is a routing hint.
 */
public record Extent(int start, int end, int owner, long storageId, long mapVersion) {
    /** Replicas that own the same chunks in the same extents get the same hash. */
    static int hashBounds(List<Extent> extents) {
        return extents.stream()
                .flatMap(extent -> Stream.of(extent.start(), extent.end()))
                .toList()
                .hashCode();
    }

    static Extent fromStored(StoredOwnership stored) {
        return new Extent(
                stored.getChunks().getStart(),
                stored.getChunks().getEnd(),
                stored.getOwner(),
                stored.getStorageId(),
                stored.getMapVersion());
    }

    StoredOwnership toStored() {
        return StoredOwnership.newBuilder()
                .setChunks(ChunkSpace.createRange(start, end))
                .setOwner(owner)
                .setStorageId(storageId)
                .setMapVersion(mapVersion)
                .build();
    }

    /**
     * Of a hint: the move that took its chunks. It is 0 for a move before cluster version 9. Such hints are merged, so their {@code
     * mapVersion} is only an upper bound.
     */
    long getMoveId() {
        return storageId;
    }

    Extent withRange(int newStart, int newEnd) {
        return new Extent(newStart, newEnd, owner, storageId, mapVersion);
    }
}
