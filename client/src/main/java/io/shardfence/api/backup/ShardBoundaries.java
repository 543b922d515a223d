package io.shardfence.api.backup;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.ShardQueryReply;
import io.shardfence.protocol.wire.StatusQuery;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Where the owner changes between adjacent chunks. A move makes it stale, which only slows a restore. */
final class ShardBoundaries {
    private final ChunkSpace space;
    private final BitSet lastChunks = new BitSet();

    private ShardBoundaries(List<ShardQueryReply> shards) {
        space = new ChunkSpace(
                shards.stream().mapToInt(ShardQueryReply::getChunkCount).max().orElseThrow());
        lastChunks.set(space.chunkCount() - 1);
        for (ShardQueryReply shard : shards) {
            space.refineRanges(shard.getChunksList(), shard.getChunkCount())
                    .forEach(range -> lastChunks.set(range.getEnd() - 1));
        }
    }

    static ShardBoundaries readBoundaries(ShardfenceClient client) throws InterruptedException {
        AdminRequest request = AdminRequest.newBuilder()
                .setStatus(StatusQuery.newBuilder().setBrief(true))
                .build();
        AdminReply status =
                Failures.awaitResult(client.sendAdminRequest(request, AdminClient.DEFAULT_TIMEOUT), "read the status");
        if (status.hasError()) {
            throw Failures.createRestoreInterruption(status.getError());
        }
        int shardCount = status.getStatus().getShardCount();
        List<ShardQueryReply> shards = new ArrayList<>();
        for (CompletableFuture<ShardQueryReply> reply :
                IntStream.range(0, shardCount).mapToObj(client::readOwnership).toList()) {
            shards.add(Failures.awaitResult(reply, "list a shard's chunks"));
        }
        return new ShardBoundaries(shards);
    }

    /** Returns the end of the contiguous positions that have the same owner as {@code position}. */
    long getLastPositionOfRange(long position) {
        return space.getLastPosition(lastChunks.nextSetBit(space.getChunk(position)));
    }
}
