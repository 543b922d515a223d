package io.shardfence.cli.membership;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.cli.query.ClusterNodes;
import io.shardfence.cli.support.ChangeCommand;
import io.shardfence.cli.support.ClusterFileLock;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.LeavingMarks;
import io.shardfence.cli.support.Text;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeSummary;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Changes the membership in the coordinator log, and then in the cluster file. */
abstract class ChangeNodeCommand extends ChangeCommand {
    private static final Duration TOPOLOGY_TIMEOUT = Duration.ofSeconds(2);

    /** Returns the node that joins, if any. Its default ports depend on the nodes that {@code file} lists. */
    abstract @Nullable NodeEntry createAddedNode(ClusterFile file, @Nullable NodeInfo recorded);

    /** Returns an empty string if no node joins. */
    abstract String getAddedName();

    /** {@code removedName} is empty if no node leaves. */
    final int changeMembership(AdminClient admin, String removedName) throws IOException, InterruptedException {
        try (ClusterFileLock unused =
                ClusterFileLock.acquireLock(getClusterFile().path(), getTimeout())) {
            return changeMembership(admin, ClusterFile.load(getClusterFile().path()), removedName);
        }
    }

    /** Returns the servers that leave together with the first. */
    List<String> listMoreRemovedNames() {
        return List.of();
    }

    private int changeMembership(AdminClient admin, ClusterFile file, String removedName)
            throws IOException, InterruptedException {
        String id = findId();
        NodeInfo recorded = id == null || getAddedName().isEmpty() ? null : RecordedNodes.findAddedNode(admin, id);
        List<String> removedNames = findRemovedNodes(admin, file);
        NodeEntry added = createAddedNode(dropPredecessor(file, removedNames), recorded);
        if (added != null && recorded == null) {
            validateAddedNode(admin, ClusterFileEdits.dropNodes(file, removedNames), added, removedName);
        }
        Command.Builder command = Command.newBuilder().setChangeNode(createChange(added, removedName));
        CommandReply reply = submitCommand(admin, "node", command);
        if (ExitCodes.getExitCode(reply) != ExitCodes.OK) {
            return reportReply(reply, () -> "");
        }
        NodeEntry numbered = added == null
                ? null
                : ClusterFileEdits.withId(added, reply.getOutcome().getNodeId());
        // A replay must neither list a node that has left since, nor mark one whose removal has been aborted since.
        boolean hasLeft = reply.getReplayed()
                && numbered != null
                && !numbered.isMemberOf(admin.getShards().getNodesList());
        boolean isKept =
                reply.getReplayed() && LeavingMarks.listKeptNodes(admin).contains(removedName);
        if (hasLeft) {
            reportLeftNode(getAddedName());
        }
        NodeEntry member = hasLeft ? null : numbered;
        updateClusterFile(admin, reply, member, isKept ? "" : removedName, removedNames);
        return reportReply(
                reply, () -> describeChange(member, removedName) + describeJob(file, removedName, reply.getId()));
    }

    final void reportLeftNode(String name) {
        printNotice("The node " + name + " that this command added has left since. To add it again, use a new --id.");
    }

    /** Refuses an entry that {@code file} could not hold, or only by dropping a node that must be able to restart. */
    final void validateAddedNode(AdminClient admin, ClusterFile file, NodeEntry added, String removedName)
            throws InterruptedException {
        ClusterFile changedFile = ClusterFileEdits.applyChange(file, added, removedName);
        for (NodeEntry node : file.nodes()) {
            if (ClusterFileEdits.findNode(changedFile, node.name()) == null) {
                AddressReuse.requireUnneededNode(admin, node, added.name(), getTimeout());
            }
        }
        ClusterFileEdits.requireOwnDirectory(changedFile, added);
    }

    void applyOptions(io.shardfence.protocol.wire.ChangeNodeCommand.Builder change) {}

    final io.shardfence.protocol.wire.ChangeNodeCommand createChange(@Nullable NodeEntry added, String removedName) {
        var change = io.shardfence.protocol.wire.ChangeNodeCommand.newBuilder()
                .setRemove(removedName)
                .addAllMoreRemoved(listMoreRemovedNames());
        applyOptions(change);
        return (added == null
                        ? change
                        : change.setNode(added.toNodeInfo().toBuilder().clearId()))
                .build();
    }

    /** Returns the nodes of {@code file} that have left, among those that are marked as leaving or have the added name. */
    final List<String> findRemovedNodes(AdminClient admin, ClusterFile file) {
        List<NodeEntry> candidates = file.nodes().stream()
                .filter(node ->
                        file.leavingNames().contains(node.name()) || node.name().equals(getAddedName()))
                .toList();
        if (candidates.isEmpty()) {
            return List.of();
        }
        List<NodeSummary> members = admin.getShards().getNodesList();
        return candidates.stream()
                .filter(node -> !node.isMemberOf(members))
                .map(NodeEntry::name)
                .toList();
    }

    /** A removed node must not supply the defaults of the next one with its name. */
    final ClusterFile dropPredecessor(ClusterFile file, List<String> removedNames) {
        return removedNames.contains(getAddedName()) ? file.withoutNode(getAddedName()) : file;
    }

    private void updateClusterFile(
            AdminClient admin,
            CommandReply reply,
            @Nullable NodeEntry added,
            String removedName,
            List<String> removedNames)
            throws IOException {
        saveClusterFile(admin, reply, () -> {
            ClusterFile file =
                    ClusterFileEdits.dropNodes(ClusterFile.load(getClusterFile().path()), removedNames);
            for (String name : removedName.isEmpty() ? List.<String>of() : listMoreRemovedNames()) {
                file = ClusterFileEdits.applyChange(file, null, name);
            }
            return ClusterFileEdits.applyChange(file, added, removedName);
        });
    }

    /** Saves the result of {@code edit}, after the cluster has accepted the command of {@code reply}. */
    final void saveClusterFile(AdminClient admin, CommandReply reply, Supplier<ClusterFile> edit) throws IOException {
        ClusterFile file;
        try {
            file = edit.get();
            file.save();
        } catch (RuntimeException e) {
            printNotice("The cluster has changed, but its file has not. Fix the cause below, and repeat this command"
                    + " with --id " + Text.quoteForShell(reply.getId()));
            // Exit code 2 would claim that nothing was recorded.
            throw new IOException(e.getMessage(), e);
        }
        if (reply.getOutcome().getNodeId() != 0) {
            ClusterFileEdits.describeMissingNodes(
                            file, ClusterNodes.listNodes(admin.withTimeout(TOPOLOGY_TIMEOUT), file))
                    .ifPresent(this::printNotice);
        }
    }

    private String describeChange(@Nullable NodeEntry added, String removedName) {
        ClusterFile file = getClusterFile();
        StringJoiner text = new StringJoiner("\n")
                .add("Updated " + Text.escapeUnprintable(file.path().toString()) + ".");
        if (added != null && file.getCredentials() == null) {
            String directory = String.valueOf(file.path().getParent());
            text.add("Start the new node with: shardfence local start --dir " + Text.quoteForShell(directory) + " "
                    + added.name());
        } else if (added != null) {
            text.add("Copy that file and the credentials to " + added.host() + ", and there run: "
                    + formatCommand(added.role() + " --node " + added.name()));
        }
        if (!listMoreRemovedNames().isEmpty()) {
            text.add((listMoreRemovedNames().size() + 1) + " servers are leaving. Shut them down only when `"
                    + formatCommand("node list") + "` no longer shows them.");
        } else if (!removedName.isEmpty()) {
            text.add(Text.escapeUnprintable(removedName) + " is leaving. If it still runs, shut it down only when `"
                    + formatCommand("node list") + "` no longer shows it.");
        }
        return text.toString();
    }

    private String describeJob(ClusterFile file, String removedName, String id) {
        NodeEntry removed = ClusterFileEdits.findNode(file, removedName);
        return removed == null || removed.role() != NodeEntry.Role.SERVER
                ? ""
                : "\nFollow it: " + formatCommand("jobs " + Text.quoteForShell(id)) + "\nKeep it:   "
                        + formatCommand("abort " + Text.quoteForShell(id));
    }
}
