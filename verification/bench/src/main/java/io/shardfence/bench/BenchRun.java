package io.shardfence.bench;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.bench.figures.Figures;
import io.shardfence.bench.machine.MachineProbe;
import io.shardfence.bench.machine.SampleSource;
import io.shardfence.bench.machine.SamplerClient;
import io.shardfence.checker.CheckReport;
import io.shardfence.checker.History;
import io.shardfence.checker.HistoryChecker;
import io.shardfence.checker.OperationType;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.Topology;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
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
    private static final int BULK_CONNECTION_COUNT = 4;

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
        } catch (BenchException | UncheckedIOException e) {
            return new BenchReport(name, false, e.getMessage(), phaseReports, figures, null);
        }
    }

    private History recordOnLocalCluster() {
        Workload.ClusterShape shape = workload.cluster();
        progress.accept(String.format(
                Locale.ROOT,
                "starting %d coordinators and %d servers: %d shards x 3 replicas, %,d chunks",
                shape.coordinators(),
                shape.servers(),
                shape.shards(),
                shape.chunks()));
        try (ClusterProcesses processes = new ClusterProcesses(options)) {
            long startNs = RunClock.getNowNs();
            ClusterFile file = processes.startCluster(shape);
            figures.put("cluster_start_ms", (RunClock.getNowNs() - startNs) / 1_000_000);
            figures.put(
                    "idle_server_rss_mib", ProcessMemory.readMaxResidentMib(processes.findPids(NodeEntry.Role.SERVER)));
            History history = recordHistory(file, processes);
            processes.checkNodesAlive();
            processes.checkStoresKept();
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
        List<ClusterConnection> javaConnections = Stream.generate(() -> new ClusterConnection(file))
                .limit(workload.avoidsJavaClient() ? 0 : connectionCount)
                .toList();
        try (EventLog events = new EventLog(options.eventLog());
                AdminClient admin = AdminClient.connect(file);
                ControlConnection control =
                        workload.avoidsJavaClient() ? new HttpControlConnection(admin) : new ClusterConnection(file)) {
            RunContext run = createContext(file, processes, control, admin, events);
            try {
                recordRun(run, javaConnections);
            } catch (BenchException | UncheckedIOException e) {
                if (processes == null && options.share().isOperator()) {
                    // A hold never expires, and an existing cluster outlives the run.
                    admin.start(CommandRecorder.ID_PREFIX + "cleanup-" + UUID.randomUUID(), CommandRecorder.HOLD);
                }
                throw e;
            }
            return run.history();
        } finally {
            javaConnections.forEach(ClusterConnection::close);
        }
    }

    private void recordRun(RunContext run, List<ClusterConnection> javaConnections) {
        CommandRecorder commands = new CommandRecorder(run.admin()::executeCommand, run.history());
        RunHold hold = new RunHold(run, commands);
        PreloadedRows rows = new PreloadedRows(run, workload.data());
        RowMeter meter = run.getKeys().hasRows() && run.share().isOperator() ? createMeter(run, rows) : null;
        sendInBulk(run, javaConnections, bulk -> preloadData(run, rows, bulk));
        if (run.processes() != null || run.getKeys().hasRows()) {
            hold.replaceEarlierHolds();
        }
        GcPauseMonitor pauses = new GcPauseMonitor();
        runPhases(run, commands, hold, meter, javaConnections);
        figures.put("driver_max_gc_pause_ms", pauses.getMaxPauseMs());
        hold.setHeld(true);
        sendInBulk(run, javaConnections, bulk -> recordFinalState(run, rows, bulk));
        hold.setHeld(false);
    }

    private RowMeter createMeter(RunContext run, PreloadedRows rows) {
        List<NodeEntry> servers = run.readServers();
        Integer samplerPort = options.samplerPort();
        if (samplerPort == null && !servers.stream().allMatch(BenchRun::isOnLoopback)) {
            throw new IllegalArgumentException("workload " + name + " measures the servers' machines, so it needs"
                    + " `bench sample` on each of them, and --sampler-port");
        }
        SampleSource source = samplerPort == null
                ? new MachineProbe(run.file(), run.admin(), servers)
                : new SamplerClient(servers, samplerPort);
        SampleSource.Limits limits = source.measureLimits();
        figures.put("disk_mib_per_s", Math.round(limits.diskBytesPerSecond() / Figures.MIB));
        if (Double.isFinite(limits.linkBytesPerSecond())) {
            figures.put("link_mib_per_s", Math.round(limits.linkBytesPerSecond() / Figures.MIB));
        }
        progress.accept(ReportFormatter.formatFigures(figures));
        return new RowMeter(run, rows, source, limits);
    }

    private static boolean isOnLoopback(NodeEntry server) {
        InetAddress address = new InetSocketAddress(server.host(), 0).getAddress();
        return address != null && address.isLoopbackAddress();
    }

    /** Uses the Java connections if the run has any. */
    private void sendInBulk(RunContext run, List<ClusterConnection> javaConnections, Consumer<BulkSender> action) {
        List<RespConnection> respConnections =
                createRespConnections(run, run.readServers(), javaConnections.isEmpty() ? BULK_CONNECTION_COUNT : 0);
        try {
            action.accept(new BulkSender(
                    run.recorder(), run.getKeys(), javaConnections.isEmpty() ? respConnections : javaConnections));
        } finally {
            respConnections.forEach(RespConnection::close);
        }
    }

    private static List<RespConnection> createRespConnections(RunContext run, List<NodeEntry> servers, int count) {
        return Stream.generate(() -> new RespConnection(run.file(), servers))
                .limit(count)
                .toList();
    }

    private RunContext createContext(
            ClusterFile file,
            @Nullable ClusterProcesses processes,
            ControlConnection control,
            AdminClient admin,
            EventLog events) {
        Topology topology = control.getTopology();
        ChunkSpace chunks = new ChunkSpace(topology.getChunkCount());
        KeySpace keys = new KeySpace(workload.data(), chunks, options.share());
        ValueCodec values = new ValueCodec(keys, workload.data());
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
                events,
                options.isEndRequested(),
                progress);
    }

    private void preloadData(RunContext run, PreloadedRows rows, BulkSender bulk) {
        if (run.getKeys().hasRows()) {
            long startNs = RunClock.getNowNs();
            figures.put("rows_preloaded", (long) rows.loadRows(bulk));
            figures.put("preload_ms", (RunClock.getNowNs() - startNs) / 1_000_000);
        }
        int keyCount = workload.data().preloadKeys() && !run.getKeys().hasRows()
                ? run.getKeys().getZipfKeyCount()
                : 0;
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

    private void runPhases(
            RunContext run,
            CommandRecorder commands,
            RunHold hold,
            @Nullable RowMeter meter,
            List<ClusterConnection> javaConnections) {
        RunClock.sleepUntil(TimeUnit.MILLISECONDS.toNanos(options.startAtMs()));
        run.history().expectLiveness(RunClock.getNowNs());
        ReshardDriver reshards = new ReshardDriver(run, commands);
        try (BackgroundTask polling = BackgroundTask.start(
                "moves",
                () -> run.moves()
                        .runPolling(
                                run.control(),
                                run.history(),
                                run.share(),
                                run.getKeys().hasRows()))) {
            for (Phase phase : workload.phases()) {
                PhaseReport report = runPhase(
                        run, phase, new PhaseRunner(run, phase, commands, reshards, hold, meter), javaConnections);
                phaseReports.add(report);
                polling.checkDone();
                progress.accept(("finished " + ReportFormatter.formatSummary(report) + "\n  "
                                + ReportFormatter.formatFigures(report.figures()))
                        .strip());
                if (phase.fault() == Phase.Fault.EXTERNAL) {
                    run.history().expectLiveness(RunClock.getNowNs());
                }
            }
        }
    }

    private PhaseReport runPhase(
            RunContext run, Phase phase, PhaseRunner runner, List<ClusterConnection> javaConnections) {
        List<NodeEntry> servers = run.readServers();
        if (phase.protocol() == Phase.Protocol.JAVA) {
            return runner.runPhase(javaConnections.subList(0, countConnections(phase)), servers);
        }
        List<NodeEntry> routers = servers.subList(phase.rebuild() ? 1 : 0, servers.size());
        List<RespConnection> connections = createRespConnections(run, routers, countConnections(phase));
        try {
            return runner.runPhase(connections, servers);
        } finally {
            connections.forEach(RespConnection::close);
        }
    }

    private void recordFinalState(RunContext run, PreloadedRows rows, BulkSender bulk) {
        BitSet keys = run.history().getOperations().getKeys();
        progress.accept(
                String.format(Locale.ROOT, "reading back %,d keys and the ownership history", keys.cardinality()));
        if (run.share().isOperator()) {
            OwnershipRecorder ownership = new OwnershipRecorder(run);
            int unansweredCount = ownership.readShards();
            if (unansweredCount > 0) {
                throw new BenchException(unansweredCount + " shards did not say what they own at the end of the run");
            }
            figures.put("large_chunk_moves", ownership.readMapAndHistory());
        }
        bulk.sendToKeys(OperationType.FINAL_GET, keys.stream());
        if (run.getKeys().hasRows()) {
            rows.writeManifest(bulk);
            int rowCount = run.getKeys().getZipfKeyCount();
            figures.put("rows", (long) rowCount);
            figures.put(
                    "rows_verified",
                    (long) rows.verifyRows(bulk, keys) + keys.get(0, rowCount).cardinality());
        }
    }

    private int countConnections(Phase phase) {
        int count = phase.peakConcurrency() > 0
                ? (options.share().getShare(phase.peakConcurrency()) - 1) / PEAK_OPERATIONS_PER_CONNECTION
                : (options.share().getShare(phase.writeRate()) - 1) / WRITES_PER_SECOND_PER_CONNECTION;
        return Math.min(MAX_CONNECTION_COUNT, count + 1);
    }
}
