package io.shardfence.shard;

import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.ScrubDigest;
import io.shardfence.protocol.wire.ScrubMessage;
import io.shardfence.protocol.wire.ScrubStep;
import io.shardfence.shard.state.ScrubScan;
import io.shardfence.shard.state.ShardState;
import io.shardfence.transfer.Direction;
import org.jspecify.annotations.Nullable;

/** Computes one replica's digest of the latest scrub step, a page at a time under the pacer. */
final class ScrubReader {
    /** An open storage snapshot keeps overwritten rows on the disk. */
    private static final long TIMEOUT_MS = 30_000;

    private final ServerContext server;
    private final ShardState state;
    private @Nullable ScrubScan scan;
    private Scheduler.@Nullable Cancellable grant;
    private @Nullable ScrubDigest digest;
    private long stepIndex;
    private long deadlineMs;

    ScrubReader(ServerContext server, ShardState state) {
        this.server = server;
        this.state = state;
    }

    /** Must run while the entry at {@code index} is applied. */
    void beginStep(long index, ScrubStep step) {
        cancelStep();
        stepIndex = index;
        digest = null;
        deadlineMs = server.getNowMs() + TIMEOUT_MS;
        scan = new ScrubScan(state, step);
        readPage(scan);
    }

    /** Returns the answer to a request for the step at {@code index}, or null if there is none yet. */
    @Nullable
    ScrubMessage findAnswer(long index, long appliedIndex) {
        ScrubMessage.Builder answer =
                ScrubMessage.newBuilder().setShard(state.getShard()).setIndex(index);
        if (appliedIndex < index || (index == stepIndex && scan != null)) {
            return null;
        }
        return (index == stepIndex && digest != null ? answer.setDigest(digest) : answer.setAbandoned(true)).build();
    }

    void onTick(long nowMs) {
        if (scan != null && nowMs >= deadlineMs) {
            cancelStep();
        }
    }

    void cancelStep() {
        if (grant != null) {
            grant.cancel();
            grant = null;
        }
        if (scan != null) {
            scan.close();
            scan = null;
        }
    }

    private void readPage(ScrubScan running) {
        // The size is known, and charged, only afterwards.
        grant = server.pacer().acquire(Direction.LOCAL, 0, () -> {
            grant = null;
            long previousByteCount = running.getByteCount();
            running.readPage(() -> {
                server.pacer().charge(Direction.LOCAL, running.getByteCount() - previousByteCount);
                digest = running.findDigest();
                if (digest == null) {
                    readPage(running);
                } else {
                    cancelStep();
                }
            });
        });
    }
}
