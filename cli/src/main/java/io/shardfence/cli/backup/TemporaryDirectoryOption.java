package io.shardfence.cli.backup;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** Where a command keeps the compressed rows that it serves to the servers. */
final class TemporaryDirectoryOption {
    @Option(
            names = "--temp-directory",
            paramLabel = "DIR",
            defaultValue = "${env:TMPDIR:-/var/tmp}",
            description =
                    "Holds a compressed copy of local files while the servers load them (default: TMPDIR, or /var/tmp).")
    private Path path;

    Path getPath() {
        return path;
    }
}
