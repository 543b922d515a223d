package io.shardfence.cli.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.cli.fixture.Cli;
import io.shardfence.cli.init.Host;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.NodeEntry;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class NewNodeOptionsTest {
    @Test
    void newNodeOfAZonedClusterAlwaysHasAZone(@TempDir Path directory) {
        Cli.runCommand("init", "--dir", directory.toString(), "--hosts", "127.0.0.1@a,127.0.0.2@b,127.0.0.3@c")
                .expectExitCode(0);
        ClusterFile file = ClusterFile.load(directory.resolve("cluster.yaml"));
        NodeEntry replaced = file.getNode("server-2");

        assertThat(getZone(file, replaced, "--host=127.0.0.4")).isEqualTo("b");
        assertThat(getZone(file, replaced, "--host=127.0.0.3")).isEqualTo("c");
        assertThat(getZone(file, null, "--host=127.0.0.4", "--zone=d")).isEqualTo("d");
        assertThatThrownBy(() -> getZone(file, null, "--host=127.0.0.4")).hasMessageContaining("--zone is required");
    }

    private static String getZone(ClusterFile file, @Nullable NodeEntry replaced, String... arguments) {
        return CommandLine.populateCommand(new NewNodeOptions(), arguments)
                .createEntry(file, "new", NodeEntry.Role.SERVER, replaced)
                .zone();
    }

    @Test
    void hostsWithoutAServerGetTheNextNamesAndTheirZones(@TempDir Path clusterDirectory) {
        Cli.runCommand("init", "--hosts=a@x,b@y,c@z", "--dir=" + clusterDirectory)
                .expectExitCode(0);
        ClusterFile zonedFile = ClusterFile.load(clusterDirectory.resolve("cluster.yaml"));
        List<Host> hosts = List.of(new Host("c", "z"), new Host("d", "x"), new Host("e", "y"), new Host("d", ""));

        assertThat(new NewNodeOptions().createServers(zonedFile, hosts))
                .extracting(node -> node.name() + " " + node.host() + " " + node.zone())
                .containsExactly("server-4 d x", "server-5 e y");
        assertThatThrownBy(() -> new NewNodeOptions().createServers(zonedFile, List.of(new Host("c", "x"))))
                .hasMessageContaining("its server is in 'z'");
        assertThatThrownBy(() ->
                        new NewNodeOptions().createServers(zonedFile, List.of(new Host("d", "x"), new Host("e", ""))))
                .hasMessageContaining("--zone is required");
    }
}
