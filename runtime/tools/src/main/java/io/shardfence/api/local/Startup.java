package io.shardfence.api.local;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.wire.NodeSummary;
import io.shardfence.protocol.wire.ShardSummary;
import io.shardfence.protocol.wire.StatusReply;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One attempt to bring some nodes of a local cluster up. It fails as soon as a required process that it launched exits. */
final class Startup implements AutoCloseable {
    /** Generous, because hundreds of JVMs may share two cores. A failure of a node is reported at once. */
    private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
    /** A process that was just killed releases its ports a moment after it disappears. */
    private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration PROBE_TIMEOUT = Duration.ofMillis(200);
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(2);
    /** A node's first HTTP reply takes a second or more on a busy machine, so hundreds of nodes must not be asked in turn. */
    private static final int MAX_CONCURRENT_PROBES = 128;

    private static final int LOG_EXCERPT_BYTES = 1_500;

    private final NodeProcesses processes;
    private final ClusterFile clusterFile;
    private final AdminClient admin;
    private final boolean bootstrap;
    private final List<Launch> launches = new ArrayList<>();
    private final List<Launch> optionalLaunches = new ArrayList<>();
    private String waitReason = "";

    private record Launch(LocalNode node, Process process, long logOffset) {}

    Startup(ClusterFile clusterFile, NodeProcesses processes, boolean bootstrap) {
        this.clusterFile = clusterFile;
        this.processes = processes;
        this.admin = AdminClient.connect(clusterFile);
        this.bootstrap = bootstrap;
    }

    /** Launches those of {@code nodes} that are not running, and returns when all of them answer. */
    void startNodes(List<LocalNode> nodes) {
        List<LocalNode> stoppedNodes =
                nodes.stream().filter(node -> !isRunning(node)).toList();
        stoppedNodes.forEach(node -> checkPorts(node.entry()));
        stoppedNodes.forEach(node -> launches.add(launchNode(node)));
        ExecutorService probeThreads = Executors.newFixedThreadPool(MAX_CONCURRENT_PROBES);
        try {
            Map<LocalNode, CompletableFuture<Boolean>> probes = new LinkedHashMap<>();
            stoppedNodes.forEach(node -> probes.put(
                    node,
                    CompletableFuture.supplyAsync(
                            () -> Polling.waitUntil(START_TIMEOUT, () -> probeNode(node.entry(), QUERY_TIMEOUT)),
                            probeThreads)));
            probes.forEach(this::awaitProbe);
        } finally {
            probeThreads.shutdownNow();
        }
    }

    /** Launches those of {@code nodes} that can be launched, once each. Their exit is no failure. */
    void launchOptionalNodes(List<LocalNode> nodes) {
        nodes.stream()
                .filter(node -> findOptionalLaunch(node).isEmpty()
                        && Ports.findBusyPort(node.entry()).isEmpty())
                .filter(node -> node.process() == null || !processes.isRunning(node.process()))
                .forEach(node -> optionalLaunches.add(launchNode(node)));
    }

    /** Returns when each optional node answers or has exited, or after {@link AdminClient#DEFAULT_TIMEOUT}. */
    void awaitOptionalNodes() {
        Polling.waitUntil(
                AdminClient.DEFAULT_TIMEOUT,
                () -> optionalLaunches.stream()
                        .allMatch(launch -> !launch.process().isAlive()
                                || isAnswering(launch.node().entry())));
    }

    /** Returns the nodes that the coordinator leader lists, once there is one. */
    List<NodeSummary> awaitMembers() {
        List<NodeSummary> members = new ArrayList<>();
        boolean answered = Polling.waitUntil(START_TIMEOUT, () -> {
            checkLaunches();
            try {
                return members.addAll(
                        admin.withTimeout(QUERY_TIMEOUT).getShards().getNodesList());
            } catch (AdminException e) {
                waitReason = e.getOutcome().getReason();
                return false;
            }
        });
        if (!answered) {
            throw new LocalClusterException("the coordinators did not answer within " + START_TIMEOUT.toSeconds()
                    + " s: " + waitReason + describeOptionalExits());
        }
        return members;
    }

    /** Kills the process of the optional {@code node}, if this has launched one. */
    void cancelLaunch(LocalNode node) {
        findOptionalLaunch(node).ifPresent(launch -> {
            optionalLaunches.remove(launch);
            launch.process().destroyForcibly().onExit().join();
        });
    }

    void awaitServingShards() {
        if (!Polling.waitUntil(START_TIMEOUT, this::areShardsServing)) {
            throw new LocalClusterException("the cluster did not serve within " + START_TIMEOUT.toSeconds() + " s: "
                    + waitReason + describeOptionalExits());
        }
    }

    List<ProcessHandle> getLaunchedProcesses() {
        return Stream.concat(launches.stream(), optionalLaunches.stream())
                .map(launch -> launch.process().toHandle())
                .toList();
    }

    @Override
    public void close() {
        admin.close();
    }

    /** A process that was just killed may still be listed, so wait until it either answers or disappears. */
    private boolean isRunning(LocalNode node) {
        ProcessHandle process = node.process();
        if (process == null) {
            return false;
        }
        if (!Polling.waitUntil(
                AdminClient.DEFAULT_TIMEOUT, () -> !processes.isRunning(process) || isAnswering(node.entry()))) {
            throw new LocalClusterException(node.entry().name() + " runs as pid " + process.pid()
                    + " but does not answer; resume or kill that process");
        }
        return processes.isRunning(process);
    }

    private static void checkPorts(NodeEntry node) {
        Polling.waitUntil(PORT_RELEASE_TIMEOUT, () -> Ports.findBusyPort(node).isEmpty());
        OptionalInt port = Ports.findBusyPort(node);
        if (port.isPresent()) {
            throw new LocalClusterException("cannot start " + node.name() + ": " + node.formatAddress(port.getAsInt())
                    + " is already in use; free that port, or create the cluster with another --base-port");
        }
    }

    private Optional<Launch> findOptionalLaunch(LocalNode node) {
        return optionalLaunches.stream()
                .filter(launch -> launch.node().entry().equals(node.entry()))
                .findFirst();
    }

    private Launch launchNode(LocalNode node) {
        try {
            long logOffset = node.logFile().toFile().length();
            return new Launch(node, processes.launchNode(node.entry(), bootstrap, node.logFile()), logOffset);
        } catch (IOException e) {
            throw new LocalClusterException("cannot launch " + node.entry().name(), e);
        }
    }

    private void awaitProbe(LocalNode node, CompletableFuture<Boolean> probe) {
        boolean isDone = Polling.waitUntil(START_TIMEOUT, () -> {
            checkLaunches();
            return probe.isDone();
        });
        if (!isDone || !probe.join()) {
            throw new LocalClusterException(node.entry().name() + " did not open its ports within "
                    + START_TIMEOUT.toSeconds() + " s; see " + node.logFile());
        }
    }

    private boolean isAnswering(NodeEntry node) {
        checkLaunches();
        return probeNode(node, PROBE_TIMEOUT);
    }

    private boolean probeNode(NodeEntry node, Duration timeout) {
        try {
            return admin.withTimeout(timeout).getNode(node).getNode().equals(node.name());
        } catch (AdminException e) {
            return false;
        }
    }

    private boolean areShardsServing() {
        checkLaunches();
        try {
            StatusReply status = admin.withTimeout(QUERY_TIMEOUT).getStatus();
            waitReason = status.getServingShardCount() + " of " + status.getShardCount() + " shards serve";
            return status.getShardCount() > 0
                    && (status.getServingShardCount() == status.getShardCount()
                            || Restores.isUnfinished(status.getRestore()))
                    && admin.withTimeout(QUERY_TIMEOUT).getShards().getShardsList().stream()
                            .allMatch(ShardSummary::hasLeader);
        } catch (AdminException e) {
            waitReason = e.getOutcome().getReason();
            return awaitsVolumeCommand(admin, clusterFile);
        }
    }

    /** Returns whether most coordinators have started with the marker of a volume snapshot, so that only a command can end the wait. */
    static boolean awaitsVolumeCommand(AdminClient admin, ClusterFile file) {
        List<NodeEntry> coordinators = file.getNodes(NodeEntry.Role.COORDINATOR);
        return 2 * coordinators.stream().filter(node -> isParked(admin, node)).count() > coordinators.size();
    }

    private static boolean isParked(AdminClient admin, NodeEntry node) {
        try {
            return admin.withTimeout(QUERY_TIMEOUT).getNode(node).getParked();
        } catch (AdminException e) {
            return false;
        }
    }

    private void checkLaunches() {
        for (Launch launch : launches) {
            if (!launch.process().isAlive()) {
                throw new LocalClusterException(describeExit(launch));
            }
        }
    }

    private String describeOptionalExits() {
        return optionalLaunches.stream()
                .filter(launch -> !launch.process().isAlive())
                .map(launch -> "\n" + describeExit(launch))
                .collect(Collectors.joining());
    }

    private static String describeExit(Launch launch) {
        Path logFile = launch.node().logFile();
        return launch.node().entry().name() + " exited with code "
                + launch.process().exitValue() + "; " + logFile + " ends with:\n"
                + readLogExcerpt(logFile, launch.logOffset());
    }

    private static String readLogExcerpt(Path logFile, long offset) {
        try (InputStream input = Files.newInputStream(logFile)) {
            input.skipNBytes(Math.max(offset, Files.size(logFile) - LOG_EXCERPT_BYTES));
            return new String(input.readAllBytes(), StandardCharsets.UTF_8).strip();
        } catch (IOException e) {
            return e.toString();
        }
    }
}
