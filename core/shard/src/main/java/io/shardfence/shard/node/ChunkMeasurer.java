package io.shardfence.shard.node;

import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.MeasuredChunk;
import io.shardfence.protocol.wire.MeasuredChunks;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.shard.context.Proposals;
import io.shardfence.shard.context.ServerContext;
import io.shardfence.shard.state.ChunkMeasurement;
import io.shardfence.shard.state.ShardState;
import io.shardfence.transfer.Direction;
import org.jspecify.annotations.Nullable;

/** After a split, a shard's leader reads each of its chunks once, under the pacer, and logs their sizes. */
final class ChunkMeasurer {
    /** Small chunks share an entry. Writes during a measurement make it less exact, so large ones do not. */
    private static final int MAX_CHUNKS_PER_ENTRY = 32;

    private static final long MAX_BYTES_PER_ENTRY = 1 << 20;

    private final ServerContext server;
    private final ShardState state;
    private final Proposals proposals;
    private final MeasuredChunks.Builder results = MeasuredChunks.newBuilder();
    private @Nullable ChunkMeasurement measurement;
    private Scheduler.@Nullable Cancellable grant;
    private long readByteCount;
    private boolean proposing;

    ChunkMeasurer(ServerContext server, ShardState state, Proposals proposals) {
        this.server = server;
        this.state = state;
        this.proposals = proposals;
    }

    /** Only a leader may call it. */
    void startIfIdle() {
        if (results.getChunkCount() != state.getSpace().chunkCount()) {
            cancelMeasurement();
            results.setChunkCount(state.getSpace().chunkCount());
        }
        if (measurement == null && !proposing) {
            measureFrom(0);
        }
    }

    void cancelMeasurement() {
        if (grant != null) {
            grant.cancel();
            grant = null;
        }
        if (measurement != null) {
            measurement.close();
            measurement = null;
        }
        clearResults();
    }

    private void measureFrom(int start) {
        boolean isEntryFull = results.getChunksCount() == MAX_CHUNKS_PER_ENTRY || readByteCount >= MAX_BYTES_PER_ENTRY;
        int chunk = isEntryFull ? -1 : ChunkMeasurement.findNextChunk(state, start);
        measurement = chunk < 0 ? null : new ChunkMeasurement(state, chunk);
        if (measurement != null) {
            readPage(measurement);
        } else if (results.getChunksCount() > 0) {
            proposeResults();
        }
    }

    private void readPage(ChunkMeasurement running) {
        grant = server.pacer().acquire(Direction.LOCAL, 0, () -> {
            grant = null;
            running.readPage(server.rules().getMaxPageBytes(), byteCount -> onPageRead(running, byteCount));
        });
    }

    private void onPageRead(ChunkMeasurement running, long byteCount) {
        server.pacer().charge(Direction.LOCAL, byteCount);
        readByteCount += byteCount;
        MeasuredChunk result = running.findResult();
        if (result == null) {
            readPage(running);
        } else {
            running.close();
            results.addChunks(result);
            measureFrom(result.getChunk() + 1);
        }
    }

    private void proposeResults() {
        proposing =
                proposals.proposeEntry(ShardEntry.newBuilder().setMeasuredChunks(results), new Proposals.Listener() {
                    @Override
                    public void onEntryApplied(boolean accepted) {
                        proposing = false;
                    }

                    @Override
                    public void onLeadershipLost() {
                        proposing = false;
                    }
                });
        clearResults();
    }

    private void clearResults() {
        results.clearChunks();
        readByteCount = 0;
    }
}
