package io.shardfence.shard.backup;

import io.shardfence.shard.context.ServerContext;
import io.shardfence.shard.state.Copy;
import io.shardfence.shard.state.ShardProbe;
import io.shardfence.shard.state.ShardState;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/** The storage snapshots that clients are reading from one shard replica. They outlive its leadership. */
public final class OpenSnapshots {
    private static final int MAX_SNAPSHOT_COUNT = 16;
    private static final long IDLE_TIMEOUT_MS = 30_000;

    private final ServerContext server;
    private final ShardState state;
    private final Long2ObjectLinkedOpenHashMap<OpenCut> cuts = new Long2ObjectLinkedOpenHashMap<>();

    public OpenSnapshots(ServerContext server, ShardState state) {
        this.server = server;
        this.state = state;
    }

    /** Returns the id of a snapshot of the owned rows. At the limit it replaces the least recently read one. */
    public long openSnapshot() {
        return addSnapshot(new PagedSnapshot(state, server.rules().getMaxPageBytes()));
    }

    long addSnapshot(PagedSnapshot snapshot) {
        if (cuts.size() == MAX_SNAPSHOT_COUNT) {
            cuts.removeFirst().snapshot().close();
        }
        if (state.getCopies().getAll().stream().anyMatch(Copy::isFrozen)) {
            server.env().tracer().hitProbe(ShardProbe.SNAPSHOT_INCLUDES_FROZEN_CHUNK);
        }
        long snapshotId = server.env().random().nextLong();
        cuts.put(snapshotId, new OpenCut(snapshot, server.getNowMs()));
        return snapshotId;
    }

    /** Returns the snapshot and restarts its idle timeout, or returns null if it is closed. */
    public @Nullable PagedSnapshot renewSnapshot(long snapshotId) {
        OpenCut cut = cuts.get(snapshotId);
        if (cut == null) {
            return null;
        }
        cuts.putAndMoveToLast(snapshotId, new OpenCut(cut.snapshot(), server.getNowMs()));
        return cut.snapshot();
    }

    public void close(long snapshotId) {
        OpenCut cut = cuts.remove(snapshotId);
        if (cut != null) {
            cut.snapshot().close();
        }
    }

    public void closeIdle(long nowMs) {
        while (!cuts.isEmpty() && nowMs - cuts.get(cuts.firstLongKey()).lastReadMs() >= IDLE_TIMEOUT_MS) {
            close(cuts.firstLongKey());
        }
    }

    public void closeAll() {
        while (!cuts.isEmpty()) {
            close(cuts.firstLongKey());
        }
    }

    private record OpenCut(PagedSnapshot snapshot, long lastReadMs) {}
}
