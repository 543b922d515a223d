package io.shardfence.cli.backup;

import io.shardfence.backup.repository.Repository;
import io.shardfence.cli.support.Sizes;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.MergeSpec;
import io.shardfence.protocol.wire.MergeSummary;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "merge",
        description = "Combine the newest backup's layers, so that later backups need fewer files and no full upload.")
final class MergeBackupsCommand extends RepositoryJobCommand {
    @Mixin
    private RepositoryOptions repositoryOptions;

    @Option(names = "--all", description = "Merge all layers into one, even if that is not due.")
    private boolean all;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (Repository repository = repositoryOptions.openRepository()) {
            return runJob(
                    repository,
                    BeginRepositoryJobCommand.newBuilder()
                            .setMerge(MergeSpec.newBuilder().setAll(all)),
                    result -> formatSummary(result.getMerge()));
        }
    }

    private static String formatSummary(MergeSummary merge) {
        return merge.getMergedLayerCount() == 0
                ? "no merge is due"
                : "merged " + merge.getMergedLayerCount() + " layers into one of "
                        + Sizes.formatBytes(merge.getAddedByteCount()) + ", which the next backup uses";
    }
}
