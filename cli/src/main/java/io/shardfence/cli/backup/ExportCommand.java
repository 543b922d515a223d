package io.shardfence.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.backup.ClusterExport;
import io.shardfence.api.backup.ClusterExport.Selection;
import io.shardfence.api.backup.RowCounter;
import io.shardfence.api.backup.RowSource;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.backup.repository.BackupReader;
import io.shardfence.backup.repository.Repository;
import io.shardfence.cli.support.ClusterCommand;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.Text;
import io.shardfence.coordinator.state.PositionRange;
import io.shardfence.protocol.Positions;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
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
    private RepositoryOptions.WithBackup repositoryOptions;

    @Option(names = "--key", paramLabel = "KEY", description = "Only this row.")
    private @Nullable String textKey;

    @Option(names = "--key-base64", paramLabel = "KEY", description = "As --key, for a key that is not text.")
    private @Nullable String base64Key;

    @Option(
            names = "--range",
            paramLabel = "A..B",
            description = "Only these positions, as percentages or 16 hex digits.")
    private @Nullable String range;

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
            return super.call();
        }
        Selection selection = parseSelection();
        try (Repository repository = repositoryOptions.openRepository()) {
            BackupReader reader = new BackupReader(repository, repositoryOptions.readManifestForRestore(repository));
            return writeRows(writer ->
                    reader.readPositions(selection.firstPosition(), selection.lastPosition(), (key, value) -> {
                        if (selection.key() == null || key.equals(selection.key())) {
                            writer.acceptRow(key, value);
                        }
                    }));
        }
    }

    @Override
    protected int runCommand(AdminClient admin) throws IOException, InterruptedException {
        Selection selection = parseSelection();
        try (ShardfenceClient client = ShardfenceClient.connect(getClusterFile(), getTimeout())) {
            ClusterExport export =
                    new ClusterExport(client, getClusterFile().shards().size(), getTimeout());
            return writeRows(writer -> silentShards = export.readRows(selection, writer));
        }
    }

    private Selection parseSelection() {
        if (Stream.of(textKey, base64Key, range).filter(Objects::nonNull).count() > 1) {
            throw new IllegalArgumentException("give at most one of --key, --key-base64 and --range");
        } else if (textKey != null || base64Key != null) {
            byte[] key = base64Key != null
                    ? decodeKey(base64Key)
                    : Objects.requireNonNull(textKey).getBytes(UTF_8);
            return new Selection(Positions.hashKey(key), Positions.hashKey(key), ByteString.copyFrom(key));
        }
        return PositionRange.parse(range == null ? "0%..100%" : range)
                .filter(parsed -> parsed.getFirstPosition().compareTo(parsed.getLastPosition()) <= 0)
                .map(parsed -> new Selection(
                        parsed.getFirstPosition().longValue(),
                        parsed.getLastPosition().longValue(),
                        null))
                .orElseThrow(() -> new IllegalArgumentException(
                        "--range must be " + PositionRange.SYNTAX + ", but is '" + range + "'"));
    }

    private static byte[] decodeKey(String base64) {
        try {
            return Base64.getDecoder().decode(base64);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("--key-base64 must be Base64, but is '" + base64 + "'", e);
        }
    }

    private int writeRows(RowSource source) throws IOException, InterruptedException {
        RowCounter counter = new RowCounter();
        RowSource counted = writer -> source.readRows(counter.countBefore(writer));
        if (rowWriter != null) {
            RowOutput.printRows(counted, rowWriter);
        } else {
            RowOutput.replaceFile(counted, output);
        }
        Map<String, Object> tree = BackupReports.addCounts(BackupReports.createOkTree(), counter);
        tree.put("path", output.toString());
        tree.put("silent_shards", silentShards);
        if (!silentShards.isEmpty()) {
            printNotice("warning: the shards " + silentShards
                    + " did not list their chunks, so a second owner of the exported positions cannot be excluded");
        }
        String text = "wrote " + (rowWriter != null ? "standard output" : Text.escapeUnprintable(output.toString()))
                + ": " + BackupReports.formatCounts(counter);
        printResult(tree, () -> text);
        return ExitCodes.OK;
    }
}
