package io.shardfence.server.metrics;

import io.shardfence.protocol.LatencyRecorder;
import java.util.concurrent.atomic.LongAdder;

/** A counter to which all router threads add without contention. */
public final class ConcurrentCounter implements LatencyRecorder.Counter {
    private final LongAdder adder = new LongAdder();

    @Override
    public void add(long value) {
        adder.add(value);
    }

    @Override
    public long getSum() {
        return adder.sum();
    }
}
