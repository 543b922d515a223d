package io.shardfence.routing;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.ShardCut;
import io.shardfence.protocol.wire.ShardEntryId;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The result of an attempt to cut every shard. Unless {@code outcome} is OK, {@code shards} only names the replicas to
 * release. With {@code oneInstant} the cluster held exactly these rows at some moment during the attempt.
 */
public record ClusterCut(Outcome outcome, List<ShardCut> shards, boolean oneInstant) {
    /** Returns the entries of {@code cuts}, with which a later backup names this one as its base. */
    public static List<ShardEntryId> listEntryIds(List<ShardCut> cuts) {
        return cuts.stream()
                .map(cut -> ShardEntryId.newBuilder()
                        .setLeadershipId(cut.getLeadershipId())
                        .setIndex(cut.getIndex())
                        .build())
                .toList();
    }

    /** Returns {@code entries} as in {@code PreparedBackup.predecessor_cuts}. */
    public static ByteString packEntryIds(List<ShardEntryId> entries) {
        ByteBuffer packed = ByteBuffer.allocate(entries.size() * 2 * Long.BYTES);
        entries.forEach(entry -> packed.putLong(entry.getLeadershipId()).putLong(entry.getIndex()));
        return ByteString.copyFrom(packed.array());
    }

    /**
     * Returns whether {@code cuts}, which were requested with {@code baseCuts}, continue that backup's history. One shard that does
     * not suffices for a full backup of all, because its chunks may since have moved to any other.
     */
    public static boolean continuesBase(List<ShardCut> cuts, List<ShardEntryId> baseCuts) {
        return !baseCuts.isEmpty()
                && baseCuts.size() <= cuts.size()
                && cuts.stream().noneMatch(ShardCut::getLacksBaseCut);
    }

    /** Returns the cuts with their chunks in {@code space}. Shards apply a split at different times. */
    public static List<ShardCut> refineShards(List<ShardCut> shards, ChunkSpace space) {
        return shards.stream()
                .map(cut -> cut.toBuilder()
                        .setChunkCount(space.chunkCount())
                        .clearChunks()
                        .addAllChunks(space.refineRanges(cut.getChunksList(), cut.getChunkCount()))
                        .build())
                .toList();
    }
}
