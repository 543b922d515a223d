package io.shardfence.backup.job;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.api.backup.KeyCounter;
import io.shardfence.api.backup.Restore;
import io.shardfence.api.backup.RestoreSource;
import io.shardfence.api.backup.RowCounter;
import io.shardfence.api.backup.SnapshotReader.RowConsumer;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.backup.load.TableSizeEstimator;
import io.shardfence.backup.repository.BackupReader;
import io.shardfence.backup.repository.Catalog;
import io.shardfence.backup.repository.ListingCheck;
import io.shardfence.backup.repository.Repository;
import io.shardfence.backup.repository.RestoreEndRecords;
import io.shardfence.protocol.Repositories;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.JobResult;
import io.shardfence.protocol.wire.KnownRepository;
import io.shardfence.protocol.wire.LoadSpec;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.RestoreRecord;
import io.shardfence.protocol.wire.RestoreStage;
import io.shardfence.protocol.wire.RestoreState;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A backup in a repository, which the servers read by themselves. */
public final class RepositoryRestore implements RestoreSource {
    private final LoadJobs jobs;
    private final Repository repository;
    private final BackupManifest manifest;
    private final BackupReader reader;
    private final RestorePins pins;
    private final boolean acceptsUnpinned;
    private final KnownRepository knownRepository;
    private final RowCounter counter = new RowCounter();

    /** Throws unless all files of the backup exist, so that the cluster is not fenced in vain. */
    public RepositoryRestore(
            LoadJobs jobs,
            Repository repository,
            BackupManifest manifest,
            boolean acceptsUnpinned,
            Consumer<String> notices)
            throws IOException, InterruptedException {
        this.jobs = jobs;
        AdminClient admin = jobs.admin();
        this.repository = repository;
        this.manifest = manifest;
        ListingCheck.checkLayers(repository, manifest.getLayersList());
        reader = new BackupReader(repository, manifest);
        pins = new RestorePins(admin, repository, notices);
        this.acceptsUnpinned = acceptsUnpinned;
        knownRepository = admin.getBriefStatus().getClusterId().equals(repository.getClusterId())
                ? Repositories.describeRepository(Repositories.getLocation(repository.getAccess()))
                : KnownRepository.getDefaultInstance();
    }

    /**
     * Returns the backup of the cluster's latest restore, if a command that names no backup repeats that restore, and {@code repository}
     * has the backup. The newest one may be another by then. A finished restore is repeated only under its {@code commandId}, or while it
     * has its pin or its end record, which show that no command has reported its end.
     */
    public static Optional<String> findRepeatedBackupId(
            AdminClient admin, ShardfenceClient client, Repository repository, @Nullable String commandId)
            throws IOException, InterruptedException {
        RestoreRecord latest = admin.getBriefStatus().getRestore();
        // An operator who has begun to discard a restore has given up its backup.
        if (Restores.isUnfinished(latest)
                ? latest.getStage() == RestoreStage.RESTORE_STAGE_DISCARDING
                : latest.getState() != RestoreState.RESTORE_STATE_FINISHED) {
            return Optional.empty();
        }
        Catalog catalog = new Catalog(repository);
        boolean isPinned = catalog.listPins().stream()
                .anyMatch(pin -> pin.backupId().equals(latest.getBackup()) && pin.restoreId() == latest.getRestoreId());
        if (!isPinned && !catalog.listBackupIds().contains(latest.getBackup())) {
            return Optional.empty();
        }
        boolean isRepeated = Restores.isUnfinished(latest)
                || (commandId != null && Restore.isIdRecorded(admin, commandId))
                || ((isPinned || RestoreEndRecords.hasRecord(repository, latest.getBackup(), latest.getRestoreId()))
                        && KeyCounter.hasMoreKeysThan(client, 0));
        return isRepeated ? Optional.of(latest.getBackup()) : Optional.empty();
    }

    /** Returns the cluster's latest restore if it has finished, and {@code repository} no longer has the backup that it read there. */
    public static Optional<RestoreRecord> findRestoreOfDeletedBackup(AdminClient admin, Repository repository)
            throws IOException {
        RestoreRecord latest = admin.getBriefStatus().getRestore();
        boolean isDeleted = latest.getState() == RestoreState.RESTORE_STATE_FINISHED
                && latest.getSource().equals(Restore.truncateSource(formatLocation(repository, latest.getBackup())))
                && !new Catalog(repository).listBackupIds().contains(latest.getBackup());
        return isDeleted ? Optional.of(latest) : Optional.empty();
    }

    private static String formatLocation(Repository repository, String backupId) {
        return repository.getAccess().getLocation() + " (backup " + backupId + ")";
    }

    /** As {@link Restore#restoreBackup}. The backup stays pinned unless the cluster is known not to need it any longer. */
    public Restore.Result restoreBackup(ShardfenceClient client, String id) throws IOException, InterruptedException {
        try {
            Restore.Result result = Restore.restoreBackup(jobs.admin(), client, this, id);
            pins.deleteUnneededPins();
            return result;
        } catch (AdminException e) {
            // After a retryable failure, the restore may still begin.
            if (e.getOutcome().getStatus() != OutcomeStatus.OUTCOME_STATUS_RETRYABLE) {
                pins.deleteUnneededPins();
            }
            throw e;
        }
    }

    @Override
    public void pinBackup(long restoreId, boolean resuming) {
        pins.pinBackup(manifest, restoreId, resuming, acceptsUnpinned);
    }

    @Override
    public KnownRepository getKnownRepository() {
        return knownRepository;
    }

    @Override
    public String getDigest() {
        return manifest.getBackupId();
    }

    @Override
    public String getLocation() {
        return formatLocation(repository, manifest.getBackupId());
    }

    @Override
    public long getRowCount() {
        return counter.getRowCount();
    }

    public RowCounter getCounter() {
        return counter;
    }

    @Override
    public void readRows(RowConsumer consumer) throws IOException, InterruptedException {
        reader.readAllRows(counter.countBefore(consumer));
    }

    @Override
    public long prepareLoad() throws IOException, InterruptedException {
        try {
            return TableSizeEstimator.estimateBytes(reader);
        } catch (AdminException e) {
            // The rows before a damaged block may be all that is left, and a server's copy may be intact. So the load
            // decides.
            return manifest.getTotalByteCount();
        }
    }

    @Override
    public void loadRows(ShardfenceClient client, LoadSpec.Builder spec) throws InterruptedException {
        if (manifest.getLayersCount() == 1) {
            spec.setExpectedRowCount(manifest.getUploadedRowCount());
        }
        JobResult result =
                jobs.awaitResult(jobs.submitRestore(spec.setBackup(manifest.getBackupId()), repository.getAccess()));
        counter.addRows(result.getRowCount(), result.getByteCount());
    }
}
