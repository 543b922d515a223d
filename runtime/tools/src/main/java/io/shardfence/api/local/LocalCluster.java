package io.shardfence.api.local;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.ConfigException;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.wire.NodeSummary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.commons.io.file.PathUtils;

/**
 * A cluster on this machine's loopback interface: one detached process for each node, and all files in one directory.
 * The nodes run with this JVM's class path, which must include the CLI module. They outlive this JVM.
 */
public final class LocalCluster {
    public static final String CLUSTER_FILE = "cluster.yaml";

    static final String DATA_DIRECTORY = "data";

    private static final String LOG_DIRECTORY = "logs";
    /** Exists from the creation of the cluster until it first serves, so that an interrupted creation can resume. */
    private static final String BOOTSTRAP_MARKER = "bootstrap-pending";

    private static final Duration GRACEFUL_EXIT_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(2);

    private final Path directory;
    private final NodeProcesses processes;

    private LocalCluster(Path directory) {
        try {
            this.directory = directory.toRealPath();
        } catch (IOException e) {
            throw new LocalClusterException("cannot resolve " + directory, e);
        }
        this.processes = new NodeProcesses(getClusterFilePath());
    }

    public static boolean exists(Path directory) {
        return Files.exists(directory.resolve(CLUSTER_FILE));
    }

    /** Returns the existing cluster in {@code directory}, and starts nothing. */
    public static LocalCluster open(Path directory) {
        if (!exists(directory)) {
            throw new ConfigException(
                    directory + " has no " + CLUSTER_FILE + "; create a cluster there with `local up`");
        }
        return new LocalCluster(directory);
    }

    /**
     * Creates the cluster unless {@code directory} has one, starts every node that is not running, and returns when all
     * shards serve or {@link #awaitsVolumeCommand}. If that fails, it ends the processes that it started and deletes a cluster that it created.
     */
    public static LocalCluster startCluster(Path directory, LocalClusterOptions options) {
        boolean isNew = !exists(directory);
        if (isNew) {
            createFiles(directory, options);
        }
        LocalCluster cluster = new LocalCluster(directory);
        if (!isNew && !cluster.hasEverStarted()) {
            createBootstrapMarker(directory);
        }
        try {
            cluster.runStartup(cluster::startMembers);
        } catch (LocalClusterException e) {
            if (isNew) {
                cluster.deleteFiles(DATA_DIRECTORY, CLUSTER_FILE, BOOTSTRAP_MARKER);
            }
            throw e;
        }
        cluster.deleteFiles(BOOTSTRAP_MARKER);
        return cluster;
    }

    /** Returns whether the nodes run on volume snapshots, and serve nothing until an operator's command. */
    public boolean awaitsVolumeCommand() {
        try (AdminClient admin = AdminClient.connect(getClusterFile())) {
            return Startup.awaitsVolumeCommand(admin, getClusterFile());
        }
    }

    public Path getClusterFilePath() {
        return directory.resolve(CLUSTER_FILE);
    }

    /** Reads the file anew, because {@code node add} and {@code node remove} change it. */
    public ClusterFile getClusterFile() {
        return ClusterFile.load(getClusterFilePath());
    }

    /**
     * Returns the nodes with their current processes, except leaving nodes that are down. It scans the process table,
     * which takes milliseconds.
     */
    public List<LocalNode> getNodes() {
        ClusterFile file = getClusterFile();
        Map<String, ProcessHandle> running = processes.findProcesses();
        return file.nodes().stream()
                .filter(entry -> running.containsKey(entry.name())
                        || !file.leavingNames().contains(entry.name()))
                .map(entry -> describeNode(file, entry, running))
                .toList();
    }

    public LocalNode getNode(String name) {
        ClusterFile file = getClusterFile();
        return describeNode(file, file.getNode(name), processes.findProcesses());
    }

    /** Starts one node unless it is running, and returns once its ports are open. */
    public LocalNode startNode(String name) {
        runStartup(startup -> startup.startNodes(List.of(getNode(name))));
        return getNode(name);
    }

    /** Shuts every node down, and kills those that do not exit in time. Returns the number that were running. */
    public int stopNodes() {
        Collection<ProcessHandle> running = processes.findProcesses().values();
        running.forEach(ProcessHandle::destroy);
        Polling.waitUntil(GRACEFUL_EXIT_TIMEOUT, () -> running.stream().noneMatch(processes::isRunning));
        killNodes();
        return running.size();
    }

    /** Sends SIGKILL to every node, and returns when they are gone. */
    public void killNodes() {
        killProcesses(processes.findProcesses().values());
        // The last threads of a process close its ports and files after its command line has disappeared.
        List<NodeEntry> nodes = getClusterFile().nodes();
        Polling.waitUntil(
                PORT_RELEASE_TIMEOUT,
                () -> nodes.stream().allMatch(node -> Ports.findBusyPort(node).isEmpty()));
    }

    /** Kills every node and deletes the cluster's data, logs and file. The directory itself remains. */
    public void deleteCluster() {
        killNodes();
        deleteFiles(DATA_DIRECTORY, LOG_DIRECTORY, CLUSTER_FILE, BOOTSTRAP_MARKER);
    }

    private static void createFiles(Path directory, LocalClusterOptions options) {
        ClusterFile file = options.createClusterFile(directory.resolve(CLUSTER_FILE));
        if (Files.exists(directory.resolve(DATA_DIRECTORY))) {
            throw new ConfigException(directory + " has a '" + DATA_DIRECTORY + "' entry but no " + CLUSTER_FILE
                    + "; restore that file or choose another directory");
        }
        createBootstrapMarker(directory);
        file.save();
    }

    private static void createBootstrapMarker(Path directory) {
        try {
            Files.createDirectories(directory);
            Files.write(directory.resolve(BOOTSTRAP_MARKER), new byte[0]);
        } catch (IOException e) {
            throw new ConfigException("cannot create a cluster in " + directory + ": " + e, e);
        }
    }

    /** Returns false for a directory as {@code init} writes it. The logs also reveal a cluster that has lost all its disks. */
    private boolean hasEverStarted() {
        return Files.exists(directory.resolve(LOG_DIRECTORY))
                || getNodes().stream().anyMatch(node -> Files.exists(node.dataDirectory()));
    }

    /** Only the coordinators know whether a leaving node has left, and their quorum may need a leaving coordinator. */
    private void startMembers(Startup startup) {
        List<String> leavingNames = getClusterFile().leavingNames();
        List<LocalNode> leavingNodes = leavingNames.stream().map(this::getNode).toList();
        List<LocalNode> leavingCoordinators = leavingNodes.stream()
                .filter(node -> node.entry().role() == NodeEntry.Role.COORDINATOR && Files.exists(node.dataDirectory()))
                .toList();
        startup.launchOptionalNodes(leavingCoordinators);
        startup.startNodes(getNodes().stream()
                .filter(node -> !leavingNames.contains(node.entry().name()))
                .toList());
        if (!leavingNodes.isEmpty()) {
            List<NodeSummary> members = startup.awaitMembers();
            leavingCoordinators.stream()
                    .filter(node -> !node.entry().isMemberOf(members))
                    .forEach(startup::cancelLaunch);
            startup.launchOptionalNodes(leavingNodes.stream()
                    .filter(node -> node.entry().isMemberOf(members))
                    .map(node -> getNode(node.entry().name()))
                    .toList());
            startup.awaitOptionalNodes();
        }
        startup.awaitServingShards();
    }

    private void runStartup(Consumer<Startup> steps) {
        boolean bootstrap = Files.exists(directory.resolve(BOOTSTRAP_MARKER));
        try (Startup startup = new Startup(getClusterFile(), processes, bootstrap)) {
            try {
                steps.accept(startup);
            } catch (LocalClusterException e) {
                killProcesses(startup.getLaunchedProcesses());
                throw e;
            }
        }
    }

    private void killProcesses(Collection<ProcessHandle> targets) {
        targets.forEach(ProcessHandle::destroyForcibly);
        if (!Polling.waitUntil(KILL_TIMEOUT, () -> targets.stream().noneMatch(processes::isRunning))) {
            throw new LocalClusterException("these pids still run after SIGKILL: "
                    + targets.stream().filter(processes::isRunning).toList());
        }
    }

    private LocalNode describeNode(ClusterFile file, NodeEntry entry, Map<String, ProcessHandle> running) {
        return new LocalNode(
                entry,
                running.get(entry.name()),
                file.getDataDirectory(entry),
                directory.resolve(LOG_DIRECTORY).resolve(entry.name() + ".log"));
    }

    private void deleteFiles(String... names) {
        for (String name : names) {
            Path root = directory.resolve(name);
            try {
                if (Files.exists(root)) {
                    PathUtils.delete(root);
                }
            } catch (IOException e) {
                throw new LocalClusterException("cannot delete " + root, e);
            }
        }
    }
}
