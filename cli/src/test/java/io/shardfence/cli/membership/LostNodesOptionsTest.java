package io.shardfence.cli.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.config.ClusterFile;
import io.shardfence.config.ClusterFileBuilder;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.wire.NodeReply;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LostNodesOptionsTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"5, 5, 5, 1", "3, 5, 5, 2", "3, 3, 5, 3"})
    void firstNodeWithTheLatestTopologyRunsTheRecovery(
            long firstVersion, long secondVersion, long serverVersion, int expectedId) {
        ClusterFile file = new ClusterFileBuilder(directory.resolve("cluster.yaml"))
                .addNode(NodeEntry.Role.COORDINATOR, "127.0.0.1", "", 1, 2, 0)
                .addNode(NodeEntry.Role.COORDINATOR, "127.0.0.1", "", 3, 4, 0)
                .addNode(NodeEntry.Role.SERVER, "127.0.0.1", "", 5, 6, 7)
                .setReplicaCount(1)
                .build();
        List<Long> versions = List.of(firstVersion, secondVersion, serverVersion);

        NodeEntry selected = LostNodesOptions.findRunningNode(
                node -> NodeReply.newBuilder()
                        .setHistoryId("0000000000000007")
                        .setTopologyVersion(versions.get(node.id() - 1))
                        .build(),
                file,
                List.of());

        assertThat(selected.id()).isEqualTo(expectedId);
    }
}
