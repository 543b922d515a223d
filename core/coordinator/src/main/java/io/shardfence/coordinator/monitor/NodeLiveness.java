package io.shardfence.coordinator.monitor;

import io.shardfence.protocol.Groups;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.ServerHeartbeat;
import io.shardfence.protocol.wire.WaitingGroup;
import io.shardfence.protocol.wire.WaitingReplica;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The heartbeats of servers and coordinators. Followers keep them too, so a node's silence is timed across terms. */
public final class NodeLiveness {
    public static final long HEARTBEAT_INTERVAL_MS = 500;
    private static final long MAX_HEARTBEAT_AGE_MS = 2_000;

    private final Scheduler scheduler;
    private final Int2ObjectLinkedOpenHashMap<Entry> entries = new Int2ObjectLinkedOpenHashMap<>();

    private static final class Entry {
        final NodeInfo node;

        @Nullable
        ServerHeartbeat heartbeat;

        long receivedMs;
        long silentMs;

        Entry(NodeInfo node) {
            this.node = node;
        }
    }

    public NodeLiveness(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    public void setNodes(List<NodeInfo> nodes) {
        IntSet ids = new IntLinkedOpenHashSet();
        for (NodeInfo node : nodes) {
            ids.add(node.getId());
            entries.putIfAbsent(node.getId(), new Entry(node));
        }
        entries.keySet().retainAll(ids);
    }

    public void onHeartbeat(int node, ServerHeartbeat heartbeat) {
        Entry entry = entries.get(node);
        if (entry != null) {
            entry.heartbeat = heartbeat;
            entry.receivedMs = scheduler.getNowMs();
            entry.silentMs = 0;
        }
    }

    /**
     * Runs once per heartbeat interval. Silence counts only while this process runs and hears some server, so that its
     * own pause or isolation never makes servers look dead.
     */
    public void countSilence() {
        if (entries.values().stream()
                .anyMatch(entry -> entry.node.getRole() == NodeRole.NODE_ROLE_SERVER && isAlive(entry))) {
            entries.values().stream()
                    .filter(entry -> !isAlive(entry))
                    .forEach(entry -> entry.silentMs += HEARTBEAT_INTERVAL_MS);
        }
    }

    public boolean isAlive(int node) {
        Entry entry = entries.get(node);
        return entry != null && isAlive(entry);
    }

    /** Returns an empty heartbeat unless {@code node} is alive. */
    public ServerHeartbeat getRecentHeartbeat(int node) {
        Entry entry = entries.get(node);
        return entry != null && isAlive(entry)
                ? Objects.requireNonNull(entry.heartbeat)
                : ServerHeartbeat.getDefaultInstance();
    }

    public long getSilentMs(int node) {
        Entry entry = entries.get(node);
        return entry == null ? 0 : entry.silentMs;
    }

    /** Describes at most {@code limit} replicas on live nodes that wait for peers before they may vote or answer. */
    public List<WaitingGroup> describeWaitingGroups(int limit) {
        return entries.values().stream()
                .filter(this::isAlive)
                .flatMap(entry -> Objects.requireNonNull(entry.heartbeat).getWaitingReplicasList().stream()
                        .filter(waiting -> waiting.getMissingNodesCount() > 0)
                        .map(waiting -> describeWaitingGroup(entry.node, waiting)))
                .limit(limit)
                .toList();
    }

    private WaitingGroup describeWaitingGroup(NodeInfo node, WaitingReplica waiting) {
        List<String> missing =
                waiting.getMissingNodesList().stream().map(this::getNodeName).toList();
        return WaitingGroup.newBuilder()
                .setGroup(waiting.getGroup() == Groups.COORDINATOR ? "coordinator" : "shard " + waiting.getGroup())
                .setNode(node.getName())
                .addAllMissingNodes(missing)
                .setRemedy("start " + String.join(" and ", missing)
                        + ", or accept the risk of data loss with `shardfence recover --trust-disks`")
                .build();
    }

    private String getNodeName(int node) {
        Entry entry = entries.get(node);
        return entry == null ? "node " + node : entry.node.getName();
    }

    private boolean isAlive(Entry entry) {
        return entry.heartbeat != null && scheduler.getNowMs() - entry.receivedMs <= MAX_HEARTBEAT_AGE_MS;
    }
}
