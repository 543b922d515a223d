package io.shardfence.raft;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a replica in a damaged store knows of the group's other copies. It asks each peer for a snapshot and declines the
 * offer, which proves that the peer has recovered and has read all its rows. See journal/store-replacement.md.
 */
final class IntactCopies {
    /** Recovery from an empty disk needs a group of three. */
    private static final int MIN_PEER_COUNT = 2;

    private final RaftGroup group;
    private final HostContext host;
    private final Map<Integer, Long> incarnationsAtOffer = new TreeMap<>();

    IntactCopies(RaftGroup group, HostContext host) {
        this.group = group;
        this.host = host;
    }

    void recordOffer(int peer) {
        incarnationsAtOffer.put(peer, group.getIncarnation(peer));
    }

    void clearOffers() {
        incarnationsAtOffer.clear();
    }

    /** A peer that has restarted since its offer may have another disk. */
    boolean hasOffered(int peer) {
        Long incarnation = incarnationsAtOffer.get(peer);
        return incarnation != null && incarnation == group.getIncarnation(peer);
    }

    boolean hasAnyCopy() {
        return incarnationsAtOffer.keySet().stream().anyMatch(this::hasCopyOn)
                || (group.recovery.hasAppliedRecoveredLog() && !group.snapshotReceiver.needsSnapshot());
    }

    /** A damaged replica makes no offer, so this holds for at most one replica of a group at a time. */
    boolean hasCopyOnEveryPeer() {
        List<Integer> peers =
                group.getVoters().stream().filter(node -> node != host.nodeId).toList();
        return peers.size() >= MIN_PEER_COUNT && peers.stream().allMatch(this::hasCopyOn);
    }

    private boolean hasCopyOn(int peer) {
        return hasOffered(peer) && host.peers.isAlive(peer) && !host.peers.isDiskHung(peer);
    }
}
