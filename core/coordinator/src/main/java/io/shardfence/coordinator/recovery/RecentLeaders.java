package io.shardfence.coordinator.recovery;

import io.shardfence.protocol.Recoveries;
import io.shardfence.protocol.env.Environment;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The leaders that this coordinator has followed so recently that the servers still report them. They are no sign of another group. */
public final class RecentLeaders {
    private final Environment env;
    private final Map<Integer, Long> lastTimesByLeaderMs = new TreeMap<>();

    public RecentLeaders(Environment env) {
        this.env = env;
    }

    /** {@code leader} is 0 if the replica knows none. */
    public void recordLeader(int leader) {
        if (leader != 0) {
            lastTimesByLeaderMs.put(leader, env.scheduler().getNowMs());
        }
    }

    /** Includes this node, which leads when it surveys the servers. */
    Set<Integer> listNodes() {
        long nowMs = env.scheduler().getNowMs();
        lastTimesByLeaderMs.values().removeIf(timeMs -> nowMs - timeMs >= Recoveries.LEADER_TIMEOUT_MS);
        Set<Integer> nodes = new TreeSet<>(lastTimesByLeaderMs.keySet());
        nodes.add(env.nodeId());
        return nodes;
    }
}
