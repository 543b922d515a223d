package io.shardfence.cli.init;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MistypedHostsTest {
    private static final Set<String> KNOWN_ZONES = Set.of("zone-a", "zone-b");

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"10.0.0.7 db7", "10.0.0.7 db.example.com", "db7 10.0.0.7", "db7 db8", "zone-a db7"})
    void secondFieldThatMayBeNoZoneNeedsAHeader(String line) throws IOException {
        Path file = writeFile("db6 zone-a\n" + line);

        assertThatIllegalArgumentException()
                .isThrownBy(() -> Host.readFile(file))
                .withMessageContainingAll(line, "'host zone'");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Host.readFile(file, KNOWN_ZONES))
                .withMessageContainingAll(line, "no such zone");
        assertThat(Host.readFile(writeFile("host zone\n" + line))).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "10.0.0.1 zone-a\n10.0.0.2 rack2",
                "10.0.0.1 eu-west-1a\n10.0.0.2 eu-west-1b",
                "10.0.0.1 fsn1\n10.0.0.2 fsn1",
                "rack1-db1 east\ndb2 fsn1"
            })
    void ordinaryZonesNeedNoHeader(String text) throws IOException {
        assertThat(Host.readFile(writeFile(text))).hasSize(2);
    }

    @Test
    void addedHostsNeedAHeaderOnlyForANewZone() throws IOException {
        assertThat(Host.readFile(writeFile("db7 zone-b\ndb8"), KNOWN_ZONES))
                .containsExactly(new Host("db7", "zone-b"), new Host("db8", ""));
        assertThat(Host.readFile(writeFile("host zone\ndb7 zone-c"), KNOWN_ZONES))
                .containsExactly(new Host("db7", "zone-c"));
        Path file = writeFile("host\ndb7 zone-c");
        assertThatIllegalArgumentException().isThrownBy(() -> Host.readFile(file, KNOWN_ZONES));
    }

    @Test
    void sshTargetIsRefused() throws IOException {
        Path file = writeFile("root@db7");

        assertThatIllegalArgumentException()
                .isThrownBy(() -> Host.readFile(file))
                .withMessageContaining("line 1: 'root@db7' looks like USER@HOST");
    }

    private Path writeFile(String text) throws IOException {
        return Files.writeString(directory.resolve("hosts"), text);
    }
}
