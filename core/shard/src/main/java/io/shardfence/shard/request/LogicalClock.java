package io.shardfence.shard.request;

import java.util.random.RandomGenerator;

/** Orders the events of one server process. Its random origin tells its times from those of any other process. */
public final class LogicalClock {
    private final long originTime;
    private long time;

    LogicalClock(RandomGenerator random) {
        originTime = random.nextLong(1, 1L << 62);
        time = originTime;
    }

    /** Returns a positive time above all earlier ones. */
    public long advanceTime() {
        return ++time;
    }

    boolean hasIssued(long candidateTime) {
        return candidateTime > originTime && candidateTime <= time;
    }
}
