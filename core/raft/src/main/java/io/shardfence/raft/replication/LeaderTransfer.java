package io.shardfence.raft.replication;

import io.shardfence.protocol.wire.RaftSignal;
import io.shardfence.raft.RaftProbe;
import io.shardfence.raft.context.HostContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;

/** Hands leadership over: on request, away from a learner or a hung or nearly full disk, and to the preferred leader. */
public final class LeaderTransfer {
    private static final long TIMEOUT_MS = 500;
    /** The delay between automatic transfers. It is needed because each attempt refuses proposals while it lasts. */
    private static final long RETRY_INTERVAL_MS = 2_000;
    /** The preferred leader must have been eligible, and this term must have lasted, for this long. */
    private static final long PREFERENCE_DELAY_MS = 3_000;

    private static final long PREFERENCE_SUSPENSION_MS = 60_000;

    private final Leader leader;
    private final ReplicationGroup group;
    private final HostContext host;
    private int target;
    private RaftSignal signal = RaftSignal.RAFT_SIGNAL_TIMEOUT_NOW;
    private boolean signalDue;
    private long deadlineMs;
    private long nextAttemptMs = Long.MIN_VALUE;

    LeaderTransfer(Leader leader, ReplicationGroup group, HostContext host) {
        this.leader = leader;
        this.group = group;
        this.host = host;
    }

    public boolean isActive() {
        return target != 0;
    }

    boolean mayStartAutomatically() {
        return !isActive() && host.getNowMs() >= nextAttemptMs;
    }

    /** Returns whether a transfer is in progress after the call. */
    public boolean startToBestVoter() {
        return isActive() || startToBestVoter(voter -> true);
    }

    /** Chooses among the voters that match {@code filter}. Ties go to the one after this node, so leadership rotates. */
    public boolean startToBestVoter(IntPredicate filter) {
        List<Integer> voters = new ArrayList<>(group.getVoters());
        Collections.rotate(voters, -voters.indexOf(host.nodeId));
        voters.stream()
                .filter(voter -> isEligible(voter) && filter.test(voter))
                .max(Comparator.<Integer, Boolean>comparing(group.getTarget().voters()::contains)
                        .thenComparing(this::hasDiskSpace)
                        .thenComparing(voter -> !host.slowness.isSlow(voter))
                        .thenComparing(voter -> voters.stream()
                                .noneMatch(other -> isEligible(other) && host.peers.hasShorterUptime(voter, other)))
                        .thenComparingLong(this::getCountedIndex))
                .ifPresent(this::start);
        return isActive();
    }

    public void startSuspendingPreference() {
        if (startToBestVoter()) {
            signal = RaftSignal.RAFT_SIGNAL_TIMEOUT_NOW_SUSPENDING_PREFERENCE;
        }
    }

    /** Signals the target once it holds the whole log, and every proposal has been applied and so answered here. */
    void flush() {
        long lastIndex = group.getLog().getLastIndex();
        // A hung disk or a missing table file may pause applying for ever.
        if (signalDue
                && getCountedIndex(target) == lastIndex
                && (group.getApplier().getAppliedIndex() == lastIndex
                        || group.getApplier().isBlocked())) {
            signalDue = false;
            host.hitProbe(RaftProbe.LEADER_TRANSFERRED);
            // The lane of the appends, so that the target knows its leader when the signal arrives.
            group.send(target, group.getAppendLane(), group.createMessage().setSignal(signal));
        }
    }

    /** Returns whether another tick is needed. */
    boolean onTick() {
        if (isActive()) {
            superviseTransfer();
            return true;
        }
        int preferred = group.getTarget().preferredLeader();
        boolean misplaced = preferred != 0 && preferred != host.nodeId && host.peers.isAlive(preferred);
        boolean mustHandOver =
                host.shuttingDown || host.reads.isHung() || !group.getVoters().contains(host.nodeId);
        long durableIndex = group.getLog().getDurableIndex();
        if (mayStartAutomatically()) {
            if (mustHandOver) {
                startToBestVoter();
            } else if (host.syncer.isDiskHung()) {
                // If no follower is ahead, the disks hang together, and a transfer would gain nothing.
                if (startToBestVoter(voter -> getCountedIndex(voter) > durableIndex)) {
                    host.hitProbe(RaftProbe.LEADER_DISK_HUNG);
                }
            } else if (!hasDiskSpace(host.nodeId)) {
                // If every disk is nearly full, this node stays the leader, because it can still serve reads.
                startToBestVoter(this::hasDiskSpace);
            } else if (host.slowness.isSlow(host.nodeId)) {
                startToBestVoter(voter -> hasDiskSpace(voter) && !host.slowness.isSlow(voter));
            } else if (misplaced && isReadyToLead(preferred)) {

                group.recordHandoverToPreferredLeader();
                start(preferred);
            }
        }
        return misplaced
                || mustHandOver
                || host.slowness.isSlow(host.nodeId)
                || !hasDiskSpace(host.nodeId)
                || durableIndex < group.getLog().getLastIndex();
    }

    private void superviseTransfer() {
        signalDue = host.getNowMs() < deadlineMs && group.getVoters().contains(target) && leader.isResponsive(target);
        if (!signalDue) {
            host.hitProbe(RaftProbe.TRANSFER_ABORTED);
            target = 0;
            nextAttemptMs = host.getNowMs() + RETRY_INTERVAL_MS;
        }
        group.requestFlush();
    }

    /**
     * Returns whether {@code node} could serve at once. A restarted process holds the log long before it has applied
     * it, and as the leader it would stall the group until then.
     */
    private boolean isReadyToLead(int node) {
        return isEligible(node)
                && hasDiskSpace(node)
                && !host.slowness.isSlow(node)
                && !(group.getTerm() == group.getHandBackTerm() && hasCutLink(node))
                && !host.peers.hasShorterUptime(node, host.nodeId)
                && host.peers.getEligibleDurationMs(node) >= PREFERENCE_DELAY_MS
                && host.getNowMs() - leader.startTimeMs
                        >= (group.getTerm() == group.getPreferenceSuspendedTerm()
                                ? PREFERENCE_SUSPENSION_MS
                                : PREFERENCE_DELAY_MS);
    }

    private boolean hasCutLink(int node) {
        return group.getVoters().stream().anyMatch(voter -> host.peers.isLinkCut(node, voter));
    }

    private boolean hasDiskSpace(int node) {
        return !host.peers.isDiskNearlyFull(node);
    }

    private boolean isEligible(int node) {
        return group.getVoters().contains(node)
                && leader.isCaughtUp(node)
                && host.peers.getEligibleDurationMs(node) >= 0;
    }

    private long getCountedIndex(int node) {
        Replicator replicator = leader.getReplicator(node);
        return replicator == null ? 0 : replicator.getCountedIndex();
    }

    private void start(int node) {
        target = node;
        signal = RaftSignal.RAFT_SIGNAL_TIMEOUT_NOW;
        signalDue = true;
        deadlineMs = host.getNowMs() + TIMEOUT_MS + 4 * host.peers.getRoundTripMs(node);
        group.requestFlush();
    }
}
