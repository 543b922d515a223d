package io.shardfence.protocol.env;

/** A task that runs once after the current batch of input, however often it was requested during that batch. */
public final class DeferredTask {
    private final Scheduler scheduler;
    private final Runnable task;
    private final Runnable runner = this::run;
    private boolean requested;

    public DeferredTask(Scheduler scheduler, Runnable task) {
        this.scheduler = scheduler;
        this.task = task;
    }

    public void request() {
        if (!requested) {
            requested = true;
            scheduler.defer(runner);
        }
    }

    private void run() {
        requested = false;
        task.run();
    }
}
