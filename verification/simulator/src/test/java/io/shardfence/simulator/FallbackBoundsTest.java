package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.protocol.TopologyDeltas;
import io.shardfence.protocol.wire.AddShardsCommand;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.ClusterHealthQuery;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.TokenRedemption;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.protocol.wire.TopologyQuery;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** What the coordinator leader sends when every server seems to fail at once, as it does during an overload of the leader. */
class FallbackBoundsTest {
    private static final int COORDINATOR_COUNT = 3;

    private Simulation simulation;
    private SimulatedCluster cluster;

    @Test
    void discoveriesOfSilentServersHaveAFixedRate() {
        startCluster(200, 200);
        SimulatedNode leader = getLeader();
        listServers().forEach(server -> server.getProcess().pause());
        List<Envelope> requests = recordMessages(message ->
                message.getRelay().hasDiscovery() && message.getRelay().getSource() == leader.getId());

        simulation.getScheduler().runFor(10_000);

        assertThat(requests.stream()
                        .map(message -> message.getRelay().getDiscovery().getId())
                        .distinct()
                        .count())
                .isBetween(200L, 400L);
        assertThat(requests.stream()
                        .map(message -> message.getRelay().getDestination())
                        .distinct())
                .hasSize(200);
    }

    @Test
    void routeIsReplacedAfterItsForwarderDies() {
        startCluster(6, 4);
        int server = cluster.findShardLeader(0).orElseThrow().getId();
        for (int coordinator = 1; coordinator <= COORDINATOR_COUNT; coordinator++) {
            cluster.getNetwork().blockLink(coordinator, server);
            cluster.getNetwork().blockLink(server, coordinator);
        }
        simulation.getScheduler().runFor(5_000);
        List<Envelope> relays = recordMessages(
                message -> message.getRelay().hasMessage() && message.getRelay().getDestination() == server);
        simulation.waitUntil("a message is relayed", () -> !relays.isEmpty());
        List<Integer> route = relays.get(0).getRelay().getRouteList();

        cluster.getNode(route.get(route.size() - 1)).getProcess().powerOff();
        long startMs = simulation.getScheduler().getNowMs();
        simulation.requireOutcome(Commands.createStop("stop", "audit", true), OUTCOME_STATUS_OK);

        assertThat(simulation.getScheduler().getNowMs() - startMs).isLessThan(6_000);
    }

    @Test
    void resentDirectivesHaveAFixedRate() {
        startCluster(10, 1_000);
        cluster.getNetwork()
                .addFilter((sender, receiver, lane, message) ->
                        !message.hasShardReport() && !message.hasShardReportBatch());
        SimulatedNode previousLeader = getLeader();
        List<Envelope> directives = new ArrayList<>();
        previousLeader.getProcess().crash();
        simulation.waitUntil(
                "a leader is elected", () -> cluster.findCoordinatorLeader().isPresent());
        // It changes every list.
        Command.Builder scrub = Command.newBuilder().setId("scrub");
        scrub.getStartScrubBuilder();
        simulation.requireOutcome(scrub.build(), OutcomeStatus.OUTCOME_STATUS_OK);
        simulation.getScheduler().runFor(100);
        cluster.getNetwork()
                .addFilter((sender, receiver, lane, message) -> !message.hasDirective() || directives.add(message));

        simulation.getScheduler().runFor(2_000);

        // 41 ticks of 32 directives, each to three replicas.
        assertThat(directives).hasSizeBetween(3_000, 41 * 32 * 3);
    }

    @Test
    void topologyIsSentInSeveralTurnsAndRepeatedWithBackoff() {
        startCluster(200, 400);
        Map<Long, Integer> byteCountsByTimeUs = new TreeMap<>();
        Map<Long, Integer> messageCountsByTimeUs = new TreeMap<>();
        List<Long> sendTimesMs = new ArrayList<>();
        cluster.getNetwork().addFilter((sender, receiver, lane, message) -> {
            if (!TopologyDeltas.carriesTopology(message.getCoordinatorHeartbeat())) {
                return true;
            }
            byteCountsByTimeUs.merge(simulation.getScheduler().getNowUs(), message.getSerializedSize(), Integer::sum);
            messageCountsByTimeUs.merge(simulation.getScheduler().getNowUs(), 1, Integer::sum);
            if (receiver == COORDINATOR_COUNT + 1) {
                sendTimesMs.add(simulation.getScheduler().getNowMs());
            }
            return false;
        });

        simulation.requireOutcome(
                Command.newBuilder()
                        .setId("add")
                        .setAddShards(AddShardsCommand.newBuilder().setCount(1))
                        .build(),
                OUTCOME_STATUS_OK);
        simulation.getScheduler().runFor(15_000);

        assertThat(byteCountsByTimeUs.values()).allMatch(byteCount -> byteCount < 1_100_000);
        assertThat(messageCountsByTimeUs.values()).allMatch(messageCount -> messageCount <= 32);
        assertThat(sendTimesMs).hasSizeBetween(3, 5);
    }

    @Test
    void cleanupUnderANewLeaderSendsItsDirectivesInSeveralTurns() {
        startCluster(10, 1_000);
        Map<Long, Integer> directiveCountsByTimeUs = new TreeMap<>();
        cluster.getNetwork().addFilter((sender, receiver, lane, message) -> {
            directiveCountsByTimeUs.merge(
                    simulation.getScheduler().getNowUs(), message.hasDirective() ? 1 : 0, Integer::sum);
            return true;
        });
        getLeader().getProcess().crash();

        simulation.requireOutcome(Commands.createStop("stop", "audit", true), OUTCOME_STATUS_OK);

        assertThat(directiveCountsByTimeUs.values()).allMatch(directiveCount -> directiveCount <= 32 * 3);
        assertThat(directiveCountsByTimeUs.values().stream()
                        .mapToInt(Integer::intValue)
                        .sum())
                .isGreaterThanOrEqualTo(1_000);
    }

    @Test
    void changeOfOneNodeCostsEachServerOneSmallMessage() {
        startCluster(10, 200);
        List<Envelope> updates =
                recordMessages(message -> TopologyDeltas.carriesTopology(message.getCoordinatorHeartbeat()));

        simulation.requireOutcome(Commands.createMaintenance("maintenance", "server-4", 1), OUTCOME_STATUS_OK);
        simulation.getScheduler().runFor(200);

        assertThat(updates).hasSize(10).allMatch(message -> message.getSerializedSize() < 400);
        assertThat(listServers())
                .allMatch(server -> server.getTopology().equals(getLeader().getTopology()));
    }

    @Test
    void idleShardsOfAServerShareTheirReportMessages() {
        startCluster(10, 200);
        List<Envelope> reports = recordMessages(message -> message.hasShardReport() || message.hasShardReportBatch());

        simulation.getScheduler().runFor(4_000);

        assertThat(reports).hasSizeLessThanOrEqualTo(2 * 5 * 10 * COORDINATOR_COUNT);
        assertThat(simulation.readStatus().getServingShardCount()).isEqualTo(200);
    }

    @Test
    void healthCheckCostsEachServerOneProbe() {
        startCluster(10, 200);
        List<Envelope> messages = recordMessages(message -> message.hasHealthProbe() || message.hasHealthProbeReply());

        AdminReply reply = simulation.requireReply(callback -> simulation
                .getOperator()
                .sendRequest(
                        AdminRequest.newBuilder().setClusterHealth(ClusterHealthQuery.getDefaultInstance()),
                        5_000,
                        callback));

        assertThat(reply.getClusterHealth().getOk()).isTrue();
        assertThat(messages).hasSize(2 * 10);
    }

    @Test
    void repeatedTokenRedemptionIsProposedOnce() {
        startCluster(3, 1);
        List<Envelope> replies = recordMessages(Envelope::hasTokenRedemption);
        Envelope request = Envelope.newBuilder()
                .setTokenRedemption(TokenRedemption.newBuilder().setToken(7).setStartId(8))
                .build();

        for (int count = 0; count < 10; count++) {
            cluster.getNetwork()
                    .injectMessage(COORDINATOR_COUNT + 1, getLeader().getId(), request, 0);
        }
        simulation.getScheduler().runFor(1_000);

        assertThat(replies)
                .singleElement()
                .matches(reply -> reply.getTokenRedemption().getGranted());
    }

    @Test
    void clientGetsOnlyThePartOfTheTopologyThatItLacks() {
        startCluster(3, 1);
        Topology previous = getLeader().getTopology();
        simulation.requireOutcome(Commands.createMaintenance("maintenance", "server-4", 1), OUTCOME_STATUS_OK);
        simulation.getScheduler().runFor(1_000);
        Topology topology = getLeader().getTopology();

        assertThat(queryTopology(topology.getVersion(), topology.getLeadershipId())
                        .getKindCase())
                .isEqualTo(AdminReply.KindCase.KIND_NOT_SET);
        AdminReply deltas = queryTopology(previous.getVersion(), previous.getLeadershipId());
        assertThat(TopologyDeltas.applyDeltas(
                        previous, deltas.getTopologyDeltas().getDeltasList()))
                .isEqualTo(topology);
        assertThat(queryTopology(previous.getVersion(), previous.getLeadershipId() + 1)
                        .getTopology())
                .isEqualTo(topology);
        assertThat(queryTopology(topology.getVersion(), topology.getLeadershipId() + 1)
                        .getTopology())
                .isEqualTo(topology);
    }

    private AdminReply queryTopology(long knownVersion, long knownLeadershipId) {
        AdminRequest request = AdminRequest.newBuilder()
                .setTopology(TopologyQuery.getDefaultInstance())
                .setKnownTopologyVersion(knownVersion)
                .setKnownTopologyLeadershipId(knownLeadershipId)
                .build();
        return simulation.requireReply(
                callback -> cluster.startClient().client().sendAdminRequest(request, 5_000, callback));
    }

    private void startCluster(int serverCount, int shardCount) {
        simulation = new Simulation(
                1,
                ClusterShape.createStopped(serverCount, shardCount, 4 * shardCount, shardCount, 8),
                RuleSet.PRODUCTION,
                8);
        cluster = simulation.getCluster();
        simulation.startCluster();
        simulation.getScheduler().runFor(3_000);
    }

    private List<Envelope> recordMessages(Predicate<Envelope> isRecorded) {
        List<Envelope> messages = new ArrayList<>();
        FakeNetwork.MessageFilter recorder =
                (sender, receiver, lane, message) -> !isRecorded.test(message) || messages.add(message);
        cluster.getNetwork().addFilter(recorder);
        return messages;
    }

    private SimulatedNode getLeader() {
        return cluster.findCoordinatorLeader().orElseThrow();
    }

    private List<SimulatedNode> listServers() {
        return cluster.getAllNodes().stream()
                .filter(node -> !node.isCoordinator())
                .toList();
    }
}
