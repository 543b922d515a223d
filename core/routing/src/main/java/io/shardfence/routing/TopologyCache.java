package io.shardfence.routing;

import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.TopologyDeltas;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.protocol.wire.TopologyQuery;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.List;

/** The newest topology that the client has seen. */
final class TopologyCache {
    private static final long REFRESH_INTERVAL_MS = 1_000;
    private static final long REFRESH_TIMEOUT_MS = 5_000;

    private final Environment env;
    private final AdminRequests admin;
    private final IntLinkedOpenHashSet nodeIds = new IntLinkedOpenHashSet();
    private Topology topology;
    private Runnable unchangedRefreshListener = () -> {};
    /** In a node: its own topology, which a rollback of the coordinators alone does not outdate. */
    private Topology nodeTopology = Topology.getDefaultInstance();

    private Runnable olderReplyListener = () -> {};
    private boolean refreshing;
    private long nextRefreshMs = Long.MIN_VALUE;

    TopologyCache(Environment env, AdminRequests admin, Topology seed) {
        this.env = env;
        this.admin = admin;
        this.topology = seed;
        installTopology(seed);
    }

    Topology getTopology() {
        return topology;
    }

    void setTopology(Topology candidate) {
        if (candidate.getVersion() > topology.getVersion()) {
            installTopology(candidate);
        }
    }

    void setNodeTopology(Topology candidate) {
        nodeTopology = candidate;
        setTopology(candidate);
    }

    /** {@code listener} runs when a refresh suggests that the cached topology is of a lost history. */
    void setOlderReplyListener(Runnable listener) {
        olderReplyListener = listener;
    }

    /** Adopts {@code current} whatever the cached version, unless the node's own topology is later. */
    void resetTopology(Topology current) {
        installTopology(nodeTopology.getVersion() > current.getVersion() ? nodeTopology : current);
    }

    boolean hasShard(int shard) {
        return shard >= 0 && shard < topology.getShardsCount();
    }

    boolean hasNode(int node) {
        return nodeIds.contains(node);
    }

    /** Fetches the topology in the background, unless that was done recently. */
    void requestRefresh() {
        if (refreshing || env.scheduler().getNowMs() < nextRefreshMs) {
            return;
        }
        refreshing = true;
        Topology known = topology;
        AdminRequest request = AdminRequest.newBuilder()
                .setTopology(TopologyQuery.getDefaultInstance())
                .setKnownTopologyVersion(known.getVersion())
                .setKnownTopologyLeadershipId(known.getLeadershipId())
                .build();
        admin.sendRequest(request, REFRESH_TIMEOUT_MS, reply -> {
            refreshing = false;
            nextRefreshMs = env.scheduler().getNowMs() + REFRESH_INTERVAL_MS;
            Topology offered = reply.hasTopologyDeltas()
                    ? TopologyDeltas.applyDeltas(
                            known, reply.getTopologyDeltas().getDeltasList())
                    : reply.getTopology();
            if (offered.getVersion() <= topology.getVersion()) {
                unchangedRefreshListener.run();
            }
            setTopology(offered);
            if ((reply.hasTopology() || reply.hasTopologyDeltas())
                    && !offered.equals(topology)
                    && !topology.equals(nodeTopology)) {
                olderReplyListener.run();
            }
        });
    }

    void setUnchangedRefreshListener(Runnable listener) {
        unchangedRefreshListener = listener;
    }

    /** Node ids ascend, so only a node with a higher id than all known ones can have replaced them. */
    void addContactNodes(List<NodeInfo> nodes) {
        int maxId = nodeIds.intStream().max().orElse(0);
        List<NodeInfo> newerNodes =
                nodes.stream().filter(node -> node.getId() > maxId).toList();
        if (!newerNodes.isEmpty()) {
            setContactNodes(topology.toBuilder().addAllNodes(newerNodes).build());
        }
    }

    private void installTopology(Topology next) {
        topology = next;
        nodeIds.clear();
        next.getNodesList().forEach(node -> nodeIds.add(node.getId()));
        setContactNodes(next);
    }

    private void setContactNodes(Topology source) {
        List<NodeInfo> nodes = source.getNodesList();
        admin.setCoordinators(Topologies.listCoordinators(source));
        // In a node, the network belongs to the node's own logic, whose topology may be newer.
        if (env.nodeId() == 0) {
            env.network().setNodes(nodes);
            admin.setServers(nodes.stream()
                    .filter(node -> node.getRole() == NodeRole.NODE_ROLE_SERVER)
                    .map(NodeInfo::getId)
                    .toList());
        }
    }
}
