package io.shardfence.raft.lost;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.Groups;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.SurvivingReplica;
import io.shardfence.protocol.wire.SurvivorReport;
import io.shardfence.protocol.wire.Topology;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The node that asks has version 5 of the topology, with shard 0 alone. */
class SurveyResultTest {
    private static final Topology TOPOLOGY = Topology.newBuilder()
            .setVersion(5)
            .addShards(ShardInfo.getDefaultInstance())
            .build();

    @Test
    void shardThatTheTopologyLacksIsNoticed() {
        SurveyResult survey = createSurvey(
                Map.of(1, createReport(6, Groups.COORDINATOR), 2, createReport(6, 0), 3, createReport(6, 1)));

        assertThat(survey.listNodesWithUnknownShards()).containsExactly(3);
    }

    @Test
    void leaderWithAnEarlierTopologyDoesNotProveThatThisOneIsCurrent() {
        assertThat(createSurvey(Map.of(1, createReport(5, Groups.COORDINATOR))).isTopologyCurrent())
                .isTrue();
        assertThat(createSurvey(Map.of(1, createReport(4, Groups.COORDINATOR))).isTopologyCurrent())
                .isFalse();
    }

    private static SurveyResult createSurvey(Map<Integer, SurvivorReport> reports) {
        return new SurveyResult(TOPOLOGY, Set.of(), reports, Set.of());
    }

    private static SurvivorReport createReport(long topologyVersion, int group) {
        return SurvivorReport.newBuilder()
                .setTopologyVersion(topologyVersion)
                .addReplicas(SurvivingReplica.newBuilder().setGroup(group).setIsServing(true))
                .build();
    }
}
