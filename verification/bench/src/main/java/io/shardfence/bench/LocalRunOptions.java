package io.shardfence.bench;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that {@code bench} and {@code demo} share. */
final class LocalRunOptions {
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help and exit.")
    boolean help;

    @Option(names = "--json", description = "Print the report as one JSON value.")
    boolean json;

    // Not java.io.tmpdir, which is often in memory, where an fsync costs nothing.
    @Option(
            names = "--dir",
            paramLabel = "D",
            defaultValue = "/var/tmp",
            description = "Where the cluster's temporary directory is created. Default: ${DEFAULT-VALUE}.")
    Path parentDirectory;

    @Option(names = "--base-port", paramLabel = "P", description = "The cluster's first port. Default: a free range.")
    @Nullable
    Integer basePort;

    @Option(names = "--keep-logs", paramLabel = "D", description = "Copy the nodes' logs to this directory at the end.")
    @Nullable
    Path logDirectory;

    RunOptions createRunOptions(
            @Nullable Path clusterFile,
            LoaderShare share,
            long startAtMs,
            @Nullable Integer samplerPort,
            @Nullable Path eventLog,
            BooleanSupplier isEndRequested) {
        return new RunOptions(
                clusterFile,
                parentDirectory,
                basePort,
                logDirectory,
                share,
                startAtMs,
                samplerPort,
                eventLog,
                isEndRequested);
    }

    /** Prints the report and returns the exit code. */
    int printReport(PrintWriter output, BenchReport report, Function<BenchReport, String> textFormatter) {
        output.println(json ? ReportFormatter.formatJson(report) : textFormatter.apply(report));
        output.flush();
        return report.passed() ? 0 : 1;
    }
}
