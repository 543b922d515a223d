package io.shardfence.cli.membership;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.cli.job.JobWatcher;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.LatencyBudgetOption;
import io.shardfence.cli.support.Sizes;
import io.shardfence.cli.support.Table;
import io.shardfence.cli.support.Text;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.NodePlanReply;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.ServerPlan;
import java.io.IOException;
import java.util.List;
import java.util.StringJoiner;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What {@code node remove} and {@code node replace} share. */
abstract class RemovingNodeCommand extends ChangeNodeCommand {
    private static final long POLL_INTERVAL_MS = 250;

    @Option(names = "--dry-run", description = "Show which replicas would move, and change nothing.")
    private boolean dryRun;

    @Option(
            names = "--wait",
            description =
                    "Show progress until the node has left, and may be shut down; exit 3 if its removal is aborted.")
    private boolean waitForEnd;

    @Option(
            names = "--force",
            description =
                    "Remove a server even if a shard's majority ends in one zone or host, or the other disks lack room.")
    private boolean force;

    @Mixin
    private LatencyBudgetOption latencyBudget = new LatencyBudgetOption();

    @Override
    final void applyOptions(io.shardfence.protocol.wire.ChangeNodeCommand.Builder change) {
        if (force) {
            change.setForce(true);
        }
        latencyBudget.findBudgetUs().ifPresent(change::setLatencyBudgetUs);
    }

    final int removeNode(AdminClient admin, String name) throws IOException, InterruptedException {
        if (name.isEmpty() || listMoreRemovedNames().contains("")) {
            throw new IllegalArgumentException("the name of the node that leaves must not be empty");
        }
        if (dryRun) {
            List<String> removedNames = findRemovedNodes(admin, getClusterFile());
            NodeEntry added = createAddedNode(dropPredecessor(getClusterFile(), removedNames), null);
            if (added != null) {
                validateAddedNode(admin, ClusterFileEdits.dropNodes(getClusterFile(), removedNames), added, name);
            }
            NodePlanReply plan = admin.getNodePlan(createChange(added, name));
            printResult(plan, () -> describePlan(plan));
            return ExitCodes.OK;
        }
        int exitCode = changeMembership(admin, name);
        if (!waitForEnd || exitCode != ExitCodes.OK) {
            return exitCode;
        }
        String id = getId("node");
        if (hasJob(admin, id)
                && new JobWatcher(admin, getErr()).awaitEnd(id).getState() == JobState.JOB_STATE_ABORTED) {
            printNotice("The removal of " + Text.escapeUnprintable(name)
                    + " was aborted. To begin it again, use a new --id.");
            return ExitCodes.REFUSED;
        }
        waitUntilRemoved(admin, name);
        for (String otherName : listMoreRemovedNames()) {
            waitUntilRemoved(admin, otherName);
        }
        return ExitCodes.OK;
    }

    /** The removal of a coordinator is no job. */
    private static boolean hasJob(AdminClient admin, String id) {
        try {
            return admin.getJob(id).hasNode();
        } catch (AdminException e) {
            if (e.getOutcome().getStatus() != OutcomeStatus.OUTCOME_STATUS_NOT_FOUND) {
                throw e;
            }
            return false;
        }
    }

    private void waitUntilRemoved(AdminClient admin, String name) throws InterruptedException {
        // After a replay, a node of this name that is not leaving is a successor.
        while (admin.getShards().getNodesList().stream()
                .anyMatch(node -> node.getName().equals(name) && node.getLeaving())) {
            Thread.sleep(POLL_INTERVAL_MS);
        }
        printNotice(Text.escapeUnprintable(name) + " has left the cluster.");
    }

    private static String describePlan(NodePlanReply plan) {
        StringJoiner text = new StringJoiner("\n")
                .add("Would move " + Text.formatCount(plan.getReplicaMoveCount(), "replica") + ", about "
                        + Sizes.formatBytes(plan.getEstimatedBytes()) + ".");
        Table table = new Table("SERVER", "REPLICAS", "THEN", "ROWS", "THEN");
        for (ServerPlan server : plan.getServersList()) {
            table.addRow(
                    server.getName(),
                    server.getReplicaCount(),
                    server.getPlannedReplicaCount(),
                    Sizes.formatBytes(server.getRowBytes()),
                    Sizes.formatBytes(server.getPlannedRowBytes()));
        }
        text.add(table.formatOr("No server changes."));
        plan.getBlockersList().forEach(blocker -> text.add("Blocked: " + Text.escapeUnprintable(blocker)));
        return text.toString();
    }
}
