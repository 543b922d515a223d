package io.shardfence.shard.node;

import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.raft.Replica;
import io.shardfence.shard.state.EntryReads;
import io.shardfence.shard.state.PrefetchBudget;
import io.shardfence.shard.state.ShardState;

/** Gathers what the next entry needs from the disk, while only this shard's applying is paused. */
final class EntryPreparation {
    private final ShardEntry entry;
    private final EntryReads reads;
    private boolean prefetched;
    private boolean paused;

    EntryPreparation(ShardEntry entry, ShardState state, Replica replica, PrefetchBudget budget) {
        this.entry = entry;
        reads = new EntryReads(state, budget);
        reads.prefetchEntry(entry, () -> {
            prefetched = true;
            if (paused) {
                replica.resumeApplying();
            }
        });
        paused = !isReady();
    }

    ShardEntry getEntry() {
        return entry;
    }

    boolean isReady() {
        return prefetched;
    }

    void releaseRows() {
        reads.releaseRows();
    }
}
