package io.shardfence.cli.membership;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.cli.init.Host;
import io.shardfence.cli.query.CanRestartCommand;
import io.shardfence.cli.support.ClusterCommand;
import io.shardfence.cli.support.ClusterFileLock;
import io.shardfence.cli.support.CommandGroup;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.Sizes;
import io.shardfence.cli.support.Table;
import io.shardfence.cli.support.Text;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.NodeEntry;
import io.shardfence.httpapi.ProtoTrees;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.NodeSummary;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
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
        @Parameters(paramLabel = "NAME", arity = "0..1", description = "The new node's name.")
        private String name = "";

        @Option(
                names = "--hosts-file",
                paramLabel = "FILE",
                description =
                        "In place of NAME: add a server on each of its hosts that has none. One 'HOST [ZONE]' on each line.")
        private @Nullable Path hostsFile;

        @Option(names = "--role", paramLabel = "ROLE", description = "coordinator or server (default: server).")
        private NodeEntry.Role role = NodeEntry.Role.SERVER;

        @Mixin
        private NewNodeOptions options;

        @Override
        protected int runCommand(AdminClient admin) throws IOException, InterruptedException {
            if (name.isEmpty() == (hostsFile == null)) {
                throw new IllegalArgumentException("give either NAME or --hosts-file");
            } else if (hostsFile == null) {
                return changeMembership(admin, "");
            } else if (role != NodeEntry.Role.SERVER) {
                throw new IllegalArgumentException("--hosts-file adds only servers");
            }
            try (ClusterFileLock unused =
                    ClusterFileLock.acquireLock(getClusterFile().path(), getTimeout())) {
                return addServers(admin, hostsFile);
            }
        }

        /** A retry finds the same cluster file and so sends the same command, or finds that every host has its server. */
        private int addServers(AdminClient admin, Path hostsPath) throws IOException {
            ClusterFile savedFile = ClusterFile.load(getClusterFile().path());
            List<Host> hosts = Host.readFile(hostsPath, options.collectKnownZones(savedFile));
            ClusterFile file = ClusterFileEdits.dropNodes(savedFile, findRemovedNodes(admin, savedFile));
            List<NodeEntry> servers = options.createServers(file, hosts);
            if (servers.isEmpty()) {
                printResult(Map.of(), () -> "Every host has a server already.");
                return ExitCodes.OK;
            }
            var change = createChange(servers.get(0), "").toBuilder();
            servers.stream()
                    .skip(1)
                    .forEach(server ->
                            change.addMoreNodes(server.toNodeInfo().toBuilder().clearId()));
            CommandReply reply = submitCommand(
                    admin,
                    "node",
                    io.shardfence.protocol.wire.Command.newBuilder().setChangeNode(change));
            if (ExitCodes.getExitCode(reply) != ExitCodes.OK) {
                return reportReply(reply, () -> "");
            }
            List<NodeEntry> members = new ArrayList<>(
                    ClusterFileEdits.assignIds(servers, reply.getOutcome().getNodeId()));
            if (reply.getReplayed()) {
                List<NodeSummary> nodes = admin.getShards().getNodesList();
                members.stream()
                        .filter(server -> !server.isMemberOf(nodes))
                        .forEach(server -> reportLeftNode(server.name()));
                members.removeIf(server -> !server.isMemberOf(nodes));
            }
            if (members.isEmpty()) {
                return reportReply(reply, () -> "No server was added.");
            }
            saveClusterFile(admin, reply, () -> ClusterFileEdits.addNodes(file, members));
            Table table = new Table("NAME", "HOST", "ZONE");
            members.forEach(server -> table.addRow(server.name(), server.host(), server.zone()));
            return reportReply(
                    reply,
                    () -> table + "\nUpdated "
                            + Text.escapeUnprintable(file.path().toString())
                            + ". Copy that file and the credentials to each host, and there run: "
                            + formatCommand("server --node NAME"));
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
        @Parameters(
                paramLabel = "NAME",
                arity = "1..*",
                description = "The node that leaves, or several servers, which get one plan and one job.")
        private List<String> names;

        @Override
        protected int runCommand(AdminClient admin) throws IOException, InterruptedException {
            return removeNode(admin, names.get(0));
        }

        @Override
        List<String> listMoreRemovedNames() {
            return names.subList(1, names.size());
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
