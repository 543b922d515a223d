package io.shardfence.api.admin;

import io.shardfence.config.NodeEntry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The order in which calls try some nodes: the leader first, unless it recently failed to answer. Thread-safe. */
final class NodeRotation {
    private static final long SUSPICION_NS = TimeUnit.SECONDS.toNanos(1);

    private final List<NodeEntry> nodes;
    private final Supplier<List<NodeEntry>> nodeLoader;
    private boolean hasTimedOut;
    private int suspectedId;
    private long suspectedSinceNs;

    NodeRotation(List<NodeEntry> nodes) {
        this(nodes, List::of);
    }

    NodeRotation(List<NodeEntry> nodes, Supplier<List<NodeEntry>> nodeLoader) {
        this.nodes = new ArrayList<>(nodes);
        this.nodeLoader = nodeLoader;
    }

    /** Returns the nodes for a new call. After a timeout it looks for further nodes, which may have replaced the known ones. */
    synchronized List<NodeEntry> beginCall() {
        if (hasTimedOut) {
            hasTimedOut = false;
            nodes.addAll(nodeLoader.get().stream()
                    .filter(node -> !nodes.contains(node))
                    .toList());
        }
        return getNodes();
    }

    synchronized void recordTimeout() {
        hasTimedOut = true;
    }

    synchronized List<NodeEntry> getNodes() {
        return List.copyOf(nodes);
    }

    /** Records that {@code responder} answered a call that went to {@code firstTarget} first. */
    synchronized void recordReply(NodeEntry firstTarget, NodeEntry responder, int leaderId) {
        long nowNs = System.nanoTime();
        if (firstTarget.id() != responder.id()) {
            suspectedId = firstTarget.id();
            suspectedSinceNs = nowNs;
        }
        moveToFront(responder.id());
        if (leaderId != suspectedId || nowNs - suspectedSinceNs > SUSPICION_NS) {
            moveToFront(leaderId);
        }
    }

    private void moveToFront(int nodeId) {
        for (int index = 0; index < nodes.size(); index++) {
            if (nodes.get(index).id() == nodeId) {
                Collections.rotate(nodes.subList(0, index + 1), 1);
                return;
            }
        }
    }
}
