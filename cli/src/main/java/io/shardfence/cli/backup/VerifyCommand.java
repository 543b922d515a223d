package io.shardfence.cli.backup;

import io.shardfence.api.backup.BackupSet;
import io.shardfence.api.backup.RowCounter;
import io.shardfence.backup.repository.BackupReader;
import io.shardfence.backup.repository.FileCheck;
import io.shardfence.backup.repository.Repository;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.protocol.wire.BackupManifest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "verify", description = "Check that a backup is intact and complete, without a cluster.")
public final class VerifyCommand extends OfflineCommand {
    @Parameters(paramLabel = "DIR", arity = "0..1", description = "In place of --repository: a directory of snapshots.")
    private @Nullable Path directory;

    @Mixin
    private StopIdOption stopIdOption;

    @Mixin
    private RepositoryOptions.WithBackup repositoryOptions;

    @Option(names = "--quick", description = "With --repository: check only that every file exists and has its size.")
    private boolean quick;

    @Override
    public Integer call() throws IOException, InterruptedException {
        stopIdOption.requireDirectory(directory);
        if (repositoryOptions.isPresent() == (directory != null)) {
            throw new IllegalArgumentException("give either DIR or --repository");
        } else if (directory != null) {
            verifyDirectory(directory);
        } else {
            verifyRepository();
        }
        return ExitCodes.OK;
    }

    private void verifyDirectory(Path source) throws IOException, InterruptedException {
        BackupSet backup = stopIdOption.verifyDirectory(source);
        printResult(
                BackupReports.createTree(source, backup),
                () -> BackupReports.formatSummary("verified", source, backup));
    }

    private void verifyRepository() throws IOException, InterruptedException {
        try (Repository repository = repositoryOptions.openRepository()) {
            BackupManifest manifest = repositoryOptions.readManifest(repository);
            Map<String, Object> tree = BackupReports.createResultTree(repository, manifest);
            FileCheck.checkLayers(repository, manifest.getLayersList());
            if (quick) {
                printResult(tree, () -> "found every file of " + BackupReports.formatBackup(manifest));
                return;
            }
            RowCounter counter = new RowCounter();
            new BackupReader(repository, manifest).readAllRows(counter);
            printResult(
                    BackupReports.addCounts(tree, counter),
                    () -> "verified " + BackupReports.formatBackup(manifest) + ": "
                            + BackupReports.formatCounts(counter));
        }
    }
}
