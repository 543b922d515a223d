package io.shardfence.shard.node;

import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.shard.context.Proposals;
import io.shardfence.shard.state.ShardState;

/**
 * Times the entries that drop returned values from the write records. A record otherwise stays until the next write of its session,
 * which may never come. Every replica keeps the time, so an election does not restart it. See journal/bugs/known-26.md.
 */
final class ResultExpiry {
    /** A value outlasts one entry and goes with the next, so it stays for one to two intervals. */
    private static final long INTERVAL_MS = 120_000;

    /** Lets the clients that have waited for a leader repeat their writes first. */
    private static final long MIN_LEADERSHIP_MS = 10_000;

    private final ShardState state;
    private final Proposals proposals;
    private long dueTimeMs;

    ResultExpiry(ShardState state, Proposals proposals, long nowMs) {
        this.state = state;
        this.proposals = proposals;
        dueTimeMs = nowMs + INTERVAL_MS;
    }

    void applyEntry(long nowMs) {
        state.expireResults();
        dueTimeMs = nowMs + INTERVAL_MS;
    }

    void onTick(long nowMs, boolean isLeader) {
        if (!isLeader) {
            dueTimeMs = Math.max(dueTimeMs, nowMs + MIN_LEADERSHIP_MS);
        } else if (nowMs >= dueTimeMs) {
            dueTimeMs = nowMs + INTERVAL_MS;
            if (state.getClusterVersion() >= VersionRange.VERSION_9 && state.hasRecordedValues()) {
                proposals.proposeEntry(ShardEntry.newBuilder().setExpireResults(true), Proposals.Listener.NONE);
            }
        }
    }
}
