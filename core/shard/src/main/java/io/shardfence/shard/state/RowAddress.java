package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Positions;

/** A key with its position and chunk, which are computed once. The chunk is valid only until a split. */
public record RowAddress(ByteString key, long position, int chunk) {
    public static RowAddress locate(ByteString key, ChunkSpace space) {
        long position = Positions.hashKey(key);
        return new RowAddress(key, position, space.getChunk(position));
    }

    /** {@code otherKey} must have the same position. */
    public RowAddress withKey(ByteString otherKey) {
        return new RowAddress(otherKey, position, chunk);
    }

    public RowAddress relocate(ChunkSpace space) {
        return new RowAddress(key, position, space.getChunk(position));
    }

    /** Rows are ordered by unsigned position, and then by key. */
    static boolean isAscending(long firstPosition, ByteString firstKey, long secondPosition, ByteString secondKey) {
        return firstPosition == secondPosition
                ? ByteString.unsignedLexicographicalComparator().compare(firstKey, secondKey) < 0
                : Long.compareUnsigned(firstPosition, secondPosition) < 0;
    }
}
