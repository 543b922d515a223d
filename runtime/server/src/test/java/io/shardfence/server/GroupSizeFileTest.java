package io.shardfence.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.Topology;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GroupSizeFileTest {
    @TempDir
    Path directory;

    @Test
    void serverKeepsTheReplicaCountAlthoughItsClusterFileLostAFounder() {
        Topology seed = Topology.newBuilder()
                .addShards(Topologies.createFormingShard(0, List.of(1, 2)))
                .build();
        GroupSizeFile file = openFile(NodeEntry.Role.SERVER, seed);
        file.onTopology(Topology.newBuilder()
                .setVersion(9)
                .addShards(Topologies.createFormingShard(0, List.of(1, 2, 4)))
                .build());

        GroupSizeFile reopened = openFile(NodeEntry.Role.SERVER, seed);
        reopened.onTopology(seed);

        assertThat(reopened.getGroupSize()).isEqualTo(3);
    }

    @Test
    void leavingCoordinatorDoesNotCount() {
        Topology.Builder topology = Topology.newBuilder();
        List.of(1, 2, 3).forEach(id -> topology.addNodesBuilder().setId(id).setRole(NodeRole.NODE_ROLE_COORDINATOR));
        Topology seed = topology.build();
        topology.setVersion(2).getNodesBuilder(2).setLeaving(true);

        openFile(NodeEntry.Role.COORDINATOR, seed).onTopology(topology.build());

        assertThat(openFile(NodeEntry.Role.COORDINATOR, seed).getGroupSize()).isEqualTo(2);
    }

    private GroupSizeFile openFile(NodeEntry.Role role, Topology seed) {
        return new GroupSizeFile(directory, role, seed, Runnable::run);
    }
}
