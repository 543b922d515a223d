package io.shardfence.coordinator.state;

import io.shardfence.protocol.wire.CoordinatorCheckpoint;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobState;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Every job that ever began, except those that {@link ScheduledRecords} has deleted, and the ids that an abort barred. */
public final class JobTable {
    private final StateContext context;
    private final AbandonedMerges abandonedMerges;
    final OrderedRecords<Job> records;
    private final Map<String, ActiveJob> activeJobs = new LinkedHashMap<>();
    private final Map<String, ActiveJob> chunkJobs = new LinkedHashMap<>();

    JobTable(StateContext context, CoordinatorCheckpoint checkpoint, AbandonedMerges abandonedMerges) {
        this.context = context;
        this.abandonedMerges = abandonedMerges;
        records = new OrderedRecords<>(
                context.store, StoreKeys.JOB, StoreKeys.JOB_ORDER, Job.parser(), checkpoint.getJobCount());
        checkpoint.getJobsList().forEach(record -> indexJob(new ActiveJob(record)));
    }

    void saveCheckpoint(CoordinatorCheckpoint.Builder checkpoint) {
        checkpoint.setJobCount(records.getCount());
        activeJobs.values().forEach(job -> checkpoint.addJobs(job.toRecord()));
    }

    public long getCount() {
        return records.getCount();
    }

    /** Returns the active reshards and drains. */
    public Collection<ActiveJob> getActive() {
        return Collections.unmodifiableCollection(chunkJobs.values());
    }

    /** Returns the active jobs that remove {@code server}. A repeated command with another id adds one. */
    public List<ActiveJob> listRemovals(String server) {
        return activeJobs.values().stream()
                .filter(job -> job.isNodeRemoval() && job.listRemovedServers().contains(server))
                .toList();
    }

    /** Returns the active jobs of every kind. */
    public Collection<ActiveJob> getAllActive() {
        return Collections.unmodifiableCollection(activeJobs.values());
    }

    /** Returns the active repository jobs, oldest first. */
    public List<ActiveJob> listRepositoryJobs() {
        return activeJobs.values().stream().filter(ActiveJob::isRepositoryJob).toList();
    }

    public @Nullable ActiveJob findActive(String id) {
        return activeJobs.get(id);
    }

    public @Nullable Job findJob(String id) {
        ActiveJob active = activeJobs.get(id);
        return active != null ? active.job : records.find(id);
    }

    public OrderedRecords.Page<Job> listJobs(long firstIndex, int limit) {
        OrderedRecords.Page<Job> page = records.readPage(firstIndex, limit);
        List<Job> jobs = page.records().stream()
                .map(job -> {
                    ActiveJob active = activeJobs.get(job.getId());
                    return active != null ? active.job : job;
                })
                .toList();
        return new OrderedRecords.Page<>(jobs, page.nextIndex());
    }

    /** Returns a reshard that reserves a chunk from {@code start} (inclusive) to {@code end} (exclusive). */
    public @Nullable ActiveJob findReservation(int start, int end) {
        for (ActiveJob job : chunkJobs.values()) {
            if (job.getChunks().getStart() < end && start < job.getChunks().getEnd()) {
                return job;
            }
        }
        return null;
    }

    void beginJob(ActiveJob job) {
        indexJob(job);
        records.append(job.getId(), job.job);
        context.traceEffect(effects -> effects.setJob(job.toRecord()));
    }

    void endJob(ActiveJob job, JobState endState) {
        job.job = job.job.toBuilder()
                .setState(endState)
                .setEndTimeUs(context.timeUs)
                .build();
        activeJobs.remove(job.getId());
        chunkJobs.remove(job.getId());
        abandonedMerges.onJobEnded(job);
        if (LoadJobActions.isLoad(job.repositoryJob.getCommand())) {
            context.listener.onSettingsChanged();
        }
        records.update(job.getId(), job.job);
        context.traceEffect(effects -> effects.setJob(job.toRecord()));
    }

    void barJobId(String id) {
        context.store.put(StoreKeys.BARRED_JOB.createKey(id), new byte[] {1});
    }

    boolean isBarred(String id) {
        return context.store.get(StoreKeys.BARRED_JOB.createKey(id)) != null;
    }

    void recordRestoreJob(String restoreId, String jobId) {
        context.store.put(StoreKeys.RESTORE_JOB.createKey(restoreId), jobId.getBytes(StandardCharsets.UTF_8));
    }

    /** Returns the latest job of the restore whose {@code --id} is {@code restoreId}. */
    @Nullable
    Job findRestoreJob(String restoreId) {
        byte[] jobId = context.store.get(StoreKeys.RESTORE_JOB.createKey(restoreId));
        return jobId == null ? null : findJob(new String(jobId, StandardCharsets.UTF_8));
    }

    private void indexJob(ActiveJob job) {
        activeJobs.put(job.getId(), job);
        if (!job.isNodeRemoval() && !job.isRepositoryJob()) {
            chunkJobs.put(job.getId(), job);
        }
    }
}
