package io.shardfence.cli.backup;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.backup.BackupSet;
import io.shardfence.api.backup.Restore;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.backup.job.RepositoryRestore;
import io.shardfence.backup.repository.Repository;
import io.shardfence.cli.support.ChangeCommand;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.OutcomeText;
import io.shardfence.protocol.wire.BackupManifest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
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
            names = "--abandon",
            description =
                    "Give up the unfinished restore. The cluster then serves the rows that were loaded, and reports the others as not found.")
    private boolean abandon;

    @Mixin
    private StopIdOption stopIdOption;

    @Mixin
    private RepositoryOptions.WithBackup repositoryOptions;

    @Override
    protected int runCommand(AdminClient admin) throws IOException, InterruptedException {
        stopIdOption.requireDirectory(directory);
        if (Collections.frequency(List.of(abandon, directory != null, repositoryOptions.isPresent()), true) != 1) {
            throw new IllegalArgumentException("give one of DIR, --repository and --abandon");
        }
        if (repositoryOptions.isPresent()) {
            return restoreRepository(admin);
        }
        if (directory != null) {
            return restoreDirectory(admin, directory);
        }
        return reportReply(
                Restore.abandonRestore(admin, getId("abandon")),
                () -> "Abandoned the restore. The cluster serves again, without the rows that were not loaded.");
    }

    private int restoreDirectory(AdminClient admin, Path source) throws IOException, InterruptedException {
        BackupSet backup = stopIdOption.verifyDirectory(source);
        printNotice(BackupReports.formatSummary("verified", source, backup));
        Restore.Result result;
        try (ShardfenceClient client = ShardfenceClient.connect(getClusterFile(), getTimeout())) {
            result = Restore.restoreBackup(admin, client, backup, getId("restore"));
        }
        return reportResult(
                result,
                BackupReports.createTree(source, backup),
                verb -> BackupReports.formatSummary(verb, source, backup));
    }

    private int restoreRepository(AdminClient admin) throws IOException, InterruptedException {
        try (Repository repository = repositoryOptions.openRepository()) {
            BackupManifest manifest = repositoryOptions.readManifestForRestore(repository);
            RepositoryRestore source =
                    new RepositoryRestore(admin, repository, manifest, getTimeout(), this::printNotice);
            printNotice("found every file of " + BackupReports.formatBackup(manifest));
            Restore.Result result;
            try (ShardfenceClient client = ShardfenceClient.connect(getClusterFile(), getTimeout())) {
                result = source.restoreBackup(client, getId("restore"));
            }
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

    private int reportResult(Restore.Result result, Map<String, Object> tree, UnaryOperator<String> formatWithVerb) {
        tree.put("result", result.name().toLowerCase(Locale.ROOT));
        String verb = result == Restore.Result.ALREADY_RESTORED ? "the cluster already holds exactly" : "restored";
        boolean replayed = result == Restore.Result.REPLAYED;
        tree.put("replayed", replayed);
        printResult(tree, () -> formatWithVerb.apply(verb) + (replayed ? "\n" + OutcomeText.REPLAY_NOTE : ""));
        return ExitCodes.OK;
    }
}
