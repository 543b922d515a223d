package io.shardfence.config;

import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Writes a cluster file with explanatory comments and one line for each node and shard. */
final class ClusterFileFormatter {
    /** Text that every YAML version reads as the same string without quotes. */
    private static final Pattern PLAIN_SCALAR = Pattern.compile(
            "(?!(?i:y|n|yes|no|on|off|true|false|null)$)[A-Za-z/][A-Za-z0-9._/-]*|[0-9]+(\\.[0-9]+){3}");

    private ClusterFileFormatter() {}

    static String formatFile(ClusterFile file) {
        StringBuilder text = new StringBuilder("# A Shardfence cluster. Relative paths are relative to this file.\n");
        text.append("version: ").append(ClusterFile.FORMAT_VERSION).append('\n');
        text.append("cluster_id: ").append(formatScalar(file.clusterId())).append('\n');
        if (file.credentialsDirectory() != null) {
            text.append("credentials_directory: ")
                    .append(formatScalar(file.credentialsDirectory()))
                    .append('\n');
        }
        if (file.allowedRepositories() != null) {
            text.append("allowed_repositories: ")
                    .append(formatNames(file.allowedRepositories().entries()))
                    .append('\n');
        }
        text.append("nodes:\n");
        for (NodeEntry node : file.nodes()) {
            text.append("  - {").append(formatNode(node)).append("}\n");
        }
        if (!file.leavingNames().isEmpty()) {
            text.append("leaving: ").append(formatNames(file.leavingNames())).append('\n');
        }
        text.append(
                "\n# The initial state. It is read once, when the cluster is created; later edits have no effect.\n");
        text.append("chunks: ").append(file.chunkCount()).append('\n');
        text.append("max_concurrent_moves: ").append(file.maxConcurrentMoves()).append('\n');
        text.append("stopped: ").append(file.stopped()).append("\nshards:\n");
        for (int id = 0; id < file.shards().size(); id++) {
            text.append("  - {").append(formatShard(id, file.shards().get(id))).append("}\n");
        }
        return text.toString();
    }

    private static String formatNode(NodeEntry node) {
        return "name: " + formatScalar(node.name())
                + ", id: " + node.id()
                + ", role: " + node.role()
                + ", host: " + formatScalar(node.host())
                + (node.listenHost().equals(node.host()) ? "" : ", listen_host: " + formatScalar(node.listenHost()))
                + (node.zone().isEmpty() ? "" : ", zone: " + formatScalar(node.zone()))
                + ", peer_port: " + node.peerPort()
                + ", http_port: " + node.httpPort()
                + (node.respPort() == 0 ? "" : ", resp_port: " + node.respPort())
                + ", data_directory: " + formatScalar(node.dataDirectory())
                + (node.storageMemoryMib() == NodeEntry.AUTOMATIC_STORAGE_MEMORY_MIB
                        ? ""
                        : ", storage_memory_mib: " + node.storageMemoryMib());
    }

    private static String formatShard(int id, InitialShard shard) {
        String weight = BigDecimal.valueOf(shard.weight()).stripTrailingZeros().toPlainString();
        return "id: " + id + ", weight: " + weight + ", replicas: " + formatNames(shard.replicas());
    }

    private static String formatNames(List<String> names) {
        return names.stream().map(ClusterFileFormatter::formatScalar).collect(Collectors.joining(", ", "[", "]"));
    }

    private static String formatScalar(String value) {
        return PLAIN_SCALAR.matcher(value).matches() ? value : "'" + value.replace("'", "''") + "'";
    }
}
