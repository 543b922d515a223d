package io.shardfence.routing;

import static io.shardfence.routing.ScriptedCluster.COORDINATORS;
import static io.shardfence.routing.ScriptedCluster.REPLICAS;
import static io.shardfence.routing.ScriptedCluster.createTopology;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeProcess;
import io.shardfence.fakes.FakeRouterThread;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Tracer;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.ClusterHistory;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.HistoryStatus;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.routing.ScriptedCluster.Sent;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each router thread of server 4 keeps asking for a newer topology. The coordinators have none. */
class TopologyFromServersTest {
    private static final int SERVER_ID = 4;
    private static final int THREAD_COUNT = 8;
    private static final long HISTORY_ID = 7;
    private static final Topology OWN_TOPOLOGY = createTopology(1, REPLICAS);
    private static final Topology LATER_TOPOLOGY =
            createTopology(2, List.of(REPLICAS.get(0), REPLICAS.get(1), List.of(10, 11, 12)));

    private final ScriptedCluster cluster = new ScriptedCluster();
    private final Environment env =
            new Environment(SERVER_ID, cluster.scheduler, cluster, cluster.scheduler.createRandom(), Tracer.NONE);
    private final ClusterClient primary = new ClusterClient(env, OWN_TOPOLOGY);
    private final List<ClusterClient> threadClients = new ArrayList<>();
    private final List<Integer> askedServers = new ArrayList<>();

    TopologyFromServersTest() {
        cluster.addressedNodes = List.of();
        primary.setTopology(OWN_TOPOLOGY);
        ClientGroup group = new ClientGroup(env, primary, (shard, positions, callback) -> {});
        FakeProcess process = cluster.scheduler.createProcess();
        for (int index = 0; index < THREAD_COUNT; index++) {
            FakeRouterThread thread = new FakeRouterThread(cluster.scheduler, process);
            ClusterClient client = group.addMember(thread).getClient();
            threadClients.add(client);
            thread.getScheduler().repeat(5, client.getTopologyCache()::requestRefresh);
        }
    }

    @Test
    void topologyOfAVerifiedServerReachesEveryThreadAndTheNetwork() {
        announceServers(HISTORY_ID, true);

        answerRequests(0, LATER_TOPOLOGY);

        assertThat(threadClients).allMatch(client -> client.getTopology().equals(LATER_TOPOLOGY));
        assertThat(cluster.addressedNodes).extracting(NodeInfo::getId).containsExactly(10, 11, 12);
    }

    @Test
    void topologyOfAnUnverifiedServerIsIgnored() {
        announceServers(HISTORY_ID, true);
        announceServers(HISTORY_ID, false);

        assertLaterTopologyIsIgnored();
    }

    @Test
    void verificationInAnotherHistoryDoesNotCount() {
        announceServers(HISTORY_ID + 1, true);

        assertLaterTopologyIsIgnored();
    }

    @Test
    void allThreadsTogetherAskOneServerEachSecond() {
        announceServers(HISTORY_ID, true);

        answerRequests(0, OWN_TOPOLOGY);

        assertThat(askedServers).hasSizeBetween(9, 10).doesNotContain(SERVER_ID);
    }

    @Test
    void noServerIsAskedWhileTheCoordinatorsHaveALeader() {
        announceServers(HISTORY_ID, true);

        answerRequests(COORDINATORS.get(0), LATER_TOPOLOGY);

        assertThat(askedServers).isEmpty();
    }

    private void assertLaterTopologyIsIgnored() {
        answerRequests(0, LATER_TOPOLOGY);

        assertThat(askedServers).isNotEmpty();
        assertThat(threadClients).allMatch(client -> client.getTopology().equals(OWN_TOPOLOGY));
        assertThat(cluster.addressedNodes).isEmpty();
    }

    private void announceServers(long historyId, boolean isVerified) {
        HistoryStatus status = HistoryStatus.newBuilder()
                .setHistory(ClusterHistory.newBuilder().setId(historyId))
                .setVerified(isVerified)
                .build();
        IntStream.rangeClosed(SERVER_ID, 12).forEach(node -> primary.onHistoryStatus(node, status));
    }

    /** Runs for 10 s. The coordinators name {@code leader}, and the servers send {@code serverTopology}. */
    private void answerRequests(int leader, Topology serverTopology) {
        for (int elapsedMs = 0; elapsedMs < 10_000; elapsedMs++) {
            cluster.scheduler.runFor(1);
            while (!cluster.adminRequests.isEmpty()) {
                Sent<AdminRequest> sent = cluster.adminRequests.remove(0);
                AdminReply.Builder reply = AdminReply.newBuilder()
                        .setRequestId(sent.message().getRequestId())
                        .setHistoryId(HISTORY_ID);
                if (COORDINATORS.contains(sent.node())) {
                    reply.setLeaderNode(leader);
                } else {
                    askedServers.add(sent.node());
                    reply.setTopology(serverTopology);
                }
                primary.onMessage(
                        sent.node(), Envelope.newBuilder().setAdminReply(reply).build());
            }
        }
    }
}
