package io.shardfence.cli.membership;

import io.shardfence.cli.init.Host;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.wire.NodeInfo;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Describes a node that joins. */
final class NewNodeOptions {
    private static final Pattern SERVER_NAME = Pattern.compile("server-([0-9]{1,9})");

    @Option(names = "--host", paramLabel = "HOST", description = "Its address (default in a local cluster: loopback).")
    private @Nullable String host;

    @Option(
            names = "--zone",
            paramLabel = "ZONE",
            description = "Its failure zone (default: that of its host, or of the node that it replaces).")
    private @Nullable String zone;

    @Option(
            names = "--peer-port",
            paramLabel = "PORT",
            description = "Default: as on its peers, or the next on its host.")
    private @Nullable Integer peerPort;

    @Option(names = "--http-port", paramLabel = "PORT", description = "Default: likewise.")
    private @Nullable Integer httpPort;

    @Option(names = "--resp-port", paramLabel = "PORT", description = "Default: likewise. Servers only.")
    private @Nullable Integer respPort;

    @Option(names = "--data-directory", paramLabel = "PATH", description = "Default: beside those of its peers.")
    private @Nullable String dataDirectory;

    /** Takes the omitted options from the node that an earlier attempt has recorded, so that a retry has the same arguments. */
    void applyRecordedDefaults(@Nullable NodeInfo recorded) {
        if (recorded != null) {
            host = Objects.requireNonNullElse(host, recorded.getHost());
            zone = Objects.requireNonNullElse(zone, recorded.getZone());
            peerPort = Objects.requireNonNullElse(peerPort, recorded.getPeerPort());
            httpPort = Objects.requireNonNullElse(httpPort, recorded.getHttpPort());
            respPort = Objects.requireNonNullElse(respPort, recorded.getRespPort());
        }
    }

    /** Returns the node with an id that is free in {@code file}; the coordinator assigns the real one. */
    NodeEntry createEntry(ClusterFile file, String name, NodeEntry.Role role, @Nullable NodeEntry replaced) {
        NodeEntry existing = ClusterFileEdits.findNode(file, name);
        NodeEntry defaults = existing == null ? createDefaults(file, name, role, replaced) : existing;
        String address = Objects.requireNonNullElse(host, defaults.host());
        if (file.getCredentials() == null && !address.equals(file.nodes().get(0).host())) {
            throw new IllegalArgumentException("a cluster without credentials runs only on "
                    + file.nodes().get(0).host() + "; create a multi-machine cluster with `shardfence init`");
        }
        return new NodeEntry(
                defaults.id(),
                name,
                role,
                address,
                defaults.listenHost().equals(defaults.host()) ? address : defaults.listenHost(),
                Objects.requireNonNullElse(peerPort, defaults.peerPort()),
                Objects.requireNonNullElse(httpPort, defaults.httpPort()),
                Objects.requireNonNullElse(respPort, defaults.respPort()),
                Objects.requireNonNullElse(zone, defaults.zone()),
                Objects.requireNonNullElse(dataDirectory, defaults.dataDirectory()),
                defaults.storageMemoryMib());
    }

    /** Returns the zones of {@code file} and that of {@code --zone}. */
    Set<String> collectKnownZones(ClusterFile file) {
        return Stream.concat(file.nodes().stream().map(NodeEntry::zone), Stream.ofNullable(zone))
                .collect(Collectors.toSet());
    }

    /** Returns a server for each of {@code hosts} on which {@code file} has none, with the next free names. */
    List<NodeEntry> createServers(ClusterFile file, List<Host> hosts) {
        if (host != null || dataDirectory != null) {
            throw new IllegalArgumentException("--hosts-file excludes --host and --data-directory");
        } else if (hosts.isEmpty()) {
            throw new IllegalArgumentException("--hosts-file names no host");
        }
        String defaultZone = zone;
        List<NodeEntry> servers = new ArrayList<>();
        ClusterFile grownFile = file;
        int number = file.nodes().stream()
                .map(node -> SERVER_NAME.matcher(node.name()))
                .filter(Matcher::matches)
                .mapToInt(name -> Integer.parseInt(name.group(1)))
                .max()
                .orElse(0);
        for (Host next : hosts) {
            Optional<NodeEntry> present = grownFile.getNodes(NodeEntry.Role.SERVER).stream()
                    .filter(node -> node.host().equalsIgnoreCase(next.name()))
                    .findFirst();
            if (present.isEmpty()) {
                host = next.name();
                zone = next.zone().isEmpty() ? defaultZone : next.zone();
                NodeEntry server = createEntry(grownFile, "server-" + ++number, NodeEntry.Role.SERVER, null);
                grownFile = grownFile.withNode(server);
                ClusterFileEdits.requireOwnDirectory(grownFile, server);
                servers.add(server);
            } else if (file.leavingNames().contains(present.orElseThrow().name())) {
                throw new IllegalArgumentException("--hosts-file names " + next.name() + ", whose server "
                        + present.orElseThrow().name() + " is leaving; wait until it has left, or abort its removal");
            } else if (!next.zone().isEmpty()
                    && !next.zone().equals(present.orElseThrow().zone())) {
                throw new IllegalArgumentException("--hosts-file puts " + next.name() + " into zone '" + next.zone()
                        + "', but its server is in '" + present.orElseThrow().zone() + "'");
            }
        }
        return servers;
    }

    private NodeEntry createDefaults(ClusterFile file, String name, NodeEntry.Role role, @Nullable NodeEntry replaced) {
        if (host == null && file.getCredentials() != null) {
            throw new IllegalArgumentException("--host is required in a multi-machine cluster");
        }
        NodeEntry peer = file.getNodes(role).stream()
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        file.path() + " lists no current " + role + "; use a newer copy of the cluster file"));
        String address = Objects.requireNonNullElse(host, peer.host());
        List<Integer> ports = choosePorts(file, peer, address);
        return new NodeEntry(
                file.nodes().stream().mapToInt(NodeEntry::id).max().orElseThrow() + 1,
                name,
                role,
                address,
                peer.listenHost().equals(peer.host()) ? address : peer.listenHost(),
                ports.get(0),
                ports.get(1),
                role == NodeEntry.Role.SERVER ? ports.get(2) : 0,
                zone == null ? chooseZone(file, address, replaced) : zone,
                Path.of(peer.dataDirectory()).resolveSibling(name).toString(),
                (replaced == null ? peer : replaced).storageMemoryMib());
    }

    /** A node without a zone would count as a zone of its own, and so could share a real one with another replica. */
    private static String chooseZone(ClusterFile file, String address, @Nullable NodeEntry replaced) {
        for (NodeEntry node : file.nodes()) {
            if (node.host().equals(address)) {
                return node.zone();
            }
        }
        if (replaced != null) {
            return replaced.zone();
        }
        if (file.nodes().stream().anyMatch(node -> !node.zone().isEmpty())) {
            throw new IllegalArgumentException("--zone is required, because the other nodes have zones");
        }
        return "";
    }

    /** Returns the peer, HTTP and RESP ports of {@code peer} if they are free on {@code address}, else higher ones. */
    private static List<Integer> choosePorts(ClusterFile file, NodeEntry peer, String address) {
        List<Integer> usedPorts = file.nodes().stream()
                .filter(node -> node.host().equals(address))
                .flatMap(node -> node.getPorts().stream())
                .toList();
        if (peer.getPorts().stream().noneMatch(usedPorts::contains)) {
            return peer.getPorts();
        }
        int highestPort = usedPorts.stream().max(Integer::compare).orElseThrow();
        return List.of(highestPort + 2, highestPort + 1, highestPort + 3);
    }
}
