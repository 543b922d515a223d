package io.shardfence.cli.membership;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.cli.support.Pages;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.AuditRecord;
import io.shardfence.protocol.wire.AuditReply;
import io.shardfence.protocol.wire.DataLoss;
import io.shardfence.protocol.wire.LostGroup;
import io.shardfence.protocol.wire.LostNodesReply;
import io.shardfence.protocol.wire.NodeReply;
import io.shardfence.protocol.wire.OutcomeStatus;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code recover --lost-nodes}, and its requests. */
final class LostNodesOptions {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

    /** Each probe is a request of its own, and a cluster may have thousands of servers. */
    private static final int MAX_SERVER_REPLY_COUNT = 3;

    /** A request needs time for its surveys, whatever is left of {@code --timeout}. */
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);

    @Option(
            names = "--lost-nodes",
            paramLabel = "NAME",
            split = ",",
            description =
                    "Instead, give these nodes up for good, and let the groups that need them go on from their survivors."
                            + " Power them off first: a node that is only cut off goes on serving, and its writes are lost.")
    private @Nullable List<String> names;

    @Option(names = "--dry-run", description = "With --lost-nodes: only name each group, and what it may lose.")
    private boolean isDryRun;

    @Option(
            names = "--accept-data-loss",
            description =
                    "With --lost-nodes: confirm the losses that the dry run names. With --coordinators: confirm those that its refusal names.")
    private boolean acceptsDataLoss;

    /** Returns whether the command is {@code recover --lost-nodes}. */
    boolean checkSelection(boolean recoversCoordinators) {
        if (names == null && isDryRun) {
            throw new IllegalArgumentException("--dry-run needs --lost-nodes");
        } else if (names == null && acceptsDataLoss && !recoversCoordinators) {
            throw new IllegalArgumentException("--accept-data-loss needs --lost-nodes or --coordinators");
        } else if (names != null && isDryRun == acceptsDataLoss) {
            throw new IllegalArgumentException(
                    "--lost-nodes needs exactly one of --dry-run and --accept-data-loss; begin with --dry-run");
        }
        return names != null;
    }

    boolean isDryRun() {
        return isDryRun;
    }

    boolean acceptsDataLoss() {
        return acceptsDataLoss;
    }

    String joinNames() {
        return String.join(",", Objects.requireNonNull(names));
    }

    /** {@code onPlan} gets the groups before anything changes, so that an interrupted command has shown what was lost. */
    LostNodesReply runRecovery(
            AdminClient admin, ClusterFile file, Duration timeout, Consumer<List<LostGroup>> onPlan) {
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        List<String> lostNames =
                Objects.requireNonNull(names).stream().distinct().toList();
        NodeEntry node = findRunningNode(admin.withTimeout(PROBE_TIMEOUT)::getNode, file, lostNames);
        AdminClient client = admin.withTimeout(REQUEST_TIMEOUT);
        LostNodesReply reply = client.recoverLostNodes(node, lostNames, true);
        if (isDryRun) {
            return reply;
        }
        onPlan.accept(reply.getGroupsList());
        Map<String, LostGroup> groups = new LinkedHashMap<>();
        reply.getGroupsList().forEach(group -> groups.put(group.getGroup(), group));
        do {
            reply = client.recoverLostNodes(node, lostNames, false);
            reply.getGroupsList()
                    .forEach(group -> groups.merge(group.getGroup(), group, LostNodesOptions::selectWorseLoss));
        } while (!reply.getFinished() && System.nanoTime() - deadlineNs < 0);
        if (reply.getFinished() && !reply.hasProblem()) {
            listRecordedRisks(client, lostNames).forEach(group -> groups.putIfAbsent(group.getGroup(), group));
        }
        return reply.toBuilder().clearGroups().addAllGroups(groups.values()).build();
    }

    /** The dry run cannot assess the log of a parked server. */
    private static LostGroup selectWorseLoss(LostGroup earlier, LostGroup later) {
        return later.getDataLossValue() > earlier.getDataLossValue() ? later : earlier;
    }

    /** A group that has gone on shows no loss any more, so a repeated command takes the risks of earlier ones from the audit log. */
    private static List<LostGroup> listRecordedRisks(AdminClient admin, List<String> lostNames) {
        return Pages.readAllPages(AuditReply.newBuilder(), admin::getAudit).getCommandsList().stream()
                .map(AuditRecord::getCommand)
                .filter(command -> !Collections.disjoint(command.getLostNodes().getNodesList(), lostNames))
                .flatMap(command -> command.getLostNodes().getGroupsAtRiskList().stream()
                        .map(group -> LostGroup.newBuilder()
                                .setGroup(group)
                                .setDataLoss(DataLoss.DATA_LOSS_POSSIBLE)
                                .setReason("the earlier command " + command.getId() + " could not rule that out")
                                .build()))
                .toList();
    }

    /**
     * Returns the node that plans the recovery from its own topology, which must have every shard. A replaced coordinator, or one
     * that was down, has an old one. Among equals a coordinator is preferred, because it has links to all nodes.
     */
    static NodeEntry findRunningNode(Function<NodeEntry, NodeReply> getNode, ClusterFile file, List<String> lostNames) {
        NodeEntry bestNode = null;
        NodeReply bestReply = NodeReply.getDefaultInstance();
        for (NodeEntry.Role role : List.of(NodeEntry.Role.COORDINATOR, NodeEntry.Role.SERVER)) {
            int replyCount = 0;
            for (NodeEntry node : file.getNodes(role)) {
                NodeReply reply = lostNames.contains(node.name()) ? null : probeNode(getNode, node);
                if (reply == null) {
                    continue;
                }
                if (bestNode == null || hasLaterTopology(reply, bestReply)) {
                    bestNode = node;
                    bestReply = reply;
                }
                if (role == NodeEntry.Role.SERVER && ++replyCount == MAX_SERVER_REPLY_COUNT) {
                    break;
                }
            }
        }
        if (bestNode == null) {
            throw new AdminException(Outcomes.createRetryable("no node answers that is neither lost nor empty"));
        }
        return bestNode;
    }

    /** Versions are comparable only within one history. */
    private static boolean hasLaterTopology(NodeReply first, NodeReply second) {
        return first.getHistoryId().equals(second.getHistoryId())
                ? first.getTopologyVersion() > second.getTopologyVersion()
                : first.getParentHistoryId().equals(second.getHistoryId());
    }

    /** Returns null if {@code node} is silent, or is empty and so has only the cluster file's topology. */
    private static @Nullable NodeReply probeNode(Function<NodeEntry, NodeReply> getNode, NodeEntry node) {
        try {
            NodeReply reply = getNode.apply(node);
            return reply.hasHistoryId() ? reply : null;
        } catch (AdminException e) {
            if (e.getOutcome().getStatus() != OutcomeStatus.OUTCOME_STATUS_RETRYABLE) {
                throw e;
            }
            return null;
        }
    }
}
