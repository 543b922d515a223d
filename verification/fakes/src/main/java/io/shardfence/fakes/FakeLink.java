package io.shardfence.fakes;

import io.shardfence.protocol.env.Lane;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One direction between two addresses. */
final class FakeLink {
    static final long DROPPED = -1;

    private static final long MAX_QUEUED_BYTES = 16 << 20;
    private static final int LANE_COUNT = Lane.values().length;

    final int sender;
    final int receiver;

    @Nullable
    LinkProfile profile;

    int blockCount;
    boolean hintPending;

    private final long[] transmissionEndUs = new long[LANE_COUNT];
    private final long[] lastArrivalUs = new long[LANE_COUNT];

    FakeLink(int sender, int receiver) {
        this.sender = sender;
        this.receiver = receiver;
    }

    @SuppressWarnings("EnumOrdinal") // An array index.
    long getQueuedBytes(LinkProfile active, Lane lane, long nowUs) {
        return Math.max(0, transmissionEndUs[lane.ordinal()] - nowUs) * active.bytesPerSecond() / 1_000_000;
    }

    /** Returns the in-order delay of a message that is sent now, or {@link #DROPPED} if the lane's queue is full. */
    @SuppressWarnings("EnumOrdinal") // An array index on the simulator's hottest path.
    long reserveDelayUs(LinkProfile active, Lane lane, int byteCount, long nowUs, RandomGenerator random) {
        int index = lane.ordinal();
        long departureUs = nowUs;
        if (active.bytesPerSecond() > 0) {
            long backlogUs = Math.max(0, transmissionEndUs[index] - nowUs);
            if (getQueuedBytes(active, lane, nowUs) > MAX_QUEUED_BYTES) {
                return DROPPED;
            }
            departureUs += backlogUs + byteCount * 1_000_000L / active.bytesPerSecond();
            transmissionEndUs[index] = departureUs;
        }
        long arrivalUs = departureUs + random.nextLong(active.minDelayUs(), active.maxDelayUs() + 1);
        lastArrivalUs[index] = Math.max(lastArrivalUs[index], arrivalUs);
        return lastArrivalUs[index] - nowUs;
    }
}
