package io.shardfence.backup.job;

import io.shardfence.api.admin.AdminException;
import io.shardfence.api.backup.ParallelTasks;
import io.shardfence.api.backup.RowCounter;
import io.shardfence.backup.repository.BackupClaims;
import io.shardfence.backup.repository.BackupSteps;
import io.shardfence.backup.repository.BackupVerifier;
import io.shardfence.backup.repository.Catalog;
import io.shardfence.backup.repository.JobMarkers;
import io.shardfence.backup.repository.LayerChecks;
import io.shardfence.backup.repository.MergeSteps;
import io.shardfence.backup.repository.Pruner;
import io.shardfence.backup.repository.ReaderThreads;
import io.shardfence.backup.repository.Repository;
import io.shardfence.backup.repository.RestorePin;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.JobResult;
import io.shardfence.protocol.wire.MergeItem;
import io.shardfence.protocol.wire.MergePlan;
import io.shardfence.protocol.wire.MergeSpec;
import io.shardfence.protocol.wire.MergeSummary;
import io.shardfence.protocol.wire.PlanMerge;
import io.shardfence.protocol.wire.PrunePlan;
import io.shardfence.protocol.wire.ReleasePin;
import io.shardfence.protocol.wire.RepositoryTask;
import io.shardfence.protocol.wire.TaskResult;
import io.shardfence.protocol.wire.VerifyItem;
import io.shardfence.protocol.wire.VerifySpec;
import java.io.IOException;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Runs the tasks of backup, verify, merge and prune jobs on an open repository: on a server, or in a command without a cluster. */
public final class RepositoryTasks {
    private static final int LOCAL_MERGE_ITEM_COUNT = 4;

    /** The files that one item of a merge holds in memory. */
    private static final long MERGE_OUTPUT_BYTES = 100 << 20;

    private RepositoryTasks() {}

    /**
     * Runs a verify, merge or prune job in this process, with the tasks that its driver would send. Throws {@link AdminException} as that would fail.
     *
     * @param maxHeapBytes limits the threads of a verification or a merge
     */
    public static JobResult runLocally(
            Repository repository, BeginRepositoryJobCommand job, long maxHeapBytes, Consumer<String> notices)
            throws IOException, InterruptedException {
        if (job.hasMerge()) {
            return JobResult.newBuilder()
                    .setMerge(mergeLocally(new MergeSteps(repository), job.getMerge(), maxHeapBytes))
                    .build();
        } else if (job.hasPrune()) {
            PrunePlan plan = new Pruner(repository, new Catalog(repository)).planPrune(job.getPrune(), notices);
            return runTask(
                            repository,
                            RepositoryTask.newBuilder().setExecutePrune(plan).build(),
                            notices)
                    .getResult();
        }
        JobResult.Builder result = runTask(
                        repository,
                        RepositoryTask.newBuilder()
                                .setPlanVerify(job.getVerify())
                                .build(),
                        notices)
                .getResultBuilder();
        VerifySpec spec = job.getVerify().toBuilder()
                .setBackup(result.getBackup().getBackup())
                .build();
        // Only a whole verification reads the layers side by side.
        int layerCount =
                spec.getQuick() || spec.getOnlyNew() ? 1 : result.getBackup().getLayerCount();
        int threadCount = ReaderThreads.getThreadCount(maxHeapBytes, layerCount, 0);
        List<RowCounter> counters = verifyItems(repository, spec, false, threadCount, notices);
        if (!spec.getQuick()) {
            result.setRowCount(
                            counters.stream().mapToLong(RowCounter::getRowCount).sum())
                    .setByteCount(counters.stream()
                            .mapToLong(RowCounter::getByteCount)
                            .sum());
        }
        if (!spec.getQuick() && !spec.getOnlyNew()) {
            verifyItems(repository, spec, true, ParallelTasks.THREAD_COUNT, notices);
        }
        return result.build();
    }

    /** Returns a failure that any server would have as the result's outcome, and throws one that may be this server's. */
    static TaskResult runForJob(Repository repository, RepositoryTask task) throws IOException, InterruptedException {
        Set<String> notices = Collections.synchronizedSet(new LinkedHashSet<>());
        TaskResult.Builder result = TaskResult.newBuilder();
        try {
            result = runTask(repository, task, notices::add).setOutcome(Outcomes.createOk());
        } catch (AdminException e) {
            result.setOutcome(e.getOutcome());
        } catch (IllegalArgumentException e) {
            result.setOutcome(Outcomes.createInvalid(String.valueOf(e.getMessage())));
        }
        return result.addAllNotices(notices).build();
    }

    private static MergeSummary mergeLocally(MergeSteps steps, MergeSpec spec, long maxHeapBytes)
            throws IOException, InterruptedException {
        Optional<MergePlan> planned =
                steps.planMerge(PlanMerge.newBuilder().setSpec(spec).build());
        if (planned.isEmpty()) {
            return MergeSummary.getDefaultInstance();
        }
        MergePlan plan = planned.get().toBuilder()
                .setItemCount(Math.min(LOCAL_MERGE_ITEM_COUNT, planned.get().getPartCount()))
                .build();
        try {
            ParallelTasks.runTasks(
                    IntStream.range(0, plan.getItemCount())
                            .mapToObj(index -> MergeItem.newBuilder()
                                    .setPlan(plan)
                                    .setIndex(index)
                                    .build())
                            .toList(),
                    ReaderThreads.getThreadCount(maxHeapBytes, plan.getLayersCount(), MERGE_OUTPUT_BYTES),
                    steps::mergeItem);
        } catch (IOException | AdminException e) {
            try {
                steps.discardMerge(plan);
            } catch (IOException | AdminException secondFailure) {
                e.addSuppressed(secondFailure);
            }
            throw e;
        }
        return steps.publishMerge(plan);
    }

    private static List<RowCounter> verifyItems(
            Repository repository, VerifySpec spec, boolean records, int threadCount, Consumer<String> notices)
            throws IOException, InterruptedException {
        VerifyItem.Builder item = VerifyItem.newBuilder()
                .setSpec(spec)
                .setItemCount(ParallelTasks.THREAD_COUNT)
                .setRecords(records);
        return ParallelTasks.runTasks(
                IntStream.range(0, item.getItemCount())
                        .mapToObj(index -> item.setIndex(index).build())
                        .toList(),
                threadCount,
                new BackupVerifier(repository, notices)::verifyItem);
    }

    private static TaskResult.Builder runTask(Repository repository, RepositoryTask task, Consumer<String> notices)
            throws IOException, InterruptedException {
        Catalog catalog = new Catalog(repository);
        BackupSteps steps = new BackupSteps(repository, notices);
        Pruner pruner = new Pruner(repository, catalog);
        TaskResult.Builder result = TaskResult.newBuilder();
        switch (task.getKindCase()) {
            case PROBE ->
                result.addAllPendingIds(catalog.listPendingIds())
                        .setHasBackups(!catalog.listBackupIds().isEmpty());
            case CLAIM_BACKUP -> BackupClaims.claimBackup(repository, task.getClaimBackup());
            case RELEASE_PIN -> {
                ReleasePin pin = task.getReleasePin();
                new RestorePin(pin.getBackupId(), pin.getHistoryId(), pin.getClusterId(), pin.getRestoreId())
                        .replaceWithEndRecord(repository);
            }
            case MARK -> result.setHasMarker(JobMarkers.markRepository(repository, task.getMark()));
            case PREPARE_BACKUP -> result = steps.tryPrepare(task.getPrepareBackup(), task.getFindings());
            case COLLECT_PARTS -> steps.collectParts(task.getCollectParts()).ifPresent(result::setBaseDamage);
            case ASSEMBLE_BACKUP -> steps.assembleBackup(task.getAssembleBackup());
            case PUBLISH_BACKUP ->
                result.getResultBuilder()
                        .setBackup(Catalog.summarizeBackup(steps.publishBackup(task.getPublishBackup())));
            case CLEAN_UP -> {
                if (!task.getCleanUp().isEmpty()) {
                    catalog.discardPending(task.getCleanUp());
                }
                if (task.hasAbandonedMerge()) {
                    new MergeSteps(repository).discardMerge(task.getAbandonedMerge());
                }
                if (!task.getRepository().getMarker().isEmpty()
                        && !task.getRepository().getKeepsMarker()) {
                    JobMarkers.deleteMarker(repository, task.getRepository().getMarker());
                }
            }
            case PLAN_VERIFY -> {
                String id = task.getPlanVerify().getBackup();
                result.getResultBuilder()
                        .setBackup(Catalog.summarizeBackup(catalog.readManifest(id.isEmpty() ? null : id)));
            }
            case VERIFY_ITEM -> {
                RowCounter counter = new BackupVerifier(repository, notices).verifyItem(task.getVerifyItem());
                result.getResultBuilder().setRowCount(counter.getRowCount()).setByteCount(counter.getByteCount());
            }
            case PLAN_MERGE ->
                new MergeSteps(repository).planMerge(task.getPlanMerge()).ifPresent(result::setMergePlan);
            case MERGE_ITEM -> {
                RowCounter counter = new MergeSteps(repository).mergeItem(task.getMergeItem());
                result.getResultBuilder().setRowCount(counter.getRowCount()).setByteCount(counter.getByteCount());
            }
            case PUBLISH_MERGE ->
                result.getResultBuilder().setMerge(new MergeSteps(repository).publishMerge(task.getPublishMerge()));
            case CHECK_LAYERS -> result.setFindings(LayerChecks.checkShare(repository, task.getCheckLayers(), notices));
            case PLAN_PRUNE -> result = pruner.tryPlan(task.getPlanPrune(), task.getFindings());
            case EXECUTE_PRUNE -> result.getResultBuilder().setPrune(pruner.executePlan(task.getExecutePrune()));
            case KIND_NOT_SET -> throw new IOException("the task has no kind that this version knows");
        }
        return result;
    }
}
