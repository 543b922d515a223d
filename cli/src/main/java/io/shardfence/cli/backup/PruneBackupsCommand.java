package io.shardfence.cli.backup;

import io.shardfence.backup.repository.Catalog;
import io.shardfence.backup.repository.Repository;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.Text;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "prune", description = "Delete old backups, and the files that no remaining backup needs.")
final class PruneBackupsCommand extends OfflineCommand {
    @Mixin
    private RepositoryOptions repositoryOptions;

    @Option(
            names = "--keep",
            required = true,
            paramLabel = "N",
            description = "How many of the newest backups to keep.")
    private int keepCount;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (keepCount < 1) {
            throw new IllegalArgumentException("--keep must be at least 1, but is " + keepCount);
        }
        try (Repository repository = repositoryOptions.openRepository()) {
            Catalog catalog = new Catalog(repository);
            List<String> deletedIds = catalog.pruneBackups(keepCount);
            List<String> keptIds = catalog.listBackupIds();
            Map<String, Object> tree = BackupReports.createOkTree();
            tree.put("deleted", deletedIds);
            tree.put("kept", keptIds);
            printResult(
                    tree,
                    () -> "deleted " + Text.formatCount(deletedIds.size(), "backup") + ", and kept " + keptIds.size());
        }
        return ExitCodes.OK;
    }
}
