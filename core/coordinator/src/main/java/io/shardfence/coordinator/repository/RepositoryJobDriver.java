package io.shardfence.coordinator.repository;

import io.shardfence.coordinator.context.DriverRecords;
import io.shardfence.protocol.wire.Job;

/**
 * Advances one repository job during one leadership. Each new leader, and each resumption after a pause, creates a new driver, which
 * must continue from {@link RunningJob#getRecord} and its {@link DriverRecords} alone. It runs on the logic thread.
 */
public interface RepositoryJobDriver {
    /** Runs at each tick and after each applied entry, while {@link RunningJob#canAdvance} is true. */
    void advanceJob();

    /** Runs in place of {@link #advanceJob} otherwise. It may fail the job, and must log nothing else. */
    default void onBlocked() {}

    /** Returns whether the job waits for something to which no timeout applies, so that its clock must stand. */
    default boolean suspendsClock() {
        return false;
    }

    /**
     * Runs at each tick after the job has ended during this leadership, until it returns true. A failover skips it, so no safety rule may
     * depend on it.
     */
    default boolean cleanUp(Job ended) {
        return true;
    }

    /** Runs when the driver is dropped: after its cleanup, at a pause of the job, or at the end of the leadership. */
    default void close() {}
}
