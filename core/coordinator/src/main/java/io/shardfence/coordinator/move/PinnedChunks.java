package io.shardfence.coordinator.move;

import io.shardfence.coordinator.context.LeaderContext;
import java.util.Map;
import java.util.TreeMap;

/** The hot chunks that were recently separated. The balancer evens out their bytes with other chunks, or it would rejoin them. */
public final class PinnedChunks {
    private static final long DURATION_MS = 600_000;

    private final LeaderContext context;
    private final Map<Integer, Pin> pinsByChunk = new TreeMap<>();

    /** A split voids it. */
    private record Pin(int chunkCount, long expiryMs) {}

    PinnedChunks(LeaderContext context) {
        this.context = context;
    }

    public void pinChunk(int chunk) {
        pinsByChunk.values().removeIf(pin -> !isInForce(pin));
        pinsByChunk.put(
                chunk, new Pin(context.state().getTopology().getChunkCount(), context.getNowMs() + DURATION_MS));
    }

    public boolean isPinned(int chunk) {
        Pin pin = pinsByChunk.get(chunk);
        return pin != null && isInForce(pin);
    }

    private boolean isInForce(Pin pin) {
        return pin.chunkCount() == context.state().getTopology().getChunkCount() && context.getNowMs() < pin.expiryMs();
    }
}
