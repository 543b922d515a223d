package io.shardfence.cli.local;

import io.shardfence.api.local.LocalCluster;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.api.local.LocalNode;
import io.shardfence.cli.support.ClusterOption;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.LayoutOptions;
import io.shardfence.cli.support.Text;
import io.shardfence.protocol.VolumeRestores;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "up",
        description = "Start a cluster, and return when all shards serve. On an existing directory, restart it.",
        sortOptions = false,
        sortSynopsis = false)
final class UpCommand extends DirectoryCommand {
    @Option(names = "--coordinators", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private int coordinatorCount = LocalClusterOptions.DEFAULT.coordinatorCount();

    @Option(names = "--servers", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private int serverCount = LocalClusterOptions.DEFAULT.serverCount();

    @Option(names = "--shards", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private int shardCount = 9;

    @Mixin
    private LayoutOptions layout;

    @Option(
            names = "--base-port",
            paramLabel = "P",
            description =
                    "The first of consecutive ports: 2 for each coordinator, 3 for each server. Default: any free.")
    private @Nullable Integer basePort;

    @Override
    public Integer call() {
        LocalClusterOptions options = new LocalClusterOptions(
                coordinatorCount, serverCount, basePort, builder -> layout.applyTo(builder.setShardCount(shardCount)));
        if (LocalCluster.exists(getDirectory())) {
            printNotice(getDirectory()
                    + " already has a cluster: starting the nodes that are down, and ignoring all options but --dir.");
        }
        LocalCluster cluster = LocalCluster.startCluster(getDirectory(), options);
        List<LocalNode> nodes = cluster.getNodes();
        String clusterFile = cluster.getClusterFilePath().toString();
        Map<String, Object> result = new LinkedHashMap<>();
        result.put("cluster_file", clusterFile);
        result.put("nodes", nodes.stream().map(DirectoryCommand::convertNode).toList());
        boolean isParked = cluster.awaitsVolumeCommand();
        if (isParked) {
            printNotice("Each node waits, because " + VolumeRestores.MARKER_REMEDY + ".");
        }
        printResult(
                result,
                () -> describeNodes(nodes) + (isParked ? "\n\nNo shard serves yet." : "\n\nAll shards serve.")
                        + " To use this cluster:\n  export " + ClusterOption.ENVIRONMENT_VARIABLE + "="
                        + Text.quoteForShell(clusterFile));
        return ExitCodes.OK;
    }
}
