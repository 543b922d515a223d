package io.shardfence.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.ClusterSpec;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.JobState;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Shard 0 is drained, and its lightest recipients, 2 and 3, are on servers whose disks hang. See journal/bugs/takeover-1.md. */
class StalledRecipientTest {
    private static final List<Integer> HEALTHY_SERVERS = List.of(4, 5, 6);
    private static final List<Integer> HUNG_SERVERS = List.of(7, 8, 9);

    @Test
    void drainLeavesRecipientsWhoseServersBeginToReportAStall() {
        ClusterSpec.Builder spec = Specs.createSpec(6, 2, 8, 0, 0);
        spec.getTopologyBuilder().addWitnessShards(1).getShardsBuilderList().forEach(shard -> {
            List<Integer> servers = shard.getId() < 2 ? HEALTHY_SERVERS : HUNG_SERVERS;
            shard.clearReplicas().addAllReplicas(servers).clearTargetReplicas().addAllTargetReplicas(servers);
        });
        CoordinatorCluster cluster = new CoordinatorCluster(spec);
        cluster.shards.donorLineEditor = (copy, line) -> {
            if (copy.getRecipient() >= 2) {
                line.setState(CopyState.COPY_STATE_COPYING);
            }
        };
        cluster.runSuccessfully(Commands.createDrain("drain", 0));
        cluster.releaseInitialHold();
        cluster.waitUntil(
                () -> cluster.shards.getOutgoingCopies(0).stream().anyMatch(copy -> copy.getRecipient() >= 2));

        cluster.shards.unreachableServers.addAll(HUNG_SERVERS);
        cluster.scheduler.runFor(5_000);

        assertThat(cluster.getJob("drain").getState()).isEqualTo(JobState.JOB_STATE_COMMITTED);
        assertThat(cluster.getChunkCounts()).containsExactly(0, 10, 0, 0);
    }
}
