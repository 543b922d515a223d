package io.shardfence.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeDisk;
import io.shardfence.protocol.wire.RaftMessage;
import io.shardfence.protocol.wire.RebuildReason;
import io.shardfence.protocol.wire.RebuildStatus;
import io.shardfence.protocol.wire.RebuildWait;
import io.shardfence.raft.host.RaftGroup;
import io.shardfence.raft.host.RaftHost;
import io.shardfence.raft.log.RaftLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotTest {
    private static final int GROUP = TestCluster.GROUP;

    @Test
    void idleGroupCompactsItsWholeLogAndRestartsFromItsState() {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.commitCommands(100);
        RaftLog log = cluster.getReplica(1).log;
        cluster.scheduler.waitUntil(
                () -> log.getBaseIndex() == log.getLastIndex(), 10 * RaftLimits.DEFAULT.flushIntervalMs());

        cluster.restartNode(1);

        assertThat(cluster.getMachine(1).lastIndex).isEqualTo(log.getLastIndex());
    }

    @Test
    void processThatNeverLivesForOneFlushIntervalStillFlushes() {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.commitCommands(100);
        cluster.restartNode(3);
        cluster.scheduler.runFor(RaftLimits.DEFAULT.flushIntervalMs() / 5);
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

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void laggingReplicaDeletesItsRowsOnlyForAVerifiedSource(boolean areAllVotersUp) {
        TestCluster cluster = createWithLaggingNode();
        List<RaftMessage> requests = cluster.recordMessages(
                (sender, receiver, message) -> message.getSnapshotRequest().hasOpen());
        cluster.restartNode(3);
        cluster.waitForConvergence(GROUP);
        cluster.isolateNodes(3);
        long lastIndex = cluster.getNode(1).getLastIndex(GROUP);
        while (cluster.getReplica(1).log.getBaseIndex() <= lastIndex
                || cluster.getReplica(2).log.getBaseIndex() <= lastIndex) {
            cluster.commitCommands(50);
        }
        requests.clear();
        if (areAllVotersUp) {
            cluster.restartNode(3);
        } else {
            cluster.crashNode(2);
        }
        cluster.network.unblockAllLinks();
        cluster.waitUntil(() -> cluster.getProbeCount(RaftProbe.SNAPSHOT_INSTALLED) == 2);
        List<Boolean> verifiedFlags = requests.stream()
                .map(message -> message.getSnapshotRequest().getOpen().getRequiresVerifiedSource())
                .toList();
        // Beside a dead voter the first offer only advances the log.
        assertThat(verifiedFlags).isSorted().startsWith(areAllVotersUp).endsWith(true);
    }

    @Test
    void laggingReplicaAcknowledgesWritesAndKeepsItsRowsUntilItsSourceIsVerified() {
        TestCluster cluster = TestCluster.createFormed(3, TestCluster.TINY_OPTIONS);
        cluster.commitCommands(50);
        cluster.waitForConvergence(GROUP);
        long oldIndex = cluster.getReplica(3).getAppliedIndex();
        cluster.isolateNodes(3);
        while (cluster.getReplica(1).log.getBaseIndex() < 300) {
            cluster.commitCommands(50);
        }
        Runnable allowVerification = cluster.dropMessages((sender, receiver, message) ->
                message.getSnapshotRequest().getOpen().getRequiresVerifiedSource());
        cluster.crashNode(2);
        cluster.network.unblockAllLinks();

        cluster.commitCommands(1);
        cluster.scheduler.runFor(5_000);
        cluster.restartNode(3);
        cluster.commitCommands(1);

        RetainedRows rows = cluster.getNode(3).host.findRetainedRows(GROUP).orElseThrow();
        assertThat(rows.appliedIndex()).isEqualTo(oldIndex);
        assertThat(new DigestMachine(3, rows.store(), cluster.getReplica(3), cluster.getHistory(GROUP)).lastIndex)
                .isEqualTo(oldIndex);
        allowVerification.run();
        cluster.waitForConvergence(GROUP);
        assertThat(cluster.getNode(3).host.findRetainedRows(GROUP)).isEmpty();
    }

    /** The machine checks its rows against its summary whenever it is opened. */
    @Test
    void survivesCrashAtEveryMomentOfTransferAndInstallation() {
        int startCountWithoutState = 0;
        for (int delayMs = 0; delayMs < 60; delayMs++) {
            TestCluster cluster = createWithLaggingNode();
            List<RaftMessage> replies = cluster.recordMessages((sender, receiver, message) ->
                    message.hasSnapshotReply() && !message.getSnapshotReply().getEnded());
            cluster.restartNode(3);
            cluster.waitUntil(() -> !replies.isEmpty());
            cluster.scheduler.runFor(delayMs);
            cluster.restartNode(3);
            cluster.commitCommands(1);
            cluster.waitForConvergence(GROUP);

            assertThat(cluster.getNode(3).getLastIndex(GROUP))
                    .isEqualTo(cluster.getNode(1).getLastIndex(GROUP));
            startCountWithoutState += cluster.getProbeCount(RaftProbe.STARTED_WITHOUT_STATE);
        }
        assertThat(startCountWithoutState).isBetween(5, 55);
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
        cluster.waitUntil(cluster.getReplica(1).snapshotReceiver::isReplacingLog);
        // The hard state becomes durable before the flush does.
        cluster.getReplica(1).saveState(() -> cluster.crashNode(1));
        cluster.waitUntil(cluster.getNode(1).process::isCrashed);

        // Whether the unfinished flush survives is drawn for each copy.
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
    void lateCopiesOfEveryMessageDoNotRestartTheTransfer() {
        TestCluster cluster = createWithLaggingNode();
        List<RaftMessage> requests =
                cluster.recordMessages((sender, receiver, message) -> message.hasSnapshotRequest());
        List<RaftMessage> replies = cluster.recordMessages((sender, receiver, message) -> message.hasSnapshotReply());
        startSlowTransfer(cluster);

        List.copyOf(requests).forEach(request -> cluster.deliverMessage(3, 1, request.toBuilder()));
        List.copyOf(replies).forEach(reply -> cluster.deliverMessage(1, 3, reply.toBuilder()));

        assertTransferEndsWithoutRestart(cluster);
    }

    /** The machine checks that it applies each command once. */
    @Test
    void lateRequestToARestartedSourceDoesNotMixTwoSnapshots() {
        TestCluster cluster = createWithLaggingNode();
        List<RaftMessage> requests =
                cluster.recordMessages((sender, receiver, message) -> message.hasSnapshotRequest());
        startSlowTransfer(cluster);
        Runnable stopDropping = cluster.dropMessages((sender, receiver, message) -> message.hasSnapshotRequest());
        cluster.getNode(1).disk.deleteCheckpoints();
        cluster.restartNode(1);
        cluster.commitCommands(200);
        cluster.waitUntil(() -> cluster.getNode(1).getLastIndex(GROUP)
                == cluster.getHistory(GROUP).getLastIndex());

        cluster.deliverMessage(3, 1, requests.get(0).toBuilder());
        stopDropping.run();
        cluster.waitForConvergence(GROUP);

        assertThat(cluster.getProbeCount(RaftProbe.SNAPSHOT_ABANDONED)).isEqualTo(1);
    }

    @Test
    void transferSurvivesRestartsOfItsSourceAndItsReceiver() {
        TestCluster cluster = createWithLaggingNode();
        startSlowTransfer(cluster);
        for (int node : new int[] {1, 3, 1}) {
            Runnable stopDropping = cluster.dropMessages((sender, receiver, message) -> message.hasSnapshotRequest());
            cluster.restartNode(node);
            cluster.commitCommands(20);
            stopDropping.run();
        }

        assertTransferEndsWithoutRestart(cluster);
        assertThat(cluster.getProbeCount(RaftProbe.SNAPSHOT_RESUMED_BY_SOURCE)).isEqualTo(2);
        cluster.scheduler.runFor(2_000);
        cluster.restartNode(1);
        assertThat(cluster.getNode(1).stateStore.getOpenSnapshotCount()).isZero();
    }

    @Test
    void stalledReceiverIngestsNothing() {
        TestCluster cluster = createWithLaggingNode();
        cluster.getNode(3).disk.setWriteStalled(true);
        cluster.restartNode(3);
        cluster.scheduler.runFor(40_000);
        assertThat(cluster.getNode(3).stateStore.getKeyCount())
                .as("only the group's record")
                .isEqualTo(1);
        assertThat(getRebuild(cluster).getWait()).isEqualTo(RebuildWait.REBUILD_WAIT_DISK);

        cluster.getNode(3).disk.setWriteStalled(false);

        assertTransferEndsWithoutRestart(cluster);
    }

    @Test
    void transferSurvivesChangeOfLeader() {
        TestCluster cluster = createWithLaggingNode();
        startSlowTransfer(cluster);

        assertThat(cluster.getReplica(1).stepDown()).isTrue();

        assertTransferEndsWithoutRestart(cluster);
        assertThat(cluster.waitForLeader().id).isEqualTo(2);
    }

    @Test
    void transferResumesAfterAPartition() {
        TestCluster cluster = createWithLaggingNode();
        startSlowTransfer(cluster);

        cluster.isolateNodes(3);
        cluster.scheduler.runFor(8_000);
        cluster.network.unblockAllLinks();

        assertTransferEndsWithoutRestart(cluster);
    }

    @Test
    void transferResumesAfterTheReceiverWasDownForMinutes() {
        TestCluster cluster = createWithLaggingNode();
        startSlowTransfer(cluster);
        cluster.getNode(3).host.requestFlush(() -> cluster.crashNode(3));
        cluster.scheduler.runFor(120_000);

        cluster.restartNode(3);

        assertThat(getRebuild(cluster).getReceivedByteCount()).isPositive();
        assertThat(getRebuild(cluster).getReason()).isEqualTo(RebuildReason.REBUILD_REASON_BEHIND_LOG);
        assertTransferEndsWithoutRestart(cluster);
    }

    @Test
    void anotherMemberTakesOverFromADeadSource() {
        TestCluster cluster = createWithLaggingNode();
        startSlowTransfer(cluster);

        cluster.crashNode(1);
        cluster.commitCommands(5);
        assertThat(cluster.getReplica(3).applier.hasState())
                .as("it acknowledges without state")
                .isFalse();

        cluster.waitForConvergence(GROUP);
        assertThat(cluster.getProbeCount(RaftProbe.SNAPSHOT_ABANDONED)).isEqualTo(1);
    }

    @Test
    void anotherMemberTakesOverFromASourceWithAHungDisk() {
        TestCluster cluster = createWithLaggingNode();
        startSlowTransfer(cluster);

        cluster.getNode(1).disk.stall(2 * TestCluster.TIMEOUT_MS);

        cluster.waitUntil(() -> cluster.getReplica(3).applier.hasState());
    }

    @Test
    void writesAreSlowedUntilATransferThatTheyOutrunEnds() {
        TestCluster cluster = createWithLaggingNode();
        startSlowTransfer(cluster);
        long firstIndex = cluster.getHistory(GROUP).getLastIndex();
        cluster.scheduler.repeat(5, () -> cluster.getMachine(1).proposeCommand(200));

        cluster.waitUntil(() -> getRebuild(cluster).getThrottlingWrites());
        cluster.waitUntil(() -> {
            assertThat(cluster.getReplica(3).log.getUnappliedBytes()).isLessThan(RaftLimits.TINY.backlogBytes());
            return cluster.getReplica(3).applier.hasState();
        });

        assertThat(cluster.getProbeCount(RaftProbe.SNAPSHOT_ABANDONED)).isZero();
        assertThat(cluster.getHistory(GROUP).getLastIndex()).isGreaterThan(firstIndex + 50);
    }

    @Test
    void writesAreNotSlowedForANewMemberBesideHealthyVoters() {
        TestCluster cluster = createWithOutrunNewMember();
        cluster.waitUntil(
                () -> cluster.getNode(3).host.describeRebuilds().stream().anyMatch(RebuildStatus::getThrottlingWrites));
        long firstIndex = cluster.getHistory(GROUP).getLastIndex();

        cluster.scheduler.runFor(1_000);

        assertThat(cluster.getHistory(GROUP).getLastIndex() - firstIndex).isGreaterThanOrEqualTo(195);
    }

    @Test
    void newMemberJoinsAlthoughWritesOutranItsFirstTransfer() {
        TestCluster cluster = createWithOutrunNewMember();

        cluster.waitUntil(() -> cluster.getReplica(1).getVoters().contains(3));

        assertThat(cluster.getReplica(3).applier.hasState()).isTrue();
    }

    /** A burst of writes passes at each release of the throttle. Only the first two transfers throttle nothing. */
    @ParameterizedTest
    @ValueSource(longs = {600, 150})
    void newMemberJoinsAlthoughItsTransferIsFarSlowerThanTheWrites(long bytesPerSecond) {
        TestCluster cluster = createWithOutrunNewMember();
        cluster.getNode(3).host.getPacer().setRateLimit(bytesPerSecond);

        cluster.scheduler.waitUntil(() -> cluster.getReplica(1).getVoters().contains(3), 10 * TestCluster.TIMEOUT_MS);

        assertThat(cluster.getProbeCount(RaftProbe.SNAPSHOT_ABANDONED)).isEqualTo(2);
    }

    @Test
    void newMembersOfGroupsWithOneLeaderUseDifferentSources() {
        TestCluster cluster = new TestCluster(1, 4, TestCluster.TINY_OPTIONS);
        List<Integer> groups = List.of(3, 4);
        for (int group : groups) {
            cluster.bootstrapGroup(group, List.of(1, 2));
            cluster.startLoad(group, 5);
        }
        cluster.waitUntil(() -> groups.stream()
                .allMatch(group -> cluster.getNode(1).isLeader(group)
                        && cluster.getNode(1).getReplica(group).log.getBaseIndex() > 300));

        for (int group : groups) {
            cluster.getNode(group).host.getPacer().setRateLimit(1_000);
            cluster.setTargetVoters(group, List.of(1, 2, group));
        }

        Supplier<List<Integer>> listSources = () -> groups.stream()
                .flatMap(node -> cluster.getNode(node).host.describeRebuilds().stream())
                .map(RebuildStatus::getSource)
                .filter(source -> source != 0)
                .toList();
        cluster.waitUntil(() -> listSources.get().size() == 2);
        assertThat(listSources.get()).containsExactlyInAnyOrder(1, 2);
    }

    /** The split keys arrive during the transfer, or long after an export's timeout. */
    @ParameterizedTest
    @ValueSource(longs = {5_500, 600_000})
    void slowCheckpointOnlyDelaysTheUseOfItsFiles(long delayMs) {
        TestCluster cluster = createWithLaggingNode();
        List.of(1, 2).forEach(node -> cluster.getNode(node).stateStore.setCheckpointDelayMs(delayMs));

        startSlowTransfer(cluster);

        assertTransferEndsWithoutRestart(cluster);
        assertThat(cluster.getProbeCount(RaftProbe.STORE_FILE_INGESTED) > 0).isEqualTo(delayMs < 10_000);
    }

    @Test
    void receiverThatRefusesTheStoresFilesGetsRows() {
        TestCluster cluster = createWithLaggingNode();
        cluster.restartNode(3);
        cluster.getNode(3).stateStore.setRefusesStoreFiles(true);

        assertTransferEndsWithoutRestart(cluster);

        assertThat(cluster.getProbeCount(RaftProbe.STORE_FILE_INGESTED)).isZero();
        assertThat(cluster.getProbeCount(RaftProbe.SNAPSHOT_INGESTION_FAILED)).isBetween(1, 4);
    }

    /** An export of rows has no deletions. The machine checks its rows when it is opened. */
    @Test
    void storeFileWhoseChangesAreDiscardedLeavesNoDeletedRow() {
        int discardCount = 0;
        for (int commandCount = 1; commandCount <= 20; commandCount++) {
            TestCluster cluster = createWithLaggingNode();
            cluster.commitCommands(commandCount);
            cluster.restartNode(3);
            cluster.getNode(3).stateStore.getTableFiles().setDamagesVerifiedFiles(true);

            assertTransferEndsWithoutRestart(cluster);
            discardCount += cluster.getProbeCount(RaftProbe.STORE_FILE_DISCARDED);
        }
        assertThat(discardCount).isPositive();
    }

    @Test
    void pausedTransferFetchesNothingAndThenEndsWithoutARestart() {
        TestCluster cluster = createWithLaggingNode();
        startSlowTransfer(cluster);
        RaftHost receiver = cluster.getNode(3).host;

        receiver.setPausedRebuilds(Set.of(GROUP));
        cluster.scheduler.runFor(1_000);
        long expectedByteCount = getRebuild(cluster).getReceivedByteCount();
        cluster.scheduler.runFor(120_000);

        assertThat(getRebuild(cluster).getReceivedByteCount()).isPositive().isEqualTo(expectedByteCount);
        assertThat(getRebuild(cluster).getWait()).isEqualTo(RebuildWait.REBUILD_WAIT_PAUSED);
        receiver.setPausedRebuilds(Set.of());
        assertTransferEndsWithoutRestart(cluster);
    }

    @Test
    void requestedRebuildOfAnIdleLeaderKeepsItsLogAndRestoresItsRows() {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.commitCommands(100);
        DigestMachine damaged = cluster.getMachine(1);

        damaged.replica.requestRebuild();
        assertThat(damaged.replica.isLeader()).isFalse();
        cluster.waitForConvergence(GROUP);

        assertThat(cluster.getMachine(1)).isNotSameAs(damaged);
        assertThat(cluster.getProbeCount(RaftProbe.SNAPSHOT_KEPT_LOG)).isEqualTo(1);
    }

    @Test
    void replicasThatAllRequestARebuildKeepTheirStates() {
        TestCluster cluster = TestCluster.createFormed(3);
        List<Integer> nodes = List.of(1, 2, 3);

        nodes.forEach(node -> cluster.getReplica(node).requestRebuild());
        cluster.scheduler.runFor(30_000);

        assertThat(nodes).allMatch(node -> cluster.getReplica(node).applier.hasState());
    }

    @Test
    void replicaThatIsElectedWithoutStateHandsOver() {
        TestCluster cluster = createWithLaggingNode();
        startSlowTransfer(cluster);
        Runnable stopDropping =
                cluster.dropMessages((sender, receiver, message) -> receiver == 2 && message.hasAppend());
        cluster.commitCommands(1);

        cluster.crashNode(1);
        stopDropping.run();

        assertThat(cluster.waitForLeader().id).isEqualTo(2);
        assertThat(cluster.getProbeCount(RaftProbe.ELECTED_WITHOUT_STATE)).isEqualTo(1);
        assertThat(cluster.getReplica(3).applier.hasState()).isFalse();
    }

    @Test
    void removedGroupLeavesOnlyNodeStore() {
        TestCluster cluster = createWithLaggingNode();
        cluster.getNode(2).host.getNodeStore().put(new byte[] {1}, new byte[] {2});
        cluster.getNode(2).host.removeGroup(GROUP);

        assertThat(cluster.getNode(2).host.getGroups()).isEmpty();
        // The second key marks the removal until the log has synced it.
        assertThat(cluster.getNode(2).stateStore.getKeyCount()).isEqualTo(2);
        cluster.scheduler.runFor(10);
        assertThat(cluster.getNode(2).stateStore.getKeyCount()).isEqualTo(1);
    }

    @Test
    void logKeepsTheEntriesThatWereAppliedDuringAFlush() {
        TestCluster cluster = TestCluster.createFormed(3);
        RaftGroup replica = cluster.getReplica(3);
        long intervalMs = RaftLimits.DEFAULT.flushIntervalMs();
        cluster.getNode(3).disk.stall(20 * intervalMs);
        cluster.commitCommands(5);
        cluster.waitForConvergence(GROUP);
        long flushedIndex = replica.applier.getAppliedIndex();
        Runnable onFlushDurable = replica.retention.prepareFlush();
        cluster.commitCommands(5);
        cluster.waitForConvergence(GROUP);

        onFlushDurable.run();
        cluster.scheduler.runFor(10 * intervalMs);

        assertThat(replica.log.getBaseIndex()).isEqualTo(flushedIndex);
    }

    /** Starts node 3, and returns when it has ingested a part of its snapshot from node 1. */
    static void startSlowTransfer(TestCluster cluster) {
        cluster.restartNode(3);
        cluster.getNode(3).host.getPacer().setRateLimit(1_000);
        cluster.waitUntil(() ->
                cluster.getMachine(3) == null && cluster.getNode(3).stateStore.getKeyCount() > 30);
    }

    private static RebuildStatus getRebuild(TestCluster cluster) {
        return cluster.getNode(3).host.describeRebuilds().get(0);
    }

    private static void assertTransferEndsWithoutRestart(TestCluster cluster) {
        cluster.waitForConvergence(GROUP);
        assertThat(cluster.getProbeCount(RaftProbe.SNAPSHOT_INSTALLED)).isEqualTo(1);
        assertThat(cluster.getProbeCount(RaftProbe.SNAPSHOT_ABANDONED)).isZero();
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

    private static TestCluster createWithOutrunNewMember() {
        TestCluster cluster = new TestCluster(1, 3, TestCluster.TINY_OPTIONS);
        cluster.bootstrapGroup(GROUP, List.of(1, 2));
        while (cluster.getReplica(1).log.getBaseIndex() < 300
                || cluster.getReplica(2).log.getBaseIndex() < 300) {
            cluster.commitCommands(50);
        }
        cluster.getNode(3).host.getPacer().setRateLimit(1_000);
        cluster.setTargetVoters(GROUP, List.of(1, 2, 3));
        cluster.scheduler.repeat(5, () -> cluster.getMachine(1).proposeCommand(200));
        return cluster;
    }
}
