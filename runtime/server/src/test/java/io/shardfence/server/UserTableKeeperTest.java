package io.shardfence.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeNetwork;
import io.shardfence.fakes.FakePort;
import io.shardfence.fakes.FakeScheduler;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.Users;
import io.shardfence.protocol.env.Endpoint;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.Tracer;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.CoordinatorHeartbeat;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.protocol.wire.UserTable;
import io.shardfence.transport.auth.Authenticator;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UserTableKeeperTest {
    private static final int COORDINATOR_ID = 1;
    private static final int OWN_ID = 2;
    /** A server that was added after the cluster file was written. */
    private static final int PEER_ID = 3;

    private static final Topology TOPOLOGY = Topology.newBuilder()
            .setHistoryId(7)
            .setLeadershipId(9)
            .setVersion(1)
            .addNodes(NodeInfo.newBuilder().setId(PEER_ID).setRole(NodeRole.NODE_ROLE_SERVER))
            .build();

    private final FakeScheduler scheduler = new FakeScheduler(1);
    private final FakeNetwork network = new FakeNetwork(scheduler);
    private final Authenticator authenticator = TestAuthenticators.createForFiles("secret");
    private Topology peerTopology = TOPOLOGY;
    private int requestCount;
    private int sentTopologyCount;

    @BeforeEach
    void startNodes(@TempDir Path directory) {
        FakePort peerPort = network.connect(PEER_ID, scheduler.createProcess());
        peerPort.addEndpoint(new Endpoint() {
            @Override
            public void onMessage(int peer, Envelope message) {
                requestCount++;
                AdminReply.Builder reply = AdminReply.newBuilder()
                        .setRequestId(message.getAdminRequest().getRequestId());
                if (!Topologies.isKnown(message.getAdminRequest(), peerTopology)) {
                    reply.setTopology(peerTopology);
                    sentTopologyCount++;
                }
                peerPort.send(
                        peer,
                        Lane.BULK,
                        Envelope.newBuilder().setAdminReply(reply).build());
            }

            @Override
            public void onDisconnect(int peer) {}
        });
        FakePort port = network.connect(OWN_ID, scheduler.createProcess());
        UserTableKeeper keeper = new UserTableKeeper(
                port.createEnvironment(Tracer.NONE),
                authenticator,
                directory,
                Topology.getDefaultInstance(),
                Runnable::run);
        port.addEndpoint(keeper);
        keeper.start();
        keeper.onTopology(TOPOLOGY);
    }

    @Test
    void nodeWithoutALeaderLearnsARemovalFromAServerLongAfterItsStart() {
        scheduler.runFor(60_000);
        assertThat(acceptsToken()).isTrue();

        peerTopology = TOPOLOGY.toBuilder()
                .setVersion(2)
                .setUserTable(UserTable.newBuilder().addRetiredFiles(Users.OPERATOR_TOKEN))
                .build();
        scheduler.runFor(5_000);

        assertThat(acceptsToken()).isFalse();
        assertThat(sentTopologyCount).isEqualTo(1);
    }

    @Test
    void nodeThatTheLeaderConfirmsAsksOnlyOnce() {
        FakePort leaderPort = network.connect(COORDINATOR_ID, scheduler.createProcess());
        Envelope heartbeat = Envelope.newBuilder()
                .setCoordinatorHeartbeat(
                        CoordinatorHeartbeat.newBuilder().setFromLeader(true).setTopologyVersion(1))
                .build();
        scheduler.repeat(500, () -> leaderPort.send(OWN_ID, Lane.CONTROL, heartbeat));

        scheduler.runFor(60_000);

        assertThat(requestCount).isEqualTo(1);
    }

    private boolean acceptsToken() {
        return authenticator.authenticatePassword(Authenticator.Protocol.HTTP, null, "operator".getBytes(UTF_8), "host")
                != null;
    }
}
