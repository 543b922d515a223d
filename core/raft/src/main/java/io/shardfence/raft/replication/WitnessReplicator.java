package io.shardfence.raft.replication;

import io.shardfence.protocol.wire.RaftWitnessReply;
import io.shardfence.protocol.wire.RaftWitnessRequest;
import io.shardfence.raft.Quorums;
import io.shardfence.raft.context.HostContext;
import io.shardfence.raft.context.Stopwatch;
import io.shardfence.raft.log.LogPosition;
import io.shardfence.raft.log.Payloads;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of commit witnesses. It sends them a position once a second, and at once while a voter is late. The
 * position is always one that a majority of the voters holds durably: one that only a dead machine has would block a recovery.
 */
public final class WitnessReplicator {
    /** A healthy last voter usually acknowledges within this time, so most commits involve no witness. */
    private static final long MIN_HEDGE_DELAY_MS = 2;

    private static final long MAX_HEDGE_DELAY_MS = 20;
    /** The weight of a new sample in {@link #replyDelayMs}. */
    private static final double SMOOTHING_FACTOR = 0.25;

    private static final long SILENCE_TIMEOUT_MS = 3_000;

    private final Leader leader;
    private final ReplicationGroup group;
    private final HostContext host;
    private final Map<Integer, Witness> witnesses = new TreeMap<>();

    /** The candidates that the last selection examined. The silent ones among them are preferred once they reply. */
    private final Set<Integer> examinedCandidates = new TreeSet<>();

    /** Whether the last selection suits only the present voters, so that it must be replaced before a promotion. */
    private boolean isSelectionTemporary;

    /** The learner whose promotion waits for that replacement, or 0. */
    private int readyLearner;

    private long sentIndex;
    private long sentReadSequence;
    private boolean isHedgeScheduled;
    private boolean isVoterLate;

    /** The time of the oldest request since the last reply of any witness, or -1. */
    private long requestTimeMs = -1;

    /**
     * The smoothed time until the first witness replies. The last voter gets as long, because asking the witnesses would be no
     * faster. On busy machines a fixed delay made most commits ask them. See journal/decisions/packets-per-write.md.
     */
    private double replyDelayMs;

    WitnessReplicator(Leader leader, ReplicationGroup group, HostContext host) {
        this.leader = leader;
        this.group = group;
        this.host = host;
    }

    /**
     * Must run before the leader appends its first entry, so that the start ids that are known now hold for all its
     * entries.
     */
    void start() {
        group.getWitnessQuorum().listWitnesses().forEach(this::getWitness);
    }

    long getWitnessedIndex() {
        return group.getWitnessQuorum().getValue(leader::getCountedIndex, node -> getWitness(node).index);
    }

    long getWitnessedReadSequence() {
        return group.getWitnessQuorum().getValue(leader::getCountedReadSequence, node -> getWitness(node).readSequence);
    }

    boolean hasResponsiveQuorum() {
        return group.getWitnessQuorum().isSatisfied(leader::isResponsive, this::isResponsive);
    }

    boolean isResponsive(int node) {
        Witness witness = getWitness(node);
        return !witness.isAwaited || witness.silence.measureMs(host.getNowMs()) < SILENCE_TIMEOUT_MS;
    }

    void flush() {
        if (!group.getWitnessQuorum().hasWitnesses()) {
            return;
        }
        isVoterLate = isVoterLate
                && (group.getWitnessQuorum().getUnanimousValue(leader::getCountedIndex) < sentIndex
                        || group.getWitnessQuorum().getUnanimousValue(leader::getCountedReadSequence)
                                < sentReadSequence);
        long index = getMajorityIndex();
        long readSequence = getMajorityReadSequence();
        if ((index <= sentIndex && readSequence <= sentReadSequence) || !awaitsWitness(index, readSequence)) {
            return;
        }
        if (isVoterLate || !group.getVoters().stream().allMatch(leader::isResponsive)) {
            sendToWitnesses();
        } else if (!isHedgeScheduled) {
            isHedgeScheduled = true;
            host.scheduler.schedule(
                    Math.max(MIN_HEDGE_DELAY_MS, (long) replyDelayMs), () -> onHedgeTimeout(index, readSequence));
        }
    }

    private void onHedgeTimeout(long index, long readSequence) {
        isHedgeScheduled = false;
        if (group.getLeaderRole() != leader) {
            return;
        }
        if (awaitsWitness(index, readSequence)) {
            sendToWitnesses();
        } else {
            flush();
        }
    }

    /** Repeats a request that may have been lost. Returns whether another tick is needed. */
    boolean onTick() {
        boolean isWaiting =
                group.getWitnessQuorum().hasWitnesses() && awaitsWitness(getMajorityIndex(), getMajorityReadSequence());
        if (isWaiting && !isHedgeScheduled) {
            sendToWitnesses();
        }
        return isWaiting;
    }

    /** Finds silent witnesses, and brings one that has restarted on an old or empty disk up to date. */
    public void onAudit() {
        Set<Integer> nodes = group.getWitnessQuorum().listWitnesses();
        nodes.addAll(examinedCandidates);
        witnesses.keySet().retainAll(nodes);
        sendRequest(nodes);
        if (!nodes.isEmpty()
                || !listCandidates().isEmpty()
                || !listTemporaryCandidates().isEmpty()) {
            // The next tick selects the witnesses again.
            group.requestFlush();
        }
    }

    void onReply(int node, RaftWitnessReply reply) {
        Witness witness = witnesses.get(node);
        if (witness == null) {
            return;
        }
        LogPosition position = new LogPosition(reply.getEntryTerm(), reply.getEntryIndex());
        if (!group.getLog().getLastPosition().isAtLeast(position)) {
            // The witness's position is of a log that an operator has given up, and only a position of a later term
            // replaces it.
            group.campaignAboveTerm(group.getTerm() + 1);
            return;
        }
        if (requestTimeMs >= 0) {
            long sampleMs = Math.min(MAX_HEDGE_DELAY_MS, host.scheduler.getNowMs() - requestTimeMs);
            replyDelayMs += SMOOTHING_FACTOR * ((double) sampleMs - replyDelayMs);
            requestTimeMs = -1;
        }
        witness.isAwaited = false;
        witness.hasReplied = true;
        witness.silence.reset();
        if (witness.startId != reply.getStartId()) {
            witness.startId = reply.getStartId();
            witness.firstValidIndex = group.getLog().getLastIndex() + 1;
        }
        if (position.term() == leader.leadershipId && position.index() >= witness.firstValidIndex) {
            witness.index = Math.max(witness.index, position.index());
            witness.readSequence = Math.max(witness.readSequence, reply.getReadSequence());
            leader.advanceCommitIndex();
        } else if (group.getLog().getLastIndex() < witness.firstValidIndex
                && !leader.transfer.isActive()
                && awaitsWitness(getMajorityIndex(), getMajorityReadSequence())) {
            leader.append(Payloads.NO_OP, null);
        }
        group.requestFlush();
    }

    /**
     * Returns the first two candidates that reply, or none if there are fewer: a silent witness helps no recovery, and
     * endangers commits. Returns null while a candidate has neither replied nor timed out.
     *
     * <p>Among five servers a replica move leaves one candidate, and a hold can pause it for hours. The learner then is the second
     * witness. It counts toward no quorum, so its disk still counts once.
     */
    @Nullable
    List<Integer> selectWitnesses() {
        examinedCandidates.clear();
        List<Integer> selected = selectResponsivePair(listCandidates());
        boolean isTemporary = selected.isEmpty() && !checkPromotionPending();
        if (isTemporary) {
            selected = selectResponsivePair(listTemporaryCandidates());
        }
        if (!selected.stream().allMatch(node -> getWitness(node).hasReplied)) {
            return null;
        }
        isSelectionTemporary = isTemporary && !selected.isEmpty();
        return selected;
    }

    /** Returns whether the witnesses allow the promotion of {@code learner}. If not, the next selection replaces or drops them. */
    boolean prepareForPromotion(int learner) {
        readyLearner = learner;
        // A node must not be a voter and a commit witness, because its disk would count twice.
        return !isSelectionTemporary
                && !group.getWitnessQuorum().listWitnesses().contains(learner);
    }

    /** A learner stays ready while it applies the entry that drops the witnesses, because selecting them again would undo that entry. */
    private boolean checkPromotionPending() {
        Replicator replicator = leader.getReplicator(readyLearner);
        if (replicator == null
                || !replicator.isResponsive()
                || replicator.getProgress().getLacksState()
                || group.getVoters().contains(readyLearner)
                || group.getTarget().paused()) {
            readyLearner = 0;
        }
        return readyLearner != 0;
    }

    private List<Integer> selectResponsivePair(List<Integer> candidates) {
        List<Integer> selected = new ArrayList<>();
        for (int node : candidates) {
            if (selected.size() < WitnessQuorum.WITNESS_COUNT) {
                examinedCandidates.add(node);
                if (!getWitness(node).hasReplied && !getWitness(node).isAwaited) {
                    sendRequest(List.of(node));
                }
                if (isResponsive(node)) {
                    selected.add(node);
                }
            }
        }
        if (selected.size() < WitnessQuorum.WITNESS_COUNT) {
            return List.of();
        }
        selected.sort(null);
        return selected;
    }

    private List<Integer> listCandidates() {
        List<Integer> excluded = group.getMembers();
        excluded.addAll(group.getTarget().voters());
        return filterCandidates(host.witnessCandidates.getCandidates(group.getId()), excluded);
    }

    private List<Integer> listTemporaryCandidates() {
        return filterCandidates(
                host.witnessCandidates.getTemporaryCandidates(group.getId(), group.getVoters()), group.getVoters());
    }

    private List<Integer> filterCandidates(List<Integer> candidates, List<Integer> excluded) {
        return candidates.isEmpty() || group.getVoters().size() < WitnessQuorum.MIN_VOTER_COUNT
                ? List.of()
                : candidates.stream().filter(node -> !excluded.contains(node)).toList();
    }

    private boolean awaitsWitness(long index, long readSequence) {
        return index > group.getHardState().commitIndex
                || (readSequence > 0 && readSequence > getWitnessedReadSequence());
    }

    /** Returns 0 until a majority holds an entry of this term. */
    private long getMajorityIndex() {
        long index = Math.max(
                group.getHardState().commitIndex, Quorums.getQuorumValue(group.getVoters(), leader::getCountedIndex));
        return index >= leader.firstIndex ? index : 0;
    }

    private long getMajorityReadSequence() {
        return leader.reads.hasRounds() ? Quorums.getQuorumValue(group.getVoters(), leader::getCountedReadSequence) : 0;
    }

    private void sendToWitnesses() {
        isVoterLate = true;
        sentIndex = getMajorityIndex();
        sentReadSequence = Math.max(sentReadSequence, getMajorityReadSequence());
        sendRequest(group.getWitnessQuorum().listWitnesses());
    }

    private void sendRequest(Collection<Integer> nodes) {
        if (requestTimeMs < 0 && !nodes.isEmpty()) {
            requestTimeMs = host.scheduler.getNowMs();
        }
        for (int node : nodes) {
            Witness witness = getWitness(node);
            witness.isAwaited = true;
            witness.silence.measureMs(host.getNowMs());
        }
        long index = getMajorityIndex();
        group.getWitnessQuorum()
                .sendRequest(
                        nodes,
                        RaftWitnessRequest.newBuilder()
                                .setRequestId(leader.leadershipId)
                                .setImposesTerm(true)
                                .setEntryIndex(index)
                                .setEntryTerm(index == 0 ? 0 : leader.leadershipId)
                                .setReadSequence(getMajorityReadSequence()));
    }

    private Witness getWitness(int node) {
        return witnesses.computeIfAbsent(
                node,
                unused -> new Witness(
                        host.witnessStartIds.getOrDefault(node, 0L),
                        group.getLog().getLastIndex() + 1));
    }

    private static final class Witness {
        final Stopwatch silence = new Stopwatch();
        long startId;

        /**
         * The first entry that was appended after {@code startId} was known. The witness may have lost its disk in that start,
         * and only a majority's acknowledgement of such an entry shows that it has not forgotten a later term or incarnation.
         */
        long firstValidIndex;

        long index;
        long readSequence;
        boolean isAwaited;
        boolean hasReplied;

        Witness(long startId, long firstValidIndex) {
            this.startId = startId;
            this.firstValidIndex = firstValidIndex;
        }
    }
}
