package io.shardfence.coordinator.recovery;

import io.shardfence.protocol.wire.ChunkTransfer;
import io.shardfence.protocol.wire.ShardInventory;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Drops the departures that their recipients have applied, which {@link ChunkClaims} ignores. A chunk leaves one on every shard that has
 * owned it, so unfiltered inventories grow with all past moves.
 */
final class DepartureFilter {
    /** A first inventory is kept, which saves a request, if it has at most this many ranges with recipients of unknown map version. */
    static final int MAX_UNCHECKED_RANGE_COUNT = 64;

    private final Map<Integer, Long> mapVersionsByShard = new TreeMap<>();
    private final Runnable invalidateResults;

    /** {@code invalidateResults} runs when a shard's map version falls, because the earlier results may then lack departures to it. */
    DepartureFilter(Runnable invalidateResults) {
        this.invalidateResults = invalidateResults;
    }

    boolean hasMapVersion(int shard) {
        return mapVersionsByShard.containsKey(shard);
    }

    /** Returns null if the caller must request {@code inventory} again, after those of the other shards. That happens once for a shard. */
    @Nullable
    ShardInventory filterInventory(ShardInventory inventory) {
        Long previousVersion = mapVersionsByShard.put(inventory.getShard(), inventory.getMapVersion());
        if (previousVersion != null && previousVersion > inventory.getMapVersion()) {
            invalidateResults.run();
        }
        List<ChunkTransfer> departures = inventory.getDeparturesList().stream()
                .filter(departure ->
                        departure.getMapVersion() > mapVersionsByShard.getOrDefault(departure.getRecipient(), 0L))
                .toList();
        int uncheckedRangeCount = departures.stream()
                .filter(departure -> !hasMapVersion(departure.getRecipient()))
                .mapToInt(ChunkTransfer::getRangesCount)
                .sum();
        return previousVersion == null && uncheckedRangeCount > MAX_UNCHECKED_RANGE_COUNT
                ? null
                : inventory.toBuilder()
                        .clearDepartures()
                        .addAllDepartures(departures)
                        .build();
    }
}
