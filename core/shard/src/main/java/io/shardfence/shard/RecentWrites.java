package io.shardfence.shard;

import io.shardfence.protocol.wire.Operation;
import it.unimi.dsi.fastutil.HashCommon;

/** An upper bound on the arrival time of each key's latest write, in a hash table of fixed size. */
final class RecentWrites {
    private static final int SLOT_COUNT = 1 << 14;

    // Each slot describes the latest run of writes of one key by one session.
    private final int[] keyHashes = new int[SLOT_COUNT];
    private final long[] sessions = new long[SLOT_COUNT];
    private final long[] maxSequences = new long[SLOT_COUNT];
    private final long[] runTimes = new long[SLOT_COUNT];
    /** The latest time among the runs that the slot held before. */
    private final long[] evictedTimes = new long[SLOT_COUNT];

    /** Leaves out lower sequences of the same session where it can, because they began before {@code write}. */
    long getConflictTime(Operation write) {
        int slot = getSlot(write);
        boolean conflicts = keyHashes[slot] == write.getKey().hashCode()
                && (sessions[slot] != write.getSession() || maxSequences[slot] > write.getSequence());
        return Math.max(evictedTimes[slot], conflicts ? runTimes[slot] : 0);
    }

    void addWrite(Operation write, long arrivalTime) {
        int slot = getSlot(write);
        if (keyHashes[slot] != write.getKey().hashCode() || sessions[slot] != write.getSession()) {
            evictedTimes[slot] = Math.max(evictedTimes[slot], runTimes[slot]);
            keyHashes[slot] = write.getKey().hashCode();
            sessions[slot] = write.getSession();
            maxSequences[slot] = write.getSequence();
        }
        maxSequences[slot] = Math.max(maxSequences[slot], write.getSequence());
        runTimes[slot] = Math.max(runTimes[slot], arrivalTime);
    }

    private static int getSlot(Operation write) {
        return HashCommon.mix(write.getKey().hashCode()) & (SLOT_COUNT - 1);
    }
}
