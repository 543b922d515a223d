package io.shardfence.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.env.DiskUsage;
import io.shardfence.raft.context.DiskBudget;
import io.shardfence.raft.snapshot.WriteAllowance;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetentionTest {
    private static final int GROUP = TestCluster.GROUP;
    private static final long GIB = 1L << 30;

    /** The follower that becomes leader has never heard from the absent member. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memberThatWasDownForTenMinutesCatchesUpFromTheLog(boolean leaderChanges) {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.commitCommands(10);
        cluster.scheduler.runFor(20_000);
        cluster.startLoad(GROUP, 100);
        cluster.crashNode(3);
        cluster.scheduler.runFor(300_000);
        if (leaderChanges) {
            cluster.getReplica(1).stepDown();
        }
        cluster.scheduler.runFor(300_000);

        cluster.restartNode(3);
        cluster.waitForConvergence(GROUP);

        assertThat(cluster.getProbeCount(RaftProbe.SNAPSHOT_INSTALLED)).isZero();
        long lastIndex = cluster.getHistory(GROUP).getLastIndex();
        cluster.waitUntil(() -> List.of(1, 2, 3).stream()
                .allMatch(node -> cluster.getReplica(node).log.getBaseIndex() >= lastIndex));
    }

    /** The disk keeps a random number of discarded entries, and only a round in which it keeps none needs the saved base. */
    @Test
    void memberAtTheBaseIndexCatchesUpFromTheLogOfRestartedPeers() {
        TestCluster cluster = TestCluster.createFormed(3);
        for (int round = 0; round < 10; round++) {
            cluster.scheduler.runFor(3 * RaftLimits.DEFAULT.flushIntervalMs());
            cluster.crashNode(cluster.getReplica(3).isLeader() ? 2 : 3);
            cluster.commitCommands(10);
            cluster.scheduler.runFor(3 * RaftLimits.DEFAULT.flushIntervalMs());

            List.of(1, 2, 3).forEach(cluster::restartNode);
            cluster.waitForConvergence(GROUP);
        }

        assertThat(cluster.getProbeCount(RaftProbe.SNAPSHOT_INSTALLED)).isZero();
    }

    @Test
    void memberThatNeverAppliesPinsNoLogBeyondTheBudget() {
        TestCluster cluster = TestCluster.createFormed(3, TestCluster.TINY_OPTIONS);
        cluster.getNode(3).disk.setWriteStalled(true);
        cluster.startLoad(GROUP, 5);

        cluster.scheduler.runFor(60_000);

        assertThat(cluster.getHistory(GROUP).getLastIndex()).isGreaterThan(11_000);
        assertThat(List.of(1, 2, 3))
                .allMatch(node -> cluster.getNode(node).logStore.getByteCount() < 4 * RaftLimits.TINY.backlogBytes());
    }

    @Test
    void entriesThatNoQuorumHasFlushedAreKeptAndBoundedByRefusingProposals() {
        TestCluster cluster = TestCluster.createFormed(3, TestCluster.TINY_OPTIONS);
        cluster.crashNode(2);
        cluster.getMachine(3).prepared = false;
        long appliedIndex = cluster.getReplica(3).applier.getAppliedIndex();
        cluster.startLoad(GROUP, 5);

        cluster.scheduler.runFor(60_000);

        assertThat(cluster.getReplica(1).log.getBaseIndex()).isLessThanOrEqualTo(appliedIndex);
        assertThat(cluster.getMachine(1).proposeCommand(16).accepted).isFalse();
        assertThat(cluster.getReplica(3).getUnappliedByteCount()).isLessThan(2 * RaftLimits.TINY.backlogBytes());
        cluster.getMachine(3).prepared = true;
        cluster.getReplica(3).resumeApplying();
        cluster.waitUntil(() -> cluster.getMachine(1).proposeCommand(16).accepted);
    }

    @Test
    void learnerThatHasOnlyLoggedItsEntriesIsNotPromoted() {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.setTargetVoters(GROUP, List.of(1, 2, 4));
        cluster.getMachine(4).prepared = false;

        cluster.scheduler.runFor(30_000);
        assertThat(cluster.getReplica(4).log.getLastIndex())
                .isEqualTo(cluster.getReplica(1).log.getLastIndex());
        assertThat(cluster.getReplica(1).getVoters()).containsExactly(1, 2, 3);

        cluster.getMachine(4).prepared = true;
        cluster.getReplica(4).resumeApplying();
        cluster.waitForTargetVoters();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 40, 80, 90, 95})
    void retainedLogLeavesHalfOfTheSpaceThatRowsCouldUse(long rowGib) {
        long logBytes = 0;
        for (int step = 0; step < 10; step++) {
            DiskUsage usage = new DiskUsage(100 * GIB, (100 - rowGib) * GIB - logBytes, rowGib * GIB, 0, 5 * GIB, 0);
            logBytes = DiskBudget.compute(RaftLimits.DEFAULT, usage, logBytes).absentMemberBytes();
        }

        assertThat(logBytes).isEqualTo(Math.min(25 * GIB, (95 - rowGib) * GIB / 2));
    }

    @Test
    void everyStepOfATransferAllowsMoreWritesEvenAfterAStall() {
        WriteAllowance allowance = new WriteAllowance(1_000, 10_000, 0);
        long loggedBytes = 600;

        for (int receivedBytes = 1_000; receivedBytes <= 10_000; receivedBytes += 1_000) {
            allowance.recordProgress(receivedBytes, loggedBytes, 1_000, receivedBytes);
            assertThat(allowance.getAllowedBytes()).isEqualTo(loggedBytes + 15);
            loggedBytes = allowance.getAllowedBytes();
        }
    }
}
