package io.shardfence.raft.context;

import io.shardfence.protocol.wire.RaftBatch;
import io.shardfence.protocol.wire.RaftHeartbeat;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides which processes are alive, from one stream of heartbeats for each pair that shares a group. */
public final class PeerMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(PeerMonitor.class);

    private static final long HEARTBEAT_REQUEST_LIFETIME_MS = 5_000;

    /** Until this uptime a process may still replay its log and compile its code, and so would lead slowly. */
    private static final long WARM_UP_MS = 30_000;
    /**
     * The least difference of uptimes that counts. It exceeds the age of a heartbeat, so that two processes never both
     * find the other's uptime longer.
     */
    private static final long MIN_UPTIME_DIFFERENCE_MS = 1_000;

    /** A machine without the process refuses each heartbeat's connection. A lost connection fails far less often. */
    private static final int MAX_HEARTBEATS_PER_REFUSAL = 4;

    private static final long DEAD_AFTER_REFUSING_MS = 1_000;
    /**
     * A peer that is silent for this long is presumed dead. It is long, because a peer that was only paused or cut off
     * would then have to recover. See journal/decisions/restart-beside-dead-voter.md.
     */
    public static final long DEAD_AFTER_SILENCE_MS = 120_000;

    private final HostContext host;
    private final Int2ObjectLinkedOpenHashMap<Peer> peers = new Int2ObjectLinkedOpenHashMap<>();
    private List<Integer> suspectedPeers = List.of();
    private boolean membersChanged;
    private boolean ownDiskNearlyFull;
    private boolean ownDiskHung;

    PeerMonitor(HostContext host) {
        this.host = host;
    }

    /** Returns whether {@code node} is not suspected. A new peer has one timeout in which to be heard. */
    public boolean isAlive(int node) {
        return node == host.nodeId || getPeer(node).alive;
    }

    /** Returns whether this process and {@code node} hear each other. */
    public boolean isLinked(int node) {
        Peer peer = peers.get(node);
        return peer != null && peer.heard && peer.alive && !peer.suspectsThisNode;
    }

    /** Returns whether this process is linked with two peers, of which one suspects the other. */
    public boolean isLinkCut(int node, int otherNode) {
        return isLinked(node)
                && isLinked(otherNode)
                && (getSuspectedPeers(node).contains(otherNode)
                        || getSuspectedPeers(otherNode).contains(node));
    }

    /** Sends {@code node} a heartbeat that asks for its own, even if they share no group. */
    public void requestHeartbeats(int node) {
        host.outbox.addHeartbeat(
                node, createHeartbeat(getPeer(node)).setSharesGroup(true).build());
    }

    /** Returns whether the process of {@code node} seems to have ended. */
    public boolean isPresumedDead(int node) {
        if (isAlive(node)) {
            return false;
        }
        Peer peer = getPeer(node);
        return peer.lastDisconnectMs - Math.max(peer.refusingSinceMs, peer.lastHeardMs) >= DEAD_AFTER_REFUSING_MS
                || host.getNowMs() - peer.lastHeardMs >= DEAD_AFTER_SILENCE_MS;
    }

    /** Returns for how long {@code node} has been alive and willing to lead, or -1 if it is not. */
    public long getEligibleDurationMs(int node) {
        Peer peer = getPeer(node);
        return peer.alive && !peer.declinesLeadership ? host.getNowMs() - peer.eligibleSinceMs : -1;
    }

    /** Returns the nodes that another {@code node} shares a group with and suspects, as of its last heartbeat. */
    public List<Integer> getSuspectedPeers(int node) {
        return getPeer(node).suspectedPeers;
    }

    public boolean isDiskHung(int node) {
        return node == host.nodeId ? host.isDiskOrFlushHung() : getPeer(node).diskHung;
    }

    public boolean declinesLeadership(int node) {
        return node == host.nodeId ? host.declinesLeadership() : getPeer(node).declinesLeadership;
    }

    public boolean isDiskNearlyFull(int node) {
        return node == host.nodeId ? ownDiskNearlyFull : getPeer(node).diskNearlyFull;
    }

    /** Returns whether {@code node} is still warming up, and started clearly later than {@code otherNode}. */
    public boolean hasShorterUptime(int node, int otherNode) {
        long uptimeMs = getUptimeMs(node);
        return uptimeMs < WARM_UP_MS && uptimeMs + MIN_UPTIME_DIFFERENCE_MS < getUptimeMs(otherNode);
    }

    private long getUptimeMs(int node) {
        return node == host.nodeId ? host.getUptimeMs() : getPeer(node).uptimeMs;
    }

    public long getRoundTripMs(int node) {
        return node == host.nodeId ? 0 : getPeer(node).link.getRoundTripMs();
    }

    public long getMaxRoundTripMs(List<Integer> nodes) {
        return nodes.stream().mapToLong(this::getRoundTripMs).max().orElse(0);
    }

    public Map<Integer, Long> getWallClockOffsetsUs(List<Integer> nodes) {
        Map<Integer, Long> offsetsUs = new TreeMap<>();
        offsetsUs.put(host.nodeId, 0L);
        for (int node : nodes) {
            Peer peer = peers.get(node);
            if (peer != null && peer.alive && peer.clockOffsetMs != null) {
                offsetsUs.put(node, peer.wallClockOffsetUs);
            }
        }
        return offsetsUs;
    }

    public void invalidateMembers() {
        membersChanged = true;
    }

    public void onBatch(int node, RaftBatch batch) {
        Peer peer = getPeer(node);
        long nowMs = host.getNowMs();
        if (peer.heard && host.isCoordinator()) {
            peer.link.recordGap(nowMs, nowMs - peer.lastHeardMs, host.getFailureTimeoutMs());
        }
        peer.heard = true;
        peer.lastHeardMs = nowMs;
        if (batch.hasHeartbeat()) {
            onHeartbeat(peer, batch.getHeartbeat(), nowMs);
        }
        setAlive(peer, true);
    }

    public void onDisconnect(int node) {
        Peer peer = peers.get(node);
        if (peer != null) {
            long maxGapMs = MAX_HEARTBEATS_PER_REFUSAL * host.getHeartbeatIntervalMs() + peer.link.getRoundTripMs();
            if (host.getNowMs() - peer.lastDisconnectMs > maxGapMs) {
                peer.refusingSinceMs = host.getNowMs();
            }
            peer.lastDisconnectMs = host.getNowMs();
            peer.heard = false;
            peer.clockOffsetMs = null;
            setAlive(peer, false);
        }
    }

    private void logDiskHang() {
        if (ownDiskHung != host.isDiskOrFlushHung()) {
            ownDiskHung = !ownDiskHung;
            if (ownDiskHung) {
                LOG.warn("the disk hangs: a sync, read or flush of the data directory has not ended");
            } else {
                LOG.info("the disk no longer hangs");
            }
        }
    }

    public void onTick(boolean heartbeatDue) {
        if (membersChanged) {
            updateMembers();
        }
        host.reads.onTick();
        logDiskHang();
        host.slowness.onTick();
        if (ownDiskNearlyFull != host.stateStore.isDiskNearlyFull()) {
            ownDiskNearlyFull = !ownDiskNearlyFull;
            // An idle group gets no tick, and so would not hand over.
            host.groups.values().forEach(HostedGroup::requestFlush);
        }
        if (heartbeatDue) {
            suspectedPeers = peers.values().stream()
                    .filter(peer -> peer.sharesGroup && !peer.alive)
                    .map(peer -> peer.node)
                    .toList();
        }
        long nowMs = host.getNowMs();
        for (Peer peer : new ArrayList<>(peers.values())) {
            if (nowMs - peer.lastHeardMs >= getTimeoutMs(peer)) {
                setAlive(peer, false);
            }
            boolean isProbe = host.slowness.needsProbes();
            if ((heartbeatDue || isProbe) && (peer.sharesGroup || nowMs < peer.heartbeatsRequestedUntilMs)) {
                sendHeartbeat(peer, isProbe);
            }
        }
    }

    private long getTimeoutMs(Peer peer) {
        return switch (host.options.failureDetection()) {
            case FIXED -> host.getFailureTimeoutMs();
            case ADAPTIVE -> peer.link.getAdaptiveTimeoutMs(host.getFailureTimeoutMs());
        };
    }

    private void onHeartbeat(Peer peer, RaftHeartbeat heartbeat, long nowMs) {
        long schedulerMs = host.scheduler.getNowMs();
        peer.clockOffsetMs = heartbeat.getSendTimeMs() - schedulerMs;
        if (heartbeat.hasEchoTimeMs()) {
            peer.link.recordRoundTrip(nowMs, schedulerMs - heartbeat.getEchoTimeMs());
        }
        if (heartbeat.getSharesGroup()) {
            peer.heartbeatsRequestedUntilMs = nowMs + HEARTBEAT_REQUEST_LIFETIME_MS;
        }
        peer.wallClockOffsetUs = heartbeat.getWallTimeUs() - host.scheduler.getWallTimeUs();
        host.slowness.onHeartbeat(peer.node, heartbeat);
        if (heartbeat.getProbe()) {
            sendHeartbeat(peer, false);
        }
        peer.uptimeMs = heartbeat.getUptimeMs();
        peer.declinesLeadership = heartbeat.getDeclinesLeadership();
        peer.diskNearlyFull = heartbeat.getDiskNearlyFull();
        peer.suspectedPeers = heartbeat.getSuspectedPeersList();
        peer.suspectsThisNode = heartbeat.getSuspectsReceiver();
        peer.diskHung = heartbeat.getDiskHung();
        if (peer.declinesLeadership || peer.diskNearlyFull) {
            peer.eligibleSinceMs = nowMs;
        }
    }

    private void sendHeartbeat(Peer peer, boolean isProbe) {
        host.outbox.addHeartbeat(
                peer.node, createHeartbeat(peer).setProbe(isProbe).build());
    }

    private RaftHeartbeat.Builder createHeartbeat(Peer peer) {
        long schedulerMs = host.scheduler.getNowMs();
        RaftHeartbeat.Builder heartbeat = RaftHeartbeat.newBuilder()
                .setSendTimeMs(schedulerMs)
                .setWallTimeUs(host.scheduler.getWallTimeUs())
                .setSuspectsReceiver(!peer.alive)
                .setUptimeMs(host.getUptimeMs())
                .setSharesGroup(peer.sharesGroup)
                .setDiskNearlyFull(ownDiskNearlyFull)
                .setDiskHung(host.isDiskOrFlushHung())
                .setDeclinesLeadership(host.declinesLeadership());
        if (peer.alive) {
            heartbeat.addAllSuspectedPeers(suspectedPeers);
        }
        if (peer.clockOffsetMs != null) {
            heartbeat.setEchoTimeMs(schedulerMs + peer.clockOffsetMs);
        }
        host.slowness.addLatencies(peer.node, heartbeat);
        return heartbeat;
    }

    private void updateMembers() {
        membersChanged = false;
        peers.values().forEach(peer -> peer.sharesGroup = false);
        for (HostedGroup group : host.groups.values()) {
            for (int node : group.getLog().memberships.getNodes()) {
                if (node != host.nodeId) {
                    getPeer(node).sharesGroup = true;
                }
            }
        }
    }

    private void setAlive(Peer peer, boolean alive) {
        if (peer.alive != alive) {
            peer.alive = alive;
            peer.eligibleSinceMs = host.getNowMs();
            host.groups.values().forEach(group -> group.onPeerChange(peer.node, alive));
        }
    }

    private Peer getPeer(int node) {
        Peer peer = peers.get(node);
        if (peer == null) {
            peer = new Peer(node, host.getNowMs());
            peers.put(node, peer);
        }
        return peer;
    }

    private static final class Peer {
        final int node;
        final LinkEstimator link = new LinkEstimator();
        boolean alive = true;
        /** Whether a message arrived since the start or the last disconnection. */
        boolean heard;

        boolean sharesGroup;
        boolean declinesLeadership;
        boolean diskNearlyFull;
        boolean diskHung;
        boolean suspectsThisNode;
        List<Integer> suspectedPeers = List.of();
        long uptimeMs;
        long wallClockOffsetUs;
        long refusingSinceMs;
        long lastDisconnectMs;
        long lastHeardMs;
        long eligibleSinceMs;
        long heartbeatsRequestedUntilMs = Long.MIN_VALUE;
        /** The send time of its last heartbeat minus the local time of arrival. */
        @Nullable
        Long clockOffsetMs;

        Peer(int node, long nowMs) {
            this.node = node;
            refusingSinceMs = nowMs;
            lastDisconnectMs = nowMs;
            lastHeardMs = nowMs;
            eligibleSinceMs = nowMs;
        }
    }
}
