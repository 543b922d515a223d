package io.shardfence.coordinator.repository;

import io.shardfence.coordinator.state.ActiveJob;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobResult;
import io.shardfence.protocol.wire.JobStep;
import io.shardfence.protocol.wire.MergeItem;
import io.shardfence.protocol.wire.MergePlan;
import io.shardfence.protocol.wire.MergeSummary;
import io.shardfence.protocol.wire.PlanMerge;
import io.shardfence.protocol.wire.RepositoryJobState;
import io.shardfence.protocol.wire.RepositoryTask;
import java.util.List;

/** Has the servers merge the newest layers of the newest backup. Backups go on meanwhile, and the first one afterwards uses the result. */
final class MergeDriver extends StagedDriver {
    static final String MERGING = "merging";
    private static final String PUBLISHING = "publishing";

    MergeDriver(RunningJob job, ServerCalls calls) {
        super(job, calls);
    }

    @Override
    void startStage(RepositoryJobState state) {
        switch (state.getStage()) {
            case MERGING ->
                waitUntil("a live server", () -> !listUsableServers().isEmpty(), () -> runItems(state.getMerge()));
            case PUBLISHING ->
                runTask(
                        RepositoryTask.newBuilder().setPublishMerge(state.getMerge()),
                        published -> endStage(JobStep.newBuilder().setResult(published.getResult())));
            default -> planMerge();
        }
    }

    /** Only a merge that has committed may have been published. The files of any other would stay as long as their backup's layer. */
    @Override
    void startCleanup(Job ended) {
        RepositoryTask.Builder cleanup = RepositoryTask.newBuilder().setCleanUp("");
        RepositoryJobState state = job.getRecord().getState();
        if (state.hasMerge() && job.getRecord().getCommitTimeUs() == 0) {
            cleanup.setAbandonedMerge(state.getMerge());
        }
        deleteFiles(cleanup);
    }

    private void planMerge() {
        PlanMerge.Builder request = PlanMerge.newBuilder()
                .setSpec(job.getRecord().getCommand().getMerge())
                .setBusyBackupId(findBusyBackupId());
        runTask(RepositoryTask.newBuilder().setPlanMerge(request), planned -> {
            if (planned.hasMergePlan()) {
                MergePlan.Builder plan = planned.getMergePlan().toBuilder();
                plan.setItemCount(Math.max(
                        1, Math.min(plan.getPartCount(), listUsableServers().size())));
                endStage(createStep(
                        RepositoryJobState.newBuilder().setStage(MERGING).setMerge(plan)));
            } else {
                endStage(JobStep.newBuilder()
                        .setResult(JobResult.newBuilder().setMerge(MergeSummary.getDefaultInstance())));
            }
        });
    }

    /** Two merges of the same layers would only waste work. */
    private String findBusyBackupId() {
        String repositoryId = job.getAccess().getRepositoryId();
        return context.state().jobs.listRepositoryJobs().stream()
                .map(ActiveJob::getRepositoryJob)
                .filter(other ->
                        other.getCommand().getRepository().getRepositoryId().equals(repositoryId))
                .map(other -> other.getState().getMerge().getBackupId())
                .max(String::compareTo)
                .orElse("");
    }

    private void runItems(MergePlan plan) {
        List<Integer> servers = listUsableServers();
        WorkItems items = new WorkItems(
                this,
                plan.getItemCount(),
                index -> {},
                () -> endStage(JobStep.newBuilder()
                        .setState(RepositoryJobState.newBuilder()
                                .setStage(PUBLISHING)
                                .setMerge(plan))
                        .setCommits(true)));
        items.startItems(index -> runItem(
                items,
                index,
                RepositoryTask.newBuilder()
                        .setMergeItem(MergeItem.newBuilder().setPlan(plan).setIndex(index)),
                servers));
    }
}
