package io.shardfence.coordinator.balance;

/** The load of open moves that one search allows on each server. It begins low, so that every server gets work before any queue grows. */
final class QueueLimit {
    private static final long INITIAL_LOAD = 4 << 20;

    /** Within one limit the lightest recipient goes first, which is the slowest. So a large factor gives it the most slots. */
    private static final double GROWTH_FACTOR = 1.5;

    private long maxLoad = INITIAL_LOAD;
    private long minRefusedLoad = Long.MAX_VALUE;

    /** Returns whether a server with {@code queuedLoad} may take another move. */
    boolean admitLoad(long queuedLoad) {
        if (queuedLoad >= maxLoad) {
            minRefusedLoad = Math.min(minRefusedLoad, queuedLoad);
        }
        return queuedLoad < maxLoad;
    }

    /** Goes to the next limit that admits a refused server. Returns false if none was refused, so that no limit would find more moves. */
    boolean raiseLimit() {
        if (minRefusedLoad == Long.MAX_VALUE) {
            return false;
        }
        while (maxLoad <= minRefusedLoad) {
            maxLoad = (long) ((double) maxLoad * GROWTH_FACTOR);
        }
        minRefusedLoad = Long.MAX_VALUE;
        return true;
    }
}
