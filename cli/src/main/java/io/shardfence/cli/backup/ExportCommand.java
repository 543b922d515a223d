package io.shardfence.cli.backup;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.api.backup.ChangeCounter;
import io.shardfence.api.backup.ClusterExport;
import io.shardfence.api.backup.Failures;
import io.shardfence.api.backup.RowSelection;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.backup.repository.BackupExport;
import io.shardfence.backup.repository.BackupReader;
import io.shardfence.backup.repository.BackupsByTime;
import io.shardfence.backup.repository.Catalog;
import io.shardfence.backup.repository.Repository;
import io.shardfence.cli.support.ClusterCommand;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.Text;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.StatusReply;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "export", description = "Write rows as JSON Lines, from the cluster or from a backup.")
public final class ExportCommand extends ClusterCommand {

    @Spec
    private CommandSpec exportSpec;

    @Mixin
    private RepositoryOptions.WithBackupOrTime repositoryOptions;

    @Mixin
    private RowSelectionOptions selectionOptions;

    @Option(
            names = "--since-backup",
            paramLabel = "ID",
            description =
                    "Only the writes and deletes that turn backup ID, which may be the later one, into the selected backup.")
    private @Nullable String baseBackupId;

    @Option(
            names = "--output",
            required = true,
            paramLabel = "FILE",
            description = "The file to write or replace, or - for standard output.")
    private Path output;

    private List<Integer> silentShards = List.of();

    /** Standard output, if the rows go there. */
    private @Nullable PrintWriter rowWriter;

    @Override
    public Integer call() throws Exception {
        if (output.toString().equals("-")) {
            // A result or an error on standard output would be taken for a row.
            rowWriter = getOut();
            exportSpec.commandLine().setOut(getErr());
        }
        if (!repositoryOptions.isPresent()) {
            if (exportSpec.commandLine().getParseResult().hasMatchedOption("--key-file")) {
                throw new IllegalArgumentException("--key-file needs --repository; the output is never encrypted");
            }
            if (baseBackupId != null) {
                throw new IllegalArgumentException("--since-backup needs --repository");
            }
            return super.call();
        }
        RowSelection selection = selectionOptions.createSelection();
        try (Repository repository = repositoryOptions.openRepository()) {
            BackupManifest manifest = repositoryOptions.readManifestForRestore(repository, this::printNotice);
            recordLocalCommand(
                    "export",
                    "backup " + manifest.getBackupId() + " in "
                            + repository.getAccess().getLocation(),
                    output.toString(),
                    /* needsCluster= */ false);
            BackupExport export = new BackupExport(new BackupReader(repository, manifest), selection);
            if (baseBackupId == null) {
                return writeRows(export::readRows, manifest);
            }
            BackupManifest baseManifest = new Catalog(repository).readManifest(baseBackupId);
            if (repositoryOptions.selectsByTime()) {
                BackupsByTime.requireSameHistory(new Catalog(repository), manifest.getBackupId(), baseBackupId);
            }
            BackupReports.warnOfDefect(baseManifest, this::printNotice);
            BackupReader base = new BackupReader(repository, baseManifest);
            return writeRows(writer -> export.readChanges(base, writer), manifest);
        }
    }

    @Override
    protected int runCommand(AdminClient admin) throws IOException, InterruptedException {
        RowSelection selection = selectionOptions.createSelection();
        recordLocalCommand("export", "cluster", output.toString(), /* needsCluster= */ true);
        try (ShardfenceClient client = ShardfenceClient.connect(getClusterFile(), getTimeout())) {
            ClusterExport export =
                    new ClusterExport(client, getClusterFile().shards().size(), getTimeout());
            return writeRows(writer -> silentShards = export.readRows(selection, writer), null);
        } catch (AdminException e) {
            throw e.getOutcome().getStatus() == OutcomeStatus.OUTCOME_STATUS_RETRYABLE ? explainRollback(admin, e) : e;
        }
    }

    /** Coordinators that have lost entries suspend each shard whose chunks have moved on, so no repetition helps before their recovery. */
    private static AdminException explainRollback(AdminClient admin, AdminException failure) {
        try {
            StatusReply status = admin.getStatus();
            return status.getRolledBack()
                    ? Failures.createRejected(failure.getOutcome().getReason() + "; " + status.getIdleReason())
                    : failure;
        } catch (AdminException e) {
            return failure;
        }
    }

    private int writeRows(RowOutput.ChangeSource selectedRows, @Nullable BackupManifest manifest)
            throws IOException, InterruptedException {
        Optional<ListedKeys> listedKeys = selectionOptions.findListedKeys();
        RowOutput.ChangeSource source =
                listedKeys.map(keys -> keys.limitSource(selectedRows)).orElse(selectedRows);
        ChangeCounter counter =
                rowWriter != null ? RowOutput.printRows(source, rowWriter) : RowOutput.replaceFile(source, output);
        Map<String, Object> tree = BackupReports.addCounts(BackupReports.createOkTree(), counter.getRows());
        tree.put("path", output.toString());
        tree.put("silent_shards", silentShards);
        if (!silentShards.isEmpty()) {
            printNotice("warning: the shards " + silentShards
                    + " did not list their chunks, so a second owner of the exported positions cannot be excluded");
        }
        StringBuilder text = new StringBuilder("wrote ")
                .append(rowWriter != null ? "standard output" : Text.escapeUnprintable(output.toString()))
                .append(": ")
                .append(BackupReports.formatCounts(counter.getRows()));
        if (baseBackupId != null) {
            tree.put("delete_count", counter.getDeleteCount());
            text.append(", ").append(Text.formatCount(counter.getDeleteCount(), "delete"));
        } else if (listedKeys.isPresent()) {
            long missingCount =
                    listedKeys.orElseThrow().getKeyCount() - counter.getRows().getRowCount();
            tree.put("missing_count", missingCount);
            text.append(", ").append(Text.formatCount(missingCount, "key")).append(" without a row");
        }
        if (manifest != null) {
            tree.put("backup", manifest.getBackupId());
            tree.put("time_us", manifest.getTimeUs());
            text.append(", from ").append(BackupReports.formatBackup(manifest));
        }
        printResult(tree, text::toString);
        return ExitCodes.OK;
    }
}
