package io.shardfence.coordinator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.wire.BeginRecovery;
import io.shardfence.protocol.wire.ClusterSpec;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.Topology;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LastNodeIdTest {
    /** recovery-8. */
    @Test
    void idOfALostFounderIsNotReusedAfterItsRemoval() {
        Topology topology = Topology.newBuilder()
                .addNodes(NodeInfo.newBuilder().setId(2).setName("server").setRole(NodeRole.NODE_ROLE_SERVER))
                .addLostNodes(7)
                .build();

        Progress<BeginRecovery.Builder> plan = RecoveredTopology.planRecovery(
                new Survey.Result(10, topology, 0, 0, 0),
                ClusterSpec.getDefaultInstance(),
                Topology.getDefaultInstance(),
                new SplittableRandom(1));

        assertThat(((Progress.Done<BeginRecovery.Builder>) plan).result().getLastNodeId())
                .isEqualTo(7);
    }
}
