package io.shardfence.shard.context;

import io.shardfence.protocol.env.DeferredTask;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.ShardReport;
import io.shardfence.protocol.wire.ShardReportBatch;

/** Aligns the periodic reports of one server's shards in time, and sends each coordinator those of one turn as one message. */
public final class ReportBatcher {
    private static final long INTERVAL_MS = 1_000;
    /** The jitter spreads the servers' batches over the interval. */
    private static final long MAX_JITTER_MS = INTERVAL_MS / 5;
    /** Bounds the chunk sizes that a server computes in one turn. */
    private static final int MAX_REPORTS_PER_BATCH = 32;

    private final Environment env;
    private final ShardDirectory directory;
    private final DeferredTask flushTask;
    private final ShardReportBatch.Builder batch = ShardReportBatch.newBuilder();
    private long nextBatchMs = Long.MIN_VALUE;
    private int reservationCount;

    public ReportBatcher(Environment env, ShardDirectory directory) {
        this.env = env;
        this.directory = directory;
        flushTask = new DeferredTask(env.scheduler(), this::sendBatch);
    }

    /** Returns when the calling shard's next periodic report is due, at most {@link #INTERVAL_MS} from now. */
    public long reserveReportTime() {
        long nowMs = env.scheduler().getNowMs();
        if (nextBatchMs <= nowMs + MAX_JITTER_MS || reservationCount >= MAX_REPORTS_PER_BATCH) {
            nextBatchMs = nowMs + INTERVAL_MS - env.random().nextLong(MAX_JITTER_MS);
            reservationCount = 0;
        }
        reservationCount++;
        return nextBatchMs;
    }

    public void addReport(ShardReport report) {
        batch.addReports(report);
        flushTask.request();
    }

    private void sendBatch() {
        Envelope message = Envelope.newBuilder().setShardReportBatch(batch).build();
        batch.clear();
        directory.getCoordinators().forEach(node -> env.network().send(node, Lane.CONTROL, message));
    }
}
