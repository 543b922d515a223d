package io.shardfence.bench;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.api.local.LocalCluster;
import io.shardfence.api.local.LocalClusterException;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.api.local.LocalNode;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.NodeEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/** A temporary local cluster. Its processes and files are removed at close, or else when this JVM exits. */
final class ClusterProcesses implements AutoCloseable {
    private static final Duration RECOVERY_POLL_INTERVAL = Duration.ofMillis(20);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
    private static final int LOG_EXCERPT_LINES = 25;

    private final RunOptions options;
    private final Path directory;
    private final Thread shutdownHook = new Thread(this::removeCluster, "cleanup");
    /** The nodes that must be alive. A node is absent while a fault has it killed. */
    private final Map<String, ProcessHandle> processes = new ConcurrentHashMap<>();

    private boolean isRemoved;

    ClusterProcesses(RunOptions options) {
        this.options = options;
        try {
            directory = Files.createTempDirectory(options.parentDirectory(), "shardfence-bench-");
        } catch (IOException e) {
            throw new IllegalArgumentException(
                    "cannot create a directory in " + options.parentDirectory() + ": " + e, e);
        }
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    /** Starts the cluster under the default hold, so that the imbalance is not used up during the preload. */
    ClusterFile startCluster(Workload.ClusterShape shape) {
        boolean hasWeights = !shape.initialWeights().isEmpty();
        LocalClusterOptions layout = new LocalClusterOptions(
                shape.coordinators(),
                shape.servers(),
                options.basePort(),
                builder -> builder.setShardCount(shape.shards())
                        .setChunkCount(shape.chunks())
                        .setInitialShardCount(hasWeights ? null : shape.initialShards())
                        .setInitialWeights(hasWeights ? shape.initialWeights() : null)
                        .setMaxConcurrentMoves(shape.maxConcurrentMoves())
                        .setStopped(true));
        try {
            LocalCluster cluster = LocalCluster.startCluster(directory, layout);
            cluster.getNodes().forEach(this::addProcess);
            return cluster.getClusterFile();
        } catch (LocalClusterException e) {
            throw new BenchException("the cluster did not start: " + e.getMessage(), e);
        }
    }

    Map<String, ProcessHandle> getProcesses() {
        return Map.copyOf(processes);
    }

    /** Throws if a node has exited that no fault killed. */
    void checkNodesAlive() {
        processes.forEach((name, process) -> {
            if (!process.isAlive() && process.equals(processes.get(name))) {
                List<String> log = OperatingSystem.readLines(
                        LocalCluster.open(directory).getNode(name).logFile());
                throw new BenchException(name + " exited by itself; its log ends with:\n"
                        + String.join("\n", log.subList(Math.max(0, log.size() - LOG_EXCERPT_LINES), log.size())));
            }
        });
    }

    /** Throws if a node has restarted itself with empty stores, which keeps its process id. No fault here damages a file. */
    void checkStoresKept() {
        for (LocalNode node : LocalCluster.open(directory).getNodes()) {
            for (String line : OperatingSystem.readLines(node.logFile())) {
                if (line.contains(" StoreReplacement - ")) {
                    throw new BenchException(node.entry().name() + " replaced its stores: " + line);
                }
            }
        }
    }

    void killNode(String name) {
        Objects.requireNonNull(processes.remove(name)).destroyForcibly();
    }

    /** Starts a killed node, and returns when none of its replicas waits for recovery any more. */
    void restartNode(String name, AdminClient admin) {
        try {
            LocalNode node = startNode(name);
            if (!RunClock.waitUntil(
                    () -> admin.getNode(node.entry()).getWaitingGroupsCount() == 0,
                    RECOVERY_POLL_INTERVAL,
                    RECOVERY_TIMEOUT)) {
                throw new BenchException(
                        name + " had not recovered " + RECOVERY_TIMEOUT.toSeconds() + " s after its restart");
            }
        } catch (LocalClusterException | AdminException e) {
            throw new BenchException(name + " did not restart: " + e.getMessage(), e);
        }
    }

    void pauseNode(String name, Duration duration) {
        long pid = Objects.requireNonNull(processes.get(name)).pid();
        // The shell's built-in kill, because a minimal system has no kill program.
        OperatingSystem.runProgram("sh", "-c", "kill -STOP " + pid);
        try {
            RunClock.sleepFor(duration);
        } finally {
            OperatingSystem.runProgram("sh", "-c", "kill -CONT " + pid);
        }
    }

    @Override
    public void close() {
        removeCluster();
    }

    /** Synchronized with the removal, so that a restart cannot leave a process behind. */
    private synchronized LocalNode startNode(String name) {
        if (isRemoved) {
            throw new BenchException("the run has ended");
        }
        LocalNode node = LocalCluster.open(directory).startNode(name);
        addProcess(node);
        return node;
    }

    private void addProcess(LocalNode node) {
        if (node.process() == null) {
            throw new BenchException(node.entry().name() + " exited just after its start");
        }
        processes.put(node.entry().name(), node.process());
    }

    Stream<String> findPids(NodeEntry.Role role) {
        return LocalCluster.open(directory).getClusterFile().getNodes(role).stream()
                .map(node -> Long.toString(
                        Objects.requireNonNull(processes.get(node.name())).pid()));
    }

    private synchronized void removeCluster() {
        if (isRemoved) {
            return;
        }
        isRemoved = true;
        processes.clear();
        try {
            try {
                if (LocalCluster.exists(directory)) {
                    LocalCluster cluster = LocalCluster.open(directory);
                    cluster.killNodes();
                    copyLogs(cluster);
                }
            } finally {
                PathUtils.deleteDirectory(directory);
            }
        } catch (IOException e) {
            throw new BenchException(
                    "cannot copy the logs to " + options.logDirectory() + " or delete " + directory + ": " + e, e);
        }
    }

    private void copyLogs(LocalCluster cluster) throws IOException {
        Path logDirectory = options.logDirectory();
        if (logDirectory == null) {
            return;
        }
        Files.createDirectories(logDirectory);
        for (LocalNode node : cluster.getNodes()) {
            if (Files.exists(node.logFile())) {
                Files.copy(
                        node.logFile(),
                        logDirectory.resolve(node.logFile().getFileName()),
                        StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }
}
