package io.shardfence.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.backup.HistoryCheck;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.config.ClusterFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(300)
class StaleClusterFileExportTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @RegisterExtension
    final TestCluster cluster =
            new TestCluster(new LocalClusterOptions(1, 1, null, layout -> layout.setReplicaCount(1)));

    @Test
    void historyCheckFindsCoordinatorsThatTheFileLacks() throws Exception {
        TestRows.writeRows(cluster, TestRows.createRows(1));
        String current = Files.readString(cluster.getDirectory().resolve("cluster.yaml"));
        String stale = current.replace("name: coordinator-1, id: 1,", "name: removed, id: 99,");
        assertThat(stale).isNotEqualTo(current);
        Path path = Files.writeString(cluster.getDirectory().resolve("stale.yaml"), stale);
        List<String> notices = new ArrayList<>();

        try (ShardfenceClient client = ShardfenceClient.connect(ClusterFile.load(path), TIMEOUT)) {
            HistoryCheck.beginCheck(client, TIMEOUT).requireSameHistory(notices::add);
        }

        assertThat(notices).isEmpty();
    }
}
