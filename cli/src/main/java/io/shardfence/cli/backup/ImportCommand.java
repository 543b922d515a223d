package io.shardfence.cli.backup;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.backup.RowCounter;
import io.shardfence.backup.job.FileImport;
import io.shardfence.backup.job.LoadJobs;
import io.shardfence.cli.job.JobWatcher;
import io.shardfence.cli.support.ClusterCommand;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.Sizes;
import io.shardfence.cli.support.Text;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "import", description = "Load rows from JSON Lines, as `export` writes them, into a live cluster.")
public final class ImportCommand extends ClusterCommand {
    private static final long MIN_SORT_MEMORY_BYTES = 4 << 20;

    @Parameters(
            paramLabel = "FILE",
            arity = "1..*",
            description = "The files, in order. All of them are checked before the first row is written.")
    private List<Path> paths;

    @Mixin
    private TemporaryDirectoryOption temporaryDirectory;

    @Option(
            names = "--overwrite",
            description =
                    "Replace the rows that exist, and apply deletes. By default existing rows are kept, and counted.")
    private boolean overwrite;

    @Option(
            names = "--sort-memory",
            paramLabel = "SIZE",
            converter = Sizes.ByteCount.class,
            description = "The memory for sorting a large input, up to a quarter of the heap (default: 1GiB).")
    private long sortMemoryBytes = 1 << 30;

    @Override
    protected int runCommand(AdminClient admin) throws IOException, InterruptedException {
        if (sortMemoryBytes < MIN_SORT_MEMORY_BYTES) {
            throw new IllegalArgumentException(
                    "--sort-memory must be at least 4MiB, but is " + sortMemoryBytes + " bytes");
        }
        recordLocalCommand(
                "import",
                paths.stream().map(Path::toString).collect(Collectors.joining(", ")),
                overwrite ? "cluster, with --overwrite" : "cluster",
                /* needsCluster= */ true);
        FileImport.Result result = new FileImport(
                        new LoadJobs(
                                admin, getTimeout(), job -> new JobWatcher(admin, getErr()).awaitLoadResult(job, null)),
                        overwrite,
                        temporaryDirectory.getPath(),
                        sortMemoryBytes,
                        this::printNotice)
                .importFiles(getClusterFile(), paths);
        RowCounter counter = new RowCounter();
        counter.addRows(result.rowCount(), result.byteCount());
        long writtenCount = result.rowCount() - result.skippedCount();
        Map<String, Object> tree = BackupReports.addCounts(BackupReports.createOkTree(), counter);
        tree.put("written_count", writtenCount);
        tree.put("skipped_count", result.skippedCount());
        tree.put("delete_count", result.deleteCount());
        printResult(
                tree,
                () -> "imported " + Text.formatCount(writtenCount, "row")
                        + (result.deleteCount() == 0 ? "" : " and " + Text.formatCount(result.deleteCount(), "delete"))
                        + (result.skippedCount() == 0
                                ? ""
                                : "; skipped " + result.skippedCount()
                                        + " whose keys exist, which --overwrite would replace"));
        return ExitCodes.OK;
    }
}
