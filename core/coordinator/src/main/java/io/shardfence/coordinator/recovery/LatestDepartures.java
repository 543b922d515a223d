package io.shardfence.coordinator.recovery;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.ChunkTransfer;
import io.shardfence.protocol.wire.ShardInventory;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest departure of each chunk among the inventories that {@link DepartureFilter} has refused. It outdates every claim that an
 * earlier one would. Its size is bounded by the chunk count, however often the chunks have moved, and is 0 once each of those shards has
 * answered again.
 */
final class LatestDepartures {
    private final BitSet donors = new BitSet();
    private @Nullable Departure[] departuresByChunk = {};

    private record Departure(int donor, int recipient, long moveId, long mapVersion) {}

    int getChunkCount() {
        return departuresByChunk.length;
    }

    void addInventory(ShardInventory inventory) {
        donors.set(inventory.getShard());
        for (ChunkTransfer transfer : inventory.getDeparturesList()) {
            if (transfer.getChunkCount() > getChunkCount()) {
                splitChunks(transfer.getChunkCount());
            }
            int factor = getChunkCount() / transfer.getChunkCount();
            Departure departure = new Departure(
                    inventory.getShard(), transfer.getRecipient(), transfer.getMoveId(), transfer.getMapVersion());
            for (ChunkRange range : transfer.getRangesList()) {
                for (int chunk = range.getStart() * factor; chunk < range.getEnd() * factor; chunk++) {
                    Departure latest = departuresByChunk[chunk];
                    if (latest == null || latest.mapVersion() < departure.mapVersion()) {
                        departuresByChunk[chunk] = departure;
                    }
                }
            }
        }
    }

    /**
     * Returns whether an inventory of {@code shard} had been added. Its next one has its departures, so the earlier ones that they have
     * replaced here are not needed again.
     */
    boolean removeInventory(int shard) {
        boolean wasAdded = donors.get(shard);
        donors.clear(shard);
        if (donors.isEmpty()) {
            departuresByChunk = new Departure[0];
        }
        return wasAdded;
    }

    /** Returns a copy for another thread. */
    LatestDepartures createCopy() {
        LatestDepartures copy = new LatestDepartures();
        copy.donors.or(donors);
        copy.departuresByChunk = departuresByChunk.clone();
        return copy;
    }

    /** Returns {@code claims}, which has every donor, with the departures that their recipients are not known to have applied. */
    Map<Integer, ShardInventory> completeClaims(Map<Integer, ShardInventory> claims) {
        Map<Integer, ShardInventory.Builder> builders = new TreeMap<>();
        int end = 0;
        while (end < getChunkCount()) {
            int start = end;
            Departure departure = departuresByChunk[start];
            while (end < getChunkCount() && Objects.equals(departuresByChunk[end], departure)) {
                end++;
            }
            if (departure != null
                    && donors.get(departure.donor())
                    && departure.mapVersion()
                            > claims.getOrDefault(departure.recipient(), ShardInventory.getDefaultInstance())
                                    .getMapVersion()) {
                builders.computeIfAbsent(
                                departure.donor(), donor -> Objects.requireNonNull(claims.get(donor)).toBuilder())
                        .addDepartures(ChunkTransfer.newBuilder()
                                .setMoveId(departure.moveId())
                                .setMapVersion(departure.mapVersion())
                                .setRecipient(departure.recipient())
                                .setChunkCount(getChunkCount())
                                .addRanges(ChunkSpace.createRange(start, end)));
            }
        }
        Map<Integer, ShardInventory> completeClaims = new TreeMap<>(claims);
        builders.forEach((donor, builder) -> completeClaims.put(donor, builder.build()));
        return completeClaims;
    }

    private void splitChunks(int chunkCount) {
        @Nullable Departure[] refined = new Departure[chunkCount];
        for (int chunk = 0; chunk < getChunkCount(); chunk++) {
            int factor = chunkCount / getChunkCount();
            Arrays.fill(refined, chunk * factor, (chunk + 1) * factor, departuresByChunk[chunk]);
        }
        departuresByChunk = refined;
    }
}
