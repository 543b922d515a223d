package io.shardfence.bench;

import io.shardfence.config.NodeEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs one phase: its load, faults, commands and reshards at once, each on its own threads. */
final class PhaseRunner {
    private static final Duration WINDOW = Duration.ofMillis(200);
    private static final Duration END_POLL_INTERVAL = Duration.ofMillis(5);
    private static final int WINDOWS_PER_PROGRESS_LINE = 10;

    private final RunContext run;
    private final Phase phase;
    private final CommandRecorder commands;
    private final ReshardDriver reshards;
    private final RunHold hold;
    private final @Nullable RowMeter meter;
    private final FaultInjector faults;
    private final LoadStatistics load;
    private final List<Long> reshardDurationsNs = new ArrayList<>();
    /** The tasks that the phase waits for. */
    private final List<BackgroundTask> finiteTasks = new ArrayList<>();
    /** The faults and periodic stops, which end when the finite tasks have. */
    private final List<BackgroundTask> disturbingTasks = new ArrayList<>();
    /** The load, which also runs during the lead-in and the observation. */
    private final List<BackgroundTask> loadTasks = new ArrayList<>();

    private volatile ReshardDriver.@Nullable TimedJob timedJob;
    private volatile boolean isBalanced;
    private volatile boolean areCommandsFinished;
    private volatile boolean isWorkFinished;
    private volatile boolean isFinished;

    /** {@code meter} is null unless the workload has preloaded rows and this loader sends the commands. */
    PhaseRunner(
            RunContext run,
            Phase phase,
            CommandRecorder commands,
            ReshardDriver reshards,
            RunHold hold,
            @Nullable RowMeter meter) {
        this.run = run;
        this.phase = phase;
        this.commands = commands;
        this.reshards = reshards;
        this.hold = hold;
        this.meter = meter;
        this.load = new LoadStatistics(run.events(), run.getKeys()::getPosition);
        this.faults = new FaultInjector(run, phase);
    }

    /** Runs the phase with its load on {@code connections}. A rebuild removes the first of {@code servers}. */
    PhaseReport runPhase(List<? extends DataConnection> connections, List<NodeEntry> servers) {
        preparePhase();
        List<BackgroundTask> samplingTasks = new ArrayList<>();
        try {
            // Without a lead-in the load starts last, so that its first operations count however long the queries take.
            if (!phase.leadIn().isZero()) {
                loadTasks.addAll(startLoad(connections));
                RunClock.sleepFor(phase.leadIn());
            }
            RowMeter.Measurement measurement = meter == null ? null : meter.beginPhase(phase, servers);
            if (measurement != null) {
                samplingTasks.add(BackgroundTask.start("samples", measurement::runSampling));
            }
            ClusterCounters before = ClusterCounters.readCounters(run);
            load.discardLeadIn();
            if (phase.leadIn().isZero()) {
                loadTasks.addAll(startLoad(connections));
            }
            // A hold would pause the removal that a rebuild phase measures.
            hold.setHeld(!phase.balancer() && !phase.rebuild());
            Operator operator = new Operator(
                    run,
                    phase,
                    commands,
                    reshards,
                    hold,
                    before.status().getSettings().getMaxConcurrentMoves());
            if (run.share().isOperator()) {
                startOperatorTasks(operator, before.timeNs(), servers.get(0).name());
            }
            monitorTasks(before.timeNs() + phase.duration().toNanos());
            long workEndNs = RunClock.getNowNs();
            long writesPerSecond =
                    Math.round(load.getAcknowledgedWriteCount() / RunClock.getSecondsSince(before.timeNs()));
            ClusterCounters after = finishWork();
            samplingTasks.forEach(BackgroundTask::checkDone);
            Map<String, Object> figures = measurement == null
                    ? Map.of()
                    : measurement.finishPhase(before.timeNs(), workEndNs, isBalanced, timedJob, load.getTimeline());
            return createReport(operator, writesPerSecond, before, after, figures);
        } finally {
            isWorkFinished = true;
            isFinished = true;
            Stream.of(finiteTasks, disturbingTasks, loadTasks, samplingTasks)
                    .flatMap(List::stream)
                    .forEach(BackgroundTask::close);
        }
    }

    private void preparePhase() {
        if (run.share().isOperator() && phase.renewImbalance()) {
            run.progress().accept("renewing the imbalance before phase " + phase.name());
            reshards.renewImbalance(hold);
        }
        if (run.share().isOperator() && phase.renewBalance()) {
            run.progress().accept("renewing the balance before phase " + phase.name());
            reshards.renewBalance(hold);
        }
        if (!phase.balancer()) {
            hold.setHeld(true);
        }
        // Other loaders would not wait, and so fall out of step.
        if (meter != null && run.share().count() == 1) {
            meter.waitUntilQuiet();
        }
    }

    private void startOperatorTasks(Operator operator, long startNs, String rebuiltServer) {
        disturbingTasks.add(BackgroundTask.start("faults", () -> faults.runFaults(() -> isWorkFinished)));
        if (!phase.stopInterval().isZero()) {
            disturbingTasks.add(
                    BackgroundTask.start("stops", () -> operator.runPeriodicStops(startNs, () -> isWorkFinished)));
        }
        finiteTasks.add(BackgroundTask.start("operator", () -> runCommands(operator, startNs)));
        finiteTasks.add(BackgroundTask.start("reshards", this::runReshards));
        if (phase.untilBalanced()) {
            finiteTasks.add(BackgroundTask.start("balance", () -> {
                RunClock.sleepUntil(startNs + phase.duration().toNanos());
                isBalanced = reshards.waitForBalance(phase.balanceTimeout());
            }));
        }
        if (phase.rebuild()) {
            finiteTasks.add(
                    BackgroundTask.start("rebuild", new ReplicaRebuild(run, commands, rebuiltServer)::rebuildReplicas));
        }
    }

    /** Ends the faults and the moves, then after the observation the load. Returns the counters from before that. */
    private ClusterCounters finishWork() {
        isWorkFinished = true;
        boolean isObserved = !phase.observation().isZero();
        if (!isObserved) {
            finishLoad();
        }
        disturbingTasks.forEach(BackgroundTask::join);
        ClusterCounters counters = ClusterCounters.readCounters(run);
        hold.setBetweenPhases();
        if (isObserved) {
            load.closeWindow();
            load.endTotals();
            monitorTasks(RunClock.getNowNs() + phase.observation().toNanos());
            finishLoad();
        }
        return counters;
    }

    private void finishLoad() {
        isFinished = true;
        loadTasks.forEach(BackgroundTask::join);
        load.closeWindow();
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
        while (!hasDurationEnded(startNs + phase.duration().toNanos())) {
            RunClock.sleepFor(END_POLL_INTERVAL);
        }
        areCommandsFinished = true;
    }

    private boolean hasDurationEnded(long endNs) {
        return RunClock.getNowNs() >= endNs || run.isEndRequested().getAsBoolean();
    }

    private void runReshards() {
        if (phase.reshardBack()) {
            timedJob = reshards.reshardBack(phase.abortAfter());
        }
        if (phase.reshardPercent() > 0) {
            do {
                reshardDurationsNs.add(reshards.commitReshard(phase.reshardPercent()));
            } while (phase.repeatReshard() && !areCommandsFinished);
        }
    }

    /** Closes latency windows and prints progress until the duration has passed and the finite tasks have ended. */
    private void monitorTasks(long endNs) {
        ProgressLine progressLine = new ProgressLine(run, phase, load);
        for (int windowCount = 1; ; windowCount++) {
            RunClock.sleepFor(WINDOW);
            load.closeWindow();
            loadTasks.forEach(BackgroundTask::checkDone);
            disturbingTasks.forEach(BackgroundTask::checkDone);
            long doneCount =
                    finiteTasks.stream().filter(BackgroundTask::checkDone).count();
            if (run.processes() != null) {
                run.processes().checkNodesAlive();
            }
            if (windowCount % WINDOWS_PER_PROGRESS_LINE == 0) {
                progressLine.printProgress();
            }
            if (doneCount == finiteTasks.size() && hasDurationEnded(endNs)) {
                return;
            }
        }
    }

    private PhaseReport createReport(
            Operator operator,
            long writesPerSecond,
            ClusterCounters before,
            ClusterCounters after,
            Map<String, Object> figures) {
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
                Math.round((after.status().getChunksMoved() - before.status().getChunksMoved()) / seconds),
                (after.status().getBytesMoved() - before.status().getBytesMoved()) / seconds / (1 << 20),
                faultCount,
                termCount,
                Math.max(0, termCount - (phase.fault().changesLeader() ? faultCount : 0)),
                after.countShardElectionsSince(before),
                LatencySummary.summarizeLatencies(faults.getRestartDurationsNs().stream()),
                LatencySummary.summarizeLatencies(reshardDurationsNs.stream()),
                after.computeCpuCoresSince(before),
                figures);
    }
}
