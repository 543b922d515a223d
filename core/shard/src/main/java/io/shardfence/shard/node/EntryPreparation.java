package io.shardfence.shard.node;

import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.raft.Replica;
import io.shardfence.shard.state.EntryReads;
import io.shardfence.shard.state.ShardState;

/** Gathers what the next entry needs from the disk, while only this shard's applying is paused. */
final class EntryPreparation {
    private final ShardEntry entry;
    private boolean prefetched;
    private boolean paused;

    EntryPreparation(ShardEntry entry, ShardState state, Replica replica) {
        this.entry = entry;
        new EntryReads(state).prefetchEntry(entry, () -> {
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
}
