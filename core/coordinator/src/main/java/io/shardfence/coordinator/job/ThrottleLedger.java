package io.shardfence.coordinator.job;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.move.JobDriver;
import io.shardfence.coordinator.move.TrackedCopy;
import io.shardfence.coordinator.state.ActiveJob;
import io.shardfence.protocol.wire.DriverRecord;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Passes a throttle's excess on to the next leader. The excess itself jumps with each burst of small copies, faster than it could be
 * logged. So the record has the bytes that the rate had allowed by a cluster time, which grow evenly, and the next leader subtracts
 * those from the bytes that the log and the reports show as copied.
 */
record ThrottleLedger(LeaderContext context) {
    /** With the job's rate and id. The record's number is the allowed bytes, and its start is their cluster time. */
    private static final String RECORD_PREFIX = "throttle-";

    private static final long RECORD_INTERVAL_MS = 1_000;

    /** Must run once in a term, after the reports of the inherited copies have been replayed and the throttle has its rate. */
    void inheritExcess(ActiveJob job, JobDriver driver) {
        findRecord(job).ifPresent(record -> {
            double creditBytes = (double) driver.throttle.getBytesPerSecond() * (double) getAgeMs(record) / 1000;
            driver.throttle.chargeBytes((long)
                    Math.max(0, (double) (countCopiedBytes(job, driver) - record.getNumber()) - creditBytes));
        });
    }

    void updateRecord(ActiveJob job, JobDriver driver) {
        if (driver.throttle.getBytesPerSecond() == 0) {
            return;
        }
        boolean isDue = findRecord(job)
                .map(record -> getAgeMs(record) >= RECORD_INTERVAL_MS
                        && context.state().canOpenMoves(job.getId()))
                .orElse(true);
        if (isDue && driver.copies.stream().allMatch(ThrottleLedger::isByteCountKnown)) {
            context.timers()
                    .putRecord(DriverRecord.newBuilder()
                            .setId(getRecordId(job))
                            .setStartMs(context.getNowUs() / 1000)
                            .setNumber(countCopiedBytes(job, driver) - driver.throttle.getExcessBytes()));
        }
    }

    void removeOutdatedRecords() {
        Set<String> ids = context.state().jobs.getActive().stream()
                .map(ThrottleLedger::getRecordId)
                .collect(Collectors.toCollection(TreeSet::new));
        context.timers()
                .removeRecords(record -> record.getId().startsWith(RECORD_PREFIX) && !ids.contains(record.getId()));
    }

    /** A new rate voids the record, because a low rate could take hours to pay for the last second of a high one. */
    private static String getRecordId(ActiveJob job) {
        return RECORD_PREFIX + job.getDescription().getBytesPerSecond() + "-" + job.getId();
    }

    /** Bytes that this leader does not know of would count as excess for the next one. */
    private static boolean isByteCountKnown(TrackedCopy tracked) {
        return !tracked.copy.isStarted() || tracked.copy.isCommitted() || tracked.hasBothReports();
    }

    private static long countCopiedBytes(ActiveJob job, JobDriver driver) {
        return job.getDescription().getProgress().getBytesDone()
                + driver.copies.stream()
                        .filter(tracked -> !tracked.copy.isCommitted())
                        .mapToLong(tracked -> Math.max(tracked.donor.byteCounter, tracked.copiedByteCount))
                        .sum();
    }

    private Optional<DriverRecord> findRecord(ActiveJob job) {
        return context.timers().findRecord(getRecordId(job));
    }

    private long getAgeMs(DriverRecord record) {
        return Math.max(0, context.getNowUs() / 1000 - record.getStartMs());
    }
}
