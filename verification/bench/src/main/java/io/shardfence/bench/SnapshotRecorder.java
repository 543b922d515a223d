package io.shardfence.bench;

import io.shardfence.checker.SnapshotObservation;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.Row;
import io.shardfence.recording.Observations;
import io.shardfence.routing.SnapshotSink;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Streams a snapshot of every shard, in random order, into the history. It needs the Java client. */
record SnapshotRecorder(RunContext run) {
    private static final int MAX_CONCURRENT_SNAPSHOTS = 8;
    private static final int MAX_PASS_COUNT = 5;

    void readAllShards() {
        run.recorder().trackAllRows();
        List<Integer> shards = new ArrayList<>(
                IntStream.range(0, run.topology().getShardsCount()).boxed().toList());
        Map<Integer, Outcome> failures = Map.of();
        for (int pass = 0; pass < MAX_PASS_COUNT && !shards.isEmpty(); pass++) {
            Collections.shuffle(shards);
            failures = readShards(shards);
            shards = new ArrayList<>(failures.keySet());
        }
        if (!shards.isEmpty()) {
            throw new BenchException("the snapshots of shards " + shards + " failed " + MAX_PASS_COUNT + " times: "
                    + failures.values().iterator().next().getReason());
        }
    }

    private Map<Integer, Outcome> readShards(List<Integer> shards) {
        Map<Integer, Outcome> failures = new ConcurrentHashMap<>();
        Semaphore permits = new Semaphore(MAX_CONCURRENT_SNAPSHOTS);
        for (int shard : shards) {
            permits.acquireUninterruptibly();
            ((ClusterConnection) run.control()).getClient().streamSnapshot(shard, new Sink(run, outcome -> {
                outcome.ifPresent(failure -> failures.put(shard, failure));
                permits.release();
            }));
        }
        permits.acquireUninterruptibly(MAX_CONCURRENT_SNAPSHOTS);
        return failures;
    }

    private static final class Sink implements SnapshotSink {
        private final RunContext run;
        private final Consumer<Optional<Outcome>> onEnd;
        private final long invokeNs = RunClock.getNowNs();
        private final IntList keys = new IntArrayList();
        private final LongList values = new LongArrayList();
        private @Nullable Header header;
        private long openedNs;

        Sink(RunContext run, Consumer<Optional<Outcome>> onEnd) {
            this.run = run;
            this.onEnd = onEnd;
        }

        @Override
        public void onOpen(Header header) {
            this.header = header;
            // The cut precedes the header, so no write that begins later may be in the rows.
            openedNs = RunClock.getNowNs();
        }

        @Override
        public void onRows(List<Row> rows, Runnable resume) {
            run.decodeRows(rows, (key, valueId) -> {
                keys.add(key.intValue());
                values.add(valueId);
            });
            resume.run();
        }

        @Override
        public void onComplete() {
            Header opened = Objects.requireNonNull(header);
            run.history()
                    .recordSnapshot(new SnapshotObservation(
                            opened.shard(),
                            opened.mapVersion(),
                            invokeNs,
                            openedNs,
                            Observations.toPositionRanges(new ChunkSpace(opened.chunkCount()), opened.chunks()),
                            keys,
                            values));
            onEnd.accept(Optional.empty());
        }

        @Override
        public void onFailure(Outcome outcome) {
            onEnd.accept(Optional.of(outcome));
        }
    }
}
