package io.shardfence.cli.backup;

import io.shardfence.backup.repository.Catalog;
import io.shardfence.backup.repository.PruneResult;
import io.shardfence.backup.repository.Repository;
import io.shardfence.backup.repository.RestorePin;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.Text;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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
            description = "How many of the newest backups to keep, of each history.")
    private int keepCount;

    @Option(
            names = "--delete",
            split = ",",
            paramLabel = "ID",
            description = "Also delete these backups of an earlier history, or of a restore that will not be resumed.")
    private List<String> forcedIds = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (keepCount < 1) {
            throw new IllegalArgumentException("--keep must be at least 1, but is " + keepCount);
        }
        try (Repository repository = repositoryOptions.openRepository()) {
            Catalog catalog = new Catalog(repository);
            PruneResult result = catalog.pruneBackups(keepCount, forcedIds);
            reportProtectedBackups(result);
            List<String> deletedIds = result.deletedIds();
            List<String> keptIds = catalog.listBackupIds();
            Map<String, Object> tree = BackupReports.createOkTree();
            tree.put("deleted", deletedIds);
            tree.put("kept", keptIds);
            tree.put("earlier_history_backups", result.earlierHistoryIds());
            tree.put(
                    "restore_pins",
                    result.pins().stream()
                            .map(pin -> new TreeMap<>(Map.of("backup", pin.backupId(), "cluster_id", pin.clusterId())))
                            .toList());
            printResult(
                    tree,
                    () -> "deleted " + Text.formatCount(deletedIds.size(), "backup") + ", and kept " + keptIds.size());
        }
        return ExitCodes.OK;
    }

    private void reportProtectedBackups(PruneResult result) {
        if (!result.earlierHistoryIds().isEmpty()) {
            printNotice("warning: keeping "
                    + Text.formatCount(result.earlierHistoryIds().size(), "backup")
                    + " from before a recreation, rollback or upgrade of the cluster; once their rows are not needed, add --delete "
                    + String.join(",", result.earlierHistoryIds()));
        }
        for (RestorePin pin : result.pins()) {
            printNotice("warning: keeping the files of backup " + pin.backupId()
                    + " for an unfinished restore into cluster " + Text.escapeUnprintable(pin.clusterId())
                    + "; if that will not be resumed, add --delete " + pin.backupId());
        }
    }
}
