package io.shardfence.coordinator.move;

import io.shardfence.coordinator.context.LeaderContext;

/** The hot chunks that were recently separated. The balancer evens out their bytes with other chunks, or it would rejoin them. */
public final class PinnedChunks {
    private static final long DURATION_MS = 600_000;
    /** With the chunk. The record's number is the cluster's chunk count, because a split voids the pin. */
    private static final String RECORD_PREFIX = "pinned-chunk-";

    private final LeaderContext context;

    PinnedChunks(LeaderContext context) {
        this.context = context;
    }

    public void pinChunk(int chunk) {
        context.timers().putExpiringRecord(RECORD_PREFIX + chunk, getChunkCount(), DURATION_MS);
    }

    public boolean isPinned(int chunk) {
        return context.timers()
                .findRecord(RECORD_PREFIX, chunk)
                .filter(pin -> pin.getNumber() == getChunkCount())
                .isPresent();
    }

    private int getChunkCount() {
        return context.state().getTopology().getChunkCount();
    }
}
