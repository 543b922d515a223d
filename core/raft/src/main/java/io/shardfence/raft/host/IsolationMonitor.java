package io.shardfence.raft.host;

import io.shardfence.raft.context.HostContext;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Notices that a server has a link with none of its peers. It keeps asking them after its replicas have moved away, so that it
 * gets no new ones until a link works. See journal/bugs/partition-1.md.
 */
final class IsolationMonitor {
    private static final long MIN_ISOLATION_MS = 4_000;

    private final HostContext host;
    private final Collection<RaftGroup> groups;
    private final Set<Integer> unlinkedPeers = new TreeSet<>();
    private long lastLinkedMs;

    IsolationMonitor(HostContext host, Collection<RaftGroup> groups) {
        this.groups = groups;
        this.host = host;
        lastLinkedMs = host.getNowMs();
    }

    List<Integer> checkLinks() {
        for (RaftGroup group : groups) {
            List<Integer> members = group.getMembers();
            unlinkedPeers.addAll(members.isEmpty() ? group.state.contacts : members);
        }
        unlinkedPeers.remove(host.nodeId);
        if (unlinkedPeers.isEmpty() || unlinkedPeers.stream().anyMatch(host.peers::isLinked)) {
            unlinkedPeers.clear();
            lastLinkedMs = host.getNowMs();
        }
        long isolationMs = host.getNowMs() - lastLinkedMs;
        if (isolationMs >= MIN_ISOLATION_MS / 2) {
            unlinkedPeers.forEach(host.peers::requestHeartbeats);
        }
        return isolationMs >= MIN_ISOLATION_MS ? List.copyOf(unlinkedPeers) : List.of();
    }
}
