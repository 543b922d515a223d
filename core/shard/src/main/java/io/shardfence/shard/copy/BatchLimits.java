package io.shardfence.shard.copy;

import io.shardfence.protocol.env.TokenBucket;
import io.shardfence.protocol.wire.CopyBatch;
import io.shardfence.shard.state.Copy;

/** Applies the job's throttle, the server's rate and the size of the disk to the batches of one copy. */
final class BatchLimits {
    /** Above the interval of the ticks on which a throttled copy resumes. */
    private static final long MAX_THROTTLE_CREDIT_US = 50_000;

    private static final int MIN_BATCH_BYTES = 4 << 10;
    private static final int MIN_TABLE_BYTES = 1 << 20;
    private static final int BATCHES_PER_DISK = 512;

    private final CopyContext server;
    private final Copy copy;
    private final ExportDelegator delegator;
    private final TableSizeLimit tableSizeLimit;
    private final TokenBucket throttle;

    BatchLimits(CopyContext server, Copy copy, ExportDelegator delegator, TableSizeLimit tableSizeLimit) {
        this.server = server;
        this.copy = copy;
        this.delegator = delegator;
        this.tableSizeLimit = tableSizeLimit;
        throttle = new TokenBucket(server.env().scheduler(), MAX_THROTTLE_CREDIT_US);
    }

    boolean isThrottleOpen() {
        long bytesPerSecond = copy.getDirective().getBytesPerSecond();
        throttle.setRate(bytesPerSecond == 0 ? Double.POSITIVE_INFINITY : (double) bytesPerSecond);
        return !throttle.isDelaying();
    }

    void chargeThrottle(long rowByteCount) {
        throttle.charge(rowByteCount);
    }

    /** A rate is charged only when a batch is sent, and a slow start must first see a file arrive. */
    boolean allowsParallelExports() {
        return copy.getDirective().getBytesPerSecond() == 0
                && !server.pacer().hasRateLimit()
                && !tableSizeLimit.isInterrupted();
    }

    /** A batch takes at most half a second at the job's throttle, and all files in progress a second at the server rate. */
    int getMaxBatchBytes(boolean needsTable) {
        int maxBytes = needsTable
                ? limitToDiskShare(MIN_TABLE_BYTES, server.rules().getMaxTableBytes())
                : limitToDiskShare(MIN_BATCH_BYTES, server.rules().getMaxPageBytes());
        if (copy.isFrozen()) {
            return maxBytes;
        }
        long rateShareBytes =
                server.pacer().getRateLimit() / server.tableFiles().getMaxExportCount();
        maxBytes = (int) Math.min(maxBytes, Math.max(MIN_BATCH_BYTES, rateShareBytes));
        // The limits above count bytes on the disk and the link, and those below count rows.
        maxBytes = needsTable ? delegator.getMaxRowBytes(maxBytes) : maxBytes;
        long bytesPerSecond = copy.getDirective().getBytesPerSecond();
        if (bytesPerSecond > 0) {
            maxBytes = (int) Math.min(maxBytes, Math.max(MIN_BATCH_BYTES, bytesPerSecond / 2));
        }
        return Math.min(
                maxBytes,
                needsTable
                        ? tableSizeLimit.getMaxBytes()
                        : server.copyScheduler().getMaxBatchBytes());
    }

    /** For a batch that is alone in flight. A row cannot be divided, so under a low server rate its file could outlast every term. */
    CopyBatch allowBurstIfNeeded(CopyBatch batch) {
        return tableSizeLimit.isInterrupted()
                        && batch.getTable().getByteCount() > server.pacer().getRateLimit()
                ? batch.toBuilder()
                        .setTable(batch.getTable().toBuilder().setPacedByteCount(1))
                        .build()
                : batch;
    }

    /** The batches in progress must fit into the reserve of a full disk. */
    private int limitToDiskShare(int minBytes, int maxBytes) {
        long shareBytes = server.store().getDiskUsage().capacityBytes() / BATCHES_PER_DISK;
        return (int) Math.min(maxBytes, Math.max(minBytes, shareBytes));
    }
}
