package io.shardfence.coordinator.move;

import io.shardfence.coordinator.context.DriverRecords;
import io.shardfence.coordinator.context.LeaderContext;

/** Keeps a job whose moves time out from blocking other moves, or its own range, most of the time. */
public record JobBackoffs(LeaderContext context) {
    /** With the job's id. The record's number counts the timeouts, and its start is the latest. */
    private static final String CUTOVER_RECORD_PREFIX = "cutover-timeouts-";

    /** The same, for the timeouts that no fault explains. */
    private static final String UNEXPLAINED_RECORD_PREFIX = "unexplained-timeouts-";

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
        incrementRecord(CUTOVER_RECORD_PREFIX + job);
    }

    /** Returns the number of such timeouts of {@code job}. See {@link CutoverLimit}. */
    long recordUnexplainedTimeout(String job) {
        return incrementRecord(UNEXPLAINED_RECORD_PREFIX + job);
    }

    private long incrementRecord(String id) {
        DriverRecords timers = context.timers();
        long count = timers.startRecord(id).getNumber() + 1;
        timers.putRecord(timers.editRecord(id).setStartMs(timers.getClockMs()).setNumber(count));
        return count;
    }

    public void removeRecordsOfEndedJobs() {
        context.timers()
                .removeRecords(record -> isOfEndedJob(record.getId(), CUTOVER_RECORD_PREFIX)
                        || isOfEndedJob(record.getId(), UNEXPLAINED_RECORD_PREFIX));
    }

    private boolean isOfEndedJob(String recordId, String prefix) {
        return recordId.startsWith(prefix)
                && context.state().jobs.findActive(recordId.substring(prefix.length())) == null;
    }

    public boolean delaysCutover(String job) {
        return context.timers()
                .findRecord(CUTOVER_RECORD_PREFIX + job)
                .filter(record -> record.getNumber() >= MIN_CUTOVER_TIMEOUT_COUNT
                        && context.timers().getClockMs() - record.getStartMs() < RecipientHealth.STALL_BACKOFF_MS)
                .isPresent();
    }
}
