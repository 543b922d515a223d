package io.shardfence.coordinator.query;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.ChunkActivity;
import io.shardfence.protocol.wire.ChunkSize;
import io.shardfence.protocol.wire.ChunkSizes;
import io.shardfence.protocol.wire.ChunkSummary;
import io.shardfence.protocol.wire.TopChunksQuery;
import io.shardfence.protocol.wire.TopChunksReply;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** Lists the cluster's hottest and largest chunks. */
record ChunkQueries(LeaderContext context) {
    private static final int DEFAULT_LIMIT = 10;
    private static final int MAX_LIMIT = 100;

    private record Candidate(int chunk, long value) {}

    TopChunksReply listTopChunks(TopChunksQuery query) {
        int limit = query.getLimit() == 0 ? DEFAULT_LIMIT : Math.min(query.getLimit(), MAX_LIMIT);
        Comparator<Candidate> order =
                Comparator.comparingLong(Candidate::value).thenComparingInt(candidate -> -candidate.chunk());
        PriorityQueue<Candidate> hottest = new PriorityQueue<>(order);
        PriorityQueue<Candidate> largest = new PriorityQueue<>(order);
        for (int shard = 0; shard < context.state().getTopology().getShardsCount(); shard++) {
            ChunkSizes sizes = context.reports().getChunkSizes(shard);
            for (ChunkSize size : sizes.getLargestChunksList()) {
                offerCandidate(largest, new Candidate(size.getChunk(), size.getByteCount()), shard, limit);
            }
            if (context.reports().getLeaderNode(shard) != 0) {
                for (ChunkActivity activity : sizes.getHottestChunksList()) {
                    offerCandidate(
                            hottest,
                            new Candidate(activity.getChunk(), activity.getOperationsPerSecond()),
                            shard,
                            limit);
                }
            }
        }
        return TopChunksReply.newBuilder()
                .addAllHottest(describeChunks(hottest))
                .addAllLargest(describeChunks(largest))
                .build();
    }

    /** A shard also reports the chunks that it has staged, and the operations that it redirects. */
    private void offerCandidate(PriorityQueue<Candidate> top, Candidate candidate, int shard, int limit) {
        if (context.state().getOwner(candidate.chunk()) == shard) {
            top.add(candidate);
            if (top.size() > limit) {
                top.remove();
            }
        }
    }

    private List<ChunkSummary> describeChunks(PriorityQueue<Candidate> top) {
        List<ChunkSummary> descending = new ArrayList<>();
        while (!top.isEmpty()) {
            descending.add(0, describeChunk(top.remove().chunk()));
        }
        return descending;
    }

    private ChunkSummary describeChunk(int chunk) {
        ChunkSpace space = context.state().map.getSpace();
        int owner = context.state().getOwner(chunk);
        ChunkSummary.Builder summary = ChunkSummary.newBuilder()
                .setStart(space.getFirstPosition(chunk))
                .setEnd(space.getLastPosition(chunk))
                .setOwner(owner);
        ChunkSizes sizes = context.reports().getChunkSizes(owner);
        sizes.getLargestChunksList().stream()
                .filter(size -> size.getChunk() == chunk)
                .forEach(size -> summary.setByteCount(size.getByteCount()));
        sizes.getHottestChunksList().stream()
                .filter(activity -> activity.getChunk() == chunk)
                .forEach(activity -> summary.setOperationsPerSecond(activity.getOperationsPerSecond()));
        return summary.build();
    }
}
