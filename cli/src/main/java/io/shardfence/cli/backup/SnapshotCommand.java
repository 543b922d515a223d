package io.shardfence.cli.backup;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.backup.EntryCheck;
import io.shardfence.api.backup.SnapshotDownload;
import io.shardfence.api.backup.SnapshotInfo;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.cli.hold.SignalGuard;
import io.shardfence.cli.support.ClusterCommand;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.Text;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "snapshot", description = "Save one shard's chunks and rows. An acknowledged stop must be in effect.")
public final class SnapshotCommand extends ClusterCommand {
    @Option(names = "--shard", required = true, paramLabel = "N", description = "The shard.")
    private int shard;

    @Option(
            names = "--output",
            required = true,
            paramLabel = "FILE",
            description = "The file to write. An existing file is replaced only by a complete snapshot.")
    private Path output;

    @Override
    protected int runCommand(AdminClient admin) throws IOException, InterruptedException {
        recordLocalCommand("snapshot", "shard " + shard, output.toString(), /* needsCluster= */ true);
        SnapshotInfo snapshot;
        try (SignalGuard unused = new SignalGuard();
                ShardfenceClient client = ShardfenceClient.connect(getClusterFile(), getTimeout())) {

            snapshot = SnapshotDownload.downloadSnapshot(client, shard, output, new EntryCheck(client));
        }
        Map<String, Object> tree =
                BackupReports.createTree(output, snapshot.header(), snapshot.rowCount(), snapshot.byteCount());
        tree.put("shard", shard);
        tree.put("stop_ids", snapshot.header().stopIds());
        printResult(
                tree,
                () -> "wrote " + Text.escapeUnprintable(output.toString()) + ": shard " + shard + ", "
                        + BackupReports.formatContents(snapshot.header(), snapshot.rowCount(), snapshot.byteCount()));
        return ExitCodes.OK;
    }
}
