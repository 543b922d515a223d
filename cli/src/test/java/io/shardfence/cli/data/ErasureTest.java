package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Where rows stay on the servers' disks after the cluster no longer needs them. */
class ErasureTest {
    private static final String SECRET = "customer@example.org";

    @RegisterExtension
    final TestCluster cluster = new TestCluster(new LocalClusterOptions(1, 4, null, layout -> layout.setShardCount(4)));

    @Test
    void removedServerKeepsNoRow() {
        Map<String, String> rows = IntStream.range(0, 200)
                .boxed()
                .collect(Collectors.toMap(index -> "key" + index, index -> SECRET + index));
        Path directory = cluster.getDataDirectory("server-2");
        TestRows.writeRows(cluster, rows);
        assertThat(listFilesWithSecret(directory)).isNotEmpty();

        cluster.runCli("node", "remove", "server-2", "--wait").expectExitCode(0);

        TestCluster.waitUntil(
                "no file has a row", () -> listFilesWithSecret(directory).isEmpty());
        assertThat(TestRows.readRows(cluster)).isEqualTo(rows);
    }

    @Test
    void healthNamesTheDirectoriesThatOnlyAnOperatorDeletes() throws IOException {
        Path archive = cluster.getDataDirectory("server-1").resolve("damaged-20270101T000000Z");
        Files.createDirectories(archive.resolve("state"));
        Files.createDirectories(cluster.getDataDirectory("server-3").resolve("diverged"));

        TestCluster.waitUntil(
                "health names the archive", () -> cluster.runCli("health").out().contains("server-1:" + archive));

        assertThat(cluster.getAdmin().checkHealth().getRowArchivesList()).containsExactly("server-1:" + archive);
    }

    private static List<Path> listFilesWithSecret(Path directory) {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(Files::isRegularFile)
                    .filter(ErasureTest::hasSecret)
                    .toList();
        } catch (IOException | UncheckedIOException e) {
            // The server has deleted a file during the walk.
            return List.of(directory);
        }
    }

    private static boolean hasSecret(Path file) {
        try {
            return Files.readString(file, ISO_8859_1).contains(SECRET);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
