package io.shardfence.routing;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.ShardCut;
import java.util.List;

/**
 * The result of an attempt to cut every shard. Unless {@code outcome} is OK, {@code shards} only names the replicas to
 * release. With {@code oneInstant} the cluster held exactly these rows at some moment during the attempt.
 */
public record ClusterCut(Outcome outcome, List<ShardCut> shards, boolean oneInstant) {
    /** Returns the cuts with their chunks in {@code space}. Shards apply a split at different times. */
    public List<ShardCut> refineShards(ChunkSpace space) {
        return shards.stream()
                .map(cut -> cut.toBuilder()
                        .setChunkCount(space.chunkCount())
                        .clearChunks()
                        .addAllChunks(space.refineRanges(cut.getChunksList(), cut.getChunkCount()))
                        .build())
                .toList();
    }
}
