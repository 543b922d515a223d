package io.shardfence.cli.backup;

import io.shardfence.api.admin.AdminException;
import io.shardfence.backup.repository.Catalog;
import io.shardfence.backup.repository.Repository;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.Sizes;
import io.shardfence.cli.support.Table;
import io.shardfence.cli.support.Text;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "list", description = "List the backups in a repository, oldest first.")
final class ListBackupsCommand extends OfflineCommand {
    @Mixin
    private RepositoryOptions repositoryOptions;

    @Override
    public Integer call() throws IOException {
        List<Map<String, Object>> trees = new ArrayList<>();
        List<String> damages = new ArrayList<>();
        Table table = new Table("BACKUP", "TAKEN", "KIND", "ADDED", "NEEDS");
        try (Repository repository = repositoryOptions.openRepository()) {
            Catalog catalog = new Catalog(repository);
            for (String id : catalog.listBackupIds()) {
                try {
                    catalog.findManifest(id).ifPresent(manifest -> {
                        trees.add(BackupReports.createManifestTree(manifest));
                        BackupReports.warnOfDefect(manifest, this::printNotice);
                        table.addRow(
                                id,
                                Text.formatTime(manifest.getTimeUs()),
                                BackupReports.formatKind(Catalog.summarizeBackup(manifest)),
                                Sizes.formatBytes(manifest.getAddedByteCount()),
                                Sizes.formatBytes(manifest.getTotalByteCount()));
                    });
                } catch (AdminException e) {
                    damages.add(e.getOutcome().getReason());
                }
            }
        }
        if (!damages.isEmpty()) {
            damages.forEach(this::printNotice);
            printResult(
                    Map.of(
                            "backups",
                            trees,
                            "outcome",
                            Map.of("status", "rejected", "reason", String.join("; ", damages))),
                    () -> table.formatOr("No backup has an intact manifest."));
            return ExitCodes.REFUSED;
        }
        printResult(Map.of("backups", trees), () -> table.formatOr("No backups."));
        return ExitCodes.OK;
    }
}
