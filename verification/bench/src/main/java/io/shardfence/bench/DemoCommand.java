package io.shardfence.bench;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code shardfence demo}: the workload of that name, reported as promises and their evidence. */
@Command(
        name = "demo",
        description =
                "Start a local cluster, load and rebalance it under leader changes, run a backup and an aborted reshard, check every promise, and clean up.")
public final class DemoCommand implements Callable<Integer> {
    private static final String WORKLOAD = "demo";

    @Spec
    private CommandSpec spec;

    @Mixin
    private LocalRunOptions local;

    @Override
    public Integer call() {
        Workload workload = new WorkloadLoader(WORKLOAD).createWorkload();
        RunOptions options = local.createRunOptions(null, LoaderShare.ALL, 0, null, null, () -> false);
        BenchReport report =
                new BenchRun(WORKLOAD, workload, options, spec.commandLine().getErr()).runWorkload();
        return local.printReport(spec.commandLine().getOut(), report, DemoCommand::formatPromises);
    }

    private static String formatPromises(BenchReport report) {
        if (report.check() == null) {
            return ReportFormatter.formatVerdict(report);
        }
        return "\n" + report.check().formatText() + "\n\n" + ReportFormatter.formatVerdict(report) + " through "
                + report.phases().stream()
                        .mapToLong(PhaseReport::coordinatorTerms)
                        .sum()
                + " elections of a coordinator leader";
    }
}
