package io.shardfence.cli.backup;

import io.shardfence.api.backup.BackupSet;
import io.shardfence.backup.repository.Repository;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.Sizes;
import io.shardfence.cli.support.Text;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.JobResult;
import io.shardfence.protocol.wire.VerifySpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "verify",
        description = "Check that a backup is intact and complete, on the servers or without a cluster.")
public final class VerifyCommand extends RepositoryJobCommand {
    @Parameters(paramLabel = "DIR", arity = "0..1", description = "In place of --repository: a directory of snapshots.")
    private @Nullable Path directory;

    @Mixin
    private StopIdOption stopIdOption;

    @Mixin
    private RepositoryOptions.WithBackup repositoryOptions;

    @Option(names = "--quick", description = "With --repository: check only that every file exists and has its size.")
    private boolean quick;

    @Option(names = "--new", description = "With --repository: read only the files that no recent verify has read.")
    private boolean onlyNew;

    @Override
    public Integer call() throws IOException, InterruptedException {
        stopIdOption.requireDirectory(directory);
        if (repositoryOptions.isPresent() == (directory != null)) {
            throw new IllegalArgumentException("give either DIR or --repository");
        } else if (directory != null && onlyNew) {
            throw new IllegalArgumentException("--new needs --repository");
        } else if (directory != null) {
            return verifyDirectory(directory);
        }
        return verifyRepository();
    }

    private int verifyDirectory(Path source) throws IOException, InterruptedException {
        BackupSet backup = stopIdOption.verifyDirectory(source);
        Map<String, Object> tree = BackupReports.createTree(source, backup);
        int exitCode = BackupReports.addUnconfirmedShards(tree, backup)
                .map(defect -> BackupReports.reportRejection(defect, tree, this::printNotice))
                .orElse(ExitCodes.OK);
        printResult(tree, () -> BackupReports.formatSummary("verified", source, backup));
        return exitCode;
    }

    private int verifyRepository() throws IOException, InterruptedException {
        if (repositoryOptions.findBackupId().filter(String::isEmpty).isPresent()) {
            throw new IllegalArgumentException("--backup must not be empty");
        }
        VerifySpec.Builder spec = VerifySpec.newBuilder()
                .setBackup(repositoryOptions.findBackupId().orElse(""))
                .setQuick(quick)
                .setOnlyNew(onlyNew && !quick);
        try (Repository repository = repositoryOptions.openRepository()) {
            return runJob(repository, BeginRepositoryJobCommand.newBuilder().setVerify(spec), this::formatResult);
        }
    }

    private String formatResult(JobResult result) {
        String backup = BackupReports.formatBackup(result.getBackup());
        return quick
                ? "found every file of " + backup
                : "verified " + backup + ": " + (onlyNew ? "read " : "") + Text.formatCount(result.getRowCount(), "row")
                        + ", " + Sizes.formatBytes(result.getByteCount());
    }
}
