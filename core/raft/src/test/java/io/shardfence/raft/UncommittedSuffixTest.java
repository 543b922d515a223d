package io.shardfence.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.LogStore;
import io.shardfence.protocol.wire.RaftAppend;
import io.shardfence.protocol.wire.RaftAppliedState;
import io.shardfence.protocol.wire.RaftMembership;
import io.shardfence.protocol.wire.RaftMessage;
import io.shardfence.protocol.wire.RaftSnapshotReply;
import io.shardfence.raft.host.RaftGroup;
import io.shardfence.raft.log.LeadershipIds;
import io.shardfence.raft.log.LogPosition;
import io.shardfence.raft.log.Payloads;
import io.shardfence.raft.log.RaftLog;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Follower 3 holds two uncommitted entries from leader 1. The second is a change of membership. */
class UncommittedSuffixTest {
    private final TestCluster cluster = TestCluster.createFormed(3);
    private final RaftGroup follower = cluster.getReplica(3);
    private final RaftLog log = follower.log;
    private final long term = follower.getTerm();
    private final long commitIndex = log.getLastIndex();
    private final long leadershipId = log.getTerm(commitIndex);

    @BeforeEach
    void appendSuffix() {
        ByteString membership = Payloads.encodeMembership(RaftMembership.newBuilder()
                .setIndex(commitIndex + 2)
                .addAllVoters(List.of(1, 3))
                .build());
        deliverAppend(
                1, term, RaftAppend.newBuilder().addPayloads(Payloads.NO_OP).addPayloads(membership));
        assertThat(follower.getVoters()).containsExactly(1, 3);
    }

    @Test
    void commitIndexOfANewLeaderDoesNotCommitUnmatchedEntries() {
        deliverAppend(2, term + 1, RaftAppend.newBuilder().setCommitIndex(commitIndex + 1));

        assertThat(follower.state.commitIndex).isEqualTo(commitIndex);
    }

    @Test
    void truncationRestoresThePreviousMembership() {
        deliverAppend(2, term + 1, RaftAppend.newBuilder().addPayloads(Payloads.NO_OP));

        assertThat(follower.getVoters()).containsExactly(1, 2, 3);
    }

    @Test
    void syncThatBeganBeforeATruncationDoesNotCoverTheReplacement() {
        Runnable onSynced = log.prepareSync();
        deliverAppend(2, term + 1, RaftAppend.newBuilder().addPayloads(Payloads.NO_OP));

        onSynced.run();

        assertThat(log.getDurableIndex()).isLessThanOrEqualTo(commitIndex);
    }

    @Test
    void snapshotOfAPrefixDoesNotDiscardLaterEntries() {
        List<RaftMessage> requests =
                cluster.recordMessages((sender, receiver, message) -> message.hasSnapshotRequest());
        cluster.dropMessages((sender, receiver, message) -> receiver == 3);
        follower.requestRebuild();
        cluster.waitUntil(() -> !requests.isEmpty());
        RaftSnapshotReply.Builder offer = RaftSnapshotReply.newBuilder()
                .setTransferId(requests.get(0).getSnapshotRequest().getTransferId())
                .setState(log.describeEntry(commitIndex + 1));

        cluster.deliverMessage(1, 3, follower.createMessage().setSnapshotReply(offer));

        assertThat(follower.applier.hasState()).isFalse();
        assertThat(log.getLastIndex()).isEqualTo(commitIndex + 2);
    }

    /** A crash between the flush of a snapshot's index and the reset of the log store leaves these two. */
    @Test
    void restoreDiscardsALogThatContradictsTheCheckpoint() {
        long[] terms =
                LongStream.rangeClosed(1, log.getLastIndex()).map(log::getTerm).toArray();
        RaftAppliedState checkpoint =
                log.describeEntry(commitIndex + 1).toBuilder().setTerm(term + 1).build();

        log.restore(
                new LogStore.RecoveredLog(TestCluster.GROUP, ByteString.EMPTY, 1, terms, new byte[terms.length]),
                log.getBasePosition(),
                checkpoint);

        assertThat(log.getLastPosition()).isEqualTo(new LogPosition(term + 1, commitIndex + 1));
    }

    /** The snapshot that replaces a diverged log can end directly before that log's first entry. */
    @Test
    void restoreDiscardsALogOfAnotherLeadershipThatBeginsAfterTheCheckpoint() {
        RaftAppliedState checkpoint = log.describeEntry(commitIndex);

        log.restore(
                new LogStore.RecoveredLog(
                        TestCluster.GROUP,
                        ByteString.EMPTY,
                        commitIndex + 1,
                        new long[] {leadershipId ^ 1},
                        new byte[1]),
                log.getBasePosition(),
                checkpoint);

        assertThat(log.getLastPosition()).isEqualTo(new LogPosition(leadershipId, commitIndex));
    }

    /** The append's entries follow {@code commitIndex}. */
    private void deliverAppend(int leader, long leaderTerm, RaftAppend.Builder append) {
        long id = leaderTerm == term ? leadershipId : LeadershipIds.createId(leaderTerm, 1);
        append.setPreviousIndex(commitIndex)
                .setPreviousTerm(leadershipId)
                .setEntryTerm(id)
                .setLeadershipId(id);
        if (leaderTerm != term) {
            append.getLeadershipBuilder().setFirstIndex(commitIndex + 1);
        }
        cluster.deliverMessage(
                leader, 3, follower.createMessage().setTerm(leaderTerm).setAppend(append));
    }
}
