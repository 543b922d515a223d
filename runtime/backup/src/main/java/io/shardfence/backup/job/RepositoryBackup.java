package io.shardfence.backup.job;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.api.backup.BackupCut;
import io.shardfence.api.backup.BackupEvents;
import io.shardfence.api.backup.Failures;
import io.shardfence.api.backup.KeyCounter;
import io.shardfence.api.backup.ParallelTasks;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.backup.repository.BackupHistories;
import io.shardfence.backup.repository.Catalog;
import io.shardfence.backup.repository.FileCheck;
import io.shardfence.backup.repository.Repository;
import io.shardfence.protocol.Histories;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.wire.BackupEvent;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.PendingBackup;
import io.shardfence.protocol.wire.ProbeRepository;
import io.shardfence.protocol.wire.ShardCut;
import io.shardfence.protocol.wire.ShardEntryId;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.protocol.wire.UploadCut;
import io.shardfence.protocol.wire.WorkProgress;
import io.shardfence.routing.ClusterCut;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/** Adds a backup to a repository. The servers upload; this process only drives them, and another can take over from it. */
public final class RepositoryBackup {
    /** Bounds the cost of reading a backup, and how long a pruned backup's files stay. */
    private static final int MAX_LAYER_COUNT = 32;
    /** Ends an upload that hangs without an error. */
    private static final Duration STALL_TIMEOUT = Duration.ofMinutes(10);

    private static final Duration CLEANUP_TIMEOUT = Duration.ofSeconds(10);

    private static final int MAX_CUT_COUNT = 3;

    private final AdminClient admin;
    private final ShardfenceClient client;
    private final Repository repository;
    private final Catalog catalog;
    private final Duration timeout;
    private final Consumer<String> notices;
    /** Tried last for an upload. */
    private Set<Integer> nodesWithoutAccess = Set.of();

    /** Takes a cut that is one instant, under a hold. */
    public interface CutTaker {
        /** Returns the brief status under that hold. */
        StatusReply takeCut(BackupCut cut) throws InterruptedException;
    }

    /** No reachable replica has a shard's cut any longer, because they restarted or moved. */
    private static final class LostCutException extends IOException {
        private static final long serialVersionUID = 1;

        LostCutException(int shard) {
            super("no replica of shard " + shard + " still has its cut");
        }
    }

    public RepositoryBackup(
            AdminClient admin,
            ShardfenceClient client,
            Repository repository,
            Duration timeout,
            Consumer<String> notices) {
        this.admin = admin;
        this.client = client;
        this.repository = repository;
        this.catalog = new Catalog(repository);
        this.timeout = timeout;
        this.notices = notices;
    }

    /** Finishes or discards the backups of killed processes, and then takes a new one. */
    public BackupManifest addBackup(boolean full, CutTaker taker) throws IOException, InterruptedException {
        StatusReply status = admin.getBriefStatus();
        if (!status.getClusterId().equals(repository.getClusterId())) {
            throw Failures.createRejected(repository.getAccess().getLocation() + " holds the backups of cluster "
                    + repository.getClusterId() + ", not of " + status.getClusterId() + "; choose another repository");
        } else if (Restores.isUnfinished(status.getRestore())) {
            throw Failures.createRejected(Restores.UNFINISHED_REASON);
        }
        probeServers();
        for (String id : catalog.listPendingIds()) {
            resumeOrDiscardBackup(id);
        }
        if (!full) {
            refuseEmptySuccessor();
        }
        for (int cutCount = 1; ; cutCount++) {
            try {
                return takeBackup(full, taker);
            } catch (LostCutException e) {
                if (cutCount == MAX_CUT_COUNT) {
                    throw Failures.createRetryable(e.getMessage() + ", and this backup has lost " + cutCount + " cuts");
                }
                notices.accept("taking a new cut, because " + e.getMessage());
            }
        }
    }

    /** An empty backup of a recreated cluster would become the one that a restore selects and that a prune keeps. */
    private void refuseEmptySuccessor() throws IOException, InterruptedException {
        Optional<String> newestId = catalog.listBackupIds().stream().max(String::compareTo);
        if (newestId.isPresent()
                && !BackupEvents.isBegun(admin, newestId.get())
                && !KeyCounter.hasMoreKeysThan(client, 0)) {
            throw Failures.createRejected("this cluster has no rows, and did not take the newest backup, "
                    + newestId.get() + "; restore that first, or pass --full to add an empty backup");
        }
    }

    private void probeServers() throws IOException, InterruptedException {
        ProbeRepository probe = ProbeRepository.newBuilder()
                .setRepository(repository.getAccess())
                .setFirstBackup(catalog.listBackupIds().isEmpty())
                .setNonce(ThreadLocalRandom.current().nextLong())
                .build();
        if (probe.getFirstBackup()) {
            notices.accept(
                    "taking the first backup in " + repository.getAccess().getLocation());
        }
        nodesWithoutAccess = ServerProbes.probeServers(client, admin.getTopology(), probe, timeout, notices);
    }

    private BackupManifest takeBackup(boolean full, CutTaker taker) throws IOException, InterruptedException {
        String id = catalog.createBackupId(admin.getBriefStatus().getTimeUs());
        try (BackupCut cut = new BackupCut(client, id, List.of())) {
            PendingBackup.Builder pending = beginBackup(id, full);
            Predecessor predecessor = Predecessor.findPredecessor(catalog, pending.getManifest());
            List<ShardEntryId> baseCuts = predecessor.cuts();
            cut.setBaseCuts(baseCuts);
            StatusReply held = taker.takeCut(cut);
            catalog.requireHighestId(id);
            if (!full) {
                // The cluster can have been created again since this command began.
                refuseEmptySuccessor();
            }
            if (pending.getManifest().getLayersCount() > 0 && !ClusterCut.continuesBase(cut.getShards(), baseCuts)) {
                notices.accept(
                        "taking a full backup, because the shards' logs do not contain the cut of the previous one");
                pending.clearBaseRowVersion().getManifestBuilder().clearLayers();
            }
            if (!predecessor.isContinuedBy(id, cut.getShards(), catalog, this::isStillAbandoned)) {
                new BackupHistories(repository).beginHistory(id);
                notices.accept(
                        "warning: backup " + id + " begins a new history, because this cluster may lack rows of the"
                                + " earlier backups; `backup prune` keeps the newest of those too");
            }
            pending.addAllCuts(cut.getShards())
                    .getManifestBuilder()
                    .clearCuts()
                    .addAllCuts(ClusterCut.listEntryIds(cut.getShards()))
                    .setTimeUs(held.getTimeUs())
                    .setHistoryId(Histories.parseId(held.getHistoryId()))
                    .setMapVersion(held.getMapVersion())
                    .setChunkCount(cut.getShards().get(0).getChunkCount())
                    .setRowVersion(cut.getShards().stream()
                            .mapToInt(ShardCut::getRowVersion)
                            .min()
                            .orElseThrow());
            catalog.writePending(pending.build());
            notices.accept("cut backup " + id + " and released the hold; the servers are uploading");
            return finishBackup(pending.build(), cut);
        } catch (IOException | InterruptedException | RuntimeException e) {
            abandonBackup(id);
            throw e;
        }
    }

    /** Repeats the decision for a backup that this process has discarded, because a rollback of the coordinators can have lost it. */
    private boolean isStillAbandoned(String id) {
        return catalog.isDiscarded(id)
                && BackupEvents.recordEvent(admin, id, BackupEvent.BACKUP_EVENT_ABANDON, 0)
                                .getStatus()
                        == OutcomeStatus.OUTCOME_STATUS_OK;
    }

    private PendingBackup.Builder beginBackup(String id, boolean full) throws IOException, InterruptedException {
        BackupManifest base =
                (full ? Optional.<BackupManifest>empty() : findBase()).orElse(BackupManifest.getDefaultInstance());
        PendingBackup.Builder pending = PendingBackup.newBuilder()
                .setBaseRowVersion(base.getRowVersion())
                .setManifest(base.toBuilder()
                        .setBackupId(id)
                        .setRepositoryId(repository.getAccess().getRepositoryId()));
        catalog.writePending(pending.build());
        if (base.getLayersCount() > 0
                && catalog.findManifest(base.getBackupId()).isEmpty()) {
            // A prune has deleted the base, perhaps without seeing that this backup needs it.
            return beginBackup(id, full);
        }
        Failures.requireOk(BackupEvents.recordBegin(admin, id, BackupDestination.describeRepository(repository)));
        return pending;
    }

    private Optional<BackupManifest> findBase() throws IOException, InterruptedException {
        if (catalog.listBackupIds().isEmpty()) {
            return Optional.empty();
        }
        String reason;
        try {
            BackupManifest newest = catalog.readManifest(null);
            if (newest.getLayersCount() >= MAX_LAYER_COUNT) {
                reason = "the last " + (MAX_LAYER_COUNT - 1) + " were incremental";
            } else if (newest.getCutsCount() == 0) {
                reason = "backup " + newest.getBackupId() + " is of an earlier release, and does not name its history";
            } else {
                FileCheck.checkLayers(repository, newest.getLayersList());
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

    private void resumeOrDiscardBackup(String id) throws IOException, InterruptedException {
        try {
            Optional<PendingBackup> pending = catalog.findPending(id);
            if (pending.isPresent()) {
                resumeBackup(pending.get());
            }
        } catch (AdminException | LostCutException e) {
            notices.accept("discarding the unfinished backup " + id + ": " + e.getMessage());
            // After a commit decision, only a prune may delete its files.
            if (abandonBackup(id) == OutcomeStatus.OUTCOME_STATUS_ID_CONFLICT) {
                if (catalog.isAwaitingManifest(id)) {
                    notices.accept("keeping backup " + id + " after all, which the next backup will complete");
                } else {
                    catalog.deletePending(id);
                }
            }
        }
    }

    private void resumeBackup(PendingBackup pending) throws IOException, InterruptedException {
        String id = pending.getManifest().getBackupId();
        try (BackupCut cut = new BackupCut(client, id, pending.getCutsList())) {
            if (pending.getCutsCount() == 0 || !cut.isPinned(listUnfinishedShards(pending))) {
                throw Failures.createRetryable("the servers do not have its cut");
            }
            notices.accept("resuming the unfinished backup " + id);
            finishBackup(pending, cut);
        }
    }

    private BackupManifest finishBackup(PendingBackup pending, BackupCut cut) throws IOException, InterruptedException {
        String id = pending.getManifest().getBackupId();
        uploadParts(pending, cut);
        BackupManifest manifest = catalog.createManifest(pending);
        Outcome commit = BackupEvents.recordEvent(admin, id, BackupEvent.BACKUP_EVENT_COMMIT, 0);
        if (commit.getStatus() == OutcomeStatus.OUTCOME_STATUS_ID_CONFLICT) {
            throw Failures.createRetryable("another `shardfence backup` has discarded backup " + id);
        }
        requireLateEvent(id, commit);
        catalog.publishBackup(manifest);
        // A resumed backup may be that of a predecessor with the same cluster id, and must not reset this cluster's
        // backup age.
        try {
            if (BackupEvents.isBegun(admin, id)) {
                Failures.requireOk(
                        BackupEvents.recordEvent(admin, id, BackupEvent.BACKUP_EVENT_FINISH, manifest.getTimeUs()));
            }
        } catch (AdminException e) {
            requireLateEvent(id, e.getOutcome());
        }
        catalog.deletePending(id);
        return manifest;
    }

    /** A refusal, as after the rotation of a token, does not undo the upload. */
    private static void requireLateEvent(String id, Outcome outcome) {
        if (outcome.getStatus() != OutcomeStatus.OUTCOME_STATUS_OK) {
            throw Failures.createRetryable(
                    "backup " + id + " is uploaded, and may be or become visible: " + outcome.getReason());
        }
    }

    private List<ShardCut> listUnfinishedShards(PendingBackup pending) throws IOException, InterruptedException {
        String id = pending.getManifest().getBackupId();
        return ParallelTasks.runTasks(
                        pending.getCutsList(),
                        shard -> catalog.findPart(id, shard.getShard()).isPresent()
                                ? Optional.<ShardCut>empty()
                                : Optional.of(shard))
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private void uploadParts(PendingBackup pending, BackupCut cut) throws IOException, InterruptedException {
        UploadCut upload = UploadCut.newBuilder()
                .setRepository(repository.getAccess())
                .setBaseRowVersion(pending.getBaseRowVersion())
                .build();
        Topology topology = admin.getTopology();
        Map<Integer, RemoteWork> uploads = new TreeMap<>();
        for (ShardCut shard : listUnfinishedShards(pending)) {
            uploads.put(
                    shard.getShard(),
                    new RemoteWork(
                            client,
                            topology,
                            shard.getShard(),
                            cut.createQuery(shard).setUpload(upload).build(),
                            shard.getNodesList().stream()
                                    .sorted(Comparator.comparing(nodesWithoutAccess::contains))
                                    .toList(),
                            timeout));
        }
        long previousByteCount = 0;
        long progressNs = System.nanoTime();
        ProgressNotices progressNotices = new ProgressNotices(notices);
        while (!uploads.isEmpty()) {
            long byteCount = pollUploads(pending.getManifest().getBackupId(), uploads, cut);
            long nowNs = System.nanoTime();
            progressNs = byteCount == previousByteCount ? progressNs : nowNs;
            previousByteCount = byteCount;
            if (nowNs - progressNs > STALL_TIMEOUT.toNanos()) {
                throw Failures.createRetryable("the uploads of " + uploads.size() + " shards made no progress for "
                        + STALL_TIMEOUT.toMinutes() + " minutes");
            }
            progressNotices.reportIfDue(uploads.size() + " of " + pending.getCutsCount()
                    + " shards are still uploading, and have scanned " + (byteCount >> 20) + " MiB");
            Thread.sleep(RemoteWork.POLL_INTERVAL_MS);
        }
    }

    /** Removes the uploads that are complete, and returns the bytes that the others have scanned. */
    private long pollUploads(String id, Map<Integer, RemoteWork> uploads, BackupCut cut) throws IOException {
        long byteCount = 0;
        for (Iterator<Map.Entry<Integer, RemoteWork>> iterator =
                        uploads.entrySet().iterator();
                iterator.hasNext(); ) {
            Map.Entry<Integer, RemoteWork> upload = iterator.next();
            try {
                WorkProgress progress = upload.getValue().poll();
                if (!progress.getComplete()) {
                    byteCount += progress.getByteCount();
                    continue;
                } else if (!catalog.hasPart(id, upload.getKey())) {
                    upload.getValue()
                            .discardCompletion("its upload is not in the command's repository; does it see a copy?");
                    continue;
                }
            } catch (AdminException e) {
                // Another process that drives this backup may have seen the part complete, and released its cut.
                if (catalog.findPart(id, upload.getKey()).isEmpty()) {
                    if (!cut.isPinned(List.of(cut.getShards().get(upload.getKey())))) {
                        throw new LostCutException(upload.getKey());
                    }
                    throw Failures.createRetryable("no replica could upload shard " + upload.getKey() + ": "
                            + e.getOutcome().getReason());
                }
            }
            cut.releaseShard(upload.getKey());
            iterator.remove();
        }
        return byteCount;
    }

    /** Deletes the backup's files only once the coordinator has decided that no process will publish them. Returns the status of that decision. */
    private OutcomeStatus abandonBackup(String id) {
        // The interrupt that ended the backup must not also end its cleanup.
        boolean interrupted = Thread.interrupted();
        OutcomeStatus decision = OutcomeStatus.OUTCOME_STATUS_RETRYABLE;
        try {
            decision = BackupEvents.recordEvent(
                            admin.withTimeout(CLEANUP_TIMEOUT), id, BackupEvent.BACKUP_EVENT_ABANDON, 0)
                    .getStatus();
            if (decision == OutcomeStatus.OUTCOME_STATUS_OK) {
                catalog.discardPending(id);
            }
        } catch (IOException | AdminException e) {
            notices.accept(
                    "cannot delete the files of backup " + id + ", which the next backup will do: " + e.getMessage());
        } finally {
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
        return decision;
    }
}
