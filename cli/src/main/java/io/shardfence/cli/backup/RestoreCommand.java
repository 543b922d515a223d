package io.shardfence.cli.backup;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.backup.BackupSet;
import io.shardfence.api.backup.Restore;
import io.shardfence.api.backup.UnfinishedRestore;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.backup.job.LoadJobs;
import io.shardfence.backup.job.RepositoryRestore;
import io.shardfence.backup.job.RestorePins;
import io.shardfence.backup.job.SnapshotRestore;
import io.shardfence.backup.repository.Catalog;
import io.shardfence.backup.repository.Repository;
import io.shardfence.cli.job.JobWatcher;
import io.shardfence.cli.support.ChangeCommand;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.OutcomeText;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.RestoreRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description = {
            "Verify a backup and load it into an empty cluster. Rerun it to resume.",
            "Until it ends, the cluster refuses reads, writes and backups."
        })
public final class RestoreCommand extends ChangeCommand {
    @Parameters(paramLabel = "DIR", arity = "0..1", description = "In place of --repository: a directory of snapshots.")
    private @Nullable Path directory;

    @Option(
            names = "--discard",
            description =
                    "Delete the rows of the unfinished restore, and end it. With --repository, also unpin its backup.")
    private boolean discard;

    @Option(
            names = "--abandon",
            description =
                    "Stop the unfinished restore. The cluster then serves reads of the loaded rows, and refuses all other requests.")
    private boolean abandon;

    @Option(
            names = "--accept-data-loss",
            description = "With --abandon: serve all requests, and report the rows that were not loaded as not found."
                    + " With --volumes --unmarked: go on although some shard has no majority of running replicas.")
    private boolean acceptDataLoss;

    @Option(
            names = "--unpinned",
            description =
                    "With --repository: go on if the backup cannot be pinned against `backup prune`, as in a read-only repository.")
    private boolean unpinned;

    @Mixin
    private VolumeRestoreOptions volumeOptions;

    @Mixin
    private TemporaryDirectoryOption temporaryDirectory;

    @Mixin
    private StopIdOption stopIdOption;

    @Mixin
    private RepositoryOptions.WithBackupOrTime repositoryOptions;

    @Override
    protected int runCommand(AdminClient admin) throws IOException, InterruptedException {
        stopIdOption.requireDirectory(directory);
        if (Collections.frequency(
                        List.of(
                                abandon,
                                directory != null,
                                discard || repositoryOptions.isPresent(),
                                volumeOptions.isPresent()),
                        true)
                != 1) {
            throw new IllegalArgumentException("give one of DIR, --repository, --volumes, --discard and --abandon");
        } else if (acceptDataLoss && !abandon && !volumeOptions.isPresent()) {
            throw new IllegalArgumentException("--accept-data-loss needs --abandon, or --volumes --unmarked");
        } else if (unpinned && !repositoryOptions.isPresent()) {
            throw new IllegalArgumentException("--unpinned needs --repository");
        } else if (discard && repositoryOptions.selectsBackup()) {
            throw new IllegalArgumentException(
                    "--discard takes no --backup or --as-of: it discards the cluster's unfinished restore");
        }
        if (volumeOptions.isPresent()) {
            CommandReply restored = volumeOptions.restoreVolumes(
                    admin, getId("restore"), acceptDataLoss, getTimeout(), this::printNotice);
            CommandReply reply = getClusterFile().credentialsDirectory() == null
                    ? restored
                    : VolumeRestoreOptions.addFileUsers(restored);
            return reportReply(
                    reply, () -> VolumeRestoreOptions.describeOutcome(reply.getOutcome(), this::formatCommand));
        }
        if (discard) {
            return discardRestore(admin);
        } else if (directory != null) {
            return restoreDirectory(admin, directory);
        }
        return abandon ? abandonRestore(admin) : restoreRepository(admin);
    }

    private int abandonRestore(AdminClient admin) {
        return reportReply(
                UnfinishedRestore.abandonRestore(admin, getId("abandon"), acceptDataLoss),
                () -> acceptDataLoss
                        ? "Abandoned the restore. The cluster serves again, without the rows that were not loaded."
                        : "Abandoned the restore. If it had begun to load, the cluster serves only reads of the loaded rows, until you resume it, or run `restore --discard` or `restore --abandon --accept-data-loss`.");
    }

    private int discardRestore(AdminClient admin) throws IOException, InterruptedException {
        try (Repository repository = repositoryOptions.isPresent() ? repositoryOptions.openRepository() : null) {
            RestorePins pins = repository == null ? null : new RestorePins(admin, repository, this::printNotice);
            CommandReply reply = UnfinishedRestore.discardRestore(admin, getId("discard"));
            if (pins != null && ExitCodes.getExitCode(reply) == ExitCodes.OK) {
                pins.deleteUnneededPins();
            }
            return reportReply(
                    reply, () -> "Discarded the restore. The cluster serves again, and has no row of the backup.");
        }
    }

    private int restoreDirectory(AdminClient admin, Path source) throws IOException, InterruptedException {
        BackupSet backup = stopIdOption.verifyDirectory(source);
        Map<String, Object> tree = BackupReports.createTree(source, backup);
        printNotice(BackupReports.addUnconfirmedShards(tree, backup)
                .map(defect -> "warning: " + defect)
                .orElseGet(() -> BackupReports.formatSummary("verified", source, backup)));
        Restore.Result result;
        try (SnapshotRestore snapshots = new SnapshotRestore(backup, createJobs(admin), temporaryDirectory.getPath());
                ShardfenceClient client = ShardfenceClient.connect(getClusterFile(), getTimeout())) {
            result = Restore.restoreBackup(admin, client, snapshots, getId("restore"));
        }
        return reportResult(result, tree, verb -> BackupReports.formatSummary(verb, source, backup));
    }

    private int restoreRepository(AdminClient admin) throws IOException, InterruptedException {
        try (Repository repository = Repository.open(repositoryOptions.createAllowedAccess(getClusterFile()));
                ShardfenceClient client = ShardfenceClient.connect(getClusterFile(), getTimeout())) {
            Optional<String> deletedId = findDeletedBackupOfId(admin, repository);
            if (deletedId.isPresent()) {
                Map<String, Object> tree = BackupReports.createOkTree();
                tree.put("repository", repository.getAccess().getLocation());
                tree.put("backup", deletedId.get());
                return reportResult(Restore.Result.REPLAYED, tree, verb -> verb + " backup " + deletedId.get());
            }
            BackupManifest manifest = selectBackup(admin, client, repository);
            RepositoryRestore source =
                    new RepositoryRestore(createJobs(admin), repository, manifest, unpinned, this::printNotice);
            printNotice("found every file of " + BackupReports.formatBackup(manifest));
            Restore.Result result = source.restoreBackup(client, getId("restore"));
            Map<String, Object> tree = BackupReports.createResultTree(repository, manifest);
            if (result == Restore.Result.REPLAYED) {
                return reportResult(result, tree, verb -> verb + " " + BackupReports.formatBackup(manifest));
            }
            return reportResult(
                    result,
                    BackupReports.addCounts(tree, source.getCounter()),
                    verb -> verb + " " + BackupReports.formatBackup(manifest) + ": "
                            + BackupReports.formatCounts(source.getCounter()));
        }
    }

    /** Returns the backup that the command's id has restored, if a prune has deleted it since. The job's commit ends its pin. */
    private Optional<String> findDeletedBackupOfId(AdminClient admin, Repository repository) throws IOException {
        RestoreRecord latest =
                RepositoryRestore.findRestoreOfDeletedBackup(admin, repository).orElse(null);
        if (latest == null || !repositoryOptions.maySelectDeletedBackup(repository, latest.getBackup())) {
            return Optional.empty();
        }
        printNotice("the cluster's restore of backup " + latest.getBackup()
                + " has committed, and the repository no longer has that backup");
        String id = findId();
        return id != null && Restore.hasRestored(admin, id, latest)
                ? Optional.of(latest.getBackup())
                : Optional.empty();
    }

    private BackupManifest selectBackup(AdminClient admin, ShardfenceClient client, Repository repository)
            throws IOException, InterruptedException {
        Optional<String> repeatedId = repositoryOptions.selectsBackup()
                ? Optional.empty()
                : RepositoryRestore.findRepeatedBackupId(admin, client, repository, findId());
        if (repeatedId.isEmpty()) {
            return repositoryOptions.readManifestForRestore(repository, this::printNotice);
        }
        printNotice("using backup " + repeatedId.get() + ", because this repeats the cluster's restore of it");
        BackupManifest manifest = new Catalog(repository).readManifestForRestore(repeatedId.get());
        BackupReports.warnOfDefect(manifest, this::printNotice);
        return manifest;
    }

    private LoadJobs createJobs(AdminClient admin) {
        return new LoadJobs(admin, getTimeout(), job -> new JobWatcher(admin, getErr()).awaitLoadResult(job, findId()));
    }

    private int reportResult(Restore.Result result, Map<String, Object> tree, UnaryOperator<String> formatWithVerb) {
        tree.put("result", result.name().toLowerCase(Locale.ROOT));
        String verb = result == Restore.Result.ALREADY_RESTORED ? "the cluster already holds exactly" : "restored";
        boolean replayed = result == Restore.Result.REPLAYED;
        tree.put("replayed", replayed);
        printResult(tree, () -> formatWithVerb.apply(verb) + (replayed ? "\n" + OutcomeText.REPLAY_NOTE : ""));
        return ExitCodes.OK;
    }
}
