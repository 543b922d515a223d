package io.shardfence.coordinator.state;

import io.shardfence.protocol.Protos;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.wire.CoordinatorCheckpoint;
import io.shardfence.protocol.wire.ExpiringRecord;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobState;
import java.util.Collection;
import java.util.HexFormat;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * Deletes the oldest records of the schedule's jobs and of their commands, about ten for each backup. Those of an aborted job stay, because
 * they keep a later job from publishing its backup.
 */
public final class ScheduledRecords {
    /** Most of a day at intervals of five minutes. */
    public static final int MAX_RECORD_COUNT = 2_048;

    /** Bounds the work of one log entry. */
    private static final int MAX_DELETE_COUNT = 256;

    private static final Pattern JOB_ID = Pattern.compile("scheduled-[a-z]+-[0-9a-f]{16}");

    private final ClusterState state;
    private final KeyValueStore store;
    private long firstSequence;
    private long nextSequence;

    ScheduledRecords(ClusterState state, KeyValueStore store, CoordinatorCheckpoint checkpoint) {
        this.state = state;
        this.store = store;
        firstSequence = checkpoint.getFirstExpiringSequence();
        nextSequence = checkpoint.getNextExpiringSequence();
    }

    public static String createJobId(String kind, long randomNumber) {
        return "scheduled-" + kind + "-" + HexFormat.of().toHexDigits(randomNumber);
    }

    /** Returns whether a job without a record may nevertheless have run. */
    boolean mayBeDeleted(String jobId) {
        return firstSequence > 0 && JOB_ID.matcher(jobId).matches();
    }

    void saveCheckpoint(CoordinatorCheckpoint.Builder checkpoint) {
        checkpoint.setFirstExpiringSequence(firstSequence).setNextExpiringSequence(nextSequence);
    }

    void addLastJob(String jobId) {
        addRecord(ExpiringRecord.newBuilder()
                .setJob(jobId)
                .setIndex(state.jobs.getCount() - 1)
                .build());
    }

    void addLastCommand(String jobId) {
        addRecord(ExpiringRecord.newBuilder()
                .setJob(jobId)
                .setIsCommand(true)
                .setIndex(state.commands.getCount() - 1)
                .build());
    }

    /** Must follow a published backup, whose preparation has discarded the unfinished ones by these records. */
    void deleteOldRecords(Collection<String> neededJobIds) {
        for (int count = 0; count < MAX_DELETE_COUNT && nextSequence - firstSequence > MAX_RECORD_COUNT; count++) {
            byte[] key = StoreKeys.EXPIRING_RECORD.createKey(firstSequence++);
            ExpiringRecord record = Protos.parse(ExpiringRecord.parser(), Objects.requireNonNull(store.get(key)));
            store.delete(key);
            Job job = state.jobs.findJob(record.getJob());
            if (neededJobIds.contains(record.getJob()) || isInUse(record)) {
                addRecord(record);
            } else if (job == null || job.getState() != JobState.JOB_STATE_ABORTED) {
                (record.getIsCommand() ? state.commands.records : state.jobs.records).deleteRecord(record.getIndex());
            }
        }
    }

    private boolean isInUse(ExpiringRecord record) {
        String commandId = record.getIsCommand() ? state.commands.records.getId(record.getIndex()) : "";
        return state.jobs.findActive(record.getJob()) != null
                || state.holds.hasHold(commandId)
                || state.holds.isDraining(commandId);
    }

    private void addRecord(ExpiringRecord record) {
        store.put(StoreKeys.EXPIRING_RECORD.createKey(nextSequence++), record.toByteArray());
    }
}
