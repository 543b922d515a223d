package io.shardfence.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.config.ClusterFile;
import io.shardfence.protocol.wire.NodeInfo;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterFileWatcherTest {
    @Test
    void reportsEachValidVersionOfItsClusterOnce(@TempDir Path directory) throws IOException {
        Path path = Files.writeString(directory.resolve("cluster.yaml"), formatFile("first", 2));
        List<List<Integer>> reports = new ArrayList<>();
        ClusterFileWatcher watcher = new ClusterFileWatcher(
                ClusterFile.load(path),
                nodes ->
                        reports.add(nodes.stream().map(NodeInfo::getId).sorted().toList()));

        Files.delete(path);
        watcher.pollFile();
        for (String content :
                List.of("nodes: [", formatFile("other", 3), formatFile("first", 4), formatFile("first", 5))) {
            Files.writeString(path, content);
            watcher.pollFile();
            watcher.pollFile();
        }

        assertThat(reports).containsExactly(List.of(1, 4), List.of(1, 5));
    }

    @Test
    void ignoresAFileThatFitsIntoNoArray(@TempDir Path directory) throws IOException {
        Path path = Files.writeString(directory.resolve("cluster.yaml"), formatFile("first", 2));
        List<List<NodeInfo>> reports = new ArrayList<>();
        ClusterFileWatcher watcher = new ClusterFileWatcher(ClusterFile.load(path), reports::add);
        try (RandomAccessFile sparseFile = new RandomAccessFile(path.toFile(), "rw")) {
            sparseFile.setLength(1L << 32);
        }

        watcher.pollFile();

        assertThat(reports).isEmpty();
    }

    private static String formatFile(String clusterId, int coordinatorId) {
        return """
                version: 1
                cluster_id: %s
                nodes:
                  - {name: s, id: 1, role: server, host: 127.0.0.1, peer_port: 1001, http_port: 1002, resp_port: 1003, data_directory: s}
                  - {name: c, id: %d, role: coordinator, host: 127.0.0.1, peer_port: 1004, http_port: 1005, data_directory: c}
                chunks: 4
                shards:
                  - {id: 0, replicas: [s]}
                """.formatted(clusterId, coordinatorId);
    }
}
