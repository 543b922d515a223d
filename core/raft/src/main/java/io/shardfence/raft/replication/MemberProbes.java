package io.shardfence.raft.replication;

import io.shardfence.protocol.wire.GroupHealth;
import io.shardfence.protocol.wire.MemberHealth;
import io.shardfence.protocol.wire.ReplicaState;
import io.shardfence.raft.context.HostContext;
import io.shardfence.raft.log.Payloads;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Tells which members of a led group can acknowledge a write, from recent traffic or from an entry written for it. */
public final class MemberProbes {
    private static final long TIMEOUT_MS = 1_000;
    private static final int MAX_PENDING_PROBES = 16;

    private final Leader leader;
    private final ReplicationGroup group;
    private final HostContext host;
    private final ArrayDeque<Probe> probes = new ArrayDeque<>();
    private final Map<Integer, Long> unlinkedSinceMsByNode = new TreeMap<>();
    private long cutOffSinceMs;
    private int cutOffNode;

    private record Probe(long index, long deadlineMs, Consumer<GroupHealth> callback) {}

    MemberProbes(Leader leader, ReplicationGroup group, HostContext host) {
        this.leader = leader;
        this.group = group;
        this.host = host;
    }

    public GroupHealth describeMembers() {
        return describeMembers(0);
    }

    /**
     * Probes the members with a new entry, and passes the result to {@code callback}. An acknowledgement of that entry
     * cannot predate this call, and proves that the member's disk works.
     */
    public void startProbe(Consumer<GroupHealth> callback) {
        if (probes.size() < MAX_PENDING_PROBES && !leader.transfer.isActive()) {
            leader.append(Payloads.NO_OP, null);
            long timeoutMs = TIMEOUT_MS + 2 * host.peers.getMaxRoundTripMs(group.getVoters());
            probes.add(new Probe(group.getLog().getLastIndex(), host.getNowMs() + timeoutMs, callback));
        }
    }

    /** Returns whether another tick is needed. */
    boolean onTick() {
        while (!probes.isEmpty() && isFinished(probes.element())) {
            Probe probe = probes.remove();
            probe.callback().accept(describeMembers(probe.index()));
        }
        return !probes.isEmpty();
    }

    private boolean isFinished(Probe probe) {
        return host.getNowMs() >= probe.deadlineMs()
                || group.getLog().memberships.getNodes().stream()
                        .allMatch(node -> getDurableIndex(node) >= probe.index() || !host.peers.isAlive(node));
    }

    private GroupHealth describeMembers(long requiredIndex) {
        unlinkedSinceMsByNode.keySet().retainAll(group.getLog().memberships.getNodes());
        updateCutOffNode();
        GroupHealth.Builder health = GroupHealth.newBuilder()
                .setGroup(group.getId())
                .setTerm(group.getTerm())
                .addAllCommitWitnesses(group.getLog().memberships.getLatest().getCommitWitnessesList());
        for (int node : group.getLog().memberships.getNodes()) {
            MemberHealth.Builder member = MemberHealth.newBuilder()
                    .setNode(node)
                    .setVoter(group.getVoters().contains(node))
                    .setState(getState(node, requiredIndex));
            if (node != host.nodeId) {
                member.setUnlinkedS((int) (measureUnlinkedMs(node) / 1000))
                        .setCutOffS(node == cutOffNode ? (int) ((host.getNowMs() - cutOffSinceMs) / 1000) : 0);
                host.peers.getSuspectedPeers(node).stream()
                        .filter(peer ->
                                peer != host.nodeId && group.getMembers().contains(peer))
                        .forEach(member::addSuspectedMembers);
            }
            Replicator replicator = leader.getReplicator(node);
            member.setRecovered(replicator == null || replicator.isRecoveryComplete());
            member.setCopiedFromNode(
                    replicator == null
                            ? group.getApplier().getCopiedFromNode()
                            : replicator.getProgress().getCopiedFromNode());
            if (member.getState() == ReplicaState.REPLICA_STATE_RECEIVING_SNAPSHOT) {
                member.setRebuild(
                        replicator == null
                                ? group.getSnapshotReceiver().describeRebuild()
                                : replicator.getProgress().getRebuild());
                member.setAcknowledgesWrites(replicator != null
                        && replicator.isRecoveryComplete()
                        && (requiredIndex > 0 ? getDurableIndex(node) >= requiredIndex : replicator.hasCurrentLog()));
            }
            health.addMembers(member);
        }
        return health.build();
    }

    /**
     * Selects the end of a cut link between followers that suspects more peers. A tie goes to the older voter, so that the next repair
     * takes the other end if the successor is cut off too.
     */
    private void updateCutOffNode() {
        int selectedNode = group.getVoters().stream()
                .filter(node -> group.getVoters().stream().anyMatch(other -> host.peers.isLinkCut(node, other)))
                .max(Comparator.comparingInt(
                        node -> host.peers.getSuspectedPeers(node).size()))
                .orElse(0);
        cutOffSinceMs = selectedNode == cutOffNode ? cutOffSinceMs : host.getNowMs();
        cutOffNode = selectedNode;
    }

    /**
     * Returns for how long the link with {@code node} has been down. It measures from the first call that found it
     * down, so it relies on the regular calls for heartbeats.
     */
    long measureUnlinkedMs(int node) {
        if (host.peers.isLinked(node)) {
            unlinkedSinceMsByNode.remove(node);
            return 0;
        }
        return host.getNowMs() - unlinkedSinceMsByNode.computeIfAbsent(node, unused -> host.getNowMs());
    }

    private ReplicaState getState(int node, long requiredIndex) {
        Replicator replicator = leader.getReplicator(node);
        if (!host.peers.isAlive(node)) {
            return ReplicaState.REPLICA_STATE_UNREACHABLE;
        } else if (host.peers.isDiskHung(node)) {
            return ReplicaState.REPLICA_STATE_DISK_HUNG;
        } else if (host.peers.declinesLeadership(node)) {
            return ReplicaState.REPLICA_STATE_SHUTTING_DOWN;
        } else if (host.peers.isDiskNearlyFull(node)) {
            return ReplicaState.REPLICA_STATE_DISK_FULL;
        } else if (replicator == null
                ? !group.getApplier().hasUsableState()
                : replicator.getProgress().hasRebuild() && replicator.isResponsive()) {
            return ReplicaState.REPLICA_STATE_RECEIVING_SNAPSHOT;
        } else if (replicator != null && !replicator.isRecoveryComplete()) {
            return ReplicaState.REPLICA_STATE_RECOVERING;
        } else if (!leader.isResponsive(node)) {
            return ReplicaState.REPLICA_STATE_UNREACHABLE;
        }
        boolean isCurrent = requiredIndex > 0
                ? getDurableIndex(node) >= requiredIndex
                        && (replicator == null || !replicator.getProgress().getBehind())
                : replicator == null || replicator.isCaughtUp();
        return isCurrent ? ReplicaState.REPLICA_STATE_USABLE : ReplicaState.REPLICA_STATE_LAGGING;
    }

    private long getDurableIndex(int node) {
        Replicator replicator = leader.getReplicator(node);
        return replicator == null ? group.getLog().getDurableIndex() : replicator.getCountedIndex();
    }
}
