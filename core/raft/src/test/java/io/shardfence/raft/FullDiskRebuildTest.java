package io.shardfence.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.KnownBugs;
import io.shardfence.protocol.wire.RaftMessage;
import io.shardfence.protocol.wire.RebuildReason;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** Node 2 is out of space, and has more rows than the leader, node 1. See journal/bugs/seed-114014207.md. */
class FullDiskRebuildTest {
    private static final int GROUP = TestCluster.GROUP;

    private final TestCluster cluster = TestCluster.createFormed(3, TestCluster.TINY_OPTIONS);

    @Test
    void groupSurvivesLossOfLeaderDiskBesideFullDiskAndRebuild() {
        Runnable allowTables = beginStalledRebuild();
        fillDisk();

        cluster.restartWithEmptyDisk(1);
        cluster.getNode(2).disk.resetCapacity();
        allowTables.run();

        cluster.waitForConvergence(GROUP);
        cluster.waitForEqualStates();
    }

    @Test
    void fullDiskRequestsRebuildOnceQuorumHasFlushedLaterState() {
        Runnable allowTables = beginStalledRebuild();
        fillDisk();
        assertThat(cluster.getNode(2).host.describeRebuilds()).isEmpty();
        List<RaftMessage> requests = cluster.recordMessages((sender, receiver, message) -> sender == 2
                && message.getProgress().getRebuild().getReason() == RebuildReason.REBUILD_REASON_UNUSABLE_STATE);

        allowTables.run();

        cluster.waitUntil(() -> !requests.isEmpty());
        assertThat(cluster.getNode(3).isRecovered()).isTrue();
    }

    /** The fake's flush needs no space of its own, so a hung flush stands for one that does not fit. */
    @Test
    void fullDiskIsRebuiltAlthoughItsFlushDoesNotFit() {
        DigestMachine original = cluster.getMachine(2);
        BooleanSupplier isRebuilt = () -> cluster.getMachine(2) != null && cluster.getMachine(2) != original;
        Runnable allowTables = beginStalledRebuild();
        fillDisk();
        cluster.getNode(2).disk.setFlushHung(true);

        allowTables.run();
        cluster.scheduler.runFor(120_000);

        assertThat(cluster.getMachine(2)).isNotSameAs(original);
        KnownBugs.expectFailure(
                "capacity-2", () -> assertThat(isRebuilt.getAsBoolean()).isTrue());
        cluster.getNode(2).disk.resetCapacity();
        cluster.getNode(2).disk.setFlushHung(false);
        cluster.waitUntil(isRebuilt);
    }

    /** Makes node 3 discard its state. No node gets a snapshot's tables until the returned task runs. */
    private Runnable beginStalledRebuild() {
        cluster.isolateNodes(3);
        while (cluster.getReplica(1).log.getBaseIndex() < 300) {
            cluster.commitCommands(50);
        }
        Runnable allowTables = cluster.dropMessages(
                (sender, receiver, message) -> message.getSnapshotReply().getTablesCount() > 0);
        cluster.network.unblockAllLinks();
        cluster.waitUntil(() -> cluster.getMachine(3) == null);
        cluster.scheduler.runFor(1_000);
        return allowTables;
    }

    /** Returns after the leader has withheld an entry from node 2 for longer than two transfers' timeouts. */
    private void fillDisk() {
        List<RaftMessage> appends = cluster.recordMessages(
                (sender, receiver, message) -> message.getAppend().hasWithheldRowByteCount());
        cluster.getMachine(2).extraRowByteCount = 1 << 20;
        FakeDisk disk = cluster.getNode(2).disk;
        disk.setCapacity(disk.getUsedByteCount() * 102 / 100);
        while (appends.isEmpty()) {
            cluster.commitCommands(1);
            cluster.scheduler.runFor(100);
        }
        cluster.scheduler.runFor(30_000);
    }
}
