package io.shardfence.coordinator;

import com.google.protobuf.ByteString;
import io.shardfence.coordinator.request.LocalReplica;
import io.shardfence.protocol.Groups;
import io.shardfence.protocol.Histories;
import io.shardfence.protocol.NodeHistory;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.ClusterHistory;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.CoordinatorEntry;
import io.shardfence.protocol.wire.RaftBatch;
import io.shardfence.protocol.wire.RaftMessage;
import io.shardfence.protocol.wire.RaftRelay;
import io.shardfence.raft.Replica;
import io.shardfence.raft.host.RaftHost;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a group that empty coordinators have founded, and that has begun no history, apart from the replicas of a history. The
 * handshake admits its members to every history, and Raft would take its log for one that has outlived a rollback. That log
 * holds no decision, so it is the one that yields. It runs on the logic thread. See founding.pml.
 */
final class UninitializedGroup {
    private static final Logger LOG = LoggerFactory.getLogger(UninitializedGroup.class);

    private final NodeHistory history;
    private final RaftHost raftHost;
    private final Supplier<@Nullable LocalReplica> local;
    private final List<Integer> founders;
    private boolean isResettingLog;

    UninitializedGroup(
            NodeHistory history, RaftHost raftHost, Supplier<@Nullable LocalReplica> local, List<Integer> founders) {
        this.local = local;
        this.history = history;
        this.raftHost = raftHost;
        this.founders = founders;
    }

    /** Gives a disk without a log a new id, which is the random incarnation of this start. It must follow the replica's start. */
    void identifyEmptyDisk(int node) {
        Replica replica = Objects.requireNonNull(local.get()).getReplica();
        if (replica.getLastLogIndex() == 0) {
            history.setFounderDiskId(replica.getIncarnation(node));
        }
    }

    /**
     * Makes a member of such a group join the history of {@code peer} if its own log begins that history, or if the history
     * began while the member ran on this disk. Any other disk may stand in for one with acknowledged entries, so it becomes an
     * empty replica. Only a founder ends the group: a replaced coordinator that still runs must not prevent a recovery.
     */
    void checkPeerHistory(int peer) {
        ClusterHistory peerHistory = history.getPeerStatus(peer).getHistory();
        if (peerHistory.getId() == 0 || !isMember() || isResettingLog) {
            return;
        }
        if (findLoggedHistoryId().equals(Optional.of(peerHistory.getId()))) {
            history.joinHistory(peerHistory);
        } else if (!Collections.disjoint(
                history.getHistory().getFounderDiskIdsList(), peerHistory.getFounderDiskIdsList())) {
            // The later entries hold no decision, and may be of another founding. They must be gone before the history
            // is saved.
            isResettingLog = true;
            raftHost.resetLog(Groups.COORDINATOR, () -> history.joinHistory(peerHistory));
            raftHost.joinGroup(Groups.COORDINATOR, founders);
        } else if (founders.contains(peer)) {
            LOG.info(
                    "node {} has history {}, so this coordinator discards its log, which has begun none, and becomes an empty replica",
                    peer,
                    Histories.formatId(peerHistory.getId()));
            raftHost.removeGroup(Groups.COORDINATOR);
            raftHost.joinGroup(Groups.COORDINATOR, founders);
        }
    }

    /** Returns whether Raft may see {@code batch}. Messages follow a hello at once, before their sender knows this node's history. */
    boolean admitsBatch(int peer, RaftBatch batch) {
        if (history.getPeerStatus(peer).getHistory().getId() == 0) {
            return !knowsHistory() || batch.getMessagesList().stream().noneMatch(UninitializedGroup::assertsOwnLog);
        }
        checkPeerHistory(peer);
        return !isMember();
    }

    /** As {@link #admitsBatch}. The members of such a group recover only over direct links, whose handshakes would show a history. */
    boolean admitsRelay(RaftRelay relay) {
        return relay.getSource().getHistoryId() == 0 ? !assertsOwnLog(relay.getMessage()) : !isMember();
    }

    /** A replica that has discarded its log must not learn it again from a member that has not met the history yet. */
    private boolean knowsHistory() {
        return history.getId() != 0
                || founders.stream()
                        .anyMatch(
                                node -> history.getPeerStatus(node).getHistory().getId() != 0);
    }

    /** An empty replica takes the history of its leader with its first entry, so it never has a log without one. */
    private boolean isMember() {
        return history.getId() == 0
                && local.get() instanceof CoordinatorMachine machine
                && machine.getReplica().getLastLogIndex() > 0;
    }

    private Optional<Long> findLoggedHistoryId() {
        return raftHost.readFirstUnappliedCommand(Groups.COORDINATOR).map(UninitializedGroup::parseHistoryId);
    }

    private static long parseHistoryId(ByteString command) {
        CoordinatorAction first =
                Protos.parse(CoordinatorEntry.parser(), command).getActions(0);
        return first.hasRecoveryStep()
                ? first.getRecoveryStep().getHistoryId()
                : Topologies.getHistoryId(first.getInitialize().getTopology());
    }

    /** An empty replica sends none of these. It also answers recoveries, but with the log of a peer and no commit of its own. */
    private static boolean assertsOwnLog(RaftMessage message) {
        return switch (message.getBodyCase()) {
            case APPEND, VOTE_REQUEST, SNAPSHOT_REPLY -> true;
            case RECOVERY_REQUEST -> !message.getRecoveryRequest().getEmptyDisk();
            case RECOVERY_REPLY -> message.getRecoveryReply().getOwnCommit().getIndex() > 0;
            default -> false;
        };
    }
}
