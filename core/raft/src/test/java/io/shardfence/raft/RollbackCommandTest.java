package io.shardfence.raft;

import static io.shardfence.raft.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.wire.RaftMessage;
import io.shardfence.raft.log.Payloads;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** After an operator has trusted the disks of nodes 1 and 2, no leader serves before the machine has the rollback command. */
class RollbackCommandTest {
    private static final ByteString COMMAND = ByteString.copyFromUtf8("rollback");

    private final TestCluster cluster = TestCluster.createFormed(3);

    @Test
    void commandOutlivesTwoLeadersThatReplicateOnlyTheirFirstEntry() {
        long firstIndex = cluster.getReplica(1).log.getLastIndex() + 1;
        Runnable allowElections = trustDisksWithoutElection();
        Runnable allowCommand = truncateAppendsBeforeCommand();
        allowElections.run();

        int firstLeader = waitForCommit(firstIndex, 0);
        cluster.isolateNodes(firstLeader);
        int secondLeader = waitForCommit(firstIndex + 1, firstLeader);
        cluster.network.unblockAllLinks();
        cluster.waitUntil(
                () -> streamNodes().allMatch(node -> cluster.getReplica(node).state.commitIndex > firstIndex));
        cluster.isolateNodes(secondLeader);
        allowCommand.run();

        assertThat(cluster.waitForLeaderOtherThan(secondLeader).getMachine(GROUP).lastCommand)
                .isEqualTo(COMMAND);
    }

    @Test
    void committedCommandIsNotRepeated() {
        trustDisksWithoutElection().run();
        TestNode leader = cluster.waitForLeader();
        assertThat(leader.getMachine(GROUP).lastCommand).isEqualTo(COMMAND);
        cluster.commitCommands(1);
        cluster.waitForConvergence(GROUP);

        cluster.isolateNodes(leader.id);

        assertThat(cluster.waitForLeaderOtherThan(leader.id).getMachine(GROUP).lastCommand)
                .isNotEqualTo(COMMAND);
    }

    /** Node 3 returns afterwards. Returns the task that lets vote requests pass again. */
    private Runnable trustDisksWithoutElection() {
        cluster.rollbackCommand = COMMAND;
        Runnable allowElections = cluster.dropMessages((sender, receiver, message) -> message.hasVoteRequest());
        cluster.crashNode(3);
        List.of(1, 2).forEach(cluster::restartNode);
        cluster.waitUntil(() -> cluster.getNode(1).host.canTrustDisk(GROUP)
                && cluster.getNode(2).host.canTrustDisk(GROUP));
        List.of(1, 2).forEach(node -> cluster.getNode(node).host.trustDisks());
        cluster.restartNode(3);
        cluster.waitUntil(
                () -> streamNodes().allMatch(node -> cluster.getNode(node).isRecovered()));
        return allowElections;
    }

    /** A limit on the size of an append can end it at any entry. Returns the task that ends this fault. */
    private Runnable truncateAppendsBeforeCommand() {
        return cluster.dropMessages((sender, receiver, message) -> {
            List<ByteString> payloads = message.getAppend().getPayloadsList();
            int commandIndex = payloads.indexOf(Payloads.encodeCommand(COMMAND));
            if (commandIndex >= 0) {
                RaftMessage.Builder truncated = message.toBuilder();
                truncated.getAppendBuilder().clearPayloads().addAllPayloads(payloads.subList(0, commandIndex));
                cluster.scheduler.schedule(0, () -> cluster.deliverMessage(sender, receiver, truncated));
            }
            return commandIndex >= 0;
        });
    }

    /** Returns the node other than {@code excludedNode} that has committed {@code index} as a leader. */
    private int waitForCommit(long index, int excludedNode) {
        IntPredicate hasCommitted = node -> node != excludedNode
                && cluster.getReplica(node).getLeaderRole() != null
                && cluster.getReplica(node).state.commitIndex >= index;
        cluster.waitUntil(() -> streamNodes().anyMatch(hasCommitted));
        return streamNodes().filter(hasCommitted).findFirst().orElseThrow();
    }

    private static IntStream streamNodes() {
        return IntStream.rangeClosed(1, 3);
    }
}
