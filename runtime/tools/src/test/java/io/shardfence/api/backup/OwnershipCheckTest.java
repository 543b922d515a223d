package io.shardfence.api.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.ShardQueryReply;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OwnershipCheckTest {
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(1);

    private int queryCount;

    @Test
    void acceptsSuccessiveCutoversThatAlwaysLeaveSomeOverlap() throws InterruptedException {
        OwnershipCheck check = new OwnershipCheck(2, shard -> {
            int round = queryCount++ / 2;
            return shard == 0 ? createReply(8, 0, round + 1) : createReply(8, round, 8);
        });

        check.requireSingleOwner(0, -1, LONG_TIMEOUT);

        assertThat(queryCount).isEqualTo(4);
    }

    @Test
    void rejectsOnlySelectionsThatIncludeALastingOverlap() throws InterruptedException {
        List<CompletableFuture<ShardQueryReply>> replies =
                List.of(createReply(4, 0, 4), createReply(8, 3, 5), createReply(4, 2, 3));
        OwnershipCheck check = new OwnershipCheck(replies.size(), replies::get);

        check.requireSingleOwner(0, 0x5fffffffffffffffL, Duration.ZERO);
        check.requireSingleOwner(0xc000000000000000L, -1, Duration.ZERO);
        assertThatThrownBy(() -> check.requireSingleOwner(0, -1, Duration.ZERO))
                .hasMessageContaining("6000000000000000 to 9fffffffffffffff");
        assertThatThrownBy(() -> check.requireSingleOwner(0xbfffffffffffffffL, -1, Duration.ZERO))
                .hasMessageContaining("bfffffffffffffff to bfffffffffffffff");
    }

    @Test
    void acceptsASilentShardAndShardsOfDifferentChunkCounts() throws InterruptedException {
        List<CompletableFuture<ShardQueryReply>> replies =
                List.of(createReply(8, 0, 4), createFailure(), createReply(4, 2, 4));
        OwnershipCheck check = new OwnershipCheck(replies.size(), replies::get);

        check.requireSingleOwner(0, -1, Duration.ZERO);

        assertThat(check.listSilentShards()).containsExactly(1);
    }

    @Test
    void startWaitsOnlyForTheOwnersOfTheSelection() throws InterruptedException {
        List<CompletableFuture<ShardQueryReply>> replies =
                List.of(createReply(4, 1, 2), new CompletableFuture<>(), createReply(8, 0, 2));
        OwnershipCheck check = new OwnershipCheck(replies.size(), replies::get);

        check.awaitOwners(0, Long.MAX_VALUE);

        replies.get(1).completeExceptionally(new IllegalStateException("the shard is unavailable"));
        assertThatThrownBy(() -> check.awaitOwners(0, Long.MIN_VALUE))
                .hasMessageContaining("retryable: the shards [1]");
    }

    @Test
    void overlapRemainsWhenAShardStopsAnswering() {
        OwnershipCheck check =
                new OwnershipCheck(2, shard -> queryCount++ < 2 ? createReply(4, 0, 4) : createFailure());

        assertThatThrownBy(() -> check.requireSingleOwner(0, -1, Duration.ofMillis(50)))
                .hasMessageContaining("two shards claim");
    }

    private static CompletableFuture<ShardQueryReply> createReply(int chunkCount, int startChunk, int endChunk) {
        return CompletableFuture.completedFuture(ShardQueryReply.newBuilder()
                .setChunkCount(chunkCount)
                .addChunks(ChunkSpace.createRange(startChunk, endChunk))
                .build());
    }

    private static CompletableFuture<ShardQueryReply> createFailure() {
        return CompletableFuture.failedFuture(new IllegalStateException("the shard is unavailable"));
    }
}
