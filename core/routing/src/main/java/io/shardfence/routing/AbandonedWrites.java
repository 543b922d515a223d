package io.shardfence.routing;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.RecentWrites;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets the writes of a caller that may have given up go on, unless a later write of their key has begun. The shard's leader
 * detects those of other clients, and this class those of the same one. See journal/decisions/abandoned-writes.md.
 */
final class AbandonedWrites {
    private static final int MAX_REFRESHED_SERVER_COUNT = 16;
    private static final long MIN_REFRESH_INTERVAL_MS = 250;
    private static final int MAX_POLLED_SERVER_COUNT = 4;

    private final RequestBatcher batcher;

    /** The started writes, with their sequences as times. A client whose callers never abandon needs none. */
    private @Nullable RecentWrites startedWrites;

    private long lastSequence;
    private long lastCallerId;
    private long nextRefreshMs = Long.MIN_VALUE;
    private int nextServerIndex;

    AbandonedWrites(RequestBatcher batcher) {
        this.batcher = batcher;
    }

    Consumer<Caller> prepareAbandonment() {
        trackWrites();
        return createAbandonment(batcher.copyConfirmedTimes(), lastSequence);
    }

    /** Must precede the writes of any caller whose connection may close. */
    void trackWrites() {
        if (startedWrites == null) {
            startedWrites = new RecentWrites();
        }
    }

    static Consumer<Caller> createAbandonment(Int2LongMap times, long sequence) {
        return caller -> {
            if (caller.abandonmentTimes == null) {
                caller.abandonmentTimes = times;
                caller.abandonmentSequence = sequence;
            }
        };
    }

    /** Runs when {@code write} gets its sequence, and sets its {@code conflictSequence}. */
    void recordStart(PendingOperation write) {
        lastSequence = write.sequence;
        if (startedWrites == null) {
            return;
        }
        Caller caller = write.caller;
        if (caller.id == 0) {
            caller.id = ++lastCallerId;
        }
        List<ByteString> keys = write.listWrittenKeys();
        for (ByteString key : keys) {
            write.conflictSequence = Math.max(
                    write.conflictSequence,
                    startedWrites.getConflictTime(Positions.hashWholeKey(key), caller.id, write.sequence));
        }
        if (write.isAbandoned() && write.hasLocalConflict()) {
            return;
        }
        for (ByteString key : keys) {
            startedWrites.addWrite(Positions.hashWholeKey(key), caller.id, write.sequence, write.sequence);
        }
    }

    /** In a large cluster it asks the servers in turn, and the replies to other operations supply most times. */
    void refreshTimes(Supplier<List<Integer>> serverLookup, long nowMs) {
        if (nowMs >= nextRefreshMs) {
            nextRefreshMs = nowMs + MIN_REFRESH_INTERVAL_MS;
            requestTimes(serverLookup.get(), MAX_REFRESHED_SERVER_COUNT);
        }
    }

    /** Leaves out a large cluster, in which each idle router would keep a connection to every server. */
    void pollTimes(List<Integer> servers) {
        if (servers.size() <= MAX_REFRESHED_SERVER_COUNT) {
            requestTimes(servers, MAX_POLLED_SERVER_COUNT);
        }
    }

    private void requestTimes(List<Integer> servers, int maxServerCount) {
        for (int count = Math.min(maxServerCount, servers.size()); count > 0; count--) {
            batcher.requestTime(servers.get(Math.floorMod(nextServerIndex++, servers.size())));
        }
    }
}
