package io.shardfence.protocol;

import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.HistoryStatus;
import io.shardfence.protocol.wire.NodeIdentity;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.RelaySource;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.protocol.wire.VerificationReply;
import io.shardfence.protocol.wire.VerificationRequest;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a node verified by a peer after each start, verifies peers in turn, and decides whose messages the node takes. A node
 * that joined after the snapshots of a restore of volumes is in no restored topology, so it is neither verified nor admitted.
 * It runs on the logic thread. See docs/concepts/histories.md and verification.pml.
 */
public final class Verification {
    /** Tells its receiver that {@code recover --lost-nodes} has named it. */
    public static final Envelope LOST_NOTICE = Envelope.newBuilder()
            .setVerificationReply(VerificationReply.newBuilder().setIsLost(true))
            .build();

    private static final Logger LOG = LoggerFactory.getLogger(Verification.class);
    private static final long REQUEST_INTERVAL_MS = 250;

    /** Each round asks the coordinators, this many verified peers and this many servers that have connected. Successive rounds ask all. */
    private static final int PEERS_PER_ROUND = 2;

    /** Of one request. The next ones name the others, as long as those keep sending. */
    private static final int MAX_UNKNOWN_PEER_COUNT = 64;

    private final Environment env;
    private final NodeHistory history;
    private final IntPredicate isLoggedMember;
    /** Of the peers of this history. A process of another one may use the same node id. */
    private final Int2ObjectLinkedOpenHashMap<HistoryStatus> peerStatuses = new Int2ObjectLinkedOpenHashMap<>();

    private final Set<NodeIdentity> unknownPeers = new LinkedHashSet<>();
    private final Set<NodeIdentity> introducedPeers = new LinkedHashSet<>();
    private Topology topology = Topology.getDefaultInstance();
    private int maxNodeId;
    private long historyId;
    private long requestId;
    private int roundCount;
    private boolean started;
    private boolean isSuperseded;
    /** By lost node: when it may next be told so. */
    private final Int2LongLinkedOpenHashMap lostNoticeTimesMs = new Int2LongLinkedOpenHashMap();

    private boolean isLost;

    /** {@code isLoggedMember} tells whether the log of a local replica names a node, which the topology may not do yet. */
    public Verification(Environment env, NodeHistory history, IntPredicate isLoggedMember) {
        this.env = env;
        this.history = history;
        this.isLoggedMember = isLoggedMember;
        historyId = history.getId();
        requestId = env.random().nextLong();
        history.addListener(this::onHistoryChange);
    }

    /** Until this call the node asks no peer, so no peer verifies it. */
    public void start() {
        started = true;
        env.scheduler().repeat(REQUEST_INTERVAL_MS, this::sendRequests);
        sendRequests();
    }

    /** A node whose history a restore has superseded is unverified, and asks no peer, because its peers may be verified in the same discarded history. */
    public void setSuperseded(boolean superseded) {
        isSuperseded = superseded;
        if (superseded) {
            history.setVerified(false);
        }
    }

    public void setTopology(Topology current) {
        topology = current;
        lostNoticeTimesMs.keySet().retainAll(current.getLostNodesList());
        current.getLostNodesList().forEach(node -> lostNoticeTimesMs.putIfAbsent((int) node, Long.MIN_VALUE));
        history.setLostNodes(current.getLostNodesList());
        maxNodeId = Topologies.getMaxNodeId(current);
        history.setJoinId(current.getJoinIdsOrDefault(env.nodeId(), 0));
    }

    /**
     * Returns whether the node takes messages for its replicas, and topologies, from {@code peer}. A peer that the topology lacks
     * is of a discarded history, or this node has missed its addition. Only in the second case can it be verified, or be named by a
     * member.
     */
    private boolean admitsPeer(int peer, HistoryStatus status) {
        if (history.getId() == 0 || status.getVerified() || isInTopology(peer, status.getJoinId())) {
            return true;
        }
        NodeIdentity identity = NodeIdentity.newBuilder()
                .setNode(peer)
                .setJoinId(status.getJoinId())
                .build();
        if (introducedPeers.contains(identity) || (peer > maxNodeId && isLoggedMember.test(peer))) {
            return true;
        }
        // A verified node needs no introduction: it verifies the member that knows the peer, and that member verifies
        // the peer.
        if (!history.isVerified() && unknownPeers.size() < MAX_UNKNOWN_PEER_COUNT) {
            unknownPeers.add(identity);
        }
        return false;
    }

    public RelaySource describeRelaySource() {
        return RelaySource.newBuilder()
                .setNode(env.nodeId())
                .setJoinId(history.getJoinId())
                .setHistoryId(history.getId())
                .build();
    }

    /** Applies the checks of the handshake and of {@link #filterMessage} to the {@code source} of a relayed Raft message. */
    public boolean admitsRelaySource(RelaySource source) {
        return Histories.areCompatible(history.getId(), source.getHistoryId())
                && !lostNoticeTimesMs.containsKey(source.getNode())
                && admitsPeer(
                        source.getNode(),
                        HistoryStatus.newBuilder().setJoinId(source.getJoinId()).build());
    }

    /** Handles the messages of this class, and returns whether the node must handle {@code message}. For a relay, {@code peer} is the last hop. */
    public boolean filterMessage(int peer, Envelope message) {
        if (isLost) {
            // It refuses these as any unverified server does, except those of `salvage`.
            return message.hasDataRequest() || message.hasShardQuery();
        } else if (!lostNoticeTimesMs.isEmpty() && isFromLostNode(peer, message)) {
            return false;
        }
        return switch (message.getBodyCase()) {
            case VERIFICATION_REQUEST -> {
                onRequest(peer, message.getVerificationRequest());
                yield false;
            }
            case VERIFICATION_REPLY -> {
                onReply(peer, message.getVerificationReply());
                yield false;
            }
            // These are of clients and routers, which need no membership.
            case DATA_REQUEST, DATA_REPLY, DATA_RELAY, ADMIN_REQUEST, ADMIN_REPLY, SHARD_QUERY, SHARD_QUERY_REPLY ->
                true;
            // Empty coordinators are in no topology yet.
            case RECOVERY -> peer > 0;
            default -> admitsPeer(peer, peerStatuses.getOrDefault(peer, HistoryStatus.getDefaultInstance()));
        };
    }

    /** Returns whether a member has told this process that {@code recover --lost-nodes} has named its node. */
    public boolean isLost() {
        return isLost;
    }

    /** Also tells a lost {@code peer} so. It may still be verified, and form a quorum with other lost nodes. */
    private boolean isFromLostNode(int peer, Envelope message) {
        if (!lostNoticeTimesMs.containsKey(peer)) {
            return lostNoticeTimesMs.containsKey(message.getRelay().getSource())
                    || lostNoticeTimesMs.containsKey(message.getDetourSource());
        }
        long nowMs = env.scheduler().getNowMs();
        if (nowMs >= lostNoticeTimesMs.get(peer)) {
            lostNoticeTimesMs.put(peer, nowMs + REQUEST_INTERVAL_MS);
            env.network().send(peer, Lane.CONTROL, LOST_NOTICE);
        }
        return true;
    }

    /** Takes the calls of {@code Endpoint.onHistoryStatus}. */
    public void onHistoryStatus(int peer, HistoryStatus status) {
        history.recordPeerStatus(peer, status);
        if (Histories.areCompatible(history.getId(), status.getHistory().getId())) {
            peerStatuses.put(peer, status);
            if (status.getVerified() && needsVerification()) {
                env.network().send(peer, Lane.CONTROL, createRequest());
            }
        }
    }

    private void onRequest(int peer, VerificationRequest request) {
        // The cluster file's topology, of version 0, can name nodes of a discarded history.
        if (topology.getVersion() == 0 || request.getRequestId() == 0) {
            return;
        }
        VerificationReply.Builder reply = VerificationReply.newBuilder()
                .setRequestId(request.getRequestId())
                .setVerifies(history.isVerified() && isInTopology(peer, request.getJoinId()));
        request.getUnknownPeersList().stream()
                .filter(unknown -> isInTopology(unknown.getNode(), unknown.getJoinId()))
                .forEach(reply::addIntroducedPeers);
        if (reply.getVerifies() || reply.getIntroducedPeersCount() > 0) {
            env.network()
                    .send(
                            peer,
                            Lane.CONTROL,
                            Envelope.newBuilder().setVerificationReply(reply).build());
        }
    }

    private void onReply(int peer, VerificationReply reply) {
        if (reply.getIsLost() && peer > 0) {
            LOG.error(
                    "node {} serves nothing, because `recover --lost-nodes` has named it, as node {} reports. Stop it. To use its"
                            + " machine again, run `node replace`, and start the new node on an empty data directory",
                    env.nodeId(),
                    peer);
            isLost = true;
            history.setVerified(false);
        }
        if (reply.getRequestId() != requestId || !needsVerification()) {
            return;
        }
        if (reply.getVerifies()) {
            history.setVerified(true);
        } else if (isInTopology(
                peer,
                peerStatuses
                        .getOrDefault(peer, HistoryStatus.getDefaultInstance())
                        .getJoinId())) {
            introducedPeers.addAll(reply.getIntroducedPeersList());
        }
    }

    /** Founders have no join id, nor do nodes that release 0.6.0 or an earlier one added, so 0 matches every id. */
    private boolean isInTopology(int node, long joinId) {
        long knownJoinId = topology.getJoinIdsOrDefault(node, 0);
        return node <= maxNodeId && (joinId == 0 || knownJoinId == 0 || joinId == knownJoinId);
    }

    private boolean needsVerification() {
        return started && !isLost && !isSuperseded && history.getId() != 0 && !history.isVerified();
    }

    private void onHistoryChange() {
        if (history.getId() == historyId) {
            return;
        }
        historyId = history.getId();
        requestId = env.random().nextLong();
        isSuperseded = false;
        introducedPeers.clear();
        peerStatuses
                .values()
                .removeIf(status ->
                        !Histories.areCompatible(historyId, status.getHistory().getId()));
        env.scheduler().defer(this::sendRequests);
    }

    private void sendRequests() {
        if (!needsVerification()) {
            return;
        }
        Set<Integer> peers = new LinkedHashSet<>(Topologies.listCoordinators(topology));
        addNextPeers(
                peers,
                peerStatuses
                        .keySet()
                        .intStream()
                        .filter(peer -> peerStatuses.get(peer).getVerified())
                        .boxed()
                        .toList());
        addNextPeers(
                peers,
                topology.getNodesList().stream()
                        .filter(node ->
                                node.getRole() == NodeRole.NODE_ROLE_SERVER && peerStatuses.containsKey(node.getId()))
                        .map(NodeInfo::getId)
                        .toList());
        roundCount++;
        peers.remove(env.nodeId());
        Envelope request = createRequest();
        peers.forEach(peer -> env.network().send(peer, Lane.CONTROL, request));
        unknownPeers.clear();
    }

    private void addNextPeers(Set<Integer> peers, List<Integer> candidates) {
        for (int offset = 0; offset < Math.min(PEERS_PER_ROUND, candidates.size()); offset++) {
            peers.add(candidates.get(Math.floorMod(roundCount * PEERS_PER_ROUND + offset, candidates.size())));
        }
    }

    private Envelope createRequest() {
        return Envelope.newBuilder()
                .setVerificationRequest(VerificationRequest.newBuilder()
                        .setRequestId(requestId)
                        .setJoinId(history.getJoinId())
                        .addAllUnknownPeers(unknownPeers))
                .build();
    }
}
