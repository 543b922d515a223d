package io.shardfence.bench.machine;

import java.util.Map;

/** Measures the servers' machines. A failure is an {@link java.io.UncheckedIOException}. */
public interface SampleSource {
    /**
     * What one server can write and receive: the median over the disks, and the best of the links measured.
     *
     * @param linkBytesPerSecond infinite if the servers share one machine
     */
    record Limits(double diskBytesPerSecond, double linkBytesPerSecond) {
        public double getRecipientBytesPerSecond() {
            return Math.min(diskBytesPerSecond, linkBytesPerSecond);
        }
    }

    /** Returns the present counters by server name. A server whose machine does not answer is absent. */
    Map<String, ServerSample> readSamples();

    Limits measureLimits();
}
