package io.shardfence.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakeMarkerStore;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.fakes.FakePort;
import io.shardfence.fakes.FakeProcess;
import io.shardfence.fakes.FakeScheduler;
import io.shardfence.protocol.NodeHistory;
import io.shardfence.protocol.env.Tracer;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.protocol.wire.VolumeMessage;
import io.shardfence.protocol.wire.WindowNotice;
import io.shardfence.raft.host.RaftHost;
import io.shardfence.raft.volume.MarkerKeeper;
import java.util.List;
import org.junit.jupiter.api.Test;

class MarkerRebuildTest {
    /** The keeper has a scheduler of its own, so that the whole rebuild falls between two of its ticks. */
    @Test
    void markerOmitsAReplicaThatWasRebuiltBetweenTwoTicks() {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.commitCommands(3);
        cluster.waitForEqualStates();
        RaftHost host = cluster.getNode(2).host;
        FakeScheduler keeperScheduler = new FakeScheduler(1);
        FakeProcess process = keeperScheduler.createProcess();
        FakePort port = new FakeNetwork(keeperScheduler).connect(2, process);
        FakeDisk disk = new FakeDisk(keeperScheduler);
        MarkerKeeper keeper = new MarkerKeeper(
                port.createEnvironment(Tracer.NONE),
                new FakeMarkerStore(disk, process),
                new NodeHistory(disk, port),
                host,
                Topology::getDefaultInstance,
                List::of,
                false);
        keeper.start(() -> {});
        keeper.onMessage(
                1,
                VolumeMessage.newBuilder()
                        .setNotice(WindowNotice.newBuilder().setWindowId(1).setOpen(true))
                        .build());
        keeperScheduler.runFor(1_000);
        assertThat(disk.getMarker().getIntactGroupsList()).hasSize(1);

        cluster.getReplica(2).requestRebuild();
        cluster.waitUntil(() -> !host.listIntactGroups().isEmpty());
        keeperScheduler.runFor(1_000);

        assertThat(disk.getMarker().getIntactGroupsList()).isEmpty();
    }
}
