package io.shardfence.coordinator.repository;

import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.DriverRecord;
import io.shardfence.protocol.wire.DriverUpdate;
import io.shardfence.protocol.wire.RepositoryJobRecord;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * A job's clock, and the timers and partial results of its driver. A leadership can be shorter than any timeout or step, so a driver keeps
 * none of these in a field: {@link RunningJob} logs their changes, and the next leader begins with them.
 *
 * <p>The clock sums the monotonic time for which leaders have driven the job. So neither a step of the cluster time, nor a pause of the
 * job, nor a time without a leader makes a timeout expire. See journal/decisions/job-progress.md.
 */
final class DriverRecords {
    /** A longer gap between two ticks is a pause of this process, which is no evidence against the job. */
    private static final long MAX_TICK_MS = 1_000;

    private final Scheduler scheduler;
    private final Map<String, DriverRecord> recordsById = new LinkedHashMap<>();
    /** The clock at the scheduler's time {@link #tickTimeMs}. */
    private long tickClockMs;

    private long tickTimeMs;
    private boolean isClockRunning = true;

    DriverRecords(Scheduler scheduler, RepositoryJobRecord logged) {
        this.scheduler = scheduler;
        tickClockMs = logged.getClockMs();
        tickTimeMs = scheduler.getNowMs();
        logged.getDriverRecordsList().forEach(record -> recordsById.put(record.getId(), record));
    }

    long getClockMs() {
        return tickClockMs + (isClockRunning ? Math.min(MAX_TICK_MS, scheduler.getNowMs() - tickTimeMs) : 0);
    }

    /** Must run at each tick. The clock stands until the next one unless {@code isRunning}. */
    void advanceClock(boolean isRunning) {
        tickClockMs = getClockMs();
        tickTimeMs = scheduler.getNowMs();
        isClockRunning = isRunning;
    }

    Optional<DriverRecord> findRecord(String id) {
        return Optional.ofNullable(recordsById.get(id));
    }

    Collection<DriverRecord> listRecords() {
        return Collections.unmodifiableCollection(recordsById.values());
    }

    /** Returns the record {@code id}, which begins now if it is absent. */
    DriverRecord startRecord(String id) {
        return recordsById.computeIfAbsent(
                id,
                unused -> DriverRecord.newBuilder()
                        .setId(id)
                        .setStartMs(getClockMs())
                        .build());
    }

    /** As {@link #startRecord}, for {@link #putRecord}. */
    DriverRecord.Builder editRecord(String id) {
        return startRecord(id).toBuilder();
    }

    void putRecord(DriverRecord.Builder record) {
        recordsById.put(record.getId(), record.build());
    }

    void removeRecord(String id) {
        recordsById.remove(id);
    }

    void removeStageRecords() {
        recordsById.values().removeIf(record -> !record.getOutlastsStage());
    }

    /** Returns the time since the record {@code id} began, which is now if it is absent. */
    long getElapsedMs(String id) {
        long startMs = startRecord(id).getStartMs();
        return getClockMs() - startMs;
    }

    /**
     * Returns the time since some work last advanced: since {@code hasAdvanced} was true, or {@code progressCount} exceeded all earlier
     * counts. A new leader cannot tell its first reports from an advance, so it must leave those to the count.
     */
    long measureIdleMs(String id, long progressCount, boolean hasAdvanced) {
        long maxCount = startRecord(id).getNumber();
        if (hasAdvanced || progressCount > maxCount) {
            putRecord(editRecord(id).setStartMs(getClockMs()).setNumber(Math.max(maxCount, progressCount)));
        }
        return getElapsedMs(id);
    }

    /** Returns the update that leads from {@code logged} to the present records. */
    DriverUpdate createUpdate(RepositoryJobRecord logged) {
        DriverUpdate.Builder update = DriverUpdate.newBuilder().setClockMs(getClockMs());
        Map<String, DriverRecord> changed = new LinkedHashMap<>(recordsById);
        for (DriverRecord record : logged.getDriverRecordsList()) {
            if (!changed.remove(record.getId(), record) && !recordsById.containsKey(record.getId())) {
                update.addRemovedIds(record.getId());
            }
        }
        return update.addAllRecords(changed.values()).build();
    }

    /** Returns an update that leads to the present records from any others, such as those of an update that is not applied yet. */
    DriverUpdate createFullUpdate() {
        return DriverUpdate.newBuilder()
                .setClockMs(getClockMs())
                .setReplacesAll(true)
                .addAllRecords(recordsById.values())
                .build();
    }
}
