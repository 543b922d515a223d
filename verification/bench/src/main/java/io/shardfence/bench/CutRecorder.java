package io.shardfence.bench;

import io.shardfence.api.backup.BackupCut;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.checker.BackupObservation;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.ShardCut;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.routing.SnapshotSink;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Cuts every shard at one instant, as {@code backup} does, and streams the rows into the history. It needs the Java client. */
final class CutRecorder {
    private static final Duration MAX_PAUSE = Duration.ofSeconds(1);
    private static final Duration RETRY_DURATION = Duration.ofSeconds(30);

    private final RunContext run;
    private final ShardfenceClient client;
    private final Map<Integer, Long> valueIds = new ConcurrentHashMap<>();

    CutRecorder(RunContext run) {
        this.run = run;
        client = ((ClusterConnection) run.control()).getClient();
    }

    /** The stop {@code stopId} must be in effect throughout. */
    void recordCut(String stopId) {
        run.recorder().trackAllRows();
        StatusReply status = run.admin().getBriefStatus();
        long invokeNs = RunClock.getNowNs();
        try (BackupCut cut = new BackupCut(client, stopId, List.of())) {
            if (!cut.takeCut(status, MAX_PAUSE, RETRY_DURATION)) {
                throw new BenchException("no cut was one instant within " + RETRY_DURATION.toSeconds() + " s");
            }
            long completeNs = RunClock.getNowNs();
            for (ShardCut shard : cut.getShards()) {
                readShard(cut, shard, BackupCut.createHeader(shard, status, stopId));
            }
            run.history().recordBackup(new BackupObservation(invokeNs, completeNs, valueIds));
            run.progress().accept("cut: " + cut.getShards().size() + " shards at one instant");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new BenchException("the cut was interrupted");
        }
    }

    private void readShard(BackupCut cut, ShardCut shard, SnapshotSink.Header header) {
        String reason = "";
        for (int node : shard.getNodesList()) {
            Sink sink = new Sink();
            client.streamCut(node, cut.createQuery(shard).build(), header, sink);
            Optional<Outcome> failure = sink.end.join();
            if (failure.isEmpty()) {
                return;
            }
            reason = failure.get().getReason();
        }
        throw new BenchException("no replica streamed the cut of shard " + shard.getShard() + ": " + reason);
    }

    private final class Sink implements SnapshotSink {
        private final CompletableFuture<Optional<Outcome>> end = new CompletableFuture<>();

        @Override
        public void onOpen(Header header) {}

        @Override
        public void onRows(List<Row> rows, Runnable resume) {
            run.decodeRows(rows, valueIds::put);
            resume.run();
        }

        @Override
        public void onComplete() {
            end.complete(Optional.empty());
        }

        @Override
        public void onFailure(Outcome outcome) {
            end.complete(Optional.of(outcome));
        }
    }
}
