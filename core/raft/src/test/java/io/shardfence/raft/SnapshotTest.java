package io.shardfence.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.LinkProfile;
import io.shardfence.protocol.wire.RaftBatch;
import io.shardfence.protocol.wire.RaftMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SnapshotTest {
    private static final int GROUP = TestCluster.GROUP;

    @Test
    void idleGroupCompactsItsWholeLogAndRestartsFromCheckpoint() {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.commitCommands(100);
        RaftLog log = cluster.getReplica(1).log;
        cluster.scheduler.waitUntil(
                () -> log.getBaseIndex() == log.getLastIndex(), 10 * RaftLimits.DEFAULT.checkpointIntervalMs());

        cluster.restartNode(1);

        assertThat(cluster.getMachine(1).lastIndex).isEqualTo(log.getLastIndex());
    }

    @Test
    void processThatNeverLivesForOneCheckpointIntervalStillCheckpoints() {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.commitCommands(100);
        cluster.restartNode(3);
        cluster.scheduler.runFor(RaftLimits.DEFAULT.checkpointIntervalMs() / 5);
        cluster.restartNode(3);

        assertThat(cluster.getMachine(3).lastIndex).isEqualTo(cluster.getMachine(1).lastIndex);
    }

    @Test
    void installsSnapshotAndLeavesNoKeysOrOpenSnapshots() {
        TestCluster cluster = createWithLaggingNode();
        cluster.restartNode(3);
        cluster.waitForConvergence(GROUP);
        cluster.scheduler.runFor(2_000);

        assertThat(cluster.getProbeCount(RaftProbe.SNAPSHOT_INSTALLED)).isEqualTo(1);
        assertThat(cluster.getNode(3).stateStore.getKeyCount())
                .isEqualTo(cluster.getNode(1).stateStore.getKeyCount());
        assertThat(cluster.getNode(1).stateStore.getOpenSnapshotCount()).isZero();
    }

    @Test
    void survivesCrashAtEveryMomentOfTransferAndInstallation() {
        for (int delayMs = 0; delayMs < 40; delayMs++) {
            TestCluster cluster = createWithLaggingNode();
            List<RaftMessage> pages = cluster.recordMessages((sender, receiver, message) -> message.hasSnapshotPage());
            cluster.restartNode(3);
            cluster.waitUntil(() -> !pages.isEmpty());
            cluster.getNode(3).host.requestCheckpoint();
            cluster.scheduler.runFor(delayMs);
            cluster.restartNode(3);
            cluster.commitCommands(1);
            cluster.waitForConvergence(GROUP);

            assertThat(cluster.getProbeCount(RaftProbe.SNAPSHOT_INSTALLED)).isPositive();
        }
    }

    @Test
    void lostSnapshotDoesNotCommitTheDivergentLogThatItWouldHaveReplaced() {
        TestCluster cluster = TestCluster.createFormed(3, TestCluster.TINY_OPTIONS);
        cluster.isolateNodes(1);
        cluster.getMachine(1).proposeCommand(16);
        long commitIndex = cluster.getReplica(1).state.commitIndex;
        TestNode successor = cluster.waitForLeaderOtherThan(1);
        while (successor.getReplica(GROUP).log.getBaseIndex() < 100) {
            cluster.commitCommands(50);
        }
        cluster.network.unblockAllLinks();
        cluster.waitUntil(cluster.getReplica(1).snapshotReceiver::isInstalling);
        // The hard state becomes durable before the checkpoint does.
        cluster.getReplica(1).saveState(() -> cluster.crashNode(1));
        cluster.waitUntil(cluster.getNode(1).process::isCrashed);

        // Whether the unfinished checkpoint survives is drawn for each copy.
        List<Long> commitIndexes = new ArrayList<>();
        for (FakeDisk disk :
                Stream.generate(cluster.getNode(1).disk::copy).limit(16).toList()) {
            cluster.startNode(1, disk);
            if (cluster.getReplica(1).log.getBaseIndex() < 100) {
                commitIndexes.add(cluster.getReplica(1).state.commitIndex);
            }
        }
        assertThat(commitIndexes).isNotEmpty().allMatch(index -> index <= commitIndex);
    }

    @Test
    void lateCopyOfFirstPageDoesNotStallTheTransfer() {
        TestCluster cluster = createWithLaggingNode();
        List<RaftMessage> pages = cluster.recordMessages((sender, receiver, message) -> message.hasSnapshotPage());
        Runnable stopDropping = cluster.dropMessages(
                (sender, receiver, message) -> message.getSnapshotPage().getSequence() > 2);
        cluster.restartNode(3);
        cluster.waitUntil(() -> pages.size() > 3);
        cluster.scheduler.runFor(20);
        RaftMessage header = pages.get(0);
        RaftMessage.Builder otherHeader = header.toBuilder();
        otherHeader.getSnapshotPageBuilder().setTransferId(0);
        cluster.getNode(3)
                .host
                .onMessage(
                        1,
                        RaftBatch.newBuilder()
                                .addMessages(otherHeader)
                                .addMessages(header)
                                .build());
        stopDropping.run();
        cluster.waitForConvergence(GROUP);

        assertThat(cluster.getProbeCount(RaftProbe.SNAPSHOT_ABANDONED)).isEqualTo(3);
    }

    @Test
    void congestedReceiverGrantsNoCredit() {
        TestCluster cluster = createWithLaggingNode();
        cluster.getNode(3).disk.setCongested(true);
        List<RaftMessage> pages = cluster.recordMessages(
                (sender, receiver, message) -> message.getSnapshotPage().getKeysCount() > 0);
        cluster.restartNode(3);
        cluster.scheduler.runFor(40_000);
        assertThat(pages).isEmpty();

        cluster.getNode(3).disk.setCongested(false);
        cluster.waitForConvergence(GROUP);

        assertThat(cluster.getProbeCount(RaftProbe.SNAPSHOT_ABANDONED)).isZero();
    }

    @Test
    void transferSurvivesChangeOfLeader() {
        TestCluster cluster = createWithLaggingNode();
        cluster.network.setProfile(1, 3, LinkProfile.LAN.withBytesPerSecond(3_000));
        List<RaftMessage> pages = cluster.recordMessages(
                (sender, receiver, message) -> message.getSnapshotPage().getKeysCount() > 0);
        cluster.restartNode(3);
        cluster.waitUntil(() -> !pages.isEmpty());
        assertThat(cluster.getReplica(1).stepDown()).isTrue();
        cluster.waitForConvergence(GROUP);

        assertThat(cluster.waitForLeader().id).isEqualTo(2);
        assertThat(cluster.getProbeCount(RaftProbe.SNAPSHOT_ABANDONED)).isZero();
    }

    @Test
    void removedGroupLeavesOnlyNodeStore() {
        TestCluster cluster = createWithLaggingNode();
        cluster.getNode(2).host.getNodeStore().put(new byte[] {1}, new byte[] {2});
        cluster.getNode(2).host.removeGroup(GROUP);

        assertThat(cluster.getNode(2).stateStore.getKeyCount()).isEqualTo(1);
        assertThat(cluster.getNode(2).host.getGroups()).isEmpty();
    }

    @Test
    void logKeepsTheEntriesThatWereAppliedDuringACheckpoint() {
        TestCluster cluster = TestCluster.createFormed(3);
        RaftGroup replica = cluster.getReplica(3);
        long intervalMs = RaftLimits.DEFAULT.checkpointIntervalMs();
        cluster.getNode(3).disk.stall(20 * intervalMs);
        cluster.commitCommands(5);
        cluster.waitForConvergence(GROUP);
        long checkpointIndex = replica.applier.getAppliedIndex();
        Runnable onCheckpointDurable = replica.compactor.prepareCheckpoint();
        cluster.commitCommands(5);
        cluster.waitForConvergence(GROUP);

        onCheckpointDurable.run();
        cluster.scheduler.runFor(10 * intervalMs);

        assertThat(replica.log.getBaseIndex()).isEqualTo(checkpointIndex);
    }

    /** Returns a cluster whose node 3 is down and behind the logs of the others. */
    static TestCluster createWithLaggingNode() {
        TestCluster cluster = TestCluster.createFormed(3, TestCluster.TINY_OPTIONS);
        cluster.crashNode(3);
        while (cluster.getReplica(1).log.getBaseIndex() < 300
                || cluster.getReplica(2).log.getBaseIndex() < 300) {
            cluster.commitCommands(50);
        }
        return cluster;
    }
}
