package io.shardfence.cli.warmup;

import io.shardfence.config.ClusterFileBuilder;
import io.shardfence.config.NodeEntry;
import io.shardfence.coordinator.CoordinatorNode;
import io.shardfence.coordinator.state.CoordinatorRules;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakeLogStore;
import io.shardfence.fakes.FakeMarkerStore;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.fakes.FakePort;
import io.shardfence.fakes.FakeProcess;
import io.shardfence.fakes.FakeSavedRows;
import io.shardfence.fakes.FakeScheduler;
import io.shardfence.fakes.FakeStateStore;
import io.shardfence.protocol.env.Tracer;
import io.shardfence.protocol.wire.ClusterSpec;
import io.shardfence.raft.RaftOptions;
import io.shardfence.routing.ClusterClient;
import io.shardfence.server.http.EmbeddedHttpServer;
import io.shardfence.shard.node.ServerNode;
import io.shardfence.shard.state.ShardRules;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Three coordinators and a server in memory and in simulated time. They share only code with the real node. */
final class WarmUpCluster {
    private static final int COORDINATOR_COUNT = 3;
    private static final long TIMEOUT_MS = 60_000;

    /** Long enough for some moves to commit. */
    private static final long BALANCING_MS = 20;

    private final FakeScheduler scheduler = new FakeScheduler(1);
    private final FakeNetwork network = new FakeNetwork(scheduler);
    private final ClusterSpec spec = createSpec();
    private final List<Coordinator> coordinators = new ArrayList<>();
    private final EmbeddedHttpServer httpServer;
    private int commandCount;
    private String stopId = "";

    private record Coordinator(int id, FakeDisk disk, FakeProcess process, CoordinatorNode node) {}

    WarmUpCluster() {
        for (int id = 1; id <= COORDINATOR_COUNT; id++) {
            startCoordinator(id, new FakeDisk(scheduler));
        }
        startServer();
        FakePort port = network.connect(-1, scheduler.createProcess());
        ClusterClient client = new ClusterClient(port.createEnvironment(Tracer.NONE), spec.getTopology());
        port.addEndpoint(client);
        httpServer = new EmbeddedHttpServer(client);
        scheduler.waitUntil(() -> coordinators.get(0).node().getHistory().isVerified(), TIMEOUT_MS);
    }

    /** Runs a stop across a crash of the leader, and an abort across a step-down. Throws if a request fails. */
    void runRound() {
        releaseHold();
        scheduler.runFor(BALANCING_MS);
        Coordinator leader = coordinators.stream()
                .filter(coordinator -> coordinator.node().isLeader())
                .findFirst()
                .orElseThrow();
        coordinators.remove(leader);
        leader.process().crash();
        stopId = runCommand("/v1/stop", "");
        startCoordinator(leader.id(), leader.disk());

        releaseHold();
        scheduler.waitUntil(
                () -> coordinators.stream()
                        .allMatch(coordinator -> coordinator
                                .node()
                                .getRaftHost()
                                .getWaitingReplicas()
                                .isEmpty()),
                TIMEOUT_MS);
        runRequest("GET", "/v1/status", "");
        runRequest("GET", "/v1/moves", "");
        runRequest("GET", "/v1/shards", "");
        stopId = runCommand("/v1/stop", "");

        String job = runCommand("/v1/jobs", ",\"kind\":\"reshard\",\"range\":\"0%..50%\",\"to\":[4,5,6,7]");
        runRequest("POST", "/v1/step-down", "{}");
        runCommand("/v1/jobs/" + job + "/abort", "");
    }

    private void releaseHold() {
        if (!stopId.isEmpty()) {
            runCommand("/v1/start", ",\"stop_id\":\"" + stopId + "\"");
        }
    }

    /** Returns the command's id. {@code jsonFields} is empty or begins with a comma. */
    private String runCommand(String path, String jsonFields) {
        String id = "command-" + ++commandCount;
        runRequest("POST", path, "{\"id\":\"" + id + "\",\"timeout_ms\":30000" + jsonFields + "}");
        return id;
    }

    private void runRequest(String method, String path, String body) {
        httpServer.sendRequest(method, path, body);
        scheduler.waitUntil(httpServer::hasResponse, TIMEOUT_MS);
        String response = httpServer.readResponse();
        if (!response.startsWith("HTTP/1.1 200")) {
            throw new IllegalStateException(method + " " + path + " returned " + response);
        }
    }

    private void startCoordinator(int id, FakeDisk disk) {
        FakeProcess process = scheduler.createProcess();
        FakePort port = network.connect(id, process);
        CoordinatorNode node = new CoordinatorNode(
                port.createEnvironment(Tracer.NONE),
                new FakeLogStore(disk, process),
                new FakeStateStore(disk, process),
                disk,
                new FakeMarkerStore(disk, process),
                spec,
                true,
                CoordinatorRules.DEFAULT,
                RaftOptions.DEFAULT);
        port.addEndpoint(node);
        node.start();
        coordinators.add(new Coordinator(id, disk, process, node));
    }

    private void startServer() {
        FakeDisk disk = new FakeDisk(scheduler);
        FakeProcess process = scheduler.createProcess();
        FakePort port = network.connect(COORDINATOR_COUNT + 1, process);
        ServerNode node = new ServerNode(
                port.createEnvironment(Tracer.NONE),
                new FakeLogStore(disk, process),
                new FakeStateStore(disk, process),
                disk,
                new FakeMarkerStore(disk, process),
                new FakeSavedRows(disk, process),
                spec.getTopology(),
                ShardRules.DEFAULT,
                RaftOptions.DEFAULT);
        port.addEndpoint(node);
        node.start();
    }

    /** The file is never saved, and its addresses are never bound. */
    private static ClusterSpec createSpec() {
        ClusterFileBuilder builder = new ClusterFileBuilder(Path.of("warm-up.yaml"));
        for (int index = 0; index <= COORDINATOR_COUNT; index++) {
            NodeEntry.Role role = index < COORDINATOR_COUNT ? NodeEntry.Role.COORDINATOR : NodeEntry.Role.SERVER;
            builder.addNode(role, "127.0.0.1", "", 3 * index + 1, 3 * index + 2, 3 * index + 3);
        }
        return builder.setShardCount(8)
                .setInitialShardCount(2)
                .setReplicaCount(1)
                .setChunkCount(4096)
                .setMaxConcurrentMoves(32)
                .build()
                .toSpec();
    }
}
