package io.shardfence.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.cli.fixture.Cli;
import io.shardfence.cli.fixture.CliResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnconfirmedSnapshotsTest {
    @Test
    void verifyRejectsADirectoryWithAnUnconfirmedShard(@TempDir Path directory) throws Exception {
        try (Stream<Path> files =
                Files.list(Path.of(getClass().getResource("/snapshots-0.2.0").toURI()))) {
            for (Path file : files.toList()) {
                Files.copy(file, directory.resolve(file.getFileName()));
            }
        }
        Cli.runCommand("verify", directory.toString()).expectExitCode(0);
        Files.createFile(directory.resolve("shard-0.unconfirmed"));

        CliResult result =
                Cli.runCommand("verify", directory.toString(), "--json").expectExitCode(3);

        assertThat(result.parseJson().get("unconfirmed_shards")).hasToString("[0]");
    }
}
