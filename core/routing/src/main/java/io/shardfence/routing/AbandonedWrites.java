package io.shardfence.routing;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.function.Supplier;

/**
 * Lets the writes of a caller that may have given up go on, unless a later write of their key has begun. The shard's leader
 * detects those of other clients, and this class those of the same one. See journal/abandoned-writes.md.
 */
final class AbandonedWrites {
    private static final int SLOT_COUNT = 1 << 12;
    private static final int MAX_REFRESHED_SERVER_COUNT = 16;
    private static final long MIN_REFRESH_INTERVAL_MS = 250;

    private final RequestBatcher batcher;

    /** By key hash, an upper bound on when the latest started write began. */
    private final long[] beginOrders = new long[SLOT_COUNT];

    /** By key hash, {@link Caller#abandonmentOrder} at the start of that write. */
    private final long[] callerOrders = new long[SLOT_COUNT];

    private long eventCount;
    private long nextRefreshMs = Long.MIN_VALUE;
    private int nextServerIndex;

    AbandonedWrites(RequestBatcher batcher) {
        this.batcher = batcher;
    }

    void abandonWrites(Caller caller) {
        if (caller.abandonmentTimes == null) {
            caller.abandonmentTimes = batcher.copyConfirmedTimes();
            caller.abandonmentOrder = ++eventCount;
        }
    }

    /** Runs when {@code write} gets its sequence. Returns false if it is abandoned, and a lower sequence may have begun later. */
    boolean recordStart(PendingOperation write) {
        int slot = HashCommon.mix(write.key.hashCode()) & (SLOT_COUNT - 1);
        // Two abandonments may be noted in any order, so theirs does not tell which caller's write began later.
        long order = write.caller.abandonmentOrder;
        if (write.isAbandoned() && beginOrders[slot] > order && callerOrders[slot] != order) {
            return false;
        }
        beginOrders[slot] = ++eventCount;
        callerOrders[slot] = order;
        return true;
    }

    /** In a large cluster it asks the servers in turn, and the replies to other operations supply most times. */
    void refreshTimes(Supplier<List<Integer>> serverLookup, long nowMs) {
        if (nowMs >= nextRefreshMs) {
            nextRefreshMs = nowMs + MIN_REFRESH_INTERVAL_MS;
            List<Integer> servers = serverLookup.get();
            for (int count = Math.min(MAX_REFRESHED_SERVER_COUNT, servers.size()); count > 0; count--) {
                batcher.requestTime(servers.get(Math.floorMod(nextServerIndex++, servers.size())));
            }
        }
    }
}
