package io.shardfence.cli.data;

import static io.shardfence.cli.fixture.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.TestCluster;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class ChunkSplitTest {
    private static final int ROW_COUNT = 1_000;

    @RegisterExtension
    final TestCluster source = new TestCluster(new LocalClusterOptions(
            1, 3, null, layout -> layout.setShardCount(3).setChunkCount(3)));

    @RegisterExtension
    final TestCluster target = new TestCluster(new LocalClusterOptions(
            1, 1, null, layout -> layout.setShardCount(2).setReplicaCount(1).setChunkCount(7)));

    private final Map<String, String> rows = new TreeMap<>();

    @Test
    void backupStaysIncrementalAcrossSplitsAndMovesAndRestoresIntoAnotherShape(@TempDir Path directory) {
        String repository = directory.resolve("repository").toString();
        writeRows(ROW_COUNT, "a".repeat(9_000));
        source.runJson(0, "backup", "--repository", repository);
        writeRows(100, "second");
        source.runJson(0, "backup", "--repository", repository);

        source.runJson(2, "balancer", "set", "--split-size", "1KiB");
        source.runJson(0, "balancer", "set", "--split-size", "1MiB");
        waitUntil(
                "the chunks have split twice",
                () -> source.getAdmin().getBriefStatus().getChunkCount() == 12);
        writeRows(50, "third");
        source.runJson(0, "reshard", "--range", "5%..45%", "--to", "2", "--wait");

        JsonNode backup = source.runJson(0, "backup", "--repository", repository);
        assertThat(backup.get("incremental").asBoolean()).isTrue();
        source.runJson(0, "backup", "prune", "--keep", "1", "--repository", repository);
        target.runJson(0, "restore", "--repository", repository);
        assertThat(TestRows.readRows(target)).isEqualTo(rows);
        assertThat(TestRows.readRows(source)).isEqualTo(rows);

        String snapshots = directory.resolve("snapshots").toString();
        source.runJson(0, "backup", "--output", snapshots);
        assertThat(source.runJson(0, "verify", snapshots).get("row_count").asInt())
                .isEqualTo(ROW_COUNT);
    }

    private void writeRows(int rowCount, String value) {
        Map<String, String> changes = new TreeMap<>();
        IntStream.range(0, rowCount).forEach(index -> changes.put("key" + index, value));
        TestRows.writeRows(source, changes);
        rows.putAll(changes);
    }
}
