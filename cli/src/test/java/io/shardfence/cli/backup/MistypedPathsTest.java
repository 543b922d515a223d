package io.shardfence.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.backup.job.RepositoryAccesses;
import io.shardfence.cli.fixture.Cli;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MistypedPathsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "s3:/bucket/x",
                "s3:bucket",
                "s3//bucket/x",
                "host:/b",
                "root@host:b",
                "~/b",
                "$HOME/b",
                " /mnt/b"
            })
    void mistypedRepositoryIsNoDirectory(String location) {
        assertThat(Cli.runCommand("backup", "list", "--repository", location)
                        .expectExitCode(2)
                        .err())
                .contains("'" + location + "' looks like");
    }

    @ParameterizedTest
    @ValueSource(strings = {"backups", "./host:/b", "backups-14:30/x", "mnt/a:b", "/mnt/~b"})
    void otherPathsAreDirectories(String location) throws IOException {
        assertThat(RepositoryAccesses.createAccess(location, null).getLocation())
                .isEqualTo(Path.of(location).toAbsolutePath().normalize().toString());
    }

    @Test
    void unexpandedTildeIsRefusedInEveryPathOption() {
        assertThat(Cli.runCommand("export", "--output=~/rows.jsonl")
                        .expectExitCode(2)
                        .err())
                .contains("has not expanded the ~ in '~/rows.jsonl'");
        assertThat(Cli.runCommand("node", "add", "--hosts-file=~/hosts")
                        .expectExitCode(2)
                        .err())
                .contains("has not expanded the ~");
    }
}
