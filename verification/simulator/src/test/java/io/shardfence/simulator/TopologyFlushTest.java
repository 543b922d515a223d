package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.Commands;
import io.shardfence.fakes.KnownBugs;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

class TopologyFlushTest extends OutageScenario {
    private static final int EMPTY_SHARD = 2;

    @Test
    void retirementOfAShardCausesNoFlushOnOtherServers() {
        startCluster(ClusterShape.createStopped(6, 3, 4, 2, 4));
        cluster.getScheduler().runFor(600_000);
        // The flush after these writes begins a whole interval, which outlasts the drain.
        script.writeAllKeys();
        cluster.getScheduler().runFor(1_000);
        List<SimulatedNode> servers = listServersWithoutReplica(EMPTY_SHARD);
        assertThat(servers).isNotEmpty();
        List<Long> flushCounts = getFlushCounts(servers);

        requireOk(Commands.createDrain("drain", EMPTY_SHARD));
        requireOk(Commands.createStart("start"));
        script.simulation.waitUntil(
                "the servers know of the retirement",
                () -> servers.stream()
                        .allMatch(node ->
                                node.getTopology().getShards(EMPTY_SHARD).getStatus()
                                        == ShardStatus.SHARD_STATUS_RETIRED));
        cluster.getScheduler().runFor(100);

        List<Long> laterFlushCounts = getFlushCounts(servers);
        KnownBugs.expectFailure("fleet-2", () -> assertThat(laterFlushCounts).isEqualTo(flushCounts));
    }

    private static List<Long> getFlushCounts(List<SimulatedNode> servers) {
        return servers.stream()
                .map(node -> node.getStateStore().getFlushCount())
                .toList();
    }
}
