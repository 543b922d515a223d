package io.shardfence.cli.backup;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.backup.EntryCheck;
import io.shardfence.api.backup.RowCounter;
import io.shardfence.api.backup.RowFile;
import io.shardfence.api.backup.RowImporter;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.cli.support.ClusterCommand;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.Text;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "import", description = "Load rows from JSON Lines, as `export` writes them, into a live cluster.")
public final class ImportCommand extends ClusterCommand {
    @Parameters(paramLabel = "FILE", description = "The file. All of it is checked before the first row is written.")
    private Path file;

    @Option(names = "--overwrite", description = "Replace the rows that exist. By default they are kept, and counted.")
    private boolean overwrite;

    @Override
    protected int runCommand(AdminClient admin) throws IOException, InterruptedException {
        if (!Files.isRegularFile(file)) {
            throw new IllegalArgumentException(file + " does not exist or is not a regular file");
        }
        try (RowFile rows = new RowFile(file)) {
            importRows(rows);
        }
        return ExitCodes.OK;
    }

    private void importRows(RowFile rows) throws IOException, InterruptedException {
        RowCounter counter = new RowCounter();
        rows.readRows(counter);
        try (ShardfenceClient client = ShardfenceClient.connect(getClusterFile(), getTimeout())) {
            EntryCheck entryCheck = new EntryCheck(client);
            long skippedCount = RowImporter.importRows(client, rows, overwrite);
            entryCheck.run();
            long writtenCount = counter.getRowCount() - skippedCount;
            Map<String, Object> tree = BackupReports.addCounts(BackupReports.createOkTree(), counter);
            tree.put("written_count", writtenCount);
            tree.put("skipped_count", skippedCount);
            printResult(
                    tree,
                    () -> "imported " + Text.formatCount(writtenCount, "row")
                            + (skippedCount == 0
                                    ? ""
                                    : "; skipped " + skippedCount
                                            + " whose keys exist, which --overwrite would replace"));
        }
    }
}
