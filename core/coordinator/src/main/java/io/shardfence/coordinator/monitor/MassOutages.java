package io.shardfence.coordinator.monitor;

import io.shardfence.coordinator.state.Membership;
import io.shardfence.protocol.Defaults;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.protocol.wire.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Finds the servers that have fallen silent together, as in the outage of a zone. They are likely to return with their disks, so
 * their repair is deferred. Followers do so too. See journal/decisions/deferred-repair.md.
 */
public final class MassOutages {
    private static final int ALWAYS_REPAIRED_COUNT = 2;

    /** A coordinator that has just started finds most servers silent for up to this long. */
    private static final long MIN_SILENCE_MS = 2_000;

    private final NodeLiveness liveness;

    /** By server: its silence when it was last part of a mass outage. */
    private final Map<Integer, Long> outageSilencesMs = new TreeMap<>();

    MassOutages(NodeLiveness liveness) {
        this.liveness = liveness;
    }

    /** It must follow each {@link NodeLiveness#countSilence}. Servers are silent together if they began so within one repair timeout. */
    public void updateOutages(Topology topology, Settings settings) {
        outageSilencesMs.keySet().removeIf(server -> liveness.getSilentMs(server) == 0);
        long timeoutMs = settings.getRepairTimeoutMs();
        List<Integer> servers = Membership.getMembers(topology, NodeRole.NODE_ROLE_SERVER);
        int maxLostCount = Math.max(ALWAYS_REPAIRED_COUNT, servers.size() * settings.getRepairMaxLostPercent() / 100);
        List<Integer> silentServers = servers.stream()
                .filter(server -> liveness.getSilentMs(server) >= Math.min(MIN_SILENCE_MS, timeoutMs / 4 + 1))
                .sorted(Comparator.comparingLong(liveness::getSilentMs))
                .collect(Collectors.toCollection(ArrayList::new));
        if (silentServers.size() > maxLostCount) {
            // A server that was added and has not started yet is silent too, but has nothing to repair.
            silentServers.retainAll(topology.getShardsList().stream()
                    .flatMap(shard -> shard.getReplicasList().stream())
                    .collect(Collectors.toCollection(TreeSet::new)));
        }
        int markedCount = 0;
        for (int first = 0; first + maxLostCount < silentServers.size(); first++) {
            int last = first + maxLostCount;
            if (liveness.getSilentMs(silentServers.get(last)) - liveness.getSilentMs(silentServers.get(first))
                    < timeoutMs) {
                silentServers
                        .subList(Math.max(first, markedCount), last + 1)
                        .forEach(server -> outageSilencesMs.put(server, liveness.getSilentMs(server)));
                markedCount = last + 1;
            }
        }
    }

    /** Servers return one after another, so the last ones get a whole {@code repairTimeoutMs} from the end of the outage on. */
    public boolean isDeferred(int server, long repairTimeoutMs) {
        Long outageSilenceMs = outageSilencesMs.get(server);
        long silentMs = liveness.getSilentMs(server);
        return outageSilenceMs != null
                && silentMs > 0
                && silentMs < Math.max(Defaults.MAX_REPAIR_DEFERRAL_MS, repairTimeoutMs)
                && silentMs - outageSilenceMs < repairTimeoutMs;
    }
}
