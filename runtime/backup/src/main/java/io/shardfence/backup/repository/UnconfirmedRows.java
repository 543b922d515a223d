package io.shardfence.backup.repository;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.BackupManifestOrBuilder;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.PartSummary;
import java.util.BitSet;
import java.util.List;

/** Follows the rows that no second replica has confirmed from a backup to its increments. Chunks move, so a shard's number is not enough. */
final class UnconfirmedRows {
    private UnconfirmedRows() {}

    /** Returns whether {@code manifest} has unconfirmed rows and does not say in which chunks, so that only a full backup replaces them. */
    static boolean lacksChunks(BackupManifestOrBuilder manifest) {
        return manifest.getUnconfirmedShardsCount() > 0 && manifest.getUnconfirmedChunksCount() == 0;
    }

    /** Returns the chunks that may have unconfirmed rows. */
    static BitSet getChunks(BackupManifestOrBuilder manifest) {
        BitSet chunks = new BitSet();
        if (lacksChunks(manifest)) {
            chunks.set(0, manifest.getChunkCount());
        } else if (manifest.getUnconfirmedShardsCount() > 0) {
            manifest.getUnconfirmedChunksList().forEach(range -> chunks.set(range.getStart(), range.getEnd()));
        }
        return chunks;
    }

    /** Gives {@code manifest} the larger {@code chunkCount} of a later cut. */
    static void refineChunks(BackupManifest.Builder manifest, int chunkCount) {
        if (manifest.getUnconfirmedChunksCount() > 0) {
            List<ChunkRange> refined = new ChunkSpace(chunkCount)
                    .refineRanges(manifest.getUnconfirmedChunksList(), manifest.getChunkCount());
            manifest.clearUnconfirmedChunks().addAllUnconfirmedChunks(refined);
        }
    }

    /** Replaces the unconfirmed shards and chunks that {@code manifest} has from its base. Its own layer has {@code parts}, by shard. */
    static void recordRows(BackupManifest.Builder manifest, List<PartSummary> parts) {
        BitSet inheritedChunks = getChunks(manifest);
        manifest.clearUnconfirmedShards().clearUnconfirmedChunks();
        for (int shard = 0; shard < parts.size(); shard++) {
            PartSummary part = parts.get(shard);
            List<ChunkRange> ranges = part.getChunksList().stream()
                    .filter(range -> part.getUnconfirmed()
                            || (part.getIncremental()
                                    && !inheritedChunks
                                            .get(range.getStart(), range.getEnd())
                                            .isEmpty()))
                    .toList();
            if (!ranges.isEmpty()) {
                manifest.addUnconfirmedShards(shard).addAllUnconfirmedChunks(ranges);
            }
        }
    }
}
