package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.Groups;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.fault.NodeFaults;
import org.junit.jupiter.api.Test;

/** The command line hides the remedies of shards that are all forming, because those need no recovery. */
class ColdStartStatusTest extends OutageScenario {
    @Test
    void shardsThatWaitAfterAPowerCutAreNotForming() {
        startCluster(ClusterShape.createStopped(3, 4, 8, 4, 4));
        NodeFaults.powerOff(cluster.getAllNodes());
        script.restartNodes(getNodes(1, 2, 3, 4, 5));
        cluster.getScheduler().runFor(15_000);

        StatusReply status = script.simulation.readStatus();

        assertThat(status.getUnavailableShardCount()).isEqualTo(status.getShardCount());
        assertThat(status.getWaitingGroupsList()).isNotEmpty();
        assertThat(status.getProblemsList())
                .noneMatch(problem -> problem.getReason().startsWith(Groups.FORMING_REASON));
    }
}
