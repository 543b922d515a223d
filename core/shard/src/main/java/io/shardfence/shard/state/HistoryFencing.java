package io.shardfence.shard.state;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.ChunkTransfer;
import io.shardfence.protocol.wire.HistoryFence;
import io.shardfence.protocol.wire.ShardInventory;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The model's FenceHistory and ReadInventory, from which {@code recover --coordinators} rebuilds the chunk map. */
public final class HistoryFencing {
    /** About 2 MiB. A shard that lags lacks the latest commits, so the oldest hints are left out. */
    private static final int MAX_HINT_COUNT = 1 << 16;

    /** They must reach back to before a rollback of the coordinators, whose later moves reuse the lost map versions. */
    private static final int MAX_ACQUISITION_COUNT = 256;

    private HistoryFencing() {}

    /** Forgets the stamp and the decisions of the last directive, and keeps what it has set. Returns false for a repetition. */
    public static boolean applyFence(ShardState state, HistoryFence fence) {
        if (fence.getHistoryNumber() <= state.getFence().getHistoryNumber()) {
            return false;
        }
        state.replaceFence(state.getFence().toBuilder()
                .setHistoryNumber(fence.getHistoryNumber())
                .clearTerm()
                .clearSequence()
                .clearLeadershipId()
                .clearDecisions()
                .clearActionCount()
                .clearInheritedActionCount()
                .build());
        return true;
    }

    public static ShardInventory createInventory(ShardState state) {
        ShardInventory.Builder inventory = ShardInventory.newBuilder()
                .setShard(state.getShard())
                .setFence(state.getFence())
                .setMapVersion(state.getMapVersion())
                .setRowVersioning(state.getRowFormat().getVersioning());
        state.getOwnership()
                .getOwnedRanges()
                .forEach(range -> inventory.addOwnedBounds(range.getStart()).addOwnedBounds(range.getEnd()));
        for (Copy copy : state.getCopies().getAll()) {
            inventory
                    .addCopiesBuilder()
                    .setDirective(copy.toStored().getDirective())
                    .setState(copy.getState());
        }
        Ownership ownership = state.getOwnership();
        List<Extent> ownedExtents = ownership.getOwnedExtents(0, Integer.MAX_VALUE);
        return inventory
                .addAllDepartures(listLatestTransfers(state, ownership.listExactHints(), MAX_HINT_COUNT))
                .addAllAcquisitions(listLatestTransfers(state, ownedExtents, MAX_ACQUISITION_COUNT))
                .build();
    }

    /** Returns the commits of the latest {@code maxCount} of {@code extents}, the latest first. */
    private static List<ChunkTransfer> listLatestTransfers(ShardState state, List<Extent> extents, int maxCount) {
        Map<ChunkTransfer, ChunkTransfer.Builder> transfers = new LinkedHashMap<>();
        for (Extent extent : extents.stream()
                .sorted(Comparator.comparingLong(Extent::mapVersion).reversed())
                .limit(maxCount)
                .toList()) {
            ChunkTransfer commit = ChunkTransfer.newBuilder()
                    .setMoveId(extent.owner() == state.getShard() ? 0 : extent.getMoveId())
                    .setMapVersion(extent.mapVersion())
                    .setRecipient(extent.owner())
                    .setChunkCount(state.getSpace().chunkCount())
                    .build();
            transfers
                    .computeIfAbsent(commit, ChunkTransfer::toBuilder)
                    .addRanges(ChunkSpace.createRange(extent.start(), extent.end()));
        }
        return transfers.values().stream().map(ChunkTransfer.Builder::build).toList();
    }
}
