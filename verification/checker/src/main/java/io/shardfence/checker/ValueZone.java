package io.shardfence.checker;

import org.jspecify.annotations.Nullable;

/**
 * The SET of one value together with the GETs that returned it. They are adjacent in every linearization, except for
 * operations that observe only presence.
 */
final class ValueZone {
    /** Null for the initial absence of the key. */
    final @Nullable Operation write;

    long firstDeadlineNs;
    long lastInvokeNs;
    int readCount;
    private @Nullable Operation lastRead;

    ValueZone(@Nullable Operation write) {
        this.write = write;
        firstDeadlineNs = write == null ? Long.MIN_VALUE : write.getDeadlineNs();
        lastInvokeNs = write == null ? Long.MIN_VALUE : write.invokeNs();
    }

    void addRead(Operation read) {
        readCount++;
        firstDeadlineNs = Math.min(firstDeadlineNs, read.completeNs());
        lastInvokeNs = Math.max(lastInvokeNs, read.invokeNs());
        if (lastRead == null || read.invokeNs() > lastRead.invokeNs()) {
            lastRead = read;
        }
    }

    /** Returns whether the key must have held this value throughout the time from the deadline to the invocation. */
    boolean isForward() {
        return firstDeadlineNs < lastInvokeNs;
    }

    /** Returns whether each zone has an operation that precedes one of the other. */
    boolean conflictsWith(ValueZone other) {
        return firstDeadlineNs < other.lastInvokeNs && other.firstDeadlineNs < lastInvokeNs;
    }

    @Override
    public String toString() {
        return "{" + (write == null ? "the initial absence" : write)
                + (lastRead == null ? "" : ", in effect by " + firstDeadlineNs + ", last read by " + lastRead) + "}";
    }
}
