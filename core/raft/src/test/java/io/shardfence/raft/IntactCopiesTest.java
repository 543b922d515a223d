package io.shardfence.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IntactCopiesTest {
    private final TestCluster cluster = TestCluster.createFormed(3);

    @Test
    void neitherOfTwoDamagedStoresMayBeDiscarded() {
        damageStore(2);
        damageStore(3);

        cluster.scheduler.runFor(60_000);

        assertThat(cluster.getReplica(2).intactCopies.hasAnyCopy()).isTrue();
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

    @Test
    void offersExpireOnceTheirPeersAreDamagedToo() {
        damageStore(2);
        cluster.waitUntil(() -> canDiscardStore(2));
        cluster.scheduler.runFor(60_000);
        assertThat(canDiscardStore(2)).isTrue();
        damageStore(1);
        damageStore(3);
        cluster.scheduler.runFor(15_000);
        assertThat(canDiscardStore(2)).isFalse();
        assertThat(cluster.getReplica(2).intactCopies.hasAnyCopy()).isFalse();
    }

    @Test
    void deposedLeaderDoesNotStandInForKeptStoresThatHaveLaterWrites() {
        TestCluster lagging = SnapshotTest.createWithLaggingNode();
        lagging.restartNode(3);
        lagging.waitForConvergence(TestCluster.GROUP);
        TestNode deposed = lagging.waitForLeader();
        deposed.process.pause();
        lagging.isolateNodes(deposed.id);
        lagging.waitForLeaderOtherThan(deposed.id);
        lagging.commitCommands(10);
        List<Integer> replaced =
                Stream.of(1, 2, 3).filter(node -> node != deposed.id).toList();
        for (int node : replaced) {
            lagging.restartWithEmptyDisk(node);
            lagging.getNode(node).host.markStoreDamaged();
        }

        lagging.network.unblockAllLinks();
        deposed.process.resume();

        for (int step = 0; step < 1_000; step++) {
            lagging.scheduler.runFor(10);
            assertThat(replaced)
                    .noneMatch(node -> lagging.getReplica(node).intactCopies.hasAnyCopy());
        }
    }

    @Test
    void damagedStoreBehindTheLogNeedsNoOfferFromAFormerVoter() {
        TestCluster lagging = new TestCluster(1, 4, TestCluster.TINY_OPTIONS);
        lagging.bootstrapGroup(TestCluster.GROUP, List.of(1, 2, 3));
        lagging.commitCommands(10);
        lagging.waitForConvergence(TestCluster.GROUP);
        lagging.crashNode(2);
        lagging.setTargetVoters(TestCluster.GROUP, List.of(1, 2, 4));
        lagging.waitUntil(() -> lagging.getReplica(1).hasTargetMembers());
        lagging.crashNode(3);
        while (lagging.getReplica(1).log.getBaseIndex() < 300
                || lagging.getReplica(4).log.getBaseIndex() < 300) {
            lagging.commitCommands(50);
        }

        lagging.restartNode(2);
        lagging.getNode(2).host.markStoreDamaged();
        lagging.getReplica(2).requestRebuild();
        lagging.scheduler.runFor(10_000);

        assertThat(lagging.getReplica(2).getVoters()).containsExactly(1, 2, 3);
        assertThat(lagging.getReplica(2).intactCopies.hasCopyOnEveryPeer()).isTrue();
    }

    @Test
    void serverWithManyGroupsHoldsAllOffersAtOnce() {
        TestCluster large = new TestCluster(1, 3, RaftOptions.DEFAULT);
        List<Integer> groups = IntStream.range(0, 100).boxed().toList();
        groups.forEach(group -> large.bootstrapGroup(group, List.of(1, 2, 3)));
        large.scheduler.runFor(5_000);
        TestNode node = large.getNode(2);

        List.of(1, 3).forEach(peer -> large.getNode(peer).disk.setSyncDelayUs(20_000, 50_000));

        node.host.markStoreDamaged();
        groups.forEach(group -> node.getReplica(group).requestRebuild());

        large.waitUntil(() -> groups.stream()
                .allMatch(group -> node.getReplica(group).intactCopies.hasCopyOnEveryPeer()));
    }

    private void damageStore(int node) {
        cluster.getNode(node).host.markStoreDamaged();
        cluster.getReplica(node).requestRebuild();
    }

    private boolean canDiscardStore(int node) {
        return cluster.getReplica(node).intactCopies.hasCopyOnEveryPeer();
    }
}
