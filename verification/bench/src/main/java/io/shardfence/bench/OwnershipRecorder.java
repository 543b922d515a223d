package io.shardfence.bench;

import io.shardfence.checker.MapObservation;
import io.shardfence.checker.OwnedRange;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.RoutePage;
import io.shardfence.protocol.wire.RoutePageQuery;
import io.shardfence.recording.Observations;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** Records what the shards and the coordinator say about ownership. */
record OwnershipRecorder(RunContext run) {
    private static final int ROUTE_PAGE_CHUNKS = 4_096;

    /** Asks every shard at once what it owns, and returns the number of shards that did not answer. */
    int readShards() {
        List<CompletableFuture<Boolean>> reads = IntStream.range(
                        0, run.topology().getShardsCount())
                .mapToObj(this::readShard)
                .toList();
        return (int) reads.stream().filter(read -> !read.join()).count();
    }

    private CompletableFuture<Boolean> readShard(int shard) {
        long invokeNs = RunClock.getNowNs();
        return run.control().listPositions(shard).handle((ranges, error) -> {
            if (error == null) {
                run.history().recordShardOwnership(shard, invokeNs, RunClock.getNowNs(), ranges);
            }
            return error == null;
        });
    }

    /** Records the current map and then every change since version 0. Returns how often a large chunk moved. */
    long readMapAndHistory() {
        run.history().recordInitialMap(Observations.toInitialMap(run.topology()));
        int chunkCount = run.control().getStatus().getChunkCount();
        IntStream.rangeClosed(0, (chunkCount - 1) / ROUTE_PAGE_CHUNKS)
                .parallel()
                .map(page -> page * ROUTE_PAGE_CHUNKS)
                .forEach(chunk -> readMapPage(chunk, Math.min(chunk + ROUTE_PAGE_CHUNKS, chunkCount)));
        return readChanges();
    }

    private void readMapPage(int startChunk, int endChunk) {
        RoutePage page = run.control()
                .sendQuery(AdminRequest.newBuilder()
                        .setRoutePage(
                                RoutePageQuery.newBuilder().setChunks(ChunkSpace.createRange(startChunk, endChunk))))
                .getRoutePage();
        List<OwnedRange> ranges = new ArrayList<>();
        int chunk = startChunk;
        for (int index = 0; index < page.getOwnersCount(); index++) {
            ChunkRange chunks = ChunkSpace.createRange(chunk, chunk + page.getRunLengths(index));
            ranges.add(new OwnedRange(
                    Observations.toPositionRange(new ChunkSpace(page.getChunkCount()), chunks), page.getOwners(index)));
            chunk += page.getRunLengths(index);
        }
        if (chunk != endChunk) {
            throw new BenchException(
                    "the map page of chunks " + startChunk + " to " + endChunk + " ends at chunk " + chunk);
        }
        run.history().recordMap(new MapObservation(page.getMapVersion(), ranges));
    }

    private long readChanges() {
        ChunkSpace chunks = new ChunkSpace(run.topology().getChunkCount());
        TreeSet<Integer> largeChunks = new TreeSet<>(run.getKeys().getLargeChunks());
        LongAdder largeMoveCount = new LongAdder();
        run.control().readChanges(0, change -> {
            run.history().recordChange(Observations.toCommittedChange(change));
            largeMoveCount.add(largeChunks
                    .subSet(chunks.getChunk(change.getStart()), chunks.getChunk(change.getEnd()) + 1)
                    .size());
        });
        return largeMoveCount.sum();
    }
}
