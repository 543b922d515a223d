package io.shardfence.shard;

import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.protocol.wire.TableReply;
import io.shardfence.raft.Replica;
import io.shardfence.shard.state.EntryReads;
import io.shardfence.shard.state.ShardState;
import org.jspecify.annotations.Nullable;

/** Gathers what the next entry needs from the disk or from peers, while only this shard's applying is paused. */
final class EntryPreparation {
    private final ShardEntry entry;
    private final @Nullable MissingTable missingTable;
    private boolean prefetched;
    private boolean paused;

    /** {@code missingTable} is null unless the entry ingests a table file. */
    EntryPreparation(ShardEntry entry, ShardState state, Replica replica, @Nullable MissingTable missingTable) {
        this.entry = entry;
        this.missingTable = missingTable;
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
        return prefetched && (missingTable == null || missingTable.isResolved());
    }

    boolean skipsTable() {
        return missingTable != null && missingTable.isDropped();
    }

    void onTick() {
        if (missingTable != null) {
            missingTable.advanceSearch();
        }
    }

    void onTableReply(int peer, TableReply reply) {
        if (missingTable != null) {
            missingTable.onReply(peer, reply);
        }
    }
}
