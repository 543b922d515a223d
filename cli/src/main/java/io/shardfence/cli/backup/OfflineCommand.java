package io.shardfence.cli.backup;

import io.shardfence.cli.support.CliCommand;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** A backup command that needs no cluster. */
abstract class OfflineCommand extends CliCommand {
    /** Accepted so that a script can pass the same options to every backup command. */
    @SuppressWarnings("UnusedVariable")
    @Option(names = "--cluster", hidden = true)
    private Path clusterFile;
}
