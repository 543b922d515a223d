package io.shardfence.cli.backup;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.salvage.Salvage;
import io.shardfence.api.salvage.Salvage.ReplicaReader;
import io.shardfence.cli.support.ClusterCommand;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.Text;
import io.shardfence.config.DurableFiles;
import io.shardfence.httpapi.RowLineWriter;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.PositionRange;
import io.shardfence.protocol.wire.SalvagePage;
import io.shardfence.protocol.wire.SalvageRows;
import io.shardfence.protocol.wire.Topology;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "salvage",
        description =
                "Save every row that some replica of a damaged shard can still read. Exit 3 if any range is lost.")
public final class SalvageCommand extends ClusterCommand {
    @Option(names = "--shard", required = true, paramLabel = "N", description = "The shard.")
    private int shard;

    @Option(
            names = "--output",
            required = true,
            paramLabel = "FILE",
            description = "The new JSON Lines file, for `import`.")
    private Path output;

    private final List<String> warnings = new ArrayList<>();

    private record Source(ReplicaReader reader, long appliedIndex) {}

    @Override
    protected int runCommand(AdminClient admin) throws IOException {
        Topology topology = admin.getTopology();
        if (shard < 0 || shard >= topology.getShardsCount()) {
            throw new IllegalArgumentException(
                    "there is no shard " + shard + "; the shard count is " + topology.getShardsCount());
        } else if (Files.exists(output)) {
            throw new IllegalArgumentException("--output " + output + " exists");
        }
        Salvage salvage;
        try (ShardfenceClient client = ShardfenceClient.connect(getClusterFile(), getTimeout())) {
            salvage = writeFile(listReplicas(client, topology));
        } catch (CompletionException e) {
            throw new IOException("a replica stopped answering, so nothing was saved: " + e.getMessage(), e);
        }
        Map<String, Object> tree = new LinkedHashMap<>();
        tree.put("path", output.toString());
        tree.put("shard", shard);
        tree.put("row_count", salvage.getRowCount());
        tree.put("lost_ranges", formatRanges(salvage.getLostRanges()));
        tree.put("older_ranges", formatRanges(salvage.getOlderRanges()));
        tree.put("warnings", warnings);
        printResult(tree, () -> describeResult(salvage));
        return salvage.getLostRanges().isEmpty() ? ExitCodes.OK : ExitCodes.REFUSED;
    }

    private List<ReplicaReader> listReplicas(ShardfenceClient client, Topology topology) throws IOException {
        List<Source> sources = new ArrayList<>();
        for (NodeInfo node : topology.getNodesList()) {
            if (!topology.getShards(shard).getReplicasList().contains(node.getId())) {
                continue;
            }
            ReplicaReader reader = request ->
                    client.salvageRows(topology, shard, node.getId(), request).join();
            try {
                SalvagePage page =
                        reader.readPage(SalvageRows.getDefaultInstance()).getSalvage();
                sources.add(new Source(reader, page.getAppliedIndex()));
                if (page.getReplayingLog()) {
                    warnings.add(node.getName()
                            + " has not applied its log since its start, so the last writes may be missing");
                }
            } catch (CompletionException e) {
                warnings.add("the replica on " + node.getName() + " does not answer, and may have later or more rows");
            }
        }
        if (sources.isEmpty()) {
            throw new IOException("no replica of shard " + shard + " answers; start its servers");
        }
        return sources.stream()
                .sorted(Comparator.comparingLong(Source::appliedIndex).reversed())
                .map(Source::reader)
                .toList();
    }

    private Salvage writeFile(List<ReplicaReader> replicas) throws IOException {
        Path directory = Objects.requireNonNull(output.toAbsolutePath().getParent());
        Path temporaryPath = Files.createTempFile(directory, output.getFileName() + ".", ".partial");
        temporaryPath.toFile().deleteOnExit();
        Salvage salvage;
        try (RowLineWriter writer = new RowLineWriter(Files.newOutputStream(temporaryPath))) {
            salvage = new Salvage(replicas, writer);
            salvage.writeRows();
        }
        try (FileChannel channel = FileChannel.open(temporaryPath)) {
            channel.force(true);
        }
        Files.move(temporaryPath, output);
        DurableFiles.syncDirectory(directory);
        return salvage;
    }

    private String describeResult(Salvage salvage) {
        StringJoiner text = new StringJoiner("\n")
                .add("wrote " + Text.escapeUnprintable(output.toString()) + ": shard " + shard + ", "
                        + salvage.getRowCount() + " rows");
        formatRanges(salvage.getLostRanges())
                .forEach(range -> text.add("lost: no replica can read the positions " + range));
        formatRanges(salvage.getOlderRanges())
                .forEach(range -> text.add(
                        "older: the positions " + range + " are from a replica that may lack their last writes"));
        warnings.forEach(warning -> text.add("warning: " + Text.escapeUnprintable(warning)));
        return text.toString();
    }

    private static List<String> formatRanges(List<PositionRange> ranges) {
        return ranges.stream()
                .map(range -> Positions.formatHex(range.getStart()) + ".." + Positions.formatHex(range.getEnd()))
                .toList();
    }
}
