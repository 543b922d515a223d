package io.shardfence.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.cli.fixture.Cli;
import io.shardfence.cli.fixture.CliResult;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.ClusterFileBuilder;
import io.shardfence.config.NodeEntry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupOutputKeyTest {
    @Test
    void refusalOfAKeyNamesTheVariableThatMayHaveSetIt(@TempDir Path directory) throws IOException {
        // The refusal precedes every request, so the coordinator's socket needs no handler.
        try (ServerSocket coordinator = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            String host = coordinator.getInetAddress().getHostAddress();
            ClusterFile file = new ClusterFileBuilder(directory.resolve("cluster.yaml"))
                    .addNode(NodeEntry.Role.COORDINATOR, host, "", 1, coordinator.getLocalPort(), 0)
                    .addNode(NodeEntry.Role.SERVER, host, "", 2, 3, 4)
                    .setShardCount(1)
                    .setReplicaCount(1)
                    .build();
            file.save();

            CliResult result = Cli.runCommand(
                    "backup",
                    "--output=" + directory.resolve("output"),
                    "--key-file=" + directory.resolve("key"),
                    "--cluster=" + file.path());

            assertThat(result.expectExitCode(ExitCodes.INVALID).err()).contains("unset SHARDFENCE_KEY_FILE");
            assertThat(directory.resolve("output")).doesNotExist();
        }
    }
}
