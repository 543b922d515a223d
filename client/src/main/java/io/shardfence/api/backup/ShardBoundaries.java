package io.shardfence.api.backup;

import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.ChunkRange;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Where the owner changes between adjacent chunks. A move makes it stale, which only slows a restore. */
final class ShardBoundaries {
    private final ChunkSpace space;
    private final BitSet lastChunks = new BitSet();

    private ShardBoundaries(ChunkSpace space) {
        this.space = space;
        lastChunks.set(space.chunkCount() - 1);
    }

    static ShardBoundaries readBoundaries(ShardfenceClient client, int shardCount, ChunkSpace space)
            throws InterruptedException {
        ShardBoundaries boundaries = new ShardBoundaries(space);
        for (CompletableFuture<List<ChunkRange>> reply :
                IntStream.range(0, shardCount).mapToObj(client::listChunks).toList()) {
            Failures.awaitResult(reply, "list a shard's chunks")
                    .forEach(range -> boundaries.lastChunks.set(range.getEnd() - 1));
        }
        return boundaries;
    }

    /** Returns the end of the contiguous positions that have the same owner as {@code position}. */
    long getLastPositionOfRange(long position) {
        return space.getLastPosition(lastChunks.nextSetBit(space.getChunk(position)));
    }
}
