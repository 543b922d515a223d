package io.shardfence.bench;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code shardfence bench}. Later versions are timed against earlier ones, so these options must keep working. */
@Command(
        name = "bench",
        sortOptions = false,
        subcommands = SampleCommand.class,
        description = "Run load and faults on real processes, check the recorded history and report the figures.",
        footer = "%nExit code 1 means that a promise was broken or that the run could not complete.")
public final class BenchCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(
            names = "--workload",
            paramLabel = "NAME|FILE",
            defaultValue = "small",
            description = "One of " + WorkloadLoader.BUILT_IN_NAMES + ", or a YAML file. Default: small.")
    private String workload;

    @Option(names = "--phases", paramLabel = "NAME", split = ",", description = "Run only these phases, in this order.")
    private List<String> phases = new ArrayList<>();

    @Option(
            names = "--faults",
            paramLabel = "KIND",
            split = ",",
            description =
                    "Run one phase for each of none, step-down, kill, pause, kill-server or external, modelled on the phase with the most stops.")
    private List<String> faults = new ArrayList<>();

    @Option(names = "--duration", paramLabel = "TIME", description = "The length of each phase, such as 30s or 5m.")
    private @Nullable String duration;

    @Option(
            names = "--write-rate",
            paramLabel = "N",
            description = "Writes per second, over all loaders, in the phases that set no rate of their own.")
    private @Nullable Integer writeRate;

    @Option(names = "--stops", paramLabel = "N", description = "The stops in each phase.")
    private @Nullable Integer stopCount;

    @Option(names = "--aborts", paramLabel = "N", description = "The aborted reshards in each phase.")
    private @Nullable Integer abortCount;

    @Option(names = "--protocol", paramLabel = "java|resp", description = "How reads and writes reach the cluster.")
    private @Nullable String protocol;

    @Option(
            names = "--set",
            paramLabel = "PATH=VALUE",
            description = "Override any setting, as in --set cluster.servers=32.")
    private Map<String, String> settings = new LinkedHashMap<>();

    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            description =
                    "Use this running cluster instead of starting one. The run writes rows to it and reshards it, so $SHARDFENCE_CLUSTER is never used.")
    private @Nullable Path clusterFile;

    @Option(
            names = "--loader-index",
            paramLabel = "I",
            description = "This process's index among the loaders, from 0. Only loader 0 sends commands and faults.")
    private int loaderIndex;

    @Option(
            names = "--loader-count",
            paramLabel = "N",
            defaultValue = "1",
            description = "The number of processes that share the load, each with its own keys.")
    private int loaderCount;

    @Option(
            names = "--start-at",
            paramLabel = "UNIX_SECONDS",
            description = "Begin the first phase no earlier than this, so that loaders begin together.")
    private long startAtSeconds;

    @Option(
            names = "--sampler-port",
            paramLabel = "P",
            description =
                    "The port of `bench sample` on every server's host. Preloaded rows on other machines need it.")
    private @Nullable Integer samplerPort;

    @Option(
            names = "--event-log",
            paramLabel = "FILE",
            description = "Write each stop and abort, and the write latencies of every 200 ms, as JSON lines.")
    private @Nullable Path eventLog;

    @Option(
            names = "--until-eof",
            description = "When standard input ends, ignore the rest of each phase's duration and go on to the checks.")
    private boolean isUntilEof;

    @Mixin
    private LocalRunOptions local;

    @Override
    public Integer call() {
        LoaderShare share = new LoaderShare(loaderIndex, loaderCount);
        if (loaderCount > 1 && clusterFile == null) {
            throw new IllegalArgumentException("--loader-count " + loaderCount + " needs --cluster");
        }
        RunOptions options = local.createRunOptions(
                clusterFile,
                share,
                TimeUnit.SECONDS.toMillis(startAtSeconds),
                samplerPort,
                eventLog,
                isUntilEof ? watchStandardInput() : () -> false);
        BenchReport report = new BenchRun(
                        workload, loadWorkload(), options, spec.commandLine().getErr())
                .runWorkload();
        return local.printReport(spec.commandLine().getOut(), report, ReportFormatter::formatText);
    }

    /** Returns whether standard input has ended. */
    private static BooleanSupplier watchStandardInput() {
        return BackgroundTask.start("standard-input", () -> {
            try {
                System.in.transferTo(OutputStream.nullOutputStream());
            } catch (IOException e) {
                throw new UncheckedIOException("cannot read standard input for --until-eof", e);
            }
        })::checkDone;
    }

    Workload loadWorkload() {
        WorkloadLoader loader = new WorkloadLoader(workload);
        settings.forEach(loader::setValue);
        if (!phases.isEmpty()) {
            loader.selectPhases(phases);
        }
        if (!faults.isEmpty()) {
            loader.replaceFaults(faults);
        }
        if (writeRate != null) {
            loader.setValue("phase_defaults.write_rate", writeRate.toString());
        }
        loader.overridePhases("duration", duration);
        loader.overridePhases("stops", stopCount);
        loader.overridePhases("aborts", abortCount);
        loader.overridePhases("protocol", protocol);
        return loader.createWorkload();
    }
}
