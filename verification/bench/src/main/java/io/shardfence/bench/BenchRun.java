package io.shardfence.bench;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.checker.CheckReport;
import io.shardfence.checker.History;
import io.shardfence.checker.HistoryChecker;
import io.shardfence.checker.OperationType;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Defaults;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.protocol.wire.TopologyQuery;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run of a workload: starts or joins the cluster, preloads it, runs the phases and checks the history. */
final class BenchRun {
    /** One connection has one event loop thread, which saturates at several times this rate. */
    private static final int WRITES_PER_SECOND_PER_CONNECTION = 30_000;

    private static final int PEAK_OPERATIONS_PER_CONNECTION = 256;
    private static final int MAX_CONNECTION_COUNT = 8;

    private final String name;
    private final Workload workload;
    private final RunOptions options;
    private final Consumer<String> progress;
    private final List<PhaseReport> phaseReports = new ArrayList<>();
    private final Map<String, Long> figures = new LinkedHashMap<>();

    BenchRun(String name, Workload workload, RunOptions options, PrintWriter progressWriter) {
        for (Phase phase : workload.phases()) {
            if (options.clusterFile() != null
                    && options.share().isOperator()
                    && phase.fault().needsLocalProcesses()) {
                throw new IllegalArgumentException(
                        "phase " + phase.name() + " sends signals to processes, which --cluster"
                                + " does not allow; pass --faults with none, step-down or external, or select --phases");
            }
        }
        this.name = name;
        this.workload = workload;
        this.options = options;
        long startNs = RunClock.getNowNs();
        this.progress = line -> {
            progressWriter.printf(Locale.ROOT, "[%5.1f s] %s%n", RunClock.getSecondsSince(startNs), line);
            progressWriter.flush();
        };
    }

    BenchReport runWorkload() {
        try {
            History history = options.clusterFile() == null
                    ? recordOnLocalCluster()
                    : recordHistory(ClusterFile.load(options.clusterFile()), null);
            progress.accept(String.format(
                    Locale.ROOT,
                    "checking a history of %,d operations",
                    history.getOperations().getOperationCount()));
            long checkStartNs = RunClock.getNowNs();
            CheckReport check = HistoryChecker.checkHistory(history);
            figures.put("check_ms", (RunClock.getNowNs() - checkStartNs) / 1_000_000);
            return new BenchReport(name, check.isPassed(), null, phaseReports, figures, check);
        } catch (BenchException e) {
            return new BenchReport(name, false, e.getMessage(), phaseReports, figures, null);
        }
    }

    private History recordOnLocalCluster() {
        Workload.ClusterShape shape = workload.cluster();
        progress.accept(String.format(
                Locale.ROOT,
                "starting %d coordinators and %d servers: %d shards x 3 replicas, %,d chunks on %d of the shards",
                shape.coordinators(),
                shape.servers(),
                shape.shards(),
                shape.chunks(),
                shape.initialShards()));
        try (ClusterProcesses processes = new ClusterProcesses(options)) {
            long startNs = RunClock.getNowNs();
            ClusterFile file = processes.startCluster(shape);
            figures.put("cluster_start_ms", (RunClock.getNowNs() - startNs) / 1_000_000);
            figures.put(
                    "idle_server_rss_mib", ProcessMemory.readMaxResidentMib(processes.findPids(NodeEntry.Role.SERVER)));
            History history = recordHistory(file, processes);
            processes.checkNodesAlive();
            figures.put(
                    "final_server_rss_mib",
                    ProcessMemory.readMaxResidentMib(processes.findPids(NodeEntry.Role.SERVER)));
            ProcessMemory.measureLiveHeapMib(processes.findPids(NodeEntry.Role.COORDINATOR))
                    .ifPresent(heapMib -> figures.put("coordinator_live_heap_mib", heapMib));
            return history;
        }
    }

    private History recordHistory(ClusterFile file, @Nullable ClusterProcesses processes) {
        int connectionCount = workload.phases().stream()
                .mapToInt(this::countConnections)
                .max()
                .orElseThrow();
        List<ClusterConnection> connections = Stream.generate(() -> new ClusterConnection(file))
                .limit(connectionCount)
                .toList();
        try (ClusterConnection control = new ClusterConnection(file);
                AdminClient admin = AdminClient.connect(file)) {
            RunContext run = createContext(file, processes, control, admin);
            CommandRecorder commands = new CommandRecorder(admin::executeCommand, run.history());
            BulkSender bulk = new BulkSender(run.recorder(), run.getKeys(), connections);
            preloadData(run, bulk);
            if (processes != null) {
                commands.releaseHold(Defaults.HOLD_NAME);
            }
            GcPauseMonitor pauses = new GcPauseMonitor();
            try {
                runPhases(run, commands, connections);
                figures.put("driver_max_gc_pause_ms", pauses.getMaxPauseMs());
                recordFinalState(run, commands, bulk);
            } catch (BenchException e) {
                if (processes == null && options.share().isOperator()) {
                    // A hold never expires, and an existing cluster outlives the run.
                    admin.start("bench-cleanup-" + UUID.randomUUID(), CommandRecorder.HOLD);
                }
                throw e;
            }
            return run.history();
        } finally {
            connections.forEach(ClusterConnection::close);
        }
    }

    private RunContext createContext(
            ClusterFile file, @Nullable ClusterProcesses processes, ClusterConnection control, AdminClient admin) {
        // A linearizable read first, because any replica answers the topology query, also one that has applied nothing.
        control.getStatus();
        Topology topology = control.sendQuery(AdminRequest.newBuilder().setTopology(TopologyQuery.getDefaultInstance()))
                .getTopology();
        ChunkSpace chunks = new ChunkSpace(topology.getChunkCount());
        KeySpace keys = new KeySpace(workload.data(), chunks, options.share());
        ValueCodec values = new ValueCodec(keys, workload.data().valueBytes());
        History history = new History(keys::getPosition);
        return new RunContext(
                file,
                processes,
                options.share(),
                control,
                admin,
                topology,
                history,
                values,
                new OperationRecorder(history, values),
                new MoveTracker(chunks),
                progress);
    }

    private void preloadData(RunContext run, BulkSender bulk) {
        int keyCount = workload.data().preloadKeys() ? run.getKeys().getZipfKeyCount() : 0;
        progress.accept(String.format(
                Locale.ROOT,
                "preloading %,d keys and %d large chunks",
                keyCount,
                run.getKeys().getLargeChunks().size()));
        // In random order, so that all shards work at once.
        int[] keys = IntStream.concat(
                        IntStream.range(0, keyCount), run.getKeys().getLargeRows())
                .toArray();
        bulk.sendToKeys(OperationType.SET, Arrays.stream(IntArrays.shuffle(keys, ThreadLocalRandom.current())));
    }

    private void runPhases(RunContext run, CommandRecorder commands, List<ClusterConnection> connections) {
        RunClock.sleepUntil(TimeUnit.MILLISECONDS.toNanos(options.startAtMs()));
        run.history().expectLiveness(RunClock.getNowNs());
        ReshardDriver reshards = new ReshardDriver(run, commands);
        try (BackgroundTask polling = BackgroundTask.start(
                "moves", () -> run.moves().runPolling(run.control(), run.history(), run.share()))) {
            for (Phase phase : workload.phases()) {
                List<RespConnection> respConnections = Stream.generate(() -> new RespConnection(run.file()))
                        .limit(phase.protocol() == Phase.Protocol.RESP ? countConnections(phase) : 0)
                        .toList();
                try {
                    phaseReports.add(new PhaseRunner(run, phase, commands, reshards)
                            .runPhase(
                                    respConnections.isEmpty()
                                            ? connections.subList(0, countConnections(phase))
                                            : respConnections));
                } finally {
                    respConnections.forEach(RespConnection::close);
                }
                polling.checkDone();
                progress.accept("finished " + ReportFormatter.formatSummary(phaseReports.get(phaseReports.size() - 1)));
                if (phase.fault() == Phase.Fault.EXTERNAL) {
                    run.history().expectLiveness(RunClock.getNowNs());
                }
            }
        }
    }

    private void recordFinalState(RunContext run, CommandRecorder commands, BulkSender bulk) {
        BitSet keys = run.history().getOperations().getKeys();
        progress.accept(
                String.format(Locale.ROOT, "reading back %,d keys and the ownership history", keys.cardinality()));
        if (!options.share().isOperator()) {
            bulk.sendToKeys(OperationType.FINAL_GET, keys.stream());
            return;
        }
        CommandRecorder.Call stop = commands.sendStop();
        OwnershipRecorder ownership = new OwnershipRecorder(run);
        int unansweredCount = ownership.readShards();
        if (unansweredCount > 0) {
            throw new BenchException(unansweredCount + " shards did not say what they own at the end of the run");
        }
        figures.put("large_chunk_moves", ownership.readMapAndHistory());
        bulk.sendToKeys(OperationType.FINAL_GET, keys.stream());
        commands.releaseStop(stop);
    }

    private int countConnections(Phase phase) {
        int count = phase.peakConcurrency() > 0
                ? (options.share().getShare(phase.peakConcurrency()) - 1) / PEAK_OPERATIONS_PER_CONNECTION
                : (options.share().getShare(phase.writeRate()) - 1) / WRITES_PER_SECOND_PER_CONNECTION;
        return Math.min(MAX_CONNECTION_COUNT, count + 1);
    }
}
