package io.shardfence.shard.request;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntPredicate;

/** Tells the clients of a silent leader when this server has succeeded it. */
public final class LeaderWatches {
    /** Twice the interval at which a client renews a watch. */
    private static final long LIFETIME_MS = 2_000;

    private static final int MAX_WATCH_COUNT = 1 << 14;

    private final ClientReplies replies;
    private final Map<Watch, Long> expiryTimesMs = new LinkedHashMap<>();

    private record Watch(int peer, int shard) {}

    public LeaderWatches(ClientReplies replies) {
        this.replies = replies;
    }

    public void addWatch(int peer, int shard, long nowMs) {
        if (expiryTimesMs.size() < MAX_WATCH_COUNT) {
            expiryTimesMs.put(new Watch(peer, shard), nowMs + LIFETIME_MS);
        }
    }

    public void onTick(long nowMs, IntPredicate leadsShard) {
        expiryTimesMs.entrySet().removeIf(entry -> {
            Watch watch = entry.getKey();
            boolean leads = leadsShard.test(watch.shard());
            if (leads) {
                replies.announceLeadership(watch.peer(), watch.shard());
            }
            return leads || nowMs >= entry.getValue();
        });
    }
}
