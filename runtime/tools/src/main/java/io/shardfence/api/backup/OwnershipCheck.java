package io.shardfence.api.backup;

import static java.lang.Long.compareUnsigned;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.ShardQueryReply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Detects positions that two shards serve, of which a read sees only one. A donor and its recipient both claim a chunk until both
 * have applied its commit, so only an overlap that lasts is an error. It needs no coordinator. See journal/bugs/bootstrap-3.md.
 */
final class OwnershipCheck {
    private static final long POLL_INTERVAL_MS = 100;

    private final int shardCount;
    private final IntFunction<CompletableFuture<ShardQueryReply>> ownershipReader;
    /** The last reply of each shard, so that an overlap does not end because a shard stops answering. */
    private final Map<Integer, List<Range>> claimsByShard = new HashMap<>();

    /** Unsigned positions, both inclusive. */
    private record Range(long first, long last) {}

    OwnershipCheck(int shardCount, IntFunction<CompletableFuture<ShardQueryReply>> ownershipReader) {
        this.shardCount = shardCount;
        this.ownershipReader = ownershipReader;
    }

    /** Waits until the shards that have answered claim all the positions, both inclusive, or until every shard has answered. */
    void awaitOwners(long firstPosition, long lastPosition) throws InterruptedException {
        List<CompletableFuture<ShardQueryReply>> replies = sendQueries();
        CompletableFuture<Void> allReplies = CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new));
        boolean isDone;
        do {
            Failures.awaitResult(
                    allReplies.copy().completeOnTimeout(null, POLL_INTERVAL_MS, TimeUnit.MILLISECONDS),
                    "read the chunks");
            isDone = allReplies.isDone();
            recordClaims(replies);
            if (isClaimed(firstPosition, lastPosition)) {
                return;
            }
        } while (!isDone);
        // If all have answered, a gap is a chunk that moved between two replies.
        if (!listSilentShards().isEmpty()) {
            throw Failures.createRetryable("the shards " + listSilentShards() + " did not list their chunks");
        }
    }

    /** Throws if two shards claim one of the positions, both inclusive, throughout {@code timeout}. */
    void requireSingleOwner(long firstPosition, long lastPosition, Duration timeout) throws InterruptedException {
        List<Range> overlaps = readOverlaps(List.of(new Range(firstPosition, lastPosition)));
        long startNs = System.nanoTime();
        while (!overlaps.isEmpty()) {
            if (Duration.ofNanos(System.nanoTime() - startNs).compareTo(timeout) >= 0) {
                throw Failures.createRejected("two shards claim the positions "
                        + Positions.formatHex(overlaps.get(0).first()) + " to "
                        + Positions.formatHex(overlaps.get(0).last())
                        + ", so rows may be missing; unless `moves` shows an unclosed move, a shard has lost its history:"
                        + " save each shard with `salvage`");
            }
            Thread.sleep(POLL_INTERVAL_MS);
            overlaps = readOverlaps(overlaps);
        }
    }

    List<Integer> listSilentShards() {
        return IntStream.range(0, shardCount)
                .filter(shard -> !claimsByShard.containsKey(shard))
                .boxed()
                .toList();
    }

    /** A shard that does not answer gets the default instance. */
    private List<CompletableFuture<ShardQueryReply>> sendQueries() {
        return IntStream.range(0, shardCount)
                .mapToObj(ownershipReader)
                .map(reply -> reply.exceptionally(failure -> ShardQueryReply.getDefaultInstance()))
                .toList();
    }

    private void recordClaims(List<CompletableFuture<ShardQueryReply>> replies) {
        for (int shard = 0; shard < shardCount; shard++) {
            ShardQueryReply reply = replies.get(shard).getNow(ShardQueryReply.getDefaultInstance());
            if (reply.getChunkCount() > 0) {
                claimsByShard.put(shard, listClaims(reply));
            }
        }
    }

    private boolean isClaimed(long firstPosition, long lastPosition) {
        long nextPosition = firstPosition;
        for (Range claim : sortRanges(claimsByShard.values().stream().flatMap(List::stream))) {
            if (compareUnsigned(claim.first(), nextPosition) <= 0 && compareUnsigned(claim.last(), nextPosition) >= 0) {
                if (compareUnsigned(claim.last(), lastPosition) >= 0) {
                    return true;
                }
                nextPosition = claim.last() + 1;
            }
        }
        return false;
    }

    private static List<Range> sortRanges(Stream<Range> ranges) {
        return ranges.sorted((left, right) -> compareUnsigned(left.first(), right.first()))
                .toList();
    }

    /** Returns the parts of the disjoint {@code ranges} that two shards claim. */
    private List<Range> readOverlaps(List<Range> ranges) throws InterruptedException {
        List<CompletableFuture<ShardQueryReply>> replies = sendQueries();
        Failures.awaitResult(CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new)), "read the chunks");
        recordClaims(replies);
        List<Range> overlaps = findOverlaps(claimsByShard.values().stream().flatMap(List::stream));
        return findOverlaps(Stream.concat(ranges.stream(), overlaps.stream()));
    }

    /** Uses positions, because shards apply a split at different times. */
    private static List<Range> listClaims(ShardQueryReply reply) {
        ChunkSpace space = new ChunkSpace(reply.getChunkCount());
        return reply.getChunksList().stream()
                .map(chunks -> new Range(
                        space.getFirstPosition(chunks.getStart()), space.getLastPosition(chunks.getEnd() - 1)))
                .toList();
    }

    /** Returns the positions that lie in more than one of {@code ranges}, as disjoint ranges. */
    private static List<Range> findOverlaps(Stream<Range> ranges) {
        List<Range> overlaps = new ArrayList<>();
        Range furthest = null;
        for (Range range : sortRanges(ranges)) {
            boolean endsLater = furthest == null || compareUnsigned(range.last(), furthest.last()) > 0;
            if (furthest != null && compareUnsigned(range.first(), furthest.last()) <= 0) {
                addOverlap(overlaps, new Range(range.first(), endsLater ? furthest.last() : range.last()));
            }
            furthest = endsLater ? range : furthest;
        }
        return overlaps;
    }

    private static void addOverlap(List<Range> overlaps, Range overlap) {
        Range previous = overlaps.isEmpty() ? null : overlaps.get(overlaps.size() - 1);
        if (previous == null || compareUnsigned(previous.last(), overlap.first()) < 0) {
            overlaps.add(overlap);
        } else if (compareUnsigned(previous.last(), overlap.last()) < 0) {
            overlaps.add(new Range(previous.last() + 1, overlap.last()));
        }
    }
}
