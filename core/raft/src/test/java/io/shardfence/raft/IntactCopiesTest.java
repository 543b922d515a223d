package io.shardfence.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IntactCopiesTest {
    private final TestCluster cluster = TestCluster.createFormed(3);

    @Test
    void neitherOfTwoDamagedStoresMayBeDiscarded() {
        damageStore(2);
        damageStore(3);

        cluster.scheduler.runFor(60_000);

        assertThat(cluster.getNode(2).host.hasIntactCopy(TestCluster.GROUP)).isTrue();
        assertThat(canDiscardStore(2)).isFalse();
        assertThat(canDiscardStore(3)).isFalse();
    }

    @Test
    void offerIsVoidOnceItsPeerHasLostItsDisk() {
        damageStore(2);
        cluster.waitUntil(() -> canDiscardStore(2));

        cluster.network.blockLink(1, 3);
        cluster.restartWithEmptyDisk(3);
        cluster.scheduler.runFor(10_000);

        assertThat(canDiscardStore(2)).isFalse();
        cluster.network.unblockAllLinks();
        cluster.waitUntil(() -> canDiscardStore(2));
    }

    private void damageStore(int node) {
        cluster.getNode(node).host.markStoreDamaged();
        cluster.getReplica(node).requestRebuild();
    }

    private boolean canDiscardStore(int node) {
        return cluster.getReplica(node).intactCopies.hasCopyOnEveryPeer();
    }
}
