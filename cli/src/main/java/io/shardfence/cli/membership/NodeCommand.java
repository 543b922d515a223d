package io.shardfence.cli.membership;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.cli.query.CanRestartCommand;
import io.shardfence.cli.support.ClusterCommand;
import io.shardfence.cli.support.CommandGroup;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.Sizes;
import io.shardfence.cli.support.Table;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.NodeEntry;
import io.shardfence.httpapi.ProtoTrees;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.NodeSummary;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        description = "List, check, maintain, add, replace or remove nodes while the cluster runs.",
        subcommands = {
            NodeCommand.ListNodes.class,
            CanRestartCommand.class,
            NodeMaintenanceCommand.class,
            NodeCommand.AddNode.class,
            NodeCommand.ReplaceNode.class,
            NodeCommand.RemoveNode.class
        })
public final class NodeCommand extends CommandGroup {
    @Command(name = "list", description = "List the nodes as the coordinator leader sees them.")
    static final class ListNodes extends ClusterCommand {
        @Override
        protected int runCommand(AdminClient admin) {
            List<NodeSummary> nodes = admin.getShards().getNodesList();
            Table table = new Table("NAME", "ROLE", "STATE", "REPLICAS", "ROWS", "DISK", "FULL", "VERSION");
            for (NodeSummary node : nodes) {
                table.addRow(
                        node.getName(),
                        ProtoTrees.formatEnum(node.getRole()),
                        (node.getAlive() ? "up" : "down")
                                + (node.getLeaving() ? ", leaving" : "")
                                + (node.hasMaintenanceEndTimeUs() ? ", maintenance" : ""),
                        node.getRole() == NodeRole.NODE_ROLE_SERVER ? node.getReplicaCount() : "-",
                        node.hasDiskCapacityBytes() ? Sizes.formatBytes(node.getRowBytes()) : "-",
                        node.hasDiskCapacityBytes() ? Sizes.formatBytes(node.getDiskCapacityBytes()) : "-",
                        node.hasDiskUsedPercent() ? node.getDiskUsedPercent() + "%" : "-",
                        node.hasVersion() ? node.getVersion() : "-");
            }
            printResult(Map.of("nodes", nodes), table::toString);
            return ExitCodes.OK;
        }
    }

    @Command(name = "add", description = "Add a node to the cluster and to the cluster file.")
    static final class AddNode extends ChangeNodeCommand {
        @Parameters(paramLabel = "NAME", description = "The new node's name.")
        private String name;

        @Option(names = "--role", paramLabel = "ROLE", description = "coordinator or server (default: server).")
        private NodeEntry.Role role = NodeEntry.Role.SERVER;

        @Mixin
        private NewNodeOptions options;

        @Override
        protected int runCommand(AdminClient admin) throws IOException, InterruptedException {
            return changeMembership(admin, "");
        }

        @Override
        NodeEntry createAddedNode(ClusterFile file, @Nullable NodeInfo recorded) {
            options.applyRecordedDefaults(recorded);
            return options.createEntry(file, name, role, null);
        }

        @Override
        String getAddedName() {
            return name;
        }
    }

    @Command(name = "replace", description = "Move a node's replicas to a new node, and remove it. It may be dead.")
    static final class ReplaceNode extends RemovingNodeCommand {
        @Parameters(index = "0", paramLabel = "OLD", description = "The node that leaves.")
        private String oldName;

        @Parameters(index = "1", paramLabel = "NEW", description = "The new node's name.")
        private String newName;

        @Mixin
        private NewNodeOptions options;

        @Override
        protected int runCommand(AdminClient admin) throws IOException, InterruptedException {
            return removeNode(admin, oldName);
        }

        @Override
        NodeEntry createAddedNode(ClusterFile file, @Nullable NodeInfo recorded) {
            // In a retry the file may no longer list the old node.
            NodeEntry.Role role = recorded == null
                    ? file.getNode(oldName).role()
                    : recorded.getRole() == NodeRole.NODE_ROLE_SERVER
                            ? NodeEntry.Role.SERVER
                            : NodeEntry.Role.COORDINATOR;
            options.applyRecordedDefaults(recorded);
            return options.createEntry(file, newName, role, ClusterFileEdits.findNode(file, oldName));
        }

        @Override
        String getAddedName() {
            return newName;
        }
    }

    @Command(name = "remove", description = "Move a node's replicas to the other nodes, and remove it.")
    static final class RemoveNode extends RemovingNodeCommand {
        @Parameters(paramLabel = "NAME", description = "The node that leaves.")
        private String name;

        @Override
        protected int runCommand(AdminClient admin) throws IOException, InterruptedException {
            return removeNode(admin, name);
        }

        @Override
        @Nullable
        NodeEntry createAddedNode(ClusterFile file, @Nullable NodeInfo recorded) {
            return null;
        }

        @Override
        String getAddedName() {
            return "";
        }
    }
}
