package io.shardfence.shard.load;

import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.raft.Replica;
import io.shardfence.shard.context.ServerContext;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Selects the server that builds a table file of a shard's load. The members take turns, because each needs the file anyway. Other
 * servers step in if none of those can read the source.
 */
final class BuilderSelector {
    /** For this long after a failure, a server is asked only after all others. */
    private static final long AVOIDANCE_MS = 30_000;

    private final ServerContext server;
    private final Replica replica;
    private final Map<Integer, Long> avoidanceEndTimesMs = new TreeMap<>();
    private int selectionCount;
    private long lastBuildDurationMs;

    BuilderSelector(ServerContext server, Replica replica) {
        this.server = server;
        this.replica = replica;
    }

    /** Returns a server that is not in {@code excludedNodes}, or 0 if there is none. */
    int selectNode(Set<Integer> excludedNodes) {
        avoidanceEndTimesMs.values().removeIf(endTimeMs -> server.getNowMs() >= endTimeMs);
        IntPredicate isAllowed = node -> !excludedNodes.contains(node);
        IntPredicate isPreferred = isAllowed.and(node -> !avoidanceEndTimesMs.containsKey(node));
        int[] nodes = replica.getMembers().stream()
                .mapToInt(Integer::intValue)
                .filter(isPreferred.and(replica::isAlive))
                .toArray();
        if (nodes.length == 0) {
            nodes = streamServers().filter(isPreferred).toArray();
        }
        if (nodes.length == 0) {
            nodes = streamServers().filter(isAllowed).toArray();
        }
        return nodes.length == 0 ? 0 : selectInTurn(nodes, server.env().nodeId(), selectionCount++);
    }

    /** The leader has the first turn. A small shard has only one file, and the leaders are spread evenly over the servers. */
    static int selectInTurn(int[] nodes, int leader, int turn) {
        int firstIndex = IntStream.range(0, nodes.length)
                .filter(index -> nodes[index] == leader)
                .findFirst()
                .orElse(leader);
        return nodes[Math.floorMod(firstIndex + turn, nodes.length)];
    }

    void recordFailure(int node) {
        avoidanceEndTimesMs.put(node, server.getNowMs() + AVOIDANCE_MS);
    }

    void recordBuild(long durationMs) {
        lastBuildDurationMs = durationMs;
    }

    /** Returns how long the latest successful build took, or 0. */
    long getLastBuildDurationMs() {
        return lastBuildDurationMs;
    }

    int getServerCount() {
        return (int) streamServers().count();
    }

    String getNodeName(int node) {
        return server.directory().getTopology().getNodesList().stream()
                .filter(known -> known.getId() == node)
                .map(NodeInfo::getName)
                .findFirst()
                .orElse("node " + node);
    }

    private IntStream streamServers() {
        return server.directory().getTopology().getNodesList().stream()
                .filter(node -> node.getRole() == NodeRole.NODE_ROLE_SERVER)
                .mapToInt(NodeInfo::getId);
    }
}
