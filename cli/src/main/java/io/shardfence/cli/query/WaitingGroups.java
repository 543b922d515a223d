package io.shardfence.cli.query;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.cli.support.Text;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.wire.NodeReply;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.WaitingGroup;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Finds the replicas that wait for missing peers by asking the nodes themselves, which needs no quorum. */
public final class WaitingGroups {
    private static final Duration NODE_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(8);
    private static final int MAX_CONCURRENT_REQUESTS = 32;
    private static final int MAX_LISTED_GROUPS = 20;

    private WaitingGroups() {}

    /** Asks again with a longer timeout before it finds none, because nodes are slow after a power cut. */
    public static List<WaitingGroup> findGroupsWithRetry(AdminClient admin, List<NodeEntry> nodes) {
        List<WaitingGroup> groups = listGroups(getNodeReplies(admin, nodes));
        return groups.isEmpty() ? listGroups(askNodes(admin.withTimeout(RETRY_TIMEOUT), nodes)) : groups;
    }

    /** A node that does not answer contributes nothing. */
    static List<NodeReply> getNodeReplies(AdminClient admin, List<NodeEntry> nodes) {
        return askNodes(admin.withTimeout(NODE_TIMEOUT), nodes);
    }

    static List<WaitingGroup> listGroups(List<NodeReply> replies) {
        return replies.stream()
                .flatMap(reply -> reply.getWaitingGroupsList().stream())
                .filter(group -> group.getMissingNodesCount() > 0)
                // A replaced node of the cluster file may have the address of its successor.
                .distinct()
                .toList();
    }

    private static List<NodeReply> askNodes(AdminClient admin, List<NodeEntry> nodes) {
        ExecutorService executor = Executors.newFixedThreadPool(MAX_CONCURRENT_REQUESTS);
        List<CompletableFuture<Optional<NodeReply>>> replies = nodes.stream()
                .map(node -> CompletableFuture.supplyAsync(() -> askNode(admin, node), executor))
                .toList();
        executor.shutdown();
        try {
            return replies.stream().flatMap(reply -> reply.join().stream()).toList();
        } catch (CompletionException e) {
            throw e.getCause() instanceof AdminException refusal ? refusal : e;
        }
    }

    public static String describeGroups(List<WaitingGroup> groups) {
        StringJoiner text = new StringJoiner("\n").add("Waiting for recovery:");
        String previousRemedy = null;
        for (WaitingGroup group : groups.subList(0, Math.min(MAX_LISTED_GROUPS, groups.size()))) {
            String remedy = group.getRemedy().equals(previousRemedy) ? "as above" : group.getRemedy();
            previousRemedy = group.getRemedy();
            text.add(
                    Text.escapeUnprintable("  group '" + group.getGroup() + "' on " + group.getNode() + ": " + remedy));
            group.getEvidenceList().forEach(line -> text.add("    " + Text.escapeUnprintable(line)));
        }
        if (groups.size() > MAX_LISTED_GROUPS) {
            text.add("  and " + (groups.size() - MAX_LISTED_GROUPS) + " more; --json lists all");
        }
        return text.toString();
    }

    private static Optional<NodeReply> askNode(AdminClient admin, NodeEntry node) {
        try {
            return Optional.of(admin.getNode(node));
        } catch (AdminException e) {
            if (e.getOutcome().getStatus() != OutcomeStatus.OUTCOME_STATUS_RETRYABLE) {
                throw e;
            }
            return Optional.empty();
        }
    }
}
