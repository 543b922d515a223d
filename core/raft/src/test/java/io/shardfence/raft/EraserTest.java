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

    @Test
    void removalOfAReplicaErasesAtOnce() {
        node.host.removeGroup(TestCluster.GROUP);
        cluster.scheduler.runFor(100);

        assertThat(node.logStore.getErasureCount()).isEqualTo(1);
    }
}
