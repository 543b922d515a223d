package io.shardfence.cli.membership;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.cli.support.ChangeCommand;
import io.shardfence.cli.support.ClusterFileLock;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.LeavingMarks;
import io.shardfence.cli.support.Text;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Changes the membership in the coordinator log, and then in the cluster file. */
abstract class ChangeNodeCommand extends ChangeCommand {
    /** Returns the node that joins, if any. Its default ports depend on the nodes that {@code file} lists. */
    abstract @Nullable NodeEntry createAddedNode(ClusterFile file);

    /** {@code removedName} is empty if no node leaves. */
    final int changeMembership(AdminClient admin, String removedName) throws IOException, InterruptedException {
        try (ClusterFileLock unused =
                ClusterFileLock.acquireLock(getClusterFile().path(), getTimeout())) {
            return changeMembership(admin, ClusterFile.load(getClusterFile().path()), removedName);
        }
    }

    private int changeMembership(AdminClient admin, ClusterFile file, String removedName) throws IOException {
        NodeEntry added = createAddedNode(file);
        List<String> removedNames = findRemovedNodes(admin, file);
        if (added != null) {
            // Refuses an entry that the file could not hold, such as a port clash, before anything is recorded.
            ClusterFileEdits.applyChange(ClusterFileEdits.dropNodes(file, removedNames), added, "");
        }
        Command.Builder command = Command.newBuilder().setChangeNode(createChange(added, removedName));
        CommandReply reply = submitCommand(admin, "node", command);
        if (ExitCodes.getExitCode(reply) == ExitCodes.OK) {
            // A replay must not mark a node whose removal has been aborted since.
            boolean isKept =
                    reply.getReplayed() && LeavingMarks.listKeptNodes(admin).contains(removedName);
            updateClusterFile(reply, added, isKept ? "" : removedName, removedNames);
        }
        return reportReply(
                reply, () -> describeChange(added, removedName) + describeJob(file, removedName, reply.getId()));
    }

    void applyOptions(io.shardfence.protocol.wire.ChangeNodeCommand.Builder change) {}

    final io.shardfence.protocol.wire.ChangeNodeCommand createChange(@Nullable NodeEntry added, String removedName) {
        var change = io.shardfence.protocol.wire.ChangeNodeCommand.newBuilder().setRemove(removedName);
        applyOptions(change);
        return (added == null
                        ? change
                        : change.setNode(added.toNodeInfo().toBuilder().clearId()))
                .build();
    }

    /** Returns the nodes that the file marks as leaving and that the coordinator no longer lists. */
    private List<String> findRemovedNodes(AdminClient admin, ClusterFile file) {
        List<String> names = new ArrayList<>(file.leavingNames());
        if (!names.isEmpty()) {
            admin.getShards().getNodesList().forEach(node -> names.remove(node.getName()));
        }
        return names;
    }

    private void updateClusterFile(
            CommandReply reply, @Nullable NodeEntry added, String removedName, List<String> removedNames)
            throws IOException {
        NodeEntry numbered = added == null
                ? null
                : ClusterFileEdits.withId(added, reply.getOutcome().getNodeId());
        try {
            ClusterFile file =
                    ClusterFileEdits.dropNodes(ClusterFile.load(getClusterFile().path()), removedNames);
            ClusterFileEdits.applyChange(file, numbered, removedName).save();
        } catch (RuntimeException e) {
            printNotice("The cluster has changed, but its file has not. Fix the cause below, and repeat this command"
                    + " with --id " + Text.quoteForShell(reply.getId()));
            // Exit code 2 would claim that nothing was recorded.
            throw new IOException(e.getMessage(), e);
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
        if (!removedName.isEmpty()) {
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
