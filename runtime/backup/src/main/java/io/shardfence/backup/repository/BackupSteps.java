package io.shardfence.backup.repository;

import com.google.protobuf.ByteString;
import io.shardfence.api.admin.AdminException;
import io.shardfence.api.backup.BackupCut;
import io.shardfence.api.backup.Failures;
import io.shardfence.api.backup.ParallelTasks;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Repositories;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.BackupLayer;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.BackupState;
import io.shardfence.protocol.wire.CheckLayers;
import io.shardfence.protocol.wire.CollectParts;
import io.shardfence.protocol.wire.LayerFindings;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.PartSummary;
import io.shardfence.protocol.wire.PendingBackup;
import io.shardfence.protocol.wire.PrepareBackup;
import io.shardfence.protocol.wire.PreparedBackup;
import io.shardfence.protocol.wire.ShardCut;
import io.shardfence.protocol.wire.TaskResult;
import io.shardfence.routing.ClusterCut;
import java.io.IOException;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The steps of a backup that concern the whole repository. A server runs each for the job's driver, and another may repeat it, also
 * while the first still runs. See journal/decisions/backup-repository.md for their order.
 */
public final class BackupSteps {
    /** Without merges, this bounds the cost of reading a backup, and how long a pruned backup's files stay. */
    private static final int MAX_UNMERGED_LAYER_COUNT = 32;

    /** Only reached if merges keep failing. */
    private static final int MAX_LAYER_COUNT = 256;

    private static final int MAX_LISTED_SHARD_COUNT = 20;

    private final Repository repository;
    private final Catalog catalog;
    private final Consumer<String> notices;

    public BackupSteps(Repository repository, Consumer<String> notices) {
        this.repository = repository;
        this.catalog = new Catalog(repository);
        this.notices = notices;
    }

    /** As {@link #prepareBackup}, once it has completed the committed backups. If {@code findings} do not cover their layers, it returns only the check that it requires. */
    public TaskResult.Builder tryPrepare(PrepareBackup request, LayerFindings findings)
            throws IOException, InterruptedException {
        LayerChecks checks = new LayerChecks(findings, 0);
        List<String> completeIds = new ArrayList<>();
        for (String id : request.getCommittedIdsList()) {
            if (isAwaitingManifest(id, checks)) {
                completeIds.add(id);
            }
        }
        Optional<CheckLayers> check = checks.findRequiredCheck();
        if (check.isPresent()) {
            return TaskResult.newBuilder().setRequiredCheck(check.get()).setFindings(findings);
        }
        for (String id : request.getCommittedIdsList()) {
            // After a commit decision, only a prune may delete its files.
            if (completeIds.contains(id)) {
                notices.accept("completing the unfinished backup " + id);
                publishBackup(id);
            } else {
                catalog.retirePending(id);
            }
        }
        return TaskResult.newBuilder().setPrepared(prepareBackup(request));
    }

    /** Discards the abandoned backups. Each call begins a backup with another id, so a delayed one cannot change the base of the job's backup. */
    PreparedBackup prepareBackup(PrepareBackup request) throws IOException {
        for (String id : request.getAbandonedIdsList()) {
            notices.accept("discarding the unfinished backup " + id);
            catalog.discardPending(id);
        }
        String id = catalog.createBackupId(request.getTimeUs());
        BackupManifest base = writePending(id, request);
        BackupManifest predecessor = base.getLayersCount() > 0 ? base : findNewestBackup();
        return PreparedBackup.newBuilder()
                .setBackupId(id)
                .setBaseRowVersion(base.getRowVersion())
                .setPredecessorId(predecessor.getBackupId())
                .setUnconfirmedChunks(
                        ByteString.copyFrom(UnconfirmedRows.getChunks(base).toByteArray()))
                .setBaseChunkCount(base.getChunkCount())
                .setPredecessorCuts(ClusterCut.packEntryIds(predecessor.getCutsList()))
                .build();
    }

    /** Prepares the assembly for one group of shards, unless that is done. Returns the damage to its share of the base, if it finds any. */
    public Optional<String> collectParts(CollectParts request) throws IOException, InterruptedException {
        String id = request.getBackupId();
        Optional<PendingBackup> pending = catalog.findPending(id);
        // A backup that is no longer pending fails at its assembly.
        if (pending.isEmpty() || findGroup(id, request.getGroup()).isPresent()) {
            return Optional.empty();
        }
        try {
            if (request.getHasBase()) {
                List<PartSummary> baseParts = FileCheck.listShare(
                        repository,
                        pending.get().getManifest().getLayersList(),
                        request.getGroup(),
                        Repositories.countGroups(request.getShardCount()));
                new VerificationRecords(repository).requireNoDamage(FileCheck.checkParts(repository, baseParts));
            }
        } catch (AdminException e) {
            return Optional.of(e.getOutcome().getReason());
        }
        repository.writeRecord(
                getGroupFile(id, request.getGroup()),
                BackupLayer.newBuilder()
                        .addAllParts(catalog.readGroup(id, request.getGroup(), request.getShardCount()))
                        .build());
        return Optional.empty();
    }

    /**
     * Checks that the uploaded parts are those of the cut, and stores its manifest for the publication.
     *
     * @throws AdminException {@code id_conflict} if another process has discarded or overtaken the backup, so that it needs a new cut
     */
    public void assembleBackup(BackupState state) throws IOException, InterruptedException {
        String id = state.getBackupId();
        PendingBackup.Builder pending = catalog
                .findPending(id)
                .orElseThrow(() -> createConflict("another `shardfence backup` has discarded backup " + id))
                .toBuilder();
        List<PartSummary> parts = readParts(id, state.getCutIndexes().size() / Long.BYTES);
        if (!state.getFull()
                && !state.getPredecessorId().isEmpty()
                && !state.getTookPredecessor()
                && parts.stream().allMatch(part -> part.getRowCount() == 0 && !part.getIncremental())) {
            // An empty backup of a recreated cluster would become the one that a prune keeps.
            throw Failures.createRejected("this cluster has no rows, and did not take the newest backup, "
                    + state.getPredecessorId() + "; restore that first, or pass --full to add an empty backup");
        }
        recordCuts(pending, state, parts);
        // With its cuts, the record tells a concurrent backup that this one may still be published.
        advancePending(state, pending.clearAssembled().build());
        try {
            catalog.requireHighestId(id);
        } catch (AdminException e) {
            throw createConflict(e.getOutcome().getReason());
        }
        BackupManifest manifest = catalog.createManifest(pending.build(), parts);
        if (!continuesHistory(state)) {
            new BackupHistories(repository).beginHistory(id);
            notices.accept("warning: backup " + id + " begins a new history, because this cluster may lack rows of the"
                    + " earlier backups; `backup prune` keeps the newest of those too");
        }
        reportFullParts(state, parts);
        // Release 0.7.0 would pass the chunks on to an increment without updating them.
        advancePending(
                state,
                pending.setAssembled(
                                state.getClusterVersion() >= VersionRange.VERSION_9
                                        ? manifest
                                        : manifest.toBuilder()
                                                .clearUnconfirmedChunks()
                                                .build())
                        .build());
    }

    /** Only a shard knows whether it still has the record of every delete since the base. */
    private void reportFullParts(BackupState state, List<PartSummary> parts) {
        List<String> shards = IntStream.range(0, parts.size())
                .filter(shard -> !parts.get(shard).getIncremental()
                        && parts.get(shard).getChunksCount() > 0
                        && !state.getFullShardsList().contains(shard))
                .mapToObj(String::valueOf)
                .toList();
        if (state.getBaseRowVersion() > 0 && !shards.isEmpty()) {
            notices.accept(shards.size() + " of " + parts.size()
                    + " shards took a full backup, because they no longer record all deletes since the previous one: "
                    + String.join(", ", shards.subList(0, Math.min(shards.size(), MAX_LISTED_SHARD_COUNT)))
                    + (shards.size() > MAX_LISTED_SHARD_COUNT ? ", ..." : ""));
        }
    }

    /** A server of release 0.7.0 reads only the first record, so below version 9 that one is replaced too. */
    private void advancePending(BackupState state, PendingBackup pending) throws IOException {
        catalog.advancePending(pending);
        if (state.getClusterVersion() < VersionRange.VERSION_9) {
            catalog.writePending(pending);
        }
    }

    /** Makes an assembled backup visible, unless it is. The coordinator must have logged its COMMIT. */
    public BackupManifest publishBackup(String id) throws IOException, InterruptedException {
        Optional<PendingBackup> pending = catalog.findLatestPending(id);
        // A record without cuts is a delayed copy of the first one. It has replaced what a server of release 0.7.0
        // assembled.
        if (pending.isPresent() && pending.get().getCutsCount() > 0) {
            catalog.publishBackup(
                    pending.get().hasAssembled()
                            ? pending.get().getAssembled()
                            : catalog.createManifest(pending.get()));
        } else if (pending.isPresent() && catalog.findManifest(id).isEmpty()) {
            throw Failures.createRetryable("the repository has lost the assembled manifest of backup " + id);
        }
        if (pending.isPresent()) {
            catalog.deletePending(id);
        }
        return catalog.readManifest(id);
    }

    /** Returns whether the pending backup lacks only its manifest. */
    private boolean isAwaitingManifest(String id, LayerChecks checks) throws IOException, InterruptedException {
        Optional<PendingBackup> pending = catalog.findUnpublished(id);
        try {
            if (pending.isPresent() && pending.get().hasAssembled()) {
                pending.get().getAssembled().getLayersList().forEach(checks::requireFiles);
            } else if (pending.isPresent()) {
                // A job commits only after the assembly, so this backup is of release 0.6.2 or of another history.
                catalog.createManifest(pending.get());
            }
            return pending.isPresent();
        } catch (AdminException e) {
            return false;
        }
    }

    private List<PartSummary> readParts(String id, int shardCount) throws IOException, InterruptedException {
        BackupLayer[] groups = new BackupLayer[Repositories.countGroups(shardCount)];
        ParallelTasks.runTasks(IntStream.range(0, groups.length).boxed().toList(), group -> {
            Optional<BackupLayer> collected = findGroup(id, group);
            groups[group] = collected.isPresent()
                    ? collected.get()
                    : BackupLayer.newBuilder()
                            .addAllParts(catalog.readGroup(id, group, shardCount))
                            .build();
            return group;
        });
        return Stream.of(groups).flatMap(group -> group.getPartsList().stream()).toList();
    }

    private Optional<BackupLayer> findGroup(String id, int group) throws IOException {
        return repository.findAvailableRecord(getGroupFile(id, group), BackupLayer.parser());
    }

    private static String getGroupFile(String id, int group) {
        return Catalog.getDataDirectory(id) + "/group-" + group;
    }

    private static void recordCuts(PendingBackup.Builder pending, BackupState state, List<PartSummary> parts) {
        LongBuffer indexes = state.getCutIndexes().asReadOnlyByteBuffer().asLongBuffer();
        List<ShardCut> uploaded = new ArrayList<>();
        for (PartSummary part : parts) {
            int shard = uploaded.size();
            if (part.getCut().getShard() != shard || part.getCut().getIndex() != indexes.get(shard)) {
                throw Repository.createDamage(Catalog.getSummaryFile(state.getBackupId(), shard), "is of another cut");
            }
            uploaded.add(
                    part.getCut().toBuilder().addAllChunks(part.getChunksList()).build());
        }
        List<ShardCut> cuts = BackupCut.refineCuts(uploaded, state.getChunkCount());
        BackupManifest.Builder manifest = pending.clearCuts()
                .addAllCuts(cuts)
                .setBaseRowVersion(state.getBaseRowVersion())
                .getManifestBuilder();
        if (state.getBaseRowVersion() == 0) {
            manifest.clearLayers().clearUnconfirmedShards().clearUnconfirmedChunks();
        }
        UnconfirmedRows.refineChunks(manifest, cuts.get(0).getChunkCount());
        manifest.clearCuts()
                .addAllCuts(ClusterCut.listEntryIds(cuts))
                .setTimeUs(state.getClockTimeUs() != 0 ? state.getClockTimeUs() : state.getTimeUs())
                .setHistoryId(state.getHistoryId())
                .setRestoreId(state.getRestoreId())
                .setMapVersion(state.getMapVersion())
                .setChunkCount(cuts.get(0).getChunkCount())
                .setRowVersion(
                        cuts.stream().mapToInt(ShardCut::getRowVersion).min().orElseThrow());
    }

    /**
     * Returns whether the backup is proved to descend from its predecessor, and no other was cut in between. The coordinator's record
     * of a backup or of its restore is no proof, because it outlasts a rollback of a shard.
     */
    private boolean continuesHistory(BackupState state) throws IOException {
        List<String> cutIds = new ArrayList<>();
        for (String id : catalog.listPendingIds()) {
            try {
                if (catalog.findLatestPending(id)
                                .map(PendingBackup::getCutsCount)
                                .orElse(0)
                        > 0) {
                    cutIds.add(id);
                }
            } catch (AdminException e) {
                cutIds.add(id);
            }
        }
        cutIds.removeAll(state.getAbandonedIdsList());
        cutIds.addAll(catalog.listBackupIds());
        return (state.getPredecessorId().isEmpty() || state.getContinuesPredecessor())
                && cutIds.stream()
                        .noneMatch(id ->
                                id.compareTo(state.getPredecessorId()) > 0 && id.compareTo(state.getBackupId()) < 0);
    }

    /** Returns the base, or the default instance for a full backup. */
    private BackupManifest writePending(String id, PrepareBackup request) throws IOException {
        BackupManifest base = (request.getFull() ? Optional.<BackupManifest>empty() : findBase(request.getScheduled()))
                .orElse(BackupManifest.getDefaultInstance());
        catalog.writePending(PendingBackup.newBuilder()
                .setBaseRowVersion(base.getRowVersion())
                .setManifest(base.toBuilder()
                        .setBackupId(id)
                        .setRepositoryId(repository.getAccess().getRepositoryId()))
                .build());
        if (base.getLayersCount() > 0
                && catalog.findManifest(base.getBackupId()).isEmpty()) {
            // A prune has deleted the base, perhaps without seeing that this backup needs it.
            return writePending(id, request);
        }
        return base;
    }

    /** The result has only the id if the manifest is damaged, and not even that if the repository has no backup. */
    private BackupManifest findNewestBackup() throws IOException {
        String id = catalog.listBackupIds().stream().max(String::compareTo).orElse("");
        try {
            return id.isEmpty() ? BackupManifest.getDefaultInstance() : catalog.readManifest(id);
        } catch (AdminException e) {
            return BackupManifest.newBuilder().setBackupId(id).build();
        }
    }

    private Optional<BackupManifest> findBase(boolean scheduled) throws IOException {
        if (catalog.listBackupIds().isEmpty()) {
            return Optional.empty();
        }
        String reason;
        try {
            BackupManifest newest = Layers.applyMerges(repository, catalog.readManifest(null));
            long unmergedCount = newest.getLayersList().stream()
                    .takeWhile(layer -> !Layers.isMerged(layer))
                    .count();
            if (newest.getLayersList().stream().anyMatch(Layers::isEmpty)) {
                reason = "backup " + newest.getBackupId() + " was published without its rows";
            } else if (UnconfirmedRows.lacksChunks(newest)) {
                reason = "backup " + newest.getBackupId() + " has rows that no second replica has confirmed";
            } else if (newest.getLayersCount() >= MAX_LAYER_COUNT) {
                reason = "backup " + newest.getBackupId() + " has " + newest.getLayersCount() + " layers";
            } else if (!scheduled && unmergedCount >= MAX_UNMERGED_LAYER_COUNT) {
                reason = "the last " + (MAX_UNMERGED_LAYER_COUNT - 1) + " were incremental";
            } else if (newest.getCutsCount() == 0) {
                reason = "backup " + newest.getBackupId() + " is of an earlier release, and does not name its history";
            } else {
                return Optional.of(newest);
            }
        } catch (AdminException e) {
            if (e.getOutcome().getStatus() != OutcomeStatus.OUTCOME_STATUS_REJECTED) {
                throw e;
            }
            reason = e.getOutcome().getReason();
        }
        notices.accept("taking a full backup, because " + reason);
        return Optional.empty();
    }

    private static AdminException createConflict(String reason) {
        return new AdminException(Outcomes.createOutcome(OutcomeStatus.OUTCOME_STATUS_ID_CONFLICT, reason));
    }
}
