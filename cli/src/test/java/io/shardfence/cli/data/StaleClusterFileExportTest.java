package io.shardfence.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.Cli;
import io.shardfence.cli.fixture.CliResult;
import io.shardfence.cli.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(300)
class StaleClusterFileExportTest {

    @RegisterExtension
    final TestCluster cluster =
            new TestCluster(new LocalClusterOptions(1, 1, null, layout -> layout.setReplicaCount(1)));

    @Test
    void exportNeedsNoCoordinatorOfTheFile() throws Exception {
        TestRows.writeRows(cluster, TestRows.createRows(1));
        String current = Files.readString(cluster.getDirectory().resolve("cluster.yaml"));
        String stale = current.replace("name: coordinator-1, id: 1,", "name: removed, id: 99,");
        assertThat(stale).isNotEqualTo(current);
        Path path = Files.writeString(cluster.getDirectory().resolve("stale.yaml"), stale);
        CliResult result =
                Cli.runCommand("export", "--output=-", "--cluster=" + path).expectExitCode(0);

        assertThat(result.out()).hasLineCount(1);
        assertThat(result.err()).doesNotContain("warning");
    }
}
