package io.shardfence.coordinator.context;

import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.DriverRecord;
import io.shardfence.protocol.wire.DriverState;
import io.shardfence.protocol.wire.DriverUpdate;
import io.shardfence.protocol.wire.Topology;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * A clock, with timers and partial results: those of one repository job, or those of the balancer and the placement. A leadership can be
 * shorter than any timeout or step, so none of these may be in a field. Their changes are logged, and the next leader begins with them.
 *
 * <p>The clock sums monotonic time under leaders. So neither a step of the cluster time, nor a pause of a job, nor a time without a leader
 * makes a timeout expire. See journal/decisions/job-progress.md.
 */
public final class DriverRecords {
    /** A longer gap between two ticks is a pause of this process, which is no evidence against any work. */
    private static final long MAX_TICK_MS = 1_000;
    /** A change of the leader loses the records of at most this long. */
    private static final long RECORD_INTERVAL_MS = 250;
    /** If no record has changed, the clock is logged so often that a change of the leader loses at most this share of a leadership. */
    private static final int LEADERSHIP_PER_CLOCK_INTERVAL = 8;

    private static final long MAX_CLOCK_INTERVAL_MS = 5_000;

    private final Scheduler scheduler;
    private final Map<String, DriverRecord> recordsById = new LinkedHashMap<>();
    private final long creationTimeMs;
    private long nextUpdateTimeMs;
    private boolean hasUnappliedUpdate;
    /** The clock at the scheduler's time {@link #tickTimeMs}. */
    private long tickClockMs;

    private long tickTimeMs;
    private boolean isClockRunning = true;

    public DriverRecords(Scheduler scheduler, DriverState logged) {
        this.scheduler = scheduler;
        tickClockMs = logged.getClockMs();
        tickTimeMs = scheduler.getNowMs();
        creationTimeMs = tickTimeMs;
        nextUpdateTimeMs = creationTimeMs + RECORD_INTERVAL_MS;
        logged.getRecordsList().forEach(record -> recordsById.put(record.getId(), record));
    }

    /** Below version 9 the records stay in the leader's memory. */
    public static boolean areLogged(Topology topology) {
        return Topologies.getClusterVersion(topology) >= VersionRange.VERSION_9;
    }

    public long getClockMs() {
        return tickClockMs + (isClockRunning ? Math.min(MAX_TICK_MS, scheduler.getNowMs() - tickTimeMs) : 0);
    }

    /** Must run at each tick. The clock stands until the next one unless {@code isRunning}. */
    public void advanceClock(boolean isRunning) {
        tickClockMs = getClockMs();
        tickTimeMs = scheduler.getNowMs();
        isClockRunning = isRunning;
    }

    public Optional<DriverRecord> findRecord(String id) {
        return Optional.ofNullable(recordsById.get(id));
    }

    /** As {@link #findRecord} of {@code prefix + number}. It builds no id while there is no record, for a caller that asks for each chunk. */
    public Optional<DriverRecord> findRecord(String prefix, int number) {
        return recordsById.isEmpty() ? Optional.empty() : findRecord(prefix + number);
    }

    public Collection<DriverRecord> listRecords() {
        return Collections.unmodifiableCollection(recordsById.values());
    }

    /** Returns the record {@code id}, which begins now if it is absent. */
    public DriverRecord startRecord(String id) {
        return recordsById.computeIfAbsent(
                id,
                unused -> DriverRecord.newBuilder()
                        .setId(id)
                        .setStartMs(getClockMs())
                        .build());
    }

    /** As {@link #startRecord}, for {@link #putRecord}. */
    public DriverRecord.Builder editRecord(String id) {
        return startRecord(id).toBuilder();
    }

    public void putRecord(DriverRecord.Builder record) {
        recordsById.put(record.getId(), record.build());
    }

    public void removeRecord(String id) {
        recordsById.remove(id);
    }

    /** Replaces the record {@code id} with one that {@link #removeExpiredRecords} removes after {@code durationMs}. */
    public void putExpiringRecord(String id, long number, long durationMs) {
        removeRecord(id);
        putRecord(editRecord(id).setNumber(number).setExpiryMs(getClockMs() + durationMs));
    }

    void removeExpiredRecords() {
        long clockMs = getClockMs();
        removeRecords(record -> record.hasExpiryMs() && record.getExpiryMs() <= clockMs);
    }

    public void removeRecords(Predicate<DriverRecord> filter) {
        recordsById.values().removeIf(filter);
    }

    public void removeStageRecords() {
        removeRecords(record -> !record.getOutlastsStage());
    }

    /** Returns the time since the record {@code id} began, which is now if it is absent. */
    public long getElapsedMs(String id) {
        long startMs = startRecord(id).getStartMs();
        return getClockMs() - startMs;
    }

    /**
     * Returns the time since some work last advanced: since {@code hasAdvanced} was true, or {@code progressCount} exceeded all earlier
     * counts. A new leader cannot tell its first reports from an advance, so it must leave those to the count.
     */
    public long measureIdleMs(String id, long progressCount, boolean hasAdvanced) {
        long maxCount = startRecord(id).getNumber();
        if (hasAdvanced || progressCount > maxCount) {
            putRecord(editRecord(id).setStartMs(getClockMs()).setNumber(Math.max(maxCount, progressCount)));
        }
        return getElapsedMs(id);
    }

    /** Passes {@code logger} the update from {@code logged} if one is due, and a callback for when that is applied or refused. */
    public void logIfDue(DriverState logged, BiConsumer<DriverUpdate, Runnable> logger) {
        long nowMs = scheduler.getNowMs();
        if (nowMs < nextUpdateTimeMs || hasUnappliedUpdate) {
            return;
        }
        nextUpdateTimeMs = nowMs + RECORD_INTERVAL_MS;
        DriverUpdate update = createUpdate(logged);
        long clockIntervalMs =
                Math.min(MAX_CLOCK_INTERVAL_MS, (nowMs - creationTimeMs) / LEADERSHIP_PER_CLOCK_INTERVAL);
        boolean isClockDue = !recordsById.isEmpty() && update.getClockMs() - logged.getClockMs() > clockIntervalMs;
        if (isClockDue || update.getRecordsCount() > 0 || update.getRemovedIdsCount() > 0) {
            hasUnappliedUpdate = true;
            logger.accept(update, () -> hasUnappliedUpdate = false);
        }
    }

    /** Returns the update that leads from {@code logged} to the present records. */
    public DriverUpdate createUpdate(DriverState logged) {
        DriverUpdate.Builder update = DriverUpdate.newBuilder().setClockMs(getClockMs());
        Map<String, DriverRecord> changed = new LinkedHashMap<>(recordsById);
        for (DriverRecord record : logged.getRecordsList()) {
            if (!changed.remove(record.getId(), record) && !recordsById.containsKey(record.getId())) {
                update.addRemovedIds(record.getId());
            }
        }
        return update.addAllRecords(changed.values()).build();
    }

    /** Returns an update that leads to the present records from any others, such as those of an update that is not applied yet. */
    public DriverUpdate createFullUpdate() {
        return DriverUpdate.newBuilder()
                .setClockMs(getClockMs())
                .setReplacesAll(true)
                .addAllRecords(recordsById.values())
                .build();
    }
}
