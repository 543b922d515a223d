package io.shardfence.shard.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.Topology;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Server N is in the zone that is the Nth letter of {@code zones}. The first servers have the replicas of shard 0. */
class WitnessCandidatesTest {
    @Test
    void prefersZonesWithoutAReplica() {
        assertThat(listCandidates(createTopology("abcabcde", 1, 2, 3)).subList(0, 2))
                .containsExactlyInAnyOrder(7, 8);
    }

    @Test
    void takesOneServerOfAZoneWhoseLossTheShardSurvives() {
        assertThat(listCandidates(createTopology("abcaaa", 1, 2, 3))).hasSize(1);
        assertThat(listCandidates(createTopology("aaaaaa", 1, 2, 3))).containsExactlyInAnyOrder(4, 5, 6);
    }

    @Test
    void takesOneServerOfAZoneWhileAReplicaMovesWithinIt() {
        Topology.Builder topology = createTopology("abcaaa", 4, 2, 3);
        topology.getShardsBuilder(0).addReplicas(1);

        assertThat(listCandidates(topology)).hasSize(1);
    }

    @Test
    void keepsTheCandidatesOfASingleZoneWhileAReplicaMoves() {
        Topology.Builder topology = createTopology("aaaaaa", 4, 2, 3);
        topology.getShardsBuilder(0).addReplicas(1);

        assertThat(listCandidates(topology)).containsExactlyInAnyOrder(5, 6);
    }

    @Test
    void temporaryCandidatesIncludeTheLearnerAndSpareTheZonesOfTheVoters() {
        Topology.Builder topology = createTopology("abcdd", 4, 2, 3);
        topology.getShardsBuilder(0).addReplicas(1);

        assertThat(listCandidates(topology)).containsExactly(5);
        assertThat(new WitnessCandidates(topology.build()).getTemporaryCandidates(0, List.of(1, 2, 3)))
                .containsExactlyInAnyOrder(4, 5);
        topology.getNodesBuilderList().subList(3, 5).forEach(node -> node.setZone("a"));
        assertThat(new WitnessCandidates(topology.build()).getTemporaryCandidates(0, List.of(1, 2, 3)))
                .hasSize(1);
    }

    @Test
    void omitsLeavingServersAndRanksThoseInMaintenanceLast() {
        Topology.Builder topology = createTopology("aaaaaaa", 1, 2, 3);
        topology.getNodesBuilder(3).setLeaving(true);
        topology.getNodesBuilder(4).setMaintenanceEndTimeUs(1);

        assertThat(listCandidates(topology)).containsExactlyInAnyOrder(5, 6, 7).endsWith(5);
    }

    @Test
    void onlyAShardOfThreeReplicasHasCandidates() {
        assertThat(listCandidates(createTopology("aaaaaaa", 1))).isEmpty();
        assertThat(listCandidates(createTopology("aaaaaaa", 1, 2, 3, 4, 5))).isEmpty();
    }

    private static List<Integer> listCandidates(Topology.Builder topology) {
        return new WitnessCandidates(topology.build()).getCandidates(0);
    }

    private static Topology.Builder createTopology(String zones, Integer... replicas) {
        Topology.Builder topology = Topology.newBuilder();
        for (int id = 1; id <= zones.length(); id++) {
            topology.addNodes(NodeInfo.newBuilder()
                    .setId(id)
                    .setRole(NodeRole.NODE_ROLE_SERVER)
                    .setHost("host-" + id)
                    .setZone(zones.substring(id - 1, id)));
        }
        topology.addShardsBuilder().addAllReplicas(List.of(replicas)).addAllTargetReplicas(List.of(replicas));
        return topology;
    }
}
