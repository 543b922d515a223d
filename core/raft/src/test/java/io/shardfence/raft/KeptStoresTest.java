package io.shardfence.raft;

import static io.shardfence.raft.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakeLogStore;
import io.shardfence.protocol.RecoveryAdvice;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.OutdatedStateException;
import io.shardfence.protocol.wire.RaftMessage;
import io.shardfence.protocol.wire.WaitingGroup;
import io.shardfence.protocol.wire.WaitingReplica;
import io.shardfence.raft.log.StorageFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that find their stores damaged at a start, and keep them beside empty ones. */
class KeptStoresTest {
    private static final long REVOCATION_MS = 5_000;

    private final TestCluster cluster = TestCluster.createFormed(3);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void stateThatIsOlderThanItsLogStopsTheStartAndLeavesTheLog(boolean hasOldCheckpoint) {
        compactLogs();
        FakeDisk disk = cluster.getNode(2).disk;
        FakeDisk oldDisk = hasOldCheckpoint ? disk.copy() : new FakeDisk(cluster.scheduler);
        cluster.commitCommands(100);
        compactLogs();
        cluster.commitCommands(5);
        cluster.waitForConvergence(GROUP);
        long lastIndex = cluster.getReplica(2).log.getLastIndex();
        cluster.sealNode(2);
        disk.rollBackState(oldDisk);

        assertThatThrownBy(() -> cluster.restartNode(2)).isInstanceOf(OutdatedStateException.class);

        cluster.crashNode(2);
        assertThat(new FakeLogStore(disk, cluster.scheduler.createProcess()).recover())
                .singleElement()
                .matches(log -> log.firstIndex() + log.terms().length - 1 == lastIndex);
    }

    @Test
    void crashAtEveryMomentOfARemovalIsNoDamage() {
        for (int delayUs = 0; delayUs < 12_000; delayUs += 400) {
            TestCluster removing = SnapshotTest.createWithLaggingNode();
            TestNode node = removing.getNode(2);
            node.host.removeGroup(GROUP);
            node.host.joinGroup(GROUP, List.of(1, 2, 3));
            node.stateStore.commit();
            node.host.requestFlush();
            removing.scheduler.scheduleUs(delayUs, node.process::crash);
            removing.waitUntil(node.process::isCrashed);

            removing.restartNode(2);

            assertThat(removing.getNode(2).isRunning()).isTrue();
        }
    }

    /** The damaged range stands for the next table file, which a scan opens although it holds no checkpoint. */
    @Test
    void damageThatOnlyAScanOfTheCheckpointsMeetsDoesNotStopTheStart() {
        compactLogs();
        long appliedIndex = cluster.getReplica(2).getAppliedIndex();
        cluster.crashNode(2);
        FakeDisk disk = cluster.getNode(2).disk;
        disk.corruptRange(new KeyRange(
                StorageFormat.getCheckpointKey(GROUP + 1),
                StorageFormat.getCheckpointRange().end()));
        TestNode node = new TestNode(2, disk, cluster);
        node.stateStore.setCorruptionListener(range -> {});

        node.host.start();

        assertThat(node.getReplica(GROUP).getAppliedIndex()).isEqualTo(appliedIndex);
    }

    @Test
    void oldDiskBesideKeptStoresMakesTheGroupWait() {
        FakeDisk oldDisk = cluster.getNode(2).disk.copy();
        cluster.crashNode(3);
        cluster.commitCommands(100);
        cluster.commitCommands(1);
        cluster.startNode(2, oldDisk);
        damageStores(1);
        cluster.restartNode(3);

        cluster.scheduler.runFor(60_000);
        cluster.nodes.values().forEach(node -> node.host.trustDisks());
        cluster.scheduler.runFor(60_000);

        assertThat(cluster.findLeader(GROUP)).isNull();
        assertThat(cluster.getNode(1).disk.getKeptDisk()).isNotNull();
        for (int node : List.of(1, 2, 3)) {
            WaitingReplica waiting =
                    cluster.getNode(node).host.getWaitingReplicas().get(0);
            WaitingGroup advice = new RecoveryAdvice(id -> "server-" + id, id -> true).describeWait(node, waiting);
            assertThat(advice.getMissingNodesList()).containsExactly("server-1");
            assertThat(advice.getRemedy())
                    .contains("damaged/", "committed entry")
                    .doesNotContain("--trust-disks");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oldDiskMakesTheGroupWaitForAnEntryWhoseCommitWasNotSaved(boolean isLogEndReadable) {
        compactLogs();
        FakeDisk oldDisk = cluster.getNode(2).disk.copy();
        cluster.crashNode(3);
        cluster.commitCommands(1);
        cluster.crashNode(1);
        FakeDisk disk = cluster.getNode(1).disk;
        if (!isLogEndReadable) {
            disk.corruptLogEnd();
        }
        FakeDisk latestDisk = cluster.getNode(2).disk;
        cluster.startNode(2, oldDisk);
        damageStores(1);
        cluster.restartNode(3);

        cluster.scheduler.runFor(60_000);

        assertThat(cluster.findLeader(GROUP)).isNull();
        assertThat(cluster.getNode(1).disk.getKeptDisk()).isSameAs(disk);
        WaitingReplica waiting = cluster.getNode(1).host.getWaitingReplicas().get(0);
        WaitingGroup advice = new RecoveryAdvice(id -> "server-" + id, id -> true).describeWait(1, waiting);
        assertThat(advice.getMissingNodesList()).containsExactly("server-1");
        assertThat(advice.getRemedy()).contains("may hold later entries", "--trust-disks");

        cluster.startNode(2, latestDisk);
        if (!isLogEndReadable) {
            cluster.scheduler.runFor(5_000);
            cluster.getNode(1).host.trustDisks();
        }
        expectProgress();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void uncommittedEntriesOfKeptStoresBesideCrashedPeersNeedTrustAndAreArchived(int trustedNode) {
        writeUncommittedEntry();
        List.of(2, 3).forEach(cluster::crashNode);
        FakeDisk disk = damageStores(1);
        List.of(2, 3).forEach(cluster::restartNode);
        cluster.scheduler.runFor(60_000);
        assertThat(cluster.findLeader(GROUP)).isNull();

        cluster.getNode(trustedNode).host.trustDisks();

        expectProgress();
        cluster.waitUntil(() -> cluster.getNode(1).disk.getKeptDisk() == null);
        assertThat(cluster.getNode(1).disk.getArchivedDisk()).isSameAs(disk);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void keptStoresBesideCrashedPeersNeedNoTrustIfOnePeerHasTheirLastEntry(int damagedNode) {
        cluster.isolateNodes(3);
        cluster.commitCommands(1);
        List.of(1, 2, 3).forEach(cluster::crashNode);
        cluster.network.unblockAllLinks();

        damageStores(damagedNode);
        Stream.of(1, 2, 3).filter(node -> node != damagedNode).forEach(cluster::restartNode);

        expectProgress();
        cluster.waitUntil(() -> cluster.getNode(damagedNode).disk.getKeptDisk() == null);
        assertThat(cluster.getNode(damagedNode).disk.getArchivedDisk()).isNull();
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "true, true", "false, true"})
    void keptLogIsNoFloorBesideCurrentDisks(boolean peersShutDown, boolean isLogEndReadable) {
        writeUncommittedEntry();
        if (peersShutDown) {
            List.of(2, 3).forEach(cluster::sealNode);
            List.of(2, 3).forEach(cluster::restartNode);
            List.of(2, 3).forEach(cluster::redeemTokens);
        }

        if (!isLogEndReadable) {
            cluster.getNode(1).disk.corruptLogEnd();
        }
        damageStores(1);

        expectProgress();
        cluster.waitUntil(() -> cluster.getNode(1).disk.getKeptDisk() == null);
        assertThat(cluster.getNode(1).disk.getArchivedDisk()).isNull();
    }

    @Test
    void storesThatAreReadableAgainAreTakenBackInsteadOfATrustedOldLog() {
        cluster.crashNode(3);
        cluster.commitCommands(100);
        cluster.commitCommands(1);
        List<FakeDisk> disks = List.of(damageStores(1), damageStores(2));
        cluster.restartNode(3);
        cluster.scheduler.runFor(60_000);
        assertThat(List.of(1, 2, 3))
                .noneMatch(node -> cluster.getNode(node).host.canTrustDisk(GROUP));

        disks.forEach(FakeDisk::clearCorruption);

        expectProgress();
        assertThat(disks).contains(cluster.getNode(1).disk);
    }

    @Test
    void trustKeepsTheDamagedStoresOfEveryMissingNode() {
        compactLogs();
        cluster.commitCommands(5);
        List.of(1, 2, 3).forEach(cluster::crashNode);
        List<FakeDisk> disks = List.of(damageStores(1), damageStores(2));
        cluster.restartNode(3);
        cluster.scheduler.runFor(5_000);

        List.of(1, 3).forEach(node -> cluster.getNode(node).host.trustDisks());

        cluster.waitForLeader();
        cluster.waitUntil(
                () -> cluster.getNode(1).isRecovered() && cluster.getNode(2).isRecovered());
        assertThat(List.of(1, 2))
                .map(node -> cluster.getNode(node).disk.getArchivedDisk())
                .isEqualTo(disks);
    }

    @Test
    void keptStoresOfAHistoryThatWasLostAreNotDeleted() {
        long digest = cluster.getMachine(1).digest;
        List<FakeDisk> oldDisks = List.of(cluster.sealNode(1), cluster.sealNode(2));
        List.of(1, 2).forEach(cluster::restartNode);
        expectProgress();
        cluster.commitCommands(50);
        compactLogs();
        cluster.prepareVolumeRestore(digest);
        List.of(1, 2).forEach(node -> cluster.startNode(node, oldDisks.get(node - 1)));
        List.of(1, 2).forEach(cluster::redeemTokens);
        cluster.commitCommands(100);

        FakeDisk disk = damageStores(3);

        cluster.waitForEqualStates();
        cluster.waitUntil(() -> cluster.getNode(3).disk.getKeptDisk() == null);
        assertThat(cluster.getNode(3).disk.getArchivedDisk()).isSameAs(disk);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void survivorWithKeptStoresRecoversBesideARevokedVoter(int damagedNode) {
        compactLogs();
        cluster.crashNode(3);
        cluster.scheduler.runFor(REVOCATION_MS);
        cluster.commitCommands(5);
        List.of(1, 2).forEach(cluster::crashNode);

        damageStores(damagedNode);
        cluster.restartNode(3 - damagedNode);

        expectProgress();
        assertThat(cluster.getNode(damagedNode).disk.getKeptDisk()).isNull();
    }

    @Test
    void replicaWithoutEntriesDoesNotBlockTheReplacementOfADamagedStore() {
        // TestCluster enables store replacement only for a node that starts beside kept stores.
        damageStores(2);
        cluster.waitUntil(() -> cluster.getNode(2).disk.getKeptDisk() == null);
        expectProgress();
        FakeDisk disk = cluster.getNode(2).disk;
        cluster.getNode(2).host.markStoreDamaged();
        cluster.getNode(2).host.removeGroup(GROUP);
        cluster.isolateNodes(2);
        cluster.getNode(2).host.joinGroup(GROUP, List.of(1, 2, 3));

        cluster.waitUntil(() -> cluster.getNode(2).disk != disk);

        cluster.network.unblockAllLinks();
        expectProgress();
    }

    @Test
    void offerOfAPeerThatIsDamagedSinceDoesNotReleaseTheStores() {
        damageStores(2);
        cluster.waitUntil(() -> cluster.getNode(2).disk.getKeptDisk() == null);
        expectProgress();
        FakeDisk disk = cluster.getNode(2).disk;
        Runnable restoreReplies = cluster.dropMessages(
                (sender, receiver, message) -> sender == 3 && receiver == 2 && message.hasSnapshotReply());
        List<RaftMessage> offers = cluster.recordMessages((sender, receiver, message) ->
                sender == 1 && receiver == 2 && message.getSnapshotReply().hasState());
        cluster.getNode(2).host.markStoreDamaged();
        cluster.waitUntil(() -> !offers.isEmpty());
        cluster.scheduler.runFor(100);

        cluster.getNode(1).host.markStoreDamaged();
        cluster.getReplica(1).requestRebuild();
        restoreReplies.run();
        cluster.scheduler.runFor(60_000);

        assertThat(cluster.getNode(2).disk).isSameAs(disk);
    }

    @Test
    void discardedStoresStayUntilTheRebuildHasEnded() {
        cluster.commitCommands(100);
        compactLogs();
        Runnable restorePulls = cluster.dropMessages(
                (sender, receiver, message) -> message.getSnapshotRequest().hasPull());
        damageStores(2);
        FakeDisk disk = cluster.getNode(2).disk;
        cluster.waitUntil(() -> disk.getKeptDisk() == null);
        cluster.scheduler.runFor(30_000);
        assertThat(disk.hasDiscardedStores()).isTrue();

        restorePulls.run();

        cluster.waitUntil(() -> !disk.hasDiscardedStores());
        assertThat(cluster.getNode(2).host.describeRebuilds()).isEmpty();
    }

    @Test
    void trustIsRefusedWhereItCannotResumeTheGroup() {
        List.of(1, 2, 3).forEach(cluster::crashNode);
        cluster.restartNode(1);
        cluster.scheduler.runFor(5_000);
        assertThat(cluster.getNode(1).host.canTrustDisk(GROUP)).isFalse();

        List.of(1, 2, 3).forEach(cluster::restartWithEmptyDisk);
        cluster.scheduler.runFor(5_000);
        assertThat(List.of(1, 2, 3))
                .noneMatch(node -> cluster.getNode(node).host.canTrustDisk(GROUP));
    }

    /** Leaves node 1 crashed, with an entry that no peer has. */
    private void writeUncommittedEntry() {
        cluster.isolateNodes(1);
        cluster.getMachine(1).proposeCommand(16);
        cluster.scheduler.runFor(10);
        cluster.network.unblockAllLinks();
        cluster.crashNode(1);
    }

    /** Restarts the node as it does itself on damaged stores, and returns those. */
    private FakeDisk damageStores(int node) {
        FakeDisk disk = cluster.getNode(node).disk;
        cluster.crashNode(node);
        disk.corrupt();
        cluster.startNode(node, disk.moveStoresAside());
        return disk;
    }

    private void compactLogs() {
        cluster.waitUntil(() -> List.of(1, 2, 3).stream()
                .map(node -> cluster.getReplica(node).log)
                .allMatch(log -> log.getBaseIndex() == cluster.getReplica(1).log.getLastIndex()));
    }

    private void expectProgress() {
        cluster.commitCommands(1);
        cluster.waitForConvergence(GROUP);
    }
}
