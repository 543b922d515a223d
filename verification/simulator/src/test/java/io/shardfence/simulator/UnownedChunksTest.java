package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.ClusterHealthQuery;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.MovePhase;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Shard 0 moves one chunk to shard 1, which the balancer tolerates. Then all servers start on disks from before the commit. The other three shards lose nothing. */
class UnownedChunksTest {
    private static final int CHUNK_COUNT = 1_000;

    private final LostNodesScript script = new LostNodesScript(1, ClusterShape.createStopped(3, 5, CHUNK_COUNT, 5, 4));
    private final List<SimulatedNode> servers = script.listServers();
    private final FakeNetwork network = script.cluster.getNetwork();

    @Test
    void stopAndHealthFailUntilTheShardsFollowTheMap() {
        script.simulation.getScheduler().runFor(3_000);
        List<FakeDisk> oldDisks = script.copyServerDisks();
        beginReshard();
        finishReshard();
        FakeNetwork.MessageFilter dropCorrections = (sender, receiver, lane, message) -> !(message.hasRelay()
                        ? message.getRelay().getMessage()
                        : message)
                .getDirective()
                .hasOwnershipCorrection();
        network.addFilter(dropCorrections);
        script.startServersOnDisks(oldDisks);

        assertThat(sendStop("tonight").toString()).contains("OUTCOME_STATUS_RETRYABLE", "has lost moves");
        assertThat(script.simulation.readStatus().getHoldsList()).isNotEmpty().allMatch(hold -> hold.hasUnsafeReason());
        assertThat(script.runRequest(
                                AdminRequest.newBuilder().setClusterHealth(ClusterHealthQuery.getDefaultInstance()))
                        .getClusterHealth()
                        .getProblemsList())
                .hasSize(2)
                .allMatch(problem -> problem.getReason().contains("has lost moves"));

        network.removeFilter(dropCorrections);
        assertThat(sendStop("tonight").getOutcome().getStatus()).isEqualTo(OutcomeStatus.OUTCOME_STATUS_OK);
        assertThat(script.countOwnedChunks()).isEqualTo(CHUNK_COUNT);
    }

    /** The first directive after the start no longer lists the move, and applying it would delete the staged rows. */
    @Test
    void preparedRowsOfAClosedMoveAreCommitted() {
        FakeNetwork.MessageFilter dropCommits =
                (sender, receiver, lane, message) -> message.getDirective().getCopiesList().stream()
                        .noneMatch(listed -> listed.getPhase() == MovePhase.MOVE_PHASE_COMMITTED);
        network.addFilter(dropCommits);
        beginReshard();
        script.simulation.getScheduler().runFor(3_000);
        assertThat(servers.get(0).findShardState(1).getCopies().getAll())
                .anyMatch(copy -> copy.getState() == CopyState.COPY_STATE_PREPARED);
        List<FakeDisk> oldDisks = script.copyServerDisks();
        network.removeFilter(dropCommits);
        finishReshard();

        script.startServersOnDisks(oldDisks);

        assertThat(script.countOwnedChunks()).isEqualTo(CHUNK_COUNT);
        assertThat(servers.get(0).findShardState(1).getOwnership().findOwnedExtent(0))
                .isNotNull();
        assertThat(servers.get(0).findShardState(1).getIncompletePositions(0)).isEmpty();
        script.waitUntilHealthy();
    }

    private void beginReshard() {
        script.runRequest(AdminRequest.newBuilder().setCommand(Commands.createReshard("reshard", "0%..0.1%", 1)));
        script.runRequest(AdminRequest.newBuilder().setCommand(Commands.createStart("start")));
    }

    private void finishReshard() {
        script.simulation.getScheduler().runFor(10_000);
        assertThat(sendStop("stop").getSafeToSnapshot()).isTrue();
        script.simulation.getScheduler().runFor(3_000);
    }

    private CommandReply sendStop(String id) {
        return script.runRequest(AdminRequest.newBuilder().setCommand(Commands.createStop(id)))
                .getCommand();
    }
}
