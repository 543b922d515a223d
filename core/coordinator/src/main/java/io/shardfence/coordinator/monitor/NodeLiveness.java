package io.shardfence.coordinator.monitor;

import io.shardfence.protocol.RecoveryAdvice;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.DiskReport;
import io.shardfence.protocol.wire.GroupHealth;
import io.shardfence.protocol.wire.MemberHealth;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.ReplicaState;
import io.shardfence.protocol.wire.ServerHeartbeat;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.SilentServer;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.protocol.wire.WaitingGroup;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The heartbeats of servers and coordinators. Followers keep them too, so a node's silence is timed across terms and restarts. */
public final class NodeLiveness {
    public static final long HEARTBEAT_INTERVAL_MS = 500;
    /** A node is steady once it has run for this long. */
    private static final long STEADY_AFTER_MS = 3_000;

    private static final long MAX_HEARTBEAT_AGE_MS = 2_000;

    /** One cut link does not show which of its ends has failed. */
    private static final int MIN_UNLINKED_PEER_COUNT = 2;

    private final Scheduler scheduler;
    private final long startMs;
    private final Int2ObjectLinkedOpenHashMap<Entry> entries = new Int2ObjectLinkedOpenHashMap<>();

    private final Int2ObjectLinkedOpenHashMap<ReceivedHealth> healthByGroup = new Int2ObjectLinkedOpenHashMap<>();

    private final IntSortedSet degradedGroups = new IntRBTreeSet();
    private final MassOutages massOutages = new MassOutages(this);
    private final UserLatencies userLatencies;

    private record ReceivedHealth(GroupHealth health, long receivedMs) {}

    private static final class Entry {
        final NodeInfo node;

        @Nullable
        ServerHeartbeat heartbeat;

        long receivedMs;
        long aliveSinceMs;
        long silentMs;
        long lastSteadyMs;
        /** Until then the node counts as parked on the marker of a volume snapshot. */
        long parkedUntilMs = Long.MIN_VALUE;

        boolean disconnected;
        boolean stalled;
        /** This process has seen the node work, and so has timed all of its present silence. */
        boolean hasWorked;

        Entry(NodeInfo node, long nowMs) {
            lastSteadyMs = nowMs;
            this.node = node;
        }
    }

    public NodeLiveness(Scheduler scheduler) {
        this.scheduler = scheduler;
        startMs = scheduler.getNowMs();
        userLatencies = new UserLatencies(startMs);
    }

    public MassOutages getMassOutages() {
        return massOutages;
    }

    public UserLatencies getUserLatencies() {
        return userLatencies;
    }

    public void setNodes(List<NodeInfo> nodes) {
        IntSet ids = new IntLinkedOpenHashSet();
        for (NodeInfo node : nodes) {
            ids.add(node.getId());
            entries.putIfAbsent(node.getId(), new Entry(node, scheduler.getNowMs()));
        }
        entries.keySet().retainAll(ids);
    }

    public void onHeartbeat(int node, ServerHeartbeat heartbeat) {
        Entry entry = entries.get(node);
        if (entry != null) {
            entry.aliveSinceMs = isAlive(entry) ? entry.aliveSinceMs : scheduler.getNowMs();
            entry.heartbeat = heartbeat;
            entry.receivedMs = scheduler.getNowMs();
            entry.stalled = heartbeat.getStalled() || isIsolated(heartbeat);
            entry.silentMs = entry.stalled ? entry.silentMs : 0;
            entry.disconnected = false;
            entry.parkedUntilMs = Long.MIN_VALUE;
            entry.lastSteadyMs = isSteady(node) ? scheduler.getNowMs() : entry.lastSteadyMs;
            entry.hasWorked |= !entry.stalled;
            heartbeat.getSilentServersList().forEach(this::adoptSilence);
            heartbeat.getLatenciesList().forEach(userLatencies::addCounts);
            heartbeat.getLedGroupsList().forEach(this::recordGroupHealth);
        }
    }

    /** A parked node sends no heartbeat. */
    public void recordParkedNode(int node) {
        Entry entry = entries.get(node);
        if (entry != null) {
            entry.parkedUntilMs = scheduler.getNowMs() + MAX_HEARTBEAT_AGE_MS;
        }
    }

    /** Returns whether {@code node} is reachable, and has not been parked since its last heartbeat. */
    public boolean runsReplicas(int node) {
        return isReachable(node) && scheduler.getNowMs() >= entries.get(node).parkedUntilMs;
    }

    public void onDisconnect(int node) {
        Entry entry = entries.get(node);
        if (entry != null) {
            entry.disconnected = true;
        }
    }

    /**
     * Runs once per heartbeat interval. Silence counts only while this process runs and hears some working server, so that its
     * own pause or isolation never makes servers look dead.
     */
    public void countSilence() {
        if (entries.values().stream()
                .anyMatch(entry -> entry.node.getRole() == NodeRole.NODE_ROLE_SERVER && isWorking(entry))) {
            entries.values().stream()
                    .filter(entry -> !isWorking(entry))
                    .forEach(entry -> entry.silentMs += HEARTBEAT_INTERVAL_MS);
        }
    }

    /** Returns what a coordinator that has restarted needs to continue this one's counts. */
    public List<SilentServer> listSilentServers() {
        return entries.values().stream()
                .filter(entry -> entry.node.getRole() == NodeRole.NODE_ROLE_SERVER && entry.silentMs > 0)
                .map(entry -> SilentServer.newBuilder()
                        .setNode(entry.node.getId())
                        .setSilentMs(entry.silentMs)
                        .build())
                .toList();
    }

    /** Returns whether this process has run too briefly to take the lack of a heartbeat or report for a failure. */
    public boolean isStarting() {
        return !isExpired(startMs);
    }

    /** Returns whether some node still counts as alive, although its last heartbeat arrived no later than {@code timeMs}. */
    public boolean awaitsHeartbeatAfter(long timeMs) {
        return entries.values().stream().anyMatch(entry -> isAlive(entry) && entry.receivedMs <= timeMs);
    }

    public boolean isAlive(int node) {
        Entry entry = entries.get(node);
        return entry != null && isAlive(entry);
    }

    /** Returns whether {@code node} is alive, and has neither a hung disk, nor a lack of input, nor lost all its peers. */
    public boolean isWorking(int node) {
        Entry entry = entries.get(node);
        return entry != null && isWorking(entry);
    }

    /** Returns an empty heartbeat unless {@code node} is alive. */
    public ServerHeartbeat getRecentHeartbeat(int node) {
        Entry entry = entries.get(node);
        return entry != null && isAlive(entry)
                ? Objects.requireNonNull(entry.heartbeat)
                : ServerHeartbeat.getDefaultInstance();
    }

    /** Returns the node's latest heartbeat however old, or null if this process has received none. */
    public @Nullable ServerHeartbeat findLatestHeartbeat(int node) {
        Entry entry = entries.get(node);
        return entry == null ? null : entry.heartbeat;
    }

    /** Returns the node's latest report of its disk however old, or an empty one. */
    public DiskReport getLatestDisk(int node) {
        Entry entry = entries.get(node);
        return entry == null || entry.heartbeat == null ? DiskReport.getDefaultInstance() : entry.heartbeat.getDisk();
    }

    /** Returns whether {@code node} works, and its heartbeats have arrived without a gap for {@link #STEADY_AFTER_MS}. */
    public boolean isSteady(int node) {
        Entry entry = entries.get(node);
        return entry != null && isWorking(entry) && scheduler.getNowMs() - entry.aliveSinceMs >= STEADY_AFTER_MS;
    }

    /** Returns the time since the last heartbeat at which {@link #isSteady} held, or since this process learned of {@code node}. */
    public long getUnsteadyMs(int node) {
        Entry entry = entries.get(node);
        return entry == null ? 0 : scheduler.getNowMs() - entry.lastSteadyMs;
    }

    /** Returns for how long {@link #isWorking} has been false. */
    public long getSilentMs(int node) {
        Entry entry = entries.get(node);
        return entry == null ? 0 : entry.silentMs;
    }

    /** Unlike {@link #isAlive}, this ends at once with the node's connection, which is too hasty for replica repair. */
    public boolean isReachable(int node) {
        return isAlive(node) && isConnected(node);
    }

    /** Returns whether a heartbeat of {@code node} has arrived since its connection last closed. */
    public boolean isConnected(int node) {
        Entry entry = entries.get(node);
        return entry != null && !entry.disconnected;
    }

    /** Returns what the leader of {@code group} recently said of its members, or null. */
    public @Nullable GroupHealth findGroupHealth(int group) {
        ReceivedHealth received = healthByGroup.get(group);
        return received == null || isExpired(received.receivedMs()) ? null : received.health();
    }

    /** Returns the term of the latest health of {@code group} however old, or 0. */
    public long getHealthTerm(int group) {
        ReceivedHealth received = healthByGroup.get(group);
        return received == null ? 0 : received.health().getTerm();
    }

    /** Returns what the leader of {@code group} recently said of {@code node}, or an empty message. */
    public MemberHealth getMemberHealth(int group, int node) {
        GroupHealth health = Objects.requireNonNullElse(findGroupHealth(group), GroupHealth.getDefaultInstance());
        for (int index = 0; index < health.getMembersCount(); index++) {
            if (health.getMembers(index).getNode() == node) {
                return health.getMembers(index);
            }
        }
        return MemberHealth.getDefaultInstance();
    }

    /** Returns the shards of {@code topology} whose latest health, however old, has a member that is being rebuilt or lacks a link. */
    public List<ShardInfo> listDegradedShards(Topology topology) {
        return degradedGroups
                .subSet(0, topology.getShardsCount())
                .intStream()
                .mapToObj(topology::getShards)
                .toList();
    }

    /** Describes at most {@code limit} replicas on live nodes that wait for peers before they may vote or answer. */
    public List<WaitingGroup> describeWaitingGroups(int limit) {
        RecoveryAdvice advice = new RecoveryAdvice(this::getNodeName, this::isReachable);
        return entries.keySet()
                .intStream()
                .boxed()
                .flatMap(node -> scheduler.getNowMs() < entries.get(node.intValue()).parkedUntilMs
                        ? Stream.of(advice.describeParkedNode(node))
                        : getRecentHeartbeat(node).getWaitingReplicasList().stream()
                                .map(waiting -> advice.describeWait(node, waiting)))
                .filter(group -> group.getMissingNodesCount() > 0)
                .limit(limit)
                .toList();
    }

    public String getNodeName(int node) {
        Entry entry = entries.get(node);
        return entry == null ? "node " + node : entry.node.getName();
    }

    /** The server first gets time to connect, because it may be silent only for the coordinator that reports it. */
    private void adoptSilence(SilentServer reported) {
        Entry entry = entries.get(reported.getNode());
        if (entry != null && !entry.hasWorked && entry.silentMs > MAX_HEARTBEAT_AGE_MS) {
            // Both coordinators count the present interval.
            entry.silentMs = Math.max(entry.silentMs, reported.getSilentMs() - HEARTBEAT_INTERVAL_MS);
        }
    }

    /** Peers that are dead, or have no link themselves, say nothing about the sender of {@code heartbeat}. */
    private boolean isIsolated(ServerHeartbeat heartbeat) {
        return heartbeat.getUnlinkedPeersList().stream()
                        .filter(peer ->
                                isWorking(peer) && getRecentHeartbeat(peer).getUnlinkedPeersCount() == 0)
                        .count()
                >= MIN_UNLINKED_PEER_COUNT;
    }

    private boolean isAlive(Entry entry) {
        return entry.heartbeat != null && !isExpired(entry.receivedMs);
    }

    private boolean isWorking(Entry entry) {
        return isAlive(entry) && !entry.stalled;
    }

    private boolean isExpired(long receivedMs) {
        return scheduler.getNowMs() - receivedMs > MAX_HEARTBEAT_AGE_MS;
    }

    private void recordGroupHealth(GroupHealth health) {
        GroupHealth held = findGroupHealth(health.getGroup());
        if (held == null || health.getTerm() >= held.getTerm()) {
            healthByGroup.put(health.getGroup(), new ReceivedHealth(health, scheduler.getNowMs()));
            if (isDegraded(health)) {
                degradedGroups.add(health.getGroup());
            } else {
                degradedGroups.remove(health.getGroup());
            }
        }
    }

    private static boolean isDegraded(GroupHealth health) {
        for (int index = 0; index < health.getMembersCount(); index++) {
            MemberHealth member = health.getMembers(index);
            if (member.getState() == ReplicaState.REPLICA_STATE_RECEIVING_SNAPSHOT
                    || member.getUnlinkedS() != 0
                    || member.getCutOffS() != 0) {
                return true;
            }
        }
        return false;
    }
}
