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
public final class OwnershipCheck {
    /** An unavailable shard delays the check by this much, and does not fail a read that did not need it. */
    public static final Duration REPLY_TIMEOUT = Duration.ofSeconds(5);

    private static final long POLL_INTERVAL_MS = 100;

    private final int shardCount;
    private final IntFunction<CompletableFuture<ShardQueryReply>> ownershipReader;
    /** The last reply of each shard, so that an overlap does not end because a shard stops answering. */
    private final Map<Integer, List<Range>> claimsByShard = new HashMap<>();

    /** Unsigned positions, both inclusive. */
    private record Range(long first, long last) {}

    public OwnershipCheck(int shardCount, IntFunction<CompletableFuture<ShardQueryReply>> ownershipReader) {
        this.shardCount = shardCount;
        this.ownershipReader = ownershipReader;
    }

    /** Throws if two shards claim one of the positions, both inclusive, throughout {@code timeout}. */
    public void requireSingleOwner(long firstPosition, long lastPosition, Duration timeout)
            throws InterruptedException {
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

    public List<Integer> listSilentShards() {
        return IntStream.range(0, shardCount)
                .filter(shard -> !claimsByShard.containsKey(shard))
                .boxed()
                .toList();
    }

    /** Returns the parts of the disjoint {@code ranges} that two shards claim. */
    private List<Range> readOverlaps(List<Range> ranges) throws InterruptedException {
        List<CompletableFuture<ShardQueryReply>> replies = IntStream.range(0, shardCount)
                .mapToObj(ownershipReader)
                .map(reply -> reply.orTimeout(REPLY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                        .exceptionally(failure -> ShardQueryReply.getDefaultInstance()))
                .toList();
        for (int shard = 0; shard < shardCount; shard++) {
            ShardQueryReply reply = Failures.awaitResult(replies.get(shard), "read the chunks of shard " + shard);
            if (reply.getChunkCount() > 0) {
                claimsByShard.put(shard, listClaims(reply));
            }
        }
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
        for (Range range : ranges.sorted((left, right) -> compareUnsigned(left.first(), right.first()))
                .toList()) {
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
