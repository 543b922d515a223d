package io.shardfence.cli.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.config.ClusterFile;
import io.shardfence.config.ClusterFileBuilder;
import io.shardfence.config.NodeEntry;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterFileMissingNodesTest {
    @Test
    void memberThatTheFileLacksIsNamed(@TempDir Path directory) {
        ClusterFile newerFile = createFile(directory, 2);

        assertThat(ClusterFileEdits.describeMissingNodes(createFile(directory, 1), newerFile.nodes())
                        .orElseThrow())
                .contains("lacks server-2,");
        assertThat(ClusterFileEdits.describeMissingNodes(newerFile, newerFile.nodes()))
                .isEmpty();
    }

    private static ClusterFile createFile(Path directory, int serverCount) {
        ClusterFileBuilder builder = new ClusterFileBuilder(directory.resolve("cluster.yaml"))
                .addNode(NodeEntry.Role.COORDINATOR, "127.0.0.1", "", 7400, 7401, 0);
        for (int index = 0; index < serverCount; index++) {
            int port = 7430 + 3 * index;
            builder.addNode(NodeEntry.Role.SERVER, "127.0.0.1", "", port, port + 1, port + 2);
        }
        return builder.setShardCount(1).setReplicaCount(1).build();
    }
}
