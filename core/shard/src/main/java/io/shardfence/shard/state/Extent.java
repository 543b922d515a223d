package io.shardfence.shard.state;

/**
 * The chunks from {@code start} to {@code end} (exclusive), which went to {@code owner} at {@code mapVersion}. If the owner
 * is this shard their rows are stored under {@code storageId}; otherwise the extent is a routing hint.
 */
public record Extent(int start, int end, int owner, long storageId, long mapVersion) {
    Extent withRange(int newStart, int newEnd) {
        return new Extent(newStart, newEnd, owner, storageId, mapVersion);
    }
}
