package io.shardfence.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AllowedRepositoriesTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "allowed, true",
        "allowed/, true",
        "allowed/new/nested, true",
        "alias/new, true",
        "allowed/inward/new, true",
        "allowed-other, false",
        "., false",
        "allowed/../outside, false",
        "allowed/new/../../outside, false",
        "allowed/outward, false",
        "allowed/outward/new, false",
        "allowed/dangling, false",
        "allowed/dangling/new, false",
        "allowed/loop/new, false"
    })
    void directoryIsAllowedOnlyIfItsRealPathIsWithinAnEntry(String name, boolean expected) throws IOException {
        Path allowed = Files.createDirectory(directory.resolve("allowed"));
        Files.createSymbolicLink(directory.resolve("alias"), allowed);
        Files.createSymbolicLink(allowed.resolve("inward"), Files.createDirectory(allowed.resolve("inner")));
        Files.createSymbolicLink(allowed.resolve("outward"), Files.createDirectory(directory.resolve("outside")));
        Files.createSymbolicLink(allowed.resolve("dangling"), directory.resolve("absent"));
        Files.createSymbolicLink(allowed.resolve("loop"), allowed.resolve("loop"));

        for (String entry : List.of("allowed", "alias")) {
            assertThat(new AllowedRepositories(List.of(directory + "/" + entry))
                            .findRefusal(directory + "/" + name, "")
                            .isEmpty())
                    .isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "s3://bucket/nightly, http://127.0.0.1:1, true",
        "s3://bucket/nightly/2027, http://127.0.0.1:1/, true",
        "s3://bucket/nightly-other, http://127.0.0.1:1, false",
        "s3://bucket, http://127.0.0.1:1, false",
        "s3://bucket/nightly/../other, http://127.0.0.1:1, false",
        "s3://bucket/nightly, http://127.0.0.1:2, false",
        "s3://bucket/nightly, '', false",
        "/bucket/nightly, http://127.0.0.1:1, false"
    })
    void prefixIsAllowedOnlyAtTheEndpointOfItsEntry(String location, String endpoint, boolean expected) {
        AllowedRepositories allowed =
                new AllowedRepositories(List.of("s3://bucket/nightly/?endpoint=http://127.0.0.1:1"));

        assertThat(allowed.findRefusal(location, endpoint).isEmpty()).isEqualTo(expected);
    }

    @Test
    void entryWithoutAnEndpointAllowsOnlyThatOfTheEnvironment() {
        AllowedRepositories allowed = new AllowedRepositories(List.of("s3://bucket"));

        assertThat(allowed.findRefusal("s3://bucket/nightly", AllowedRepositories.getDefaultEndpoint()))
                .isEmpty();
        assertThat(allowed.findRefusal("s3://bucket/nightly", "http://127.0.0.1:2"))
                .isPresent();
        assertThat(allowed.findRefusal("s3://bucket2", AllowedRepositories.getDefaultEndpoint()))
                .isPresent();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "backups", "/mnt/../etc", "s3://", "http://bucket"})
    void malformedEntryIsRefused(String entry) {
        assertThatThrownBy(() -> new AllowedRepositories(List.of(entry)))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining("allowed_repositories");
    }
}
