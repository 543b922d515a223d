package io.shardfence.simulator.workload;

import com.google.protobuf.ByteString;
import io.shardfence.checker.BackupObservation;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.env.BackupWorkers;
import io.shardfence.protocol.env.BackupWorkers.CutSource;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.BackupSchedule;
import io.shardfence.protocol.wire.BackupSpec;
import io.shardfence.protocol.wire.BackupState;
import io.shardfence.protocol.wire.BackupSummary;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.BlobReference;
import io.shardfence.protocol.wire.CheckLayers;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.JobSubmission;
import io.shardfence.protocol.wire.LayerFinding;
import io.shardfence.protocol.wire.MergePlan;
import io.shardfence.protocol.wire.MergeSummary;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.PlanMerge;
import io.shardfence.protocol.wire.PrepareBackup;
import io.shardfence.protocol.wire.PreparedBackup;
import io.shardfence.protocol.wire.PruneSpec;
import io.shardfence.protocol.wire.RepositoryAccess;
import io.shardfence.protocol.wire.RepositoryLocation;
import io.shardfence.protocol.wire.RepositorySecrets;
import io.shardfence.protocol.wire.RepositoryTask;
import io.shardfence.protocol.wire.ShardCut;
import io.shardfence.protocol.wire.TaskResult;
import io.shardfence.protocol.wire.WorkProgress;
import io.shardfence.routing.ClusterCut;
import io.shardfence.simulator.cluster.Draws;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.Violation;
import java.nio.LongBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Stands in for the repository of backup, verify, merge and prune jobs. A task takes effect after a random delay, also if it was cancelled or
 * its server has crashed meanwhile, as a request to S3 can. The marker of a job that a command submits is its id.
 */
public final class MemoryRepository extends MemoryUploads {
    public static final RepositorySecrets SECRETS = RepositorySecrets.newBuilder()
            .setKey(ByteString.copyFromUtf8("the repository's secret key"))
            .build();

    private static final int MERGED_LAYER_COUNT = 4;
    /** Stands for all layers in a check. */
    private static final BlobReference LAYER =
            BlobReference.newBuilder().setFile("layer").build();

    private static final RepositoryLocation LOCATION = RepositoryLocation.newBuilder()
            .setLocation("/memory")
            .setRepositoryId("memory")
            .build();

    private final SimulatedCluster cluster;
    private final Recorder recorder;
    private final RandomGenerator random;
    private final NavigableMap<String, Backup> backupsById = new TreeMap<>();
    private final Map<String, Long> invokeNsByJob = new TreeMap<>();
    private final Set<String> abortedJobs = new TreeSet<>();
    /** The jobs that have published or deleted a backup. */
    private final Set<String> effectiveJobs = new TreeSet<>();

    private final Set<String> damagedIds = new TreeSet<>();

    /** Those that servers have written. */
    private final Set<String> markers = new TreeSet<>();

    private final Map<Integer, BackupWorkers> workersByServer = new TreeMap<>();
    private final Map<String, Set<Integer>> mergedItemsByDirectory = new TreeMap<>();

    /** The backups whose layers a merge has combined with all older ones. */
    private final NavigableSet<String> mergedIds = new TreeSet<>();

    private final Map<String, Long> mergeDelaysMsByBackup = new TreeMap<>();
    private final Map<String, Set<Integer>> verifiedSharesByJob = new TreeMap<>();
    private final Map<String, Integer> shareCountsByJob = new TreeMap<>();
    private boolean lacksBaseFile;
    private boolean hasRecords;
    private int startedUploadCount;
    private String expiredToken = "";

    private static final class Backup {
        final String job;
        final Map<Integer, Long> baseRows;
        final Set<Long> claimedCutIds = new TreeSet<>();
        /** The id of the full backup that this one builds on, or its own. */
        String fullBackupId = "";

        Map<Integer, Long> rows = Map.of();
        List<ShardCut> cuts = List.of();
        List<Integer> unconfirmedShards = List.of();
        boolean isPending = true;
        boolean isPublished;
        boolean isDiscarded;
        long timeUs;

        Backup(String job, Map<Integer, Long> baseRows) {
            this.job = job;
            this.baseRows = baseRows;
        }
    }

    public MemoryRepository(SimulatedCluster cluster, Recorder recorder) {
        this.cluster = cluster;
        this.recorder = recorder;
        random = cluster.getScheduler().createRandom();
        // Servers are added during a run.
        cluster.getScheduler().repeat(100, this::connectServers);
        connectServers();
    }

    /** Returns the request that begins {@code job}. */
    public AdminRequest createRequest(String job, BeginRepositoryJobCommand.Builder spec, long timeoutMs) {
        invokeNsByJob.putIfAbsent(job, recorder.readClockNs());
        spec.setRepository(LOCATION);
        spec.getSubmissionBuilder().setHasSecrets(true).setMarker(job).setTimeoutMs(timeoutMs);
        return AdminRequest.newBuilder()
                .setCommand(Command.newBuilder().setId(job).setBeginRepositoryJob(spec))
                .setJobSecrets(SECRETS)
                .build();
    }

    /** Returns the request that sets a schedule which keeps one backup, or removes it if {@code everyMs} is 0. */
    public AdminRequest createScheduleRequest(String commandId, long everyMs) {
        BackupSchedule.Builder schedule = BackupSchedule.newBuilder()
                .setEveryMs(everyMs)
                .setRepository(LOCATION)
                .setSubmission(JobSubmission.newBuilder()
                        .setMarker(commandId)
                        .setUsesServerKey(true)
                        .setTimeoutMs(30_000))
                .setBackup(BackupSpec.newBuilder().setMaxPauseMs(200))
                .setRetention(PruneSpec.newBuilder().setKeep(1));
        return AdminRequest.newBuilder()
                .setCommand(Command.newBuilder().setId(commandId).setSetBackupSchedule(schedule))
                .build();
    }

    /** Notes that an abort of {@code job} was answered OK. */
    public void recordAbort(String job) {
        abortedJobs.add(job);
        checkAbort(job);
    }

    /** Fails every later upload that has {@code sessionToken}. */
    public void expireToken(String sessionToken) {
        expiredToken = sessionToken;
    }

    /** Fails every later verification of the full backup {@code id}, and of the increments on it. */
    public void damageFullBackup(String id) {
        damagedIds.add(id);
    }

    /** From now on, {@code server} sees a copy with the present backups and markers. Any change to it except a marker is a violation. */
    public void showCopy(int server) {
        workersByServer.put(server, new RepositoryCopy(cluster.getScheduler(), markers, listPublishedIds()));
        connectServers();
    }

    /** From now on, each server reaches this repository through the workers that {@code wrapper} returns for it. */
    public void wrapWorkers(UnaryOperator<BackupWorkers> wrapper) {
        cluster.getAllNodes()
                .forEach(node -> workersByServer.put(
                        node.getId(), wrapper.apply(workersByServer.getOrDefault(node.getId(), this))));
        connectServers();
    }

    /** From now on, no task or upload of {@code server} ends. */
    public void hangServer(int server) {
        workersByServer.put(server, new BackupWorkers() {
            @Override
            public Scheduler.Cancellable startUpload(
                    String backupId, RepositoryAccess repository, CutSource source, Consumer<WorkProgress> listener) {
                return () -> {};
            }

            @Override
            public Scheduler.Cancellable startTask(RepositoryTask task, BiConsumer<WorkProgress, TaskResult> listener) {
                return () -> {};
            }
        });
        connectServers();
    }

    public List<String> listFullBackupIds() {
        return backupsById.keySet().stream()
                .filter(id -> getBackup(id).fullBackupId.equals(id))
                .toList();
    }

    public List<String> listPublishedIds() {
        return listIds(backup -> backup.isPublished);
    }

    /** Makes each item of a merge of {@code backupId} take {@code delayMs} longer. */
    public void delayMerge(String backupId, long delayMs) {
        mergeDelaysMsByBackup.put(backupId, delayMs);
    }

    /** Stands for the uploads of a cut that a rollback has removed from the coordinators' log. */
    public void claimForLostCut(String backupId) {
        getBackup(backupId).claimedCutIds.add(0L);
    }

    /** Fails every later check of a base's files. */
    public void loseBaseFile() {
        lacksBaseFile = true;
    }

    public List<String> listMergedIds() {
        return List.copyOf(mergedIds);
    }

    public int getStartedUploadCount() {
        return startedUploadCount;
    }

    @Override
    public Scheduler.Cancellable startUpload(
            String backupId,
            RepositoryAccess repository,
            BackupWorkers.CutSource source,
            Consumer<WorkProgress> listener) {
        checkSecrets(repository);
        if (!expiredToken.isEmpty() && repository.getS3SessionToken().equals(expiredToken)) {
            WorkProgress failure = WorkProgress.newBuilder()
                    .setFailure("ExpiredToken")
                    .setExpiredTokenHash(expiredToken.hashCode())
                    .build();
            return cluster.getScheduler().schedule(1, () -> listener.accept(failure));
        }
        startedUploadCount++;
        return super.startUpload(backupId, repository, source, listener);
    }

    @Override
    public Scheduler.Cancellable startTask(RepositoryTask task, BiConsumer<WorkProgress, TaskResult> listener) {
        checkSecrets(task.getRepository());
        AtomicBoolean cancelled = new AtomicBoolean();
        long extraDelayMs =
                mergeDelaysMsByBackup.getOrDefault(task.getMergeItem().getPlan().getBackupId(), 0L);
        cluster.getScheduler()
                .schedule(
                        extraDelayMs + Draws.drawLogUniform(random, 1, Draws.drawChance(random, 0.05) ? 5_000 : 50),
                        () -> {
                            TaskResult.Builder result = TaskResult.newBuilder().setOutcome(Outcomes.createOk());
                            runTask(task, task.getRepository().getMarker(), result);
                            if (!cancelled.get()) {
                                listener.accept(
                                        WorkProgress.newBuilder()
                                                .setComplete(true)
                                                .build(),
                                        result.build());
                            }
                        });
        return () -> cancelled.set(true);
    }

    private void connectServers() {
        cluster.getAllNodes().forEach(node -> node.setBackupWorkers(workersByServer.getOrDefault(node.getId(), this)));
    }

    private void runTask(RepositoryTask task, String job, TaskResult.Builder result) {
        switch (task.getKindCase()) {
            case PROBE ->
                result.addAllPendingIds(listIds(backup -> backup.isPending))
                        .setHasBackups(!listPublishedIds().isEmpty());
            case MARK -> {
                if (task.getMark().getWrites()) {
                    markers.add(task.getMark().getMarker());
                }
                result.setHasMarker(markers.contains(task.getMark().getMarker()));
            }
            case PREPARE_BACKUP -> {
                if (task.getPrepareBackup().getCommittedIdsCount() > 0
                        && task.getFindings().getLayersCount() == 0) {
                    result.setRequiredCheck(CheckLayers.newBuilder().addLayers(LAYER));
                } else {
                    result.setPrepared(prepareBackup(job, task.getPrepareBackup()));
                }
            }
            case CLAIM_BACKUP -> {
                Set<Long> cutIds = getBackup(task.getClaimBackup().getBackupId()).claimedCutIds;
                cutIds.add(task.getClaimBackup().getCutId());
                if (cutIds.size() > 1) {
                    result.setOutcome(Outcomes.createOutcome(
                            OutcomeStatus.OUTCOME_STATUS_ID_CONFLICT, "another cut has claimed the backup"));
                }
            }
            case ASSEMBLE_BACKUP -> result.setOutcome(assembleBackup(task.getAssembleBackup()));
            case PUBLISH_BACKUP -> result.getResultBuilder().setBackup(publishBackup(task.getPublishBackup()));
            case CLEAN_UP ->
                Optional.of(task.getCleanUp()).filter(id -> !id.isEmpty()).ifPresent(this::discardBackup);
            case PLAN_VERIFY ->
                result.getResultBuilder()
                        .getBackupBuilder()
                        .setBackup(listPublishedIds().stream()
                                .max(String::compareTo)
                                .orElse("none"));
            case VERIFY_ITEM -> {
                Backup backup = backupsById.get(task.getVerifyItem().getSpec().getBackup());
                if (backup != null && damagedIds.contains(backup.fullBackupId)) {
                    result.setOutcome(Outcomes.createRejected("a file of " + backup.fullBackupId + " is corrupt"));
                }
                hasRecords = true;
                result.getResultBuilder().setRowCount(1);
            }
            case COLLECT_PARTS -> {
                if (task.getCollectParts().getHasBase() && lacksBaseFile) {
                    result.setBaseDamage("a file is missing");
                }
            }
            case CHECK_LAYERS -> {
                CheckLayers item = task.getCheckLayers();
                if (item.getReadsRows() || hasRecords) {
                    verifiedSharesByJob
                            .computeIfAbsent(job, unused -> new TreeSet<>())
                            .add(item.getIndex());
                    shareCountsByJob.merge(job, item.getItemCount(), Math::min);
                }
                result.getFindingsBuilder()
                        .addLayersBuilder()
                        .setLayer(LAYER.getFile())
                        .setVerified(item.getReadsRows() || hasRecords);
            }
            case PLAN_MERGE -> planMerge(task.getPlanMerge()).ifPresent(result::setMergePlan);
            case MERGE_ITEM ->
                mergedItemsByDirectory
                        .computeIfAbsent(task.getMergeItem().getPlan().getDirectory(), directory -> new TreeSet<>())
                        .add(task.getMergeItem().getIndex());
            case PUBLISH_MERGE -> result.getResultBuilder().setMerge(publishMerge(job, task.getPublishMerge()));
            case PLAN_PRUNE -> planPrune(task, job, result);
            case EXECUTE_PRUNE -> {
                task.getExecutePrune().getDeletedIdsList().forEach(id -> getBackup(id).isPublished = false);
                recordEffect(job);
                result.getResultBuilder()
                        .getPruneBuilder()
                        .addAllDeleted(task.getExecutePrune().getDeletedIdsList());
            }
            case RELEASE_PIN -> {}
            case KIND_NOT_SET -> throw new IllegalArgumentException("the task has no kind");
        }
    }

    /** Every prune checks the files. Before the first verification it then reads the rows. */
    private void planPrune(RepositoryTask task, String job, TaskResult.Builder result) {
        List<LayerFinding> findings = task.getFindings().getLayersList();
        if (findings.isEmpty() || !findings.get(0).getVerified()) {
            result.setRequiredCheck(CheckLayers.newBuilder().addLayers(LAYER).setReadsRows(!findings.isEmpty()))
                    .setFindings(task.getFindings());
            return;
        }
        if (verifiedSharesByJob.getOrDefault(job, Set.of()).size() < shareCountsByJob.getOrDefault(job, 1)) {
            throw new Violation("IntactBackupSurvives", "prune " + job + " is planned before every share was verified");
        }
        List<String> ids = listPublishedIds();
        result.getPrunePlanBuilder()
                .addAllDeletedIds(ids.subList(
                        0, Math.max(0, ids.size() - task.getPlanPrune().getKeep())));
    }

    private PreparedBackup.Builder prepareBackup(String job, PrepareBackup request) {
        request.getAbandonedIdsList().forEach(this::discardBackup);
        for (String id : request.getCommittedIdsList()) {
            if (getBackup(id).cuts.isEmpty()) {
                getBackup(id).isPending = false;
            } else {
                publishBackup(id);
            }
        }
        String id = String.format(Locale.ROOT, "backup-%05d", backupsById.size());
        PreparedBackup.Builder prepared = PreparedBackup.newBuilder().setBackupId(id);
        Map<Integer, Long> baseRows = Map.of();
        List<String> publishedIds = listPublishedIds();
        if (!publishedIds.isEmpty()) {
            String baseId = publishedIds.get(publishedIds.size() - 1);
            Backup base = getBackup(baseId);
            baseRows = base.rows;
            BitSet unconfirmedChunks = new BitSet();
            if (!request.getFull()) {
                base.unconfirmedShards.stream()
                        .flatMap(shard -> base.cuts.get(shard).getChunksList().stream())
                        .forEach(range -> unconfirmedChunks.set(range.getStart(), range.getEnd()));
            }
            prepared.setPredecessorId(baseId)
                    .setUnconfirmedChunks(ByteString.copyFrom(unconfirmedChunks.toByteArray()))
                    .setBaseChunkCount(base.cuts.stream()
                            .mapToInt(ShardCut::getChunkCount)
                            .max()
                            .orElseThrow())
                    .setPredecessorCuts(ClusterCut.packEntryIds(ClusterCut.listEntryIds(base.cuts)))
                    .setBaseRowVersion(
                            request.getFull()
                                    ? 0
                                    : base.cuts.stream()
                                            .mapToInt(ShardCut::getRowVersion)
                                            .min()
                                            .orElseThrow());
        }
        backupsById.put(id, new Backup(job, baseRows));
        return prepared;
    }

    private Outcome assembleBackup(BackupState state) {
        String id = state.getBackupId();
        Backup backup = getBackup(id);
        if (!backup.isPending) {
            return Outcomes.createOutcome(OutcomeStatus.OUTCOME_STATUS_ID_CONFLICT, id + " is no longer pending");
        } else if (!state.getPredecessorId().isEmpty() && !state.getContinuesPredecessor()) {
            throw new Violation("IncrementIsExact", id + " does not continue its base, although no entry was lost");
        }
        LongBuffer indexes = state.getCutIndexes().asReadOnlyByteBuffer().asLongBuffer();
        List<Part> parts = IntStream.range(0, indexes.limit())
                .mapToObj(shard -> getPart(id, shard))
                .toList();
        List<ShardCut> cuts = parts.stream().map(Part::cut).toList();
        int chunkCount = cuts.stream().mapToInt(ShardCut::getChunkCount).max().orElseThrow();
        if (cuts.stream().anyMatch(cut -> cut.getIndex() != indexes.get(cut.getShard()))
                || !claimsEveryChunkOnce(ClusterCut.refineShards(cuts, new ChunkSpace(chunkCount)), chunkCount)) {
            throw new Violation(
                    "BackupIsOneInstant",
                    "the parts of " + id + " are not its cuts, or do not claim each chunk once: " + cuts);
        }
        Map<Integer, Long> rows = new TreeMap<>();
        parts.forEach(part -> rows.putAll(mergePart(part, backup.baseRows, recorder.getKeys())));
        backup.fullBackupId =
                parts.stream().anyMatch(Part::incremental) ? getBackup(state.getPredecessorId()).fullBackupId : id;
        backup.rows = rows;
        backup.cuts = cuts;
        backup.timeUs = state.getTimeUs();
        backup.unconfirmedShards = parts.stream()
                .filter(part -> part.unconfirmedPages().get() > 0)
                .map(part -> part.cut().getShard())
                .toList();
        recorder.getHistory()
                .recordBackup(new BackupObservation(
                        invokeNsByJob.getOrDefault(backup.job, 0L), recorder.readClockNs(), rows));
        return Outcomes.createOk().build();
    }

    private BackupSummary.Builder publishBackup(String id) {
        Backup backup = getBackup(id);
        if (backup.isDiscarded || backup.cuts.isEmpty()) {
            throw new Violation(
                    "PublishedBackupIsWhole", id + " is published, although it is discarded or was never assembled");
        }
        backup.isPublished |= backup.isPending;
        backup.isPending = false;
        recordEffect(backup.job);
        return BackupSummary.newBuilder()
                .setBackup(id)
                .setTimeUs(backup.timeUs)
                .setNeedsMerge(needsMerge(id, ""))
                .setIncremental(!backup.fullBackupId.equals(id))
                .addAllUnconfirmedShards(backup.unconfirmedShards);
    }

    /** Returns whether enough backups up to {@code id} are neither merged nor being merged. */
    private boolean needsMerge(String id, String busyId) {
        String mergedId = Objects.requireNonNullElse(mergedIds.floor(id), "");
        return backupsById.subMap(mergedId, false, id, true).keySet().stream()
                        .filter(other -> other.compareTo(busyId) > 0)
                        .count()
                >= MERGED_LAYER_COUNT;
    }

    private Optional<MergePlan> planMerge(PlanMerge request) {
        return listPublishedIds().stream()
                .max(String::compareTo)
                .filter(id -> request.getSpec().getAll() || needsMerge(id, request.getBusyBackupId()))
                .map(id -> MergePlan.newBuilder()
                        .setBackupId(id)
                        .setDirectory(id + "/" + random.nextLong())
                        .setPartCount(getBackup(id).cuts.size())
                        .build());
    }

    private MergeSummary.Builder publishMerge(String job, MergePlan plan) {
        Set<Integer> items = mergedItemsByDirectory.getOrDefault(plan.getDirectory(), Set.of());
        if (items.size() != plan.getItemCount()) {
            throw new Violation(
                    "MergedLayerIsWhole", "only items " + items + " are merged of " + Protos.formatMessage(plan));
        }
        mergedIds.add(plan.getBackupId());
        recordEffect(job);
        return MergeSummary.newBuilder().setMergedLayerCount(MERGED_LAYER_COUNT);
    }

    private void discardBackup(String id) {
        Backup backup = getBackup(id);
        if (backup.isPublished) {
            throw new Violation("PublishedBackupIsWhole", id + " is discarded, although it is published");
        }
        backup.isPending = false;
        backup.isDiscarded = true;
    }

    private void recordEffect(String job) {
        effectiveJobs.add(job);
        checkAbort(job);
    }

    private void checkAbort(String job) {
        if (abortedJobs.contains(job) && effectiveJobs.contains(job)) {
            throw new Violation(
                    "AbortIsFinal", "job " + job + " has published or deleted a backup, although its abort was OK");
        }
    }

    private static void checkSecrets(RepositoryAccess access) {
        if (!access.getUsesServerKey() && !access.getKey().equals(SECRETS.getKey())) {
            throw new Violation(
                    "WorkersHaveTheSecrets", "a server works for job " + access.getMarker() + " without its secrets");
        }
    }

    private List<String> listIds(Predicate<Backup> filter) {
        return backupsById.keySet().stream()
                .filter(id -> filter.test(getBackup(id)))
                .toList();
    }

    private Backup getBackup(String id) {
        return Objects.requireNonNull(backupsById.get(id));
    }
}
