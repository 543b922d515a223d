package io.shardfence.shard.state;

import io.shardfence.protocol.wire.HistoryFence;
import io.shardfence.protocol.wire.ShardInventory;

/** The model's FenceHistory and ReadInventory, from which {@code recover --coordinators} rebuilds the chunk map. */
public final class HistoryFencing {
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
        return inventory.build();
    }
}
