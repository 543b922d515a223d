package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.KnownBugs;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.raft.RaftOptions;
import io.shardfence.shard.state.ShardRules;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two shards have one replica each, and shard 0 moves half of its chunks to shard 1. */
class SoleReplicaTest {
    private static final int CHUNK_COUNT = 8;

    private final LostNodesScript script = new LostNodesScript(
            1,
            new ClusterShape(
                    /* coordinatorCount= */ 3,
                    /* serverCount= */ 2,
                    /* shardCount= */ 2,
                    /* replicaCount= */ 1,
                    CHUNK_COUNT,
                    /* initialShardCount= */ 1,
                    /* maxConcurrentMoves= */ 4,
                    /* stopped= */ true,
                    ShardRules.DEFAULT.getMaxPageBytes(),
                    ShardRules.DEFAULT.getMaxSessionCount(),
                    RaftOptions.DEFAULT));

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void shardOnADiskFromBeforeTheMovesFollowsTheMap(int shard) {
        SimulatedNode server = script.cluster.findShardLeader(shard).orElseThrow();
        script.simulation.getScheduler().runFor(3_000);
        FakeDisk oldDisk = server.getDisk().copy();
        script.runRequest(AdminRequest.newBuilder().setCommand(Commands.createStart("start")));
        script.simulation.getScheduler().runFor(20_000);
        script.runRequest(AdminRequest.newBuilder().setCommand(Commands.createStop("stop")));
        assertThat(script.countOwnedChunks()).isEqualTo(CHUNK_COUNT);

        NodeFaults.powerOff(List.of(server));
        server.replaceDisk(oldDisk);
        script.restartNodes(List.of(server));
        script.simulation.getScheduler().runFor(20_000);

        int ownedChunkCount = script.countOwnedChunks();
        KnownBugs.expectFailure("replica-1", () -> assertThat(ownedChunkCount).isEqualTo(CHUNK_COUNT));
    }
}
