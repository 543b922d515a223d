package io.shardfence.server;

import io.shardfence.config.DurableFiles;
import io.shardfence.httpapi.InvalidInputException;
import io.shardfence.httpapi.Json;
import io.shardfence.httpapi.ProtoBinder;
import io.shardfence.protocol.env.Endpoint;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.protocol.wire.TopologyQuery;
import io.shardfence.protocol.wire.UserTable;
import io.shardfence.transport.auth.Authenticator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a node's {@link Authenticator} the latest user table. A file keeps it for the time after a start in which the node has no current
 * topology: a parked node loads none, and a coordinator applies its log only with a quorum. A node also asks some servers: once after its start,
 * because its disk may be old, and continually while it is empty or no leader of the coordinators confirms its topology, because it may
 * have missed a removal that they know. It runs on the logic thread.
 */
final class UserTableKeeper implements Endpoint {
    private static final Logger LOG = LoggerFactory.getLogger(UserTableKeeper.class);
    private static final String FILE_NAME = "users";
    private static final long TICK_INTERVAL_MS = 250;
    private static final long FETCH_INTERVAL_MS = 1_000;
    private static final long LEADER_TIMEOUT_MS = 2_000;
    private static final int FETCHED_SERVER_COUNT = 3;

    private final Environment env;
    private final Authenticator authenticator;
    private final Path path;
    private final Executor fileExecutor;
    private final long requestId;

    private List<Integer> servers;

    /** Only the user table, and the fields that identify the topology. */
    private Topology current = Topology.getDefaultInstance();

    private UserTable savedTable = UserTable.getDefaultInstance();
    private boolean hasOwnTopology;
    private boolean hasServerAnswer;
    private long nextFetchMs = Long.MIN_VALUE;
    private long confirmationExpiryMs = Long.MIN_VALUE;

    UserTableKeeper(
            Environment env,
            Authenticator authenticator,
            Path dataDirectory,
            Topology fileTopology,
            Executor fileExecutor) {
        this.env = env;
        this.authenticator = authenticator;
        this.fileExecutor = fileExecutor;
        path = dataDirectory.resolve(FILE_NAME);
        requestId = env.random().nextLong();
        servers = listOtherServers(fileTopology);
    }

    private List<Integer> listOtherServers(Topology topology) {
        return topology.getNodesList().stream()
                .filter(node -> node.getRole() == NodeRole.NODE_ROLE_SERVER && node.getId() != env.nodeId())
                .map(NodeInfo::getId)
                .toList();
    }

    /** Call it before the first topology. */
    void start() {
        try {
            if (Files.exists(path)) {
                applyTopology(ProtoBinder.LENIENT
                        .bindFields(Json.parseObject(Files.readAllBytes(path)), Topology.newBuilder())
                        .build());
                savedTable = current.getUserTable();
            }
        } catch (IOException | InvalidInputException e) {
            LOG.warn("cannot read {}, so the users come from the topology: {}", path, e.toString());
        }
        env.scheduler().defer(this::runTick);
    }

    void onTopology(Topology topology) {
        if (topology.getVersion() > 0) {
            hasOwnTopology = true;
            servers = listOtherServers(topology);
        }
        applyTopology(topology);
    }

    private void saveIfChanged() {
        if (hasOwnTopology && !current.getUserTable().equals(savedTable)) {
            savedTable = current.getUserTable();
            String text = Json.formatText(current);
            fileExecutor.execute(() -> saveFile(text));
        }
    }

    @Override
    public void onMessage(int peer, Envelope message) {
        if (peer > 0 && message.getCoordinatorHeartbeat().getFromLeader()) {
            if (message.getCoordinatorHeartbeat().getTopologyVersion() <= current.getVersion()) {
                confirmationExpiryMs = env.scheduler().getNowMs() + LEADER_TIMEOUT_MS;
            }
        } else if (peer > 0
                && message.hasAdminReply()
                && message.getAdminReply().getRequestId() == requestId) {
            Topology offered = message.getAdminReply().getTopology();
            // A server omits a topology that equals the known one.
            hasServerAnswer |=
                    offered.getVersion() > 0 || !message.getAdminReply().hasTopology();
            // A later history has higher versions, and a server of its parent may still run.
            if (offered.getVersion() > current.getVersion()
                    && (!hasOwnTopology || offered.getHistoryId() == current.getHistoryId())) {
                applyTopology(offered);
            }
        }
    }

    @Override
    public void onDisconnect(int peer) {}

    /** A coordinator that replays its log passes through earlier topologies. */
    private void applyTopology(Topology topology) {
        if (topology.getVersion() == 0
                || (topology.getHistoryId() == current.getHistoryId()
                        && topology.getVersion() < current.getVersion())) {
            return;
        }
        current = Topology.newBuilder()
                .setHistoryId(topology.getHistoryId())
                .setVersion(topology.getVersion())
                .setLeadershipId(topology.getLeadershipId())
                .setUserTable(topology.getUserTable())
                .build();
        authenticator.setUserTable(current.getUserTable());
        saveIfChanged();
    }

    private void runTick() {
        authenticator.expirePasswords();
        long nowMs = env.scheduler().getNowMs();
        boolean isConfirmed = hasOwnTopology && hasServerAnswer && nowMs < confirmationExpiryMs;
        if (!isConfirmed && !servers.isEmpty() && nowMs >= nextFetchMs) {
            nextFetchMs = nowMs + FETCH_INTERVAL_MS;
            AdminRequest.Builder request = AdminRequest.newBuilder()
                    .setRequestId(requestId)
                    .setTopology(TopologyQuery.getDefaultInstance())
                    .setKnownTopologyVersion(current.getVersion())
                    .setKnownTopologyLeadershipId(current.getLeadershipId());
            int firstIndex = env.random().nextInt(servers.size());
            for (int offset = 0; offset < Math.min(FETCHED_SERVER_COUNT, servers.size()); offset++) {
                env.network()
                        .send(
                                servers.get((firstIndex + offset) % servers.size()),
                                Lane.CONTROL,
                                Envelope.newBuilder().setAdminRequest(request).build());
            }
        }
        env.scheduler().schedule(TICK_INTERVAL_MS, this::runTick);
    }

    private void saveFile(String text) {
        try {
            DurableFiles.replaceSecretFile(path, text);
        } catch (RuntimeException e) {
            LOG.warn(
                    "cannot write {}, so after a restart this node may have earlier users for a moment: {}",
                    path,
                    e.toString());
        }
    }
}
