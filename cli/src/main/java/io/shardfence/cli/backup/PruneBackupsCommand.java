package io.shardfence.cli.backup;

import io.shardfence.backup.repository.Repository;
import io.shardfence.cli.support.Text;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.PinSummary;
import io.shardfence.protocol.wire.PruneSpec;
import io.shardfence.protocol.wire.PruneSummary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "prune", description = "Delete old backups, and the files that no remaining backup needs.")
final class PruneBackupsCommand extends RepositoryJobCommand {
    @Mixin
    private RepositoryOptions repositoryOptions;

    @Mixin
    private RetentionOptions retentionOptions = new RetentionOptions();

    @Option(
            names = "--delete",
            split = ",",
            paramLabel = "ID",
            description =
                    "Also delete these backups of an earlier history, of a restore that will not be resumed, or with a corrupt manifest.")
    private List<String> forcedIds = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        PruneSpec.Builder spec = retentionOptions.createSpec().addAllDelete(forcedIds);
        try (Repository repository = repositoryOptions.openRepository()) {
            return runJob(repository, BeginRepositoryJobCommand.newBuilder().setPrune(spec), result -> {
                reportProtectedBackups(result.getPrune());
                return "deleted " + Text.formatCount(result.getPrune().getDeletedCount(), "backup") + ", and kept "
                        + result.getPrune().getKeptCount();
            });
        }
    }

    private void reportProtectedBackups(PruneSummary result) {
        if (!result.getEarlierHistoryBackupsList().isEmpty()) {
            printNotice("warning: keeping "
                    + Text.formatCount(result.getEarlierHistoryBackupsList().size(), "backup")
                    + " from before a recreation, rollback or upgrade of the cluster; once their rows are not needed, add --delete "
                    + String.join(",", result.getEarlierHistoryBackupsList()));
        }
        for (PinSummary pin : result.getRestorePinsList()) {
            printNotice("warning: keeping the files of backup " + pin.getBackup()
                    + " for an unfinished restore into cluster " + Text.escapeUnprintable(pin.getClusterId())
                    + "; if that will not be resumed, add --delete " + pin.getBackup());
        }
    }
}
