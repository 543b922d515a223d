package io.shardfence.transfer;

import io.shardfence.protocol.env.Scheduler;

/** Measures how long the transfer thread waits for a processor, by how late its timers are. */
final class ProcessorProbe {
    private static final long INTERVAL_MS = 10;

    /** A thread whose timers are this late on average is limited by the processor. */
    private static final long STARVED_DELAY_US = 1_500;

    private final Scheduler scheduler;
    private final DiskController disk;
    private double smoothedDelayUs;
    private long endTimeMs;
    private boolean running;

    ProcessorProbe(Scheduler scheduler, DiskController disk) {
        this.scheduler = scheduler;
        this.disk = disk;
    }

    long getMeanDelayUs() {
        return (long) smoothedDelayUs;
    }

    boolean isStarved() {
        return smoothedDelayUs > STARVED_DELAY_US;
    }

    /** Takes samples for the next second. */
    void requestSamples() {
        endTimeMs = scheduler.getNowMs() + 1_000;
        if (!running) {
            takeSample();
        }
    }

    private void takeSample() {
        running = true;
        long dueUs = scheduler.getNowUs() + INTERVAL_MS * 1000;
        scheduler.schedule(INTERVAL_MS, () -> {
            long delayUs = scheduler.getNowUs() - dueUs;
            smoothedDelayUs += (delayUs - smoothedDelayUs) / 32;
            disk.recordSchedulingDelay(delayUs);
            running = false;
            if (scheduler.getNowMs() < endTimeMs) {
                takeSample();
            }
        });
    }
}
