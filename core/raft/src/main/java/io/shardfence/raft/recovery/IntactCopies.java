package io.shardfence.raft.recovery;

import io.shardfence.protocol.wire.RaftAppliedState;
import io.shardfence.raft.context.HostContext;
import io.shardfence.raft.log.LogPosition;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a replica in a damaged store knows of the group's other copies. It asks each peer for a snapshot and declines the
 * offer, which proves that the peer has recovered, has applied what the damaged stores call committed, and has read all its
 * rows. See journal/decisions/store-replacement.md.
 */
public final class IntactCopies {
    /** Recovery from an empty disk needs a group of three. */
    private static final int MIN_PEER_COUNT = 2;

    /** A peer may be damaged while this node waits for its other groups. Renewals keep the peer's verification in force. */
    private static final long RENEWAL_INTERVAL_MS = 5_000;

    static final long OFFER_LIFETIME_MS = 3 * RENEWAL_INTERVAL_MS;

    private final RecoveryGroup group;
    private final HostContext host;
    private final Map<Integer, Offer> offers = new TreeMap<>();

    private RaftAppliedState latestOfferedState = RaftAppliedState.getDefaultInstance();

    private record Offer(long incarnation, long timeMs, LogPosition position) {}

    public IntactCopies(RecoveryGroup group, HostContext host) {
        this.group = group;
        this.host = host;
    }

    public void recordOffer(int peer, RaftAppliedState state) {
        offers.put(
                peer,
                new Offer(
                        group.getIncarnation(peer),
                        host.getNowMs(),
                        new LogPosition(state.getTerm(), state.getIndex())));
        if (state.getIndex() > latestOfferedState.getIndex()) {
            latestOfferedState = state;
        }
    }

    /**
     * Returns the voters to ask. They may differ from those in this log, which a damaged replica that is behind the
     * leader's log cannot advance.
     */
    public List<Integer> getVoters() {
        LogPosition offered = new LogPosition(latestOfferedState.getTerm(), latestOfferedState.getIndex());
        return group.getLog().getLastPosition().isAtLeast(offered)
                ? group.getVoters()
                : latestOfferedState.getMembership().getVotersList();
    }

    void clearOffers() {
        offers.clear();
        latestOfferedState = RaftAppliedState.getDefaultInstance();
    }

    /** Makes each offer count again only after its peer has renewed it. */
    void expireOffers() {
        offers.replaceAll(
                (peer, offer) -> new Offer(offer.incarnation(), host.getNowMs() - OFFER_LIFETIME_MS, offer.position()));
    }

    public boolean hasOffers() {
        return !offers.isEmpty();
    }

    public boolean needsOffer(int peer) {
        return !hasOfferedWithin(peer, RENEWAL_INTERVAL_MS);
    }

    public boolean hasAnyCopy() {
        return offers.entrySet().stream()
                        .anyMatch(offer -> hasCopyOn(offer.getKey())
                                && group.getRecovery()
                                        .supersedesKeptLog(offer.getValue().position()))
                || (group.getRecovery().hasAppliedRecoveredLog()
                        && !group.getSnapshotReceiver().needsSnapshot()
                        && group.getApplier().getAppliedIndex()
                                >= group.getKeptCommits().getOwnIndex());
    }

    /**
     * Returns whether every peer has offered a snapshot. A damaged replica makes no offer, so this holds for at most
     * one replica of a group at a time.
     */
    public boolean hasCopyOnEveryPeer() {
        List<Integer> peers =
                getVoters().stream().filter(node -> node != host.nodeId).toList();
        return peers.size() >= MIN_PEER_COUNT && peers.stream().allMatch(this::hasCopyOn);
    }

    /**
     * Returns whether {@code peer} has made an offer within {@code durationMs}, and not restarted since, perhaps with
     * another disk.
     */
    private boolean hasOfferedWithin(int peer, long durationMs) {
        Offer offer = offers.get(peer);
        return offer != null
                && offer.incarnation == group.getIncarnation(peer)
                && host.getNowMs() - offer.timeMs < durationMs;
    }

    private boolean hasCopyOn(int peer) {
        return hasOfferedWithin(peer, OFFER_LIFETIME_MS) && host.peers.isAlive(peer) && !host.peers.isDiskHung(peer);
    }
}
