package io.shardfence.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Runs one phase: its load, faults, commands and reshards at once, each on its own threads. */
final class PhaseRunner {
    private static final Duration WINDOW = Duration.ofMillis(200);
    private static final int WINDOWS_PER_PROGRESS_LINE = 10;

    private final RunContext run;
    private final Phase phase;
    private final CommandRecorder commands;
    private final ReshardDriver reshards;
    private final FaultInjector faults;
    private final LoadStatistics load = new LoadStatistics();
    private final List<Long> reshardDurationsNs = new ArrayList<>();
    private volatile boolean areCommandsFinished;
    private volatile boolean isFinished;

    PhaseRunner(RunContext run, Phase phase, CommandRecorder commands, ReshardDriver reshards) {
        this.run = run;
        this.phase = phase;
        this.commands = commands;
        this.reshards = reshards;
        this.faults = new FaultInjector(run, phase);
    }

    PhaseReport runPhase(List<? extends DataConnection> connections) {
        if (run.share().isOperator() && phase.renewImbalance()) {
            run.progress().accept("renewing the imbalance before phase " + phase.name());
            reshards.renewImbalance();
        }
        CommandRecorder.Call hold = run.share().isOperator() && !phase.balancer() ? commands.sendStop() : null;
        ClusterCounters before = ClusterCounters.readCounters(run);
        Operator operator = new Operator(
                run, phase, commands, reshards, before.status().getSettings().getMaxConcurrentMoves());
        List<BackgroundTask> continuousTasks = new ArrayList<>(startLoad(connections));
        List<BackgroundTask> finiteTasks = new ArrayList<>();
        try {
            if (run.share().isOperator()) {
                continuousTasks.add(BackgroundTask.start("faults", () -> faults.runFaults(() -> isFinished)));
                finiteTasks.add(BackgroundTask.start("operator", () -> runCommands(operator, before.timeNs())));
                finiteTasks.add(BackgroundTask.start("reshards", this::runReshards));
                if (phase.untilBalanced()) {
                    finiteTasks.add(BackgroundTask.start("balance", reshards::waitForBalance));
                }
            }
            monitorTasks(before.timeNs() + phase.duration().toNanos(), finiteTasks, continuousTasks);
            isFinished = true;
            long writesPerSecond =
                    Math.round(load.getAcknowledgedWriteCount() / RunClock.getSecondsSince(before.timeNs()));
            continuousTasks.forEach(BackgroundTask::join);
            load.closeWindow();
            PhaseReport report = createReport(operator, writesPerSecond, before, ClusterCounters.readCounters(run));
            if (hold != null) {
                commands.releaseStop(hold);
            }
            return report;
        } finally {
            isFinished = true;
            Stream.concat(finiteTasks.stream(), continuousTasks.stream()).forEach(BackgroundTask::close);
        }
    }

    private List<BackgroundTask> startLoad(List<? extends DataConnection> connections) {
        List<BackgroundTask> tasks = new ArrayList<>();
        for (int index = 0; index < connections.size(); index++) {
            LoadGenerator generator = new LoadGenerator(run, phase, connections.get(index), load);
            int concurrency = new LoaderShare(index, connections.size())
                    .getShare(run.share().getShare(phase.peakConcurrency()));
            double writeRate = (double) phase.writeRate() / run.share().count() / connections.size();
            if (concurrency > 0) {
                tasks.add(BackgroundTask.start(
                        "load-" + index, () -> generator.runClosedLoop(concurrency, () -> isFinished)));
            } else if (phase.peakConcurrency() == 0 && writeRate > 0) {
                tasks.add(BackgroundTask.start(
                        "load-" + index, () -> generator.runOpenLoop(writeRate, () -> isFinished)));
            }
        }
        return tasks;
    }

    private void runCommands(Operator operator, long startNs) {
        operator.runCommands(startNs);
        RunClock.sleepUntil(startNs + phase.duration().toNanos());
        areCommandsFinished = true;
    }

    private void runReshards() {
        if (phase.reshardPercent() > 0) {
            do {
                reshardDurationsNs.add(reshards.commitReshard(phase.reshardPercent()));
            } while (phase.repeatReshard() && !areCommandsFinished);
        }
    }

    /** Closes latency windows and prints progress until the duration has passed and the finite tasks have ended. */
    private void monitorTasks(long endNs, List<BackgroundTask> finiteTasks, List<BackgroundTask> continuousTasks) {
        ProgressLine progressLine = new ProgressLine(run, phase, load);
        for (int windowCount = 1; ; windowCount++) {
            RunClock.sleepFor(WINDOW);
            load.closeWindow();
            continuousTasks.forEach(BackgroundTask::checkDone);
            long doneCount =
                    finiteTasks.stream().filter(BackgroundTask::checkDone).count();
            if (run.processes() != null) {
                run.processes().checkNodesAlive();
            }
            if (windowCount % WINDOWS_PER_PROGRESS_LINE == 0) {
                progressLine.printProgress();
            }
            if (doneCount == finiteTasks.size() && RunClock.getNowNs() >= endNs) {
                return;
            }
        }
    }

    private PhaseReport createReport(
            Operator operator, long writesPerSecond, ClusterCounters before, ClusterCounters after) {
        double seconds = (after.timeNs() - before.timeNs()) / 1e9;
        int faultCount = faults.getFaultTimesNs().size();
        long termCount = after.status().getTerm() - before.status().getTerm();
        return new PhaseReport(
                phase.name(),
                phase.fault(),
                phase.compareTo(),
                seconds,
                writesPerSecond,
                load.summarizeWrites(),
                load.summarizeReads(),
                load.getErrorCounts(),
                CommandStatistics.computeStatistics(operator, faults.getFaultTimesNs(), load),
                Math.round((after.status().getMovesCommitted() - before.status().getMovesCommitted()) / seconds),
                (after.status().getBytesMoved() - before.status().getBytesMoved()) / seconds / (1 << 20),
                faultCount,
                termCount,
                Math.max(0, termCount - (phase.fault().changesLeader() ? faultCount : 0)),
                after.countShardElectionsSince(before),
                LatencySummary.summarizeLatencies(faults.getRestartDurationsNs().stream()),
                LatencySummary.summarizeLatencies(reshardDurationsNs.stream()),
                after.computeCpuCoresSince(before));
    }
}
