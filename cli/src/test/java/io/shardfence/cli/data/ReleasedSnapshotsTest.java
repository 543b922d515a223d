package io.shardfence.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.cli.fixture.TestCluster;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ReleasedSnapshotsTest {
    @RegisterExtension
    final TestCluster cluster =
            new TestCluster(layout -> layout.setShardCount(3).setChunkCount(12));

    @Test
    void backupThatAnEarlierReleaseWroteVerifiesAndRestores() throws Exception {
        String directory =
                Path.of(getClass().getResource("/snapshots-0.2.0").toURI()).toString();

        cluster.runJson(0, "verify", directory);
        cluster.runJson(0, "restore", directory);

        assertThat(TestRows.readRows(cluster))
                .isEqualTo(IntStream.range(0, 10)
                        .boxed()
                        .collect(Collectors.toMap(index -> "key" + index, index -> "value" + index)));
    }
}
