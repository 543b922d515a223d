package io.shardfence.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.RaftMessage;
import io.shardfence.raft.log.LeadershipIds;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicationTest {
    private static final int GROUP = TestCluster.GROUP;
    private static final int SHARD_COUNT = 50;

    @Test
    void commitsNothingUntilQuorumOfDisksHasIt() {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.getNode(2).disk.stall(1_000);
        cluster.getNode(3).disk.stall(1_000);
        List<RaftMessage> appends = cluster.recordMessages(
                (sender, receiver, message) -> message.getAppend().getPayloadsCount() > 0);
        DigestMachine.Proposal proposal = cluster.getMachine(1).proposeCommand(16);
        List<Boolean> reads = new ArrayList<>();
        cluster.getMachine(1).confirmRead(reads::add);

        cluster.scheduler.runFor(990);
        assertThat(proposal.applied).isFalse();
        assertThat(reads).as("reads need no disk").containsExactly(true);

        cluster.waitUntil(() -> proposal.applied);
        assertThat(appends).as("a slow disk causes no retransmission").hasSize(2);
    }

    @Test
    void followersApplyAnOccasionalWriteWithoutALaterOne() {
        int shard = 0;
        TestCluster cluster = new TestCluster(1, 3, RaftOptions.DEFAULT);
        cluster.bootstrapGroup(shard, List.of(1, 2, 3));
        cluster.scheduler.runFor(2_000);
        DigestMachine leader = cluster.findLeader(shard).getMachine(shard);

        for (int count = 0; count < 10; count++) {
            DigestMachine.Proposal proposal = leader.proposeCommand(16);
            cluster.scheduler.runFor(130);
            assertThat(proposal.applied).isTrue();
            assertThat(cluster.nodes.values()).allMatch(node -> node.getMachine(shard).digest == leader.digest);
        }
    }

    @Test
    void entryOfEarlierTermDoesNotCommitByCountingReplicas() {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.isolateNodes(3);
        cluster.dropMessages((sender, receiver, message) ->
                receiver == 1 || LeadershipIds.getTerm(message.getAppend().getEntryTerm()) > 2);
        cluster.getMachine(1).proposeCommand(16);
        long index = cluster.getReplica(1).log.getLastIndex();
        cluster.waitUntil(() -> cluster.getReplica(2).log.getDurableIndex() == index);
        cluster.crashNode(1);
        cluster.network.unblockAllLinks();
        cluster.waitUntil(() -> cluster.getReplica(3).log.getDurableIndex() == index);
        cluster.scheduler.runFor(100);

        assertThat(cluster.getReplica(2).getLeaderRole()).isNotNull();
        assertThat(cluster.getReplica(2).state.commitIndex).isLessThan(index);
    }

    @Test
    void resendsLostLastEntryAndLostCommitIndex() {
        TestCluster cluster = TestCluster.createFormed(3);
        Runnable stopDropping = cluster.dropMessages((sender, receiver, message) -> message.hasAppend());
        DigestMachine.Proposal proposal = cluster.getMachine(1).proposeCommand(16);
        cluster.scheduler.runFor(100);
        stopDropping.run();
        long commitIndex = cluster.getReplica(1).state.commitIndex;
        stopDropping = cluster.dropMessages(
                (sender, receiver, message) -> message.getAppend().getCommitIndex() > commitIndex);
        cluster.waitUntil(() -> proposal.applied);
        cluster.scheduler.runFor(100);
        assertThat(cluster.getMachine(2).lastIndex).isEqualTo(commitIndex);

        stopDropping.run();
        cluster.waitForConvergence(GROUP);

        assertThat(cluster.getElectionCount()).isEqualTo(1);
    }

    @Test
    void boundsUnacknowledgedBytesByWindow() {
        TestCluster cluster = TestCluster.createFormed(3, TestCluster.TINY_OPTIONS);
        cluster.getNode(3).disk.stall(1_000);
        List<RaftMessage> appends = cluster.recordMessages((sender, receiver, message) -> receiver == 3);
        cluster.commitCommands(2_000);

        assertThat(appends.stream().mapToInt(RaftMessage::getSerializedSize).sum())
                .isBetween(1, RaftLimits.TINY.windowBytes());
    }

    @Test
    void batchesAllGroupsIntoOneMessageForEachPeer() {
        TestCluster cluster = createShardCluster();
        List<Integer> batchSizes = new ArrayList<>();
        cluster.network.addFilter((sender, receiver, lane, envelope) ->
                lane != Lane.DATA || batchSizes.add(envelope.getRaft().getMessagesCount()));
        List<DigestMachine.Proposal> proposals = IntStream.range(0, SHARD_COUNT)
                .mapToObj(group -> cluster.getNode(1).getMachine(group).proposeCommand(16))
                .toList();
        cluster.scheduler.runFor(20);

        assertThat(proposals).allMatch(proposal -> proposal.applied);
        assertThat(batchSizes).as("two appends and two replies").hasSize(4).containsOnly(SHARD_COUNT);
    }

    @Test
    void idleGroupsSendNoAppends() {
        TestCluster cluster = createShardCluster();
        List<RaftMessage> messages =
                cluster.recordMessages((sender, receiver, message) -> !message.hasFollowerCommitIndex());
        cluster.scheduler.runFor(30_000);

        assertThat(messages).isEmpty();
    }

    @Test
    void readsOfOneTurnShareOneRound() {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.scheduler.runFor(100);
        List<RaftMessage> appends = cluster.recordMessages((sender, receiver, message) -> message.hasAppend());
        List<Boolean> results = new ArrayList<>();
        IntStream.range(0, 100).forEach(unused -> cluster.getMachine(1).confirmRead(results::add));
        cluster.waitUntil(() -> results.size() == 100);

        assertThat(results).containsOnly(true);
        assertThat(appends).hasSize(2);
    }

    @Test
    void deposedLeaderConfirmsNoRead() {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.getNode(1).process.pause();
        cluster.isolateNodes(1);
        cluster.commitCommands(1);
        cluster.getNode(1).process.resume();
        cluster.network.unblockAllLinks();
        assertThat(cluster.getReplica(1).isLeader()).isTrue();

        List<Boolean> results = new ArrayList<>();
        cluster.getMachine(1).confirmRead(results::add);
        cluster.waitUntil(() -> !results.isEmpty());

        assertThat(results).containsExactly(false);
    }

    @Test
    void appliesBacklogOverSeveralTurns() {
        TestCluster cluster = TestCluster.createFormed(1);
        long firstIndex = cluster.getMachine(1).lastIndex;
        IntStream.range(0, 20_000).forEach(unused -> cluster.getMachine(1).proposeCommand(1));
        cluster.waitUntil(() -> cluster.getMachine(1).lastIndex > firstIndex);
        assertThat(cluster.getReplica(1).getUnappliedByteCount()).isPositive();

        cluster.waitUntil(() -> cluster.getMachine(1).lastIndex == firstIndex + 20_000);
        assertThat(cluster.getReplica(1).getUnappliedByteCount()).isZero();
    }

    private static TestCluster createShardCluster() {
        TestCluster cluster = new TestCluster(1, 3, RaftOptions.DEFAULT);
        IntStream.range(0, SHARD_COUNT).forEach(group -> cluster.bootstrapGroup(group, List.of(1, 2, 3)));
        cluster.scheduler.runFor(3_000);
        assertThat(cluster.getNode(1).host.getLeaderCount()).isEqualTo(SHARD_COUNT);
        return cluster;
    }
}
