package io.shardfence.simulator;

import io.shardfence.fakes.FakeScheduler;
import io.shardfence.fakes.LinkProfile;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.Draws;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.cluster.TriggerDetector;
import io.shardfence.simulator.cluster.Violation;
import io.shardfence.simulator.fault.FaultInjector;
import io.shardfence.simulator.fault.FaultKind;
import io.shardfence.simulator.fault.NetworkFaults;
import io.shardfence.simulator.invariant.ScrubInvariant;
import io.shardfence.simulator.workload.BackupWorkload;
import io.shardfence.simulator.workload.DataWorkload;
import io.shardfence.simulator.workload.NodeProvisioner;
import io.shardfence.simulator.workload.OperatorWorkload;
import io.shardfence.simulator.workload.OverloadWorkload;
import io.shardfence.simulator.workload.RepositoryJobWorkload;
import io.shardfence.simulator.workload.SnapshotWindowWorkload;
import io.shardfence.simulator.workload.SplitWorkload;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One seed: a drawn cluster, workload and fault mix, then the liveness phase, then the history checker. */
public final class SeededRun {
    private static final int QUORUM_ROLLBACK_SEED_INTERVAL = 8;
    private static final int MAX_INITIAL_CHUNK_COUNT = 80;
    private static final int MAX_CHUNK_COUNT = 2 * MAX_INITIAL_CHUNK_COUNT;
    /** Stretches a run so that its faults outlast the product's longest timeouts. */
    private static final int SLOW_TIME_SCALE = 10;

    /** In one seed of this many, writes to the state store take time, so that turns reach their time limits. */
    private static final int SLOW_STORE_SEED_INTERVAL = 5;

    /** One seed of this many restores a backup or imports rows, instead of running the ordinary workload. */
    private static final int RESTORE_SEED_INTERVAL = 29;

    /** Without a race, one seed of this many runs a {@link LongJobRun} instead of the ordinary workload. */
    private static final int LONG_JOB_SEED_INTERVAL = 97;

    /** Tests expect the workloads and faults of the lower seeds. */
    private static final int MIN_LONG_JOB_SEED = 10_000;

    /** In one seed of this many, the load reaches the limits of the queues. */
    private static final int OVERLOAD_SEED_INTERVAL = 32;

    /** One seed of this many takes backups beside the ordinary workload. */
    static final int BACKUP_SEED_INTERVAL = 3;

    /** These seeds run backup, verify and prune jobs. None of them has the other backup workload, which uses the same workers. */
    static final int REPOSITORY_JOB_SEED_INTERVAL = 2 * BACKUP_SEED_INTERVAL;

    /** Without a race, one seed of this many also opens windows for volume snapshots. */
    private static final int SNAPSHOT_WINDOW_SEED_INTERVAL = 7;

    /** Without a race, one seed of this many splits its chunks. */
    private static final int SPLIT_SEED_INTERVAL = 2;

    /** Without a race, or with one of read permits, one seed of this many also has operations on the servers' router threads. */
    private static final int ROUTER_THREAD_SEED_INTERVAL = 4;

    private static final long COPY_OUTAGE_MS = 12_000;
    private static final long LIVENESS_OPERATION_INTERVAL_MS = 100;

    private final long seed;
    private final RandomGenerator random;
    private final Simulation simulation;
    private final @Nullable SplitWorkload splits;
    private final boolean opensSnapshotWindows;
    private final boolean usesRouterThreads;
    private final boolean runsLongJob;
    private boolean runsRepositoryJobs;
    private boolean killsImportCommand;

    public SeededRun(long seed, RuleSet rules) {
        this(seed, rules, MAX_CHUNK_COUNT);
    }

    /** {@code maxChunkCount} is at least 6, and also bounds the splits. */
    public SeededRun(long seed, RuleSet rules, int maxChunkCount) {
        this.seed = seed;
        random = new SplittableRandom(~seed);
        ClusterShape shape = ClusterShape.drawShape(random, Math.min(MAX_INITIAL_CHUNK_COUNT, maxChunkCount));
        splits = seed % SPLIT_SEED_INTERVAL == 0 && rules.equals(RuleSet.PRODUCTION)
                ? new SplitWorkload(shape.chunkCount(), maxChunkCount)
                : null;
        runsRepositoryJobs = seed % REPOSITORY_JOB_SEED_INTERVAL == 2 && rules.equals(RuleSet.PRODUCTION);
        runsLongJob = seed >= MIN_LONG_JOB_SEED
                && (seed + 1) % LONG_JOB_SEED_INTERVAL == 0
                && !isRestoreSeed(seed)
                && rules.equals(RuleSet.PRODUCTION);
        usesRouterThreads = seed % ROUTER_THREAD_SEED_INTERVAL == 3
                && (rules.equals(RuleSet.PRODUCTION) || rules.needsRouterThreads());
        opensSnapshotWindows = seed % SNAPSHOT_WINDOW_SEED_INTERVAL == 1 && rules.equals(RuleSet.PRODUCTION);
        simulation = new Simulation(
                seed, shape, splits == null ? rules : splits, (int) Draws.drawLogUniform(random, 8, 100));
        simulation
                .getCluster()
                .addObserver(new ScrubInvariant(
                        () -> simulation.getCluster().getProbeCounts().containsKey(FaultKind.ROW_DAMAGE)));
    }

    /** Gives access to the cluster before {@link #run}, for example to add a tracer. */
    public Simulation getSimulation() {
        return simulation;
    }

    /** Reports a violation, or an exception in the product, in the result. */
    public RunResult run() {
        SimulatedCluster cluster = simulation.getCluster();
        Throwable failure = null;
        try {
            runPhases();
        } catch (Violation | RuntimeException | StackOverflowError e) {
            failure = e;
        }
        FakeScheduler scheduler = cluster.getScheduler();
        return new RunResult(
                seed,
                scheduler.getTraceHash(),
                scheduler.getEventCount(),
                scheduler.getNowMs(),
                simulation.getCommittedState().getCommittedMoves().size(),
                simulation.getRecorder().getHistory().getOperations().getOperationCount(),
                cluster.getProbeCounts(),
                failure);
    }

    /** For a trace, because explore.pml knows only the jobs that move chunks. */
    public void disableRepositoryJobs() {
        runsRepositoryJobs = false;
    }

    /** If this seed has an import, its command serves the rows and is killed before their first commit. */
    void killImportCommand() {
        killsImportCommand = true;
    }

    private void runPhases() {
        SimulatedCluster cluster = simulation.getCluster();
        cluster.getTimeline().addLine(() -> "seed " + seed + ": " + cluster.getShape());
        cluster.addObserver(new NodeProvisioner(cluster));
        cluster.getAllNodes().forEach(this::drawHardware);
        if (seed % SLOW_STORE_SEED_INTERVAL == 0) {
            cluster.getAllNodes().forEach(node -> node.setStoreWriteCostUs(Draws.drawLogUniform(random, 20, 1_000)));
        }
        LinkProfile links = drawLinkProfile();
        NetworkFaults networkFaults = new NetworkFaults(cluster, links);
        if (runsLongJob) {
            simulation.startCluster();
            new LongJobRun(
                            simulation,
                            Draws.pickOne(random, List.of(LongJobRun.Scenario.values())),
                            links.lossProbability() == 0)
                    .run();
            simulation.checkHistory();
            return;
        }
        int timeScale = Draws.drawChance(random, 0.03) ? SLOW_TIME_SCALE : 1;
        TriggerDetector triggers = new TriggerDetector(cluster);
        if (splits != null) {
            splits.scheduleSplits(cluster, triggers);
        }
        FaultInjector faults = new FaultInjector(
                cluster, networkFaults, simulation.getOperator(), triggers, FaultKind.listKinds(seed), timeScale);
        if (Draws.drawChance(random, 0.15)) {
            // The faults and the workload meet a cluster that is still forming.
            cluster.getAllNodes().forEach(SimulatedNode::start);
        } else {
            simulation.startCluster();
        }
        if (isRestoreSeed(seed)) {
            runRestore(faults);
            return;
        }
        DataWorkload data = new DataWorkload(
                cluster, simulation.getCommittedState(), simulation.getRecorder(), triggers, timeScale);
        if (usesRouterThreads) {
            data.addRouterOperations();
        }
        OperatorWorkload operators = new OperatorWorkload(
                cluster, simulation.getCommittedState(), simulation.getRecorder(), triggers, timeScale);
        if (seed % OVERLOAD_SEED_INTERVAL == OVERLOAD_SEED_INTERVAL - 1) {
            OverloadWorkload.scheduleBursts(cluster, simulation.getRecorder().getKeys());
        }
        Runnable stopBackups = seed % BACKUP_SEED_INTERVAL == 0
                ? new BackupWorkload(cluster, simulation.getRecorder())::stop
                : () -> {};
        Runnable stopJobs =
                runsRepositoryJobs ? new RepositoryJobWorkload(cluster, simulation.getRecorder())::stop : () -> {};
        Runnable stopWindows = opensSnapshotWindows
                ? new SnapshotWindowWorkload(cluster, simulation.getRecorder(), simulation.startOperator())::stop
                : () -> {};
        faults.start();
        if (seed % QUORUM_ROLLBACK_SEED_INTERVAL == 0) {
            faults.scheduleQuorumRollback();
        }
        cluster.getScheduler().runFor(timeScale * Draws.drawLogUniform(random, 2_000, 20_000));
        if (Draws.drawChance(random, 0.04)) {
            runCopyOutage(networkFaults, operators);
        }
        faults.stop();
        operators.stop();
        stopBackups.run();
        stopJobs.run();
        stopWindows.run();
        data.setMeanIntervalMs(LIVENESS_OPERATION_INTERVAL_MS);
        new LivenessPhase(simulation, networkFaults).run(operators.getJobs(), data);
        simulation.checkHistory();
    }

    public static boolean isRestoreSeed(long seed) {
        return (seed + 1) % RESTORE_SEED_INTERVAL == 0;
    }

    private void runRestore(FaultInjector faults) {
        Runnable finalPhase = seed / RESTORE_SEED_INTERVAL % 2 == 0
                ? new RestoreWorkload(simulation)::endRestore
                : new ImportWorkload(simulation, killsImportCommand)::endImport;
        faults.start();
        simulation.getScheduler().runFor(Draws.drawLogUniform(random, 2_000, 20_000));
        faults.stop();
        finalPhase.run();
    }

    /** Without operators, whose stops would abort them, moves stall until the coordinator gives up on them. */
    private void runCopyOutage(NetworkFaults networkFaults, OperatorWorkload operators) {
        simulation.getCluster().getTimeline().addLine(() -> "FAULT: copy outage");
        Runnable repair = networkFaults.dropCopyRequests();
        simulation.getScheduler().runFor(COPY_OUTAGE_MS / 10);
        operators.stop();
        operators.releaseHolds();
        simulation.getScheduler().runFor(COPY_OUTAGE_MS);
        repair.run();
    }

    private void drawHardware(SimulatedNode node) {
        long syncDelayUs = Draws.drawLogUniform(random, 100, Draws.drawChance(random, 0.15) ? 50_000 : 3_000);
        node.getDisk().setSyncDelayUs(syncDelayUs / 4, syncDelayUs);
        node.setDeferDelayUs(Draws.pickInt(random, 0, 0, 50, 500));
        node.setWallClockOffsetUs(random.nextLong(-1, 2) * Draws.drawLogUniform(random, 100, 5_000_000));
    }

    /** These conditions last for the whole run, the liveness phase included. */
    private LinkProfile drawLinkProfile() {
        long delayUs = Draws.drawLogUniform(random, 100, Draws.drawChance(random, 0.2) ? 50_000 : 3_000);
        LinkProfile profile = LinkProfile.LAN.withDelayUs(delayUs / 4, delayUs);
        return Draws.drawChance(random, 0.3)
                ? profile.withLoss(random.nextDouble(0.02))
                        .withDuplication(random.nextDouble(0.05))
                        .withReordering(random.nextDouble(0.1), 50_000)
                : profile;
    }
}
