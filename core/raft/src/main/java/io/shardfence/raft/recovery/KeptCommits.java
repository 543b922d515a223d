package io.shardfence.raft.recovery;

import io.shardfence.protocol.wire.RaftAppliedState;
import io.shardfence.protocol.wire.RaftRecoveryReply;
import io.shardfence.protocol.wire.RaftRecoveryRequest;
import io.shardfence.protocol.wire.WaitingReplica;
import io.shardfence.raft.context.HostContext;
import io.shardfence.raft.context.KeptStores;
import io.shardfence.raft.log.LeadershipIds;
import io.shardfence.raft.log.LogPosition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * The last committed entry that the damaged stores of each member record. A member that has moved its stores aside recovers
 * like an empty disk, but never from logs that lack this entry. Later entries of its log may have committed too, or may be
 * on no other disk. They are a floor unless enough peers prove that their disks are current.
 */
public final class KeptCommits {
    private final int group;
    private final HostContext host;
    private final Map<Integer, RaftAppliedState> peerCommits = new TreeMap<>();
    /** The nodes without which an operator made this replica go on, until they ask without damaged stores. */
    private final Set<Integer> overriddenNodes = new TreeSet<>();

    public KeptCommits(int group, HostContext host) {
        this.group = group;
        this.host = host;
    }

    public long getOwnIndex() {
        return getOwnCommit().getIndex();
    }

    boolean reachesOwnCommit(LogPosition position) {
        return reachesCommit(position, getOwnCommit());
    }

    /** Returns whether a log that ends at {@code position} is at least as up to date as the kept log can have been. */
    boolean reachesOwnEnd(LogPosition position) {
        return host.keptStores == null || position.isAtLeast(host.keptStores.getKeptEnd(group));
    }

    void addOwnCommit(RaftRecoveryRequest.Builder request) {
        if (host.hasKeptStores()) {
            request.setKeptCommit(getOwnCommit());
        }
    }

    void onRequest(int peer, RaftRecoveryRequest request) {
        if (request.hasKeptCommit()) {
            peerCommits.put(peer, request.getKeptCommit());
        } else {
            peerCommits.remove(peer);
            overriddenNodes.remove(peer);
        }
    }

    void recordOverride(List<Integer> missingNodes) {
        overriddenNodes.addAll(missingNodes);
    }

    boolean isOverridden(int node) {
        return overriddenNodes.contains(node);
    }

    void onReply(RaftRecoveryReply reply) {
        if (host.keptStores != null && (reply.getOverrodeReceiver() || lacksOwnCommit(reply.getCommitted()))) {
            host.keptStores.abandonCommit(group);
        }
    }

    /** Adds the members that match {@code isWaiting} and keep stores, and what those have beyond {@code bestPosition}. */
    void describeStores(WaitingReplica.Builder waiting, LogPosition bestPosition, IntPredicate isWaiting) {
        Map<Integer, RaftAppliedState> commits = new TreeMap<>(peerCommits);
        if (host.hasKeptStores()) {
            commits.put(host.nodeId, getOwnCommit());
        }
        commits.forEach((node, commit) -> {
            if (isWaiting.test(node)) {
                waiting.addDamagedNodes(node);
                if (!reachesCommit(bestPosition, commit)) {
                    waiting.setUnreachedCommitIndex(Math.max(waiting.getUnreachedCommitIndex(), commit.getIndex()));
                }
            }
        });
    }

    /** Returns whether the history of {@code committed} went on without the kept commit, after a rollback of disks. */
    private boolean lacksOwnCommit(RaftAppliedState committed) {
        RaftAppliedState kept = getOwnCommit();
        if (kept.getIndex() == 0) {
            return false;
        }
        return (committed.getIndex() >= kept.getIndex()
                        && !LeadershipIds.canFollow(committed.getTerm(), kept.getTerm()))
                || committed.getBranchesList().stream()
                        .filter(branch -> branch.getIndex() <= kept.getIndex())
                        .anyMatch(branch -> !LeadershipIds.canFollow(kept.getTerm(), branch.getLeadershipId()));
    }

    private RaftAppliedState getOwnCommit() {
        KeptStores keptStores = host.keptStores;
        return keptStores == null ? RaftAppliedState.getDefaultInstance() : keptStores.getKeptCommit(group);
    }

    private static boolean reachesCommit(LogPosition position, RaftAppliedState commit) {
        return position.index() >= commit.getIndex()
                && position.isAtLeast(new LogPosition(commit.getTerm(), commit.getIndex()));
    }
}
