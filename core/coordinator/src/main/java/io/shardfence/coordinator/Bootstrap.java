package io.shardfence.coordinator;

import io.shardfence.protocol.Histories;
import io.shardfence.protocol.NodeHistory;
import io.shardfence.protocol.RecoveryAdvice;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.ClusterHistory;
import io.shardfence.protocol.wire.ClusterSpec;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.protocol.wire.VerificationRequest;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether an empty coordinator may begin a cluster. A silent node may hold the rows of an earlier history, which a new one
 * would report as absent, so every node of the cluster file must answer that it is empty. A handshake is that answer.
 * See docs/concepts/histories.md and bootstrap.pml.
 */
final class Bootstrap {
    private static final Logger LOG = LoggerFactory.getLogger(Bootstrap.class);
    private static final int MAX_NAMED_NODE_COUNT = 20;
    private static final long LOG_INTERVAL_MS = 10_000;
    private static final Envelope EMPTY_REQUEST = Envelope.newBuilder()
            .setVerificationRequest(VerificationRequest.getDefaultInstance())
            .build();

    private final Environment env;
    private final NodeHistory history;
    private final List<NodeInfo> otherNodes;
    private long nextLogMs;

    Bootstrap(Environment env, NodeHistory history, Topology clusterFile) {
        this.env = env;
        this.history = history;
        otherNodes = clusterFile.getNodesList().stream()
                .filter(node -> node.getId() != env.nodeId() && !node.getLeaving())
                .toList();
        nextLogMs = env.scheduler().getNowMs() + LOG_INTERVAL_MS;
    }

    /** Returns whether this coordinator may write its group's first entry. Beside one with a history it is an empty replica. */
    boolean canFoundGroup() {
        return history.getId() == 0
                && otherNodes.stream().filter(Bootstrap::isCoordinator).allMatch(this::isEmpty);
    }

    boolean canDrawHistoryId() {
        return history.getId() == 0 && otherNodes.stream().allMatch(this::isEmpty);
    }

    /** Returns the disk ids that the empty coordinators, this one included, have last announced. */
    List<Long> listFounderDiskIds() {
        return Stream.concat(
                        Stream.of(history.getHistory()),
                        otherNodes.stream()
                                .filter(Bootstrap::isCoordinator)
                                .map(node -> history.getPeerStatus(node.getId()).getHistory()))
                .filter(announced -> announced.getId() == 0)
                .flatMap(announced -> announced.getFounderDiskIdsList().stream())
                .toList();
    }

    /** Makes an empty coordinator a member of the history that {@code initialization}, the first command of its log, begins. */
    void joinFirstHistory(ClusterSpec initialization) {
        history.joinHistory(ClusterHistory.newBuilder()
                .setId(Topologies.getHistoryId(initialization.getTopology()))
                .addAllFounderDiskIds(initialization.getFounderDiskIdsList())
                .build());
    }

    /** Connects to the nodes that block a bootstrap. One with a history may know none of these coordinators, or be emptied later. */
    void askNodes() {
        if (history.getId() != 0 || hasCoordinatorWithHistory()) {
            return;
        }
        otherNodes.stream()
                .filter(node -> !isEmpty(node))
                .forEach(node -> env.network().send(node.getId(), Lane.CONTROL, EMPTY_REQUEST));
        if (env.scheduler().getNowMs() >= nextLogMs) {
            nextLogMs = env.scheduler().getNowMs() + LOG_INTERVAL_MS;
            explainWait().ifPresent(LOG::warn);
        }
    }

    /** Returns why no cluster begins, unless this or another coordinator already has a history. */
    Optional<String> explainWait() {
        if (history.getId() != 0 || hasCoordinatorWithHistory()) {
            return Optional.empty();
        }
        List<NodeInfo> keptServers =
                otherNodes.stream().filter(node -> getHistoryId(node) != 0).toList();
        if (!keptServers.isEmpty()) {
            return Optional.of("the coordinators that answer are empty, but a history ("
                    + Histories.formatId(getHistoryId(keptServers.get(0)))
                    + ") is on " + formatNames(keptServers)
                    + ". If the coordinators' disks are lost, run " + RecoveryAdvice.COORDINATORS_COMMAND
                    + " to rebuild them from the shards."
                    + " To create a new cluster instead, empty the data directories of those servers");
        }
        List<NodeInfo> silentNodes =
                otherNodes.stream().filter(node -> !isEmpty(node)).toList();
        return silentNodes.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "a new cluster begins only when every node of the cluster file has answered that it is empty; start "
                                + formatNames(silentNodes));
    }

    /** Returns why this coordinator, which has no leader, may not found a group for {@code recover --coordinators}. */
    Optional<String> findRecoveryBlocker() {
        if (history.getId() != 0 || hasCoordinatorWithHistory()) {
            return Optional.of(
                    "the coordinator group has no leader, and some of its disks are not empty. Start the missing coordinators,"
                            + " run `recover --trust-disks`, or empty the data directories of all coordinators");
        }
        List<NodeInfo> silentCoordinators = otherNodes.stream()
                .filter(node -> isCoordinator(node) && !isEmpty(node))
                .toList();
        if (!silentCoordinators.isEmpty()) {
            return Optional.of("every coordinator of the cluster file must run with an empty directory; start "
                    + formatNames(silentCoordinators)
                    + ". If one was replaced or removed, delete it from the file, and restart the coordinators");
        }
        return otherNodes.stream().anyMatch(node -> getHistoryId(node) != 0)
                ? Optional.empty()
                : Optional.of("no server that answers has a history to recover from");
    }

    private boolean hasCoordinatorWithHistory() {
        return otherNodes.stream().anyMatch(node -> isCoordinator(node) && getHistoryId(node) != 0);
    }

    private boolean isEmpty(NodeInfo node) {
        return history.hasPeerStatus(node.getId()) && getHistoryId(node) == 0;
    }

    private long getHistoryId(NodeInfo node) {
        return history.getPeerStatus(node.getId()).getHistory().getId();
    }

    private static boolean isCoordinator(NodeInfo node) {
        return node.getRole() == NodeRole.NODE_ROLE_COORDINATOR;
    }

    private static String formatNames(List<NodeInfo> nodes) {
        return nodes.stream().limit(MAX_NAMED_NODE_COUNT).map(NodeInfo::getName).collect(Collectors.joining(", "))
                + (nodes.size() > MAX_NAMED_NODE_COUNT
                        ? " and " + (nodes.size() - MAX_NAMED_NODE_COUNT) + " more"
                        : "");
    }
}
