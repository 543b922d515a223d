package io.shardfence.cli.data;

import io.shardfence.cli.fixture.Tools;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Installs the scripts of src/test/node with their libraries. */
final class NodePackages {
    private NodePackages() {}

    static void installInto(Path directory) throws Exception {
        try (Stream<Path> files = Files.list(Path.of("src", "test", "node"))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                Files.copy(file, directory.resolve(file.getFileName()));
            }
        }
        Tools.runProgram(
                "npm",
                List.of("ci", "--prefix", directory.toString(), "--prefer-offline", "--ignore-scripts", "--no-audit"),
                "");
    }
}
