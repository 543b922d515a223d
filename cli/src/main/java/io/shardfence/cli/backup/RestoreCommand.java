package io.shardfence.cli.backup;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.backup.BackupSet;
import io.shardfence.api.backup.Restore;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.cli.support.ChangeCommand;
import io.shardfence.cli.support.ExitCodes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description = {
            "Verify a backup and load it into an empty cluster. Rerun it to resume.",
            "Until it ends, the cluster refuses reads, writes and backups."
        })
public final class RestoreCommand extends ChangeCommand {
    @Parameters(paramLabel = "DIR", arity = "0..1", description = "The directory of snapshots.")
    private @Nullable Path directory;

    @Option(
            names = "--abandon",
            description =
                    "Give up the unfinished restore. The cluster then serves the rows that were loaded, and reports the others as not found.")
    private boolean abandon;

    @Override
    protected int runCommand(AdminClient admin) throws IOException, InterruptedException {
        if (abandon == (directory != null)) {
            throw new IllegalArgumentException("give either DIR or --abandon");
        }
        if (directory != null) {
            return restoreDirectory(admin, directory);
        }
        return reportReply(
                Restore.abandonRestore(admin, getId("abandon")),
                () -> "Abandoned the restore. The cluster serves again, without the rows that were not loaded.");
    }

    private int restoreDirectory(AdminClient admin, Path source) throws IOException, InterruptedException {
        BackupSet backup = BackupSet.verifyDirectory(source);
        printNotice(BackupReports.formatSummary("verified", source, backup));
        Restore.Result result;
        try (ShardfenceClient client = ShardfenceClient.connect(getClusterFile(), getTimeout())) {
            result = Restore.restoreBackup(admin, client, backup);
        }
        Map<String, Object> tree = BackupReports.createTree(source, backup);
        tree.put("result", result.name().toLowerCase(Locale.ROOT));
        String verb = result == Restore.Result.ALREADY_RESTORED ? "the cluster already holds exactly" : "restored";
        printResult(tree, () -> BackupReports.formatSummary(verb, source, backup));
        return ExitCodes.OK;
    }
}
