package io.shardfence.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.raft.host.Eraser;
import org.junit.jupiter.api.Test;

class EraserTest {
    private final TestCluster cluster = TestCluster.createFormed(3);
    private final TestNode node = cluster.getNode(2);

    @Test
    void idleNodeErasesOnceInEachInterval() {
        cluster.scheduler.runFor(2 * Eraser.INTERVAL_MS);

        assertThat(node.logStore.getErasureCount()).isEqualTo(2);
    }

    /** The previous process may have been killed during an erasure. */
    @Test
    void newProcessErasesBeforeAWholeIntervalHasPassed() {
        cluster.scheduler.runFor(Eraser.INTERVAL_MS / 4);

        assertThat(node.logStore.getErasureCount()).isOne();
    }

    @Test
    void erasureWaitsForDiskSpaceAndIsNotSkipped() {
        // The free space is below half of the reserve, but a sync still fits.
        node.stateStore.put(new byte[] {Byte.MAX_VALUE}, new byte[4 << 20]);
        node.stateStore.commit();
        node.stateStore.flush(() -> {});
        cluster.scheduler.runFor(1_000);
        node.disk.setCapacity(node.disk.getUsedByteCount() + 4_096);
        cluster.scheduler.runFor(Eraser.INTERVAL_MS / 4);
        assertThat(node.logStore.getErasureCount()).isZero();

        node.disk.resetCapacity();
        cluster.scheduler.runFor(Eraser.INTERVAL_MS / 4);

        assertThat(node.logStore.getErasureCount()).isOne();
    }

    @Test
    void removalOfAReplicaErasesAtOnce() {
        node.host.removeGroup(TestCluster.GROUP);
        cluster.scheduler.runFor(100);

        assertThat(node.logStore.getErasureCount()).isEqualTo(1);
    }
}
