package io.shardfence.coordinator.move;

import io.shardfence.coordinator.context.DriverRecords;
import io.shardfence.coordinator.context.LeaderContext;

/** Keeps a job whose moves time out from blocking other moves, or its own range, most of the time. */
public record JobBackoffs(LeaderContext context) {
    /** With the job's id. The record's number counts the timeouts, and its start is the latest. */
    private static final String CUTOVER_RECORD_PREFIX = "cutover-timeouts-";

    private static final String STALL_RECORD_PREFIX = "stalled-job-";
    /** One timeout is usually a fault that has passed. */
    private static final int MIN_CUTOVER_TIMEOUT_COUNT = 2;

    /** Records that a move of {@code job} has stalled while no slot was free. */
    void recordStall(String job) {
        context.timers().putExpiringRecord(STALL_RECORD_PREFIX + job, 0, RecipientHealth.STALL_BACKOFF_MS);
    }

    /** Returns whether {@code job} gets only the slots that other jobs and the balancer leave free. */
    public boolean yieldsSlots(String job) {
        return context.timers().findRecord(STALL_RECORD_PREFIX + job).isPresent();
    }

    void recordCutoverTimeout(String job) {
        DriverRecords timers = context.timers();
        String id = CUTOVER_RECORD_PREFIX + job;
        timers.putRecord(timers.editRecord(id)
                .setStartMs(timers.getClockMs())
                .setNumber(timers.startRecord(id).getNumber() + 1));
    }

    public void removeRecordsOfEndedJobs() {
        context.timers()
                .removeRecords(record -> record.getId().startsWith(CUTOVER_RECORD_PREFIX)
                        && context.state().jobs.findActive(record.getId().substring(CUTOVER_RECORD_PREFIX.length()))
                                == null);
    }

    public boolean delaysCutover(String job) {
        return context.timers()
                .findRecord(CUTOVER_RECORD_PREFIX + job)
                .filter(record -> record.getNumber() >= MIN_CUTOVER_TIMEOUT_COUNT
                        && context.timers().getClockMs() - record.getStartMs() < RecipientHealth.STALL_BACKOFF_MS)
                .isPresent();
    }
}
