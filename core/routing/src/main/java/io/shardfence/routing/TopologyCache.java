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
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The newest topology that the client has seen. */
final class TopologyCache {
    private static final long REFRESH_INTERVAL_MS = 1_000;
    private static final long REFRESH_TIMEOUT_MS = 5_000;
    /** Between a router thread's requests to the logic thread, which applies {@link #REFRESH_INTERVAL_MS} to them. */
    private static final long DELEGATION_INTERVAL_MS = 100;

    private final Environment env;
    private final AdminRequests admin;
    private final IntLinkedOpenHashSet nodeIds = new IntLinkedOpenHashSet();
    private Topology topology;
    private Runnable unchangedRefreshListener = () -> {};
    /** In a node: its own topology, which a rollback of the coordinators alone does not outdate. */
    private Topology nodeTopology = Topology.getDefaultInstance();

    private Runnable olderReplyListener = () -> {};
    private Consumer<FetchResult> fetchListener = result -> {};
    private @Nullable Runnable delegatedRequest;
    private boolean asksServers;
    private boolean refreshing;
    private boolean isFetchingFromServer;
    private long nextRefreshMs = Long.MIN_VALUE;

    /** The newest {@code topology} after a fetch, and whether the reply had an older or a conflicting one. */
    record FetchResult(Topology topology, boolean hasOlderReply) {}

    TopologyCache(Environment env, AdminRequests admin, Topology seed) {
        this.env = env;
        this.admin = admin;
        this.topology = seed;
        asksServers = env.nodeId() == 0;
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

    /**
     * Makes this the cache of a server's logic thread, which also asks the other servers, and fetches for the router threads.
     * {@code listener} gets the outcome of each fetch.
     */
    void shareFetches(Consumer<FetchResult> listener) {
        fetchListener = listener;
        asksServers = true;
        setContactNodes(topology);
    }

    /** Makes this the cache of a router thread, which runs {@code request} instead of fetching, and awaits {@link #applyFetchResult}. */
    void delegateFetches(Runnable request) {
        delegatedRequest = request;
    }

    /** Fetches the topology in the background, unless that was done recently. */
    void requestRefresh() {
        long nowMs = env.scheduler().getNowMs();
        if (refreshing || nowMs < nextRefreshMs) {
            return;
        }
        if (delegatedRequest != null) {
            nextRefreshMs = nowMs + DELEGATION_INTERVAL_MS;
            delegatedRequest.run();
            return;
        }
        refreshing = true;
        Topology known = topology;
        admin.sendRequest(createRequest(known), REFRESH_TIMEOUT_MS, reply -> {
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
            publishFetchResult((reply.hasTopology() || reply.hasTopologyDeltas()) && !offered.equals(topology));
            if (reply.getLeaderNode() == 0) {
                fetchFromServer();
            }
        });
    }

    void applyFetchResult(FetchResult result) {
        setTopology(result.topology());
        // A router thread can keep a lost topology that the logic thread has already given up.
        boolean isDoubtful = result.hasOlderReply() || !result.topology().equals(topology);
        if (isDoubtful && !topology.equals(nodeTopology)) {
            olderReplyListener.run();
        }
    }

    /** A node that knows no leader of the coordinators may have missed any number of changes, and cannot catch up. */
    private void fetchFromServer() {
        if (isFetchingFromServer || !admin.hasServers()) {
            return;
        }
        isFetchingFromServer = true;
        admin.sendToServers(createRequest(topology), REFRESH_TIMEOUT_MS, reply -> {
            isFetchingFromServer = false;
            if (reply.getTopology().getVersion() > topology.getVersion()) {
                installTopology(reply.getTopology());
                publishFetchResult(false);
            }
        });
    }

    private void publishFetchResult(boolean hasOlderReply) {
        FetchResult result = new FetchResult(topology, hasOlderReply);
        applyFetchResult(result);
        fetchListener.accept(result);
    }

    private static AdminRequest createRequest(Topology known) {
        return AdminRequest.newBuilder()
                .setTopology(TopologyQuery.getDefaultInstance())
                .setKnownTopologyVersion(known.getVersion())
                .setKnownTopologyLeadershipId(known.getLeadershipId())
                .build();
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
        if (!asksServers) {
            return;
        }
        admin.setServers(nodes.stream()
                .filter(node -> node.getRole() == NodeRole.NODE_ROLE_SERVER)
                .map(NodeInfo::getId)
                .filter(node ->
                        node != env.nodeId() && !source.getLostNodesList().contains(node))
                .toList());
        if (env.nodeId() == 0) {
            env.network().setNodes(nodes);
        } else if (source.getVersion() > nodeTopology.getVersion()) {
            // The node's own logic sets the addresses of its topology, and the network keeps those that a call omits.
            Set<Integer> knownIds = nodeTopology.getNodesList().stream()
                    .map(NodeInfo::getId)
                    .collect(Collectors.toCollection(TreeSet::new));
            env.network()
                    .setNodes(nodes.stream()
                            .filter(node -> !knownIds.contains(node.getId()))
                            .toList());
        }
    }
}
