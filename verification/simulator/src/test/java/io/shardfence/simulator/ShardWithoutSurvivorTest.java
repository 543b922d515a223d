package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.KnownBugs;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every server of shard 1 is declared lost. Each shard is a witness shard, and has servers of its own. */
class ShardWithoutSurvivorTest extends OutageScenario {
    @Test
    void stopSucceedsAfterHalfOfTheWitnessShardsAreGivenUp() {
        loseShard(2);

        Outcome outcome = runCommand(Commands.createStop("stop", "salvage", false));

        // `salvage` needs only the hold.
        assertThat(script.simulation.readStatus().getHoldsList())
                .extracting(Hold::getName)
                .contains("salvage");
        assertThat(countReadableRows()).isPositive();
        KnownBugs.expectFailure(
                "survivor-1", () -> assertThat(outcome.getStatus()).isEqualTo(OUTCOME_STATUS_OK));
    }

    @Test
    void emptyCoordinatorsAreRecoveredBesideIt() {
        loseShard(3);
        getNodes(1, 2, 3).forEach(node -> node.replaceDisk(new FakeDisk(cluster.getScheduler())));
        script.restartNodes(getNodes(1, 2, 3));

        AdminReply reply = recoverCoordinators(true);

        assertThat(countReadableRows()).isPositive();
        KnownBugs.expectFailure(
                "survivor-2",
                () -> assertThat(reply.getError().getReason()).doesNotContain("waiting for a leader of the shards 1"));
    }

    private void loseShard(int shardCount) {
        startCluster(ClusterShape.createStopped(3 * shardCount, shardCount, 16, shardCount, 4));
        List<SimulatedNode> lostNodes = listReplicas(1);
        NodeFaults.powerOff(lostNodes);
        cluster.getScheduler().runFor(5_000);
        assertThat(script.recoverNodes(lostNodes).getProblem()).contains("no replica of shard 1 survives");
    }
}
