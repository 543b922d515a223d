package io.shardfence.coordinator.context;

import io.shardfence.protocol.env.Scheduler;
import java.util.function.BooleanSupplier;

/**
 * Tells the work that grows with the cluster to wait while a stop or an abort is under way, because each of that command's entries
 * and reports would queue behind it. See journal/decisions/leader-at-scale.md.
 */
public final class StopPriority {
    /** The other work then gets at least as long, so a blocked command or a series of them cannot starve it. */
    private static final long MAX_DURATION_MS = 100;

    private final Scheduler scheduler;
    private BooleanSupplier isCommandWaiting = () -> false;
    private long endMs = Long.MIN_VALUE;

    StopPriority(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Gives priority to a command for as long as {@code isWaiting} holds. */
    public void prioritizeCommand(BooleanSupplier isWaiting) {
        if (scheduler.getNowMs() >= endMs + MAX_DURATION_MS) {
            endMs = scheduler.getNowMs() + MAX_DURATION_MS;
            isCommandWaiting = isWaiting;
        }
    }

    public boolean isActive() {
        return scheduler.getNowMs() < endMs && isCommandWaiting.getAsBoolean();
    }
}
