package io.shardfence.transfer;

import io.shardfence.fakes.FakeScheduler;

/** A link, disk or processor that serves one job at a time, in order. */
final class FifoResource {
    private final FakeScheduler scheduler;
    private double busyUntilUs;

    FifoResource(FakeScheduler scheduler) {
        this.scheduler = scheduler;
    }

    void submitJob(double serviceUs, Runnable onDone) {
        busyUntilUs = Math.max(busyUntilUs, (double) scheduler.getNowUs()) + serviceUs;
        scheduler.scheduleUs((long) Math.ceil(busyUntilUs) - scheduler.getNowUs(), onDone);
    }
}
