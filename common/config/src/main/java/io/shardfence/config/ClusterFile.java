package io.shardfence.config;

import io.shardfence.protocol.Limits;
import io.shardfence.protocol.wire.ClusterSpec;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The YAML file that describes a cluster. Every command loads it, so only {@link #toSpec} and the changes of nodes may load protobuf classes.
 *
 * @param credentialsDirectory absolute or relative to {@code path}; null in a cluster without TLS
 * @param leavingNames the members of {@code nodes} that were removed or replaced. They stay listed, because they must
 *     be able to restart until their replicas have moved.
 * @param allowedRepositories null if the file has no such list
 */
public record ClusterFile(
        Path path,
        String clusterId,
        int chunkCount,
        int maxConcurrentMoves,
        boolean stopped,
        @Nullable String credentialsDirectory,
        List<NodeEntry> nodes,
        List<String> leavingNames,
        List<InitialShard> shards,
        @Nullable AllowedRepositories allowedRepositories) {
    public static final int MAX_FILE_BYTES = 8 << 20;

    static final int FORMAT_VERSION = 1;

    public ClusterFile {
        path = path.toAbsolutePath().normalize();
        nodes = List.copyOf(nodes);
        leavingNames = List.copyOf(leavingNames);
        shards = List.copyOf(shards);
        Checks.checkName("cluster_id", clusterId);
        Checks.checkRange("chunks", chunkCount, 1, Limits.MAX_CHUNK_COUNT);
        Checks.checkRange("max_concurrent_moves", maxConcurrentMoves, 1, Limits.MAX_CONCURRENT_MOVES);
        Checks.checkRange("the shard count", shards.size(), 1, Limits.MAX_SHARD_COUNT);
        if (credentialsDirectory != null) {
            Checks.checkPath("credentials_directory", credentialsDirectory);
        }
        NodeIndex index = new NodeIndex();
        for (NodeEntry node : nodes) {
            index.add(node);
        }
        index.checkHasCoordinator();
        index.checkLeaving(leavingNames);
        double totalWeight = 0;
        for (InitialShard shard : shards) {
            index.checkReplicas(shard);
            totalWeight += shard.weight();
        }
        if (totalWeight == 0) {
            throw new ConfigException("at least one shard must have a weight above 0");
        }
    }

    /** Reads and validates the file. A {@link ConfigException} names the path and, where there is one, the line. */
    public static ClusterFile load(Path path) {
        return ClusterFileParser.parseFile(path);
    }

    /** Reads {@link #path} again. Returns this if that file is now missing, invalid, or of another cluster. */
    public ClusterFile reloadFile() {
        try {
            return readCurrentFile();
        } catch (ConfigException e) {
            return this;
        }
    }

    /** As {@link #reloadFile}, but throws a {@link ConfigException} if the file is missing or invalid. */
    public ClusterFile readCurrentFile() {
        ClusterFile current = load(path);
        return current.clusterId.equals(clusterId) ? current : this;
    }

    /** Replaces the file at {@link #path} atomically, and returns this. */
    public ClusterFile save() {
        DurableFiles.replaceFile(path, ClusterFileFormatter.formatFile(this));
        return this;
    }

    public NodeEntry getNode(String name) {
        for (NodeEntry node : nodes) {
            if (node.name().equals(name)) {
                return node;
            }
        }
        List<String> names = nodes.stream().limit(10).map(NodeEntry::name).toList();
        throw new ConfigException(path + " has no node named " + Checks.quoteValue(name) + "; its nodes are "
                + String.join(", ", names) + (nodes.size() > names.size() ? ", ..." : ""));
    }

    public List<NodeEntry> getNodes(NodeEntry.Role role) {
        List<NodeEntry> matches = new ArrayList<>();
        for (NodeEntry node : nodes) {
            if (node.role() == role) {
                matches.add(node);
            }
        }
        return matches;
    }

    public Path getDataDirectory(NodeEntry node) {
        return path.resolveSibling(node.dataDirectory()).normalize();
    }

    /** Returns why the servers must not use a repository. See {@link AllowedRepositories#findRefusal}. */
    public Optional<String> findRepositoryRefusal(String location, String endpoint) {
        return allowedRepositories == null ? Optional.empty() : allowedRepositories.findRefusal(location, endpoint);
    }

    /** Returns null if the cluster uses neither TLS nor tokens. */
    public @Nullable Credentials getCredentials() {
        return credentialsDirectory == null ? null : new Credentials(path.resolveSibling(credentialsDirectory));
    }

    /** Returns {@code password} as a client sends it. Without credentials it would be ignored, which would hide that the cluster is open. */
    public String checkPassword(String password) {
        if (credentialsDirectory == null) {
            throw new ConfigException(path + " has no credentials_directory, so the cluster takes no password");
        }
        return Credentials.checkPassword("password", password);
    }

    /**
     * Returns a copy that also lists {@code node}, whose id the coordinator assigned. A leaving node whose address it
     * takes cannot run any more, and is dropped.
     */
    public ClusterFile withNode(NodeEntry node) {
        List<NodeEntry> newNodes = new ArrayList<>(nodes);
        newNodes.removeIf(other -> leavingNames.contains(other.name())
                && other.host().equals(node.host())
                && !Collections.disjoint(other.getPorts(), node.getPorts()));
        newNodes.add(node);
        return withNodes(newNodes);
    }

    /** Returns a copy in which the listed node {@code name} is marked as leaving. */
    public ClusterFile withLeavingNode(String name) {
        Set<String> names = new LinkedHashSet<>(leavingNames);
        names.add(name);
        return withMembers(nodes, List.copyOf(names), shards);
    }

    public ClusterFile withLeavingNames(List<String> names) {
        return withMembers(nodes, names, shards);
    }

    /** Returns a copy that does not mention the node. Other servers take its initial replicas, as far as there are any. */
    public ClusterFile withoutNode(String name) {
        List<NodeEntry> newNodes = new ArrayList<>(nodes);
        newNodes.remove(getNode(name));
        return withNodes(newNodes);
    }

    /** Returns the file from which a new cluster is created. A leaving node may have been shut down for good. */
    public ClusterFile withoutLeavingNodes() {
        return withNodes(nodes.stream()
                .filter(node -> !leavingNames.contains(node.name()))
                .toList());
    }

    public ClusterSpec toSpec() {
        return ClusterSpecs.createSpec(this);
    }

    private ClusterFile withNodes(List<NodeEntry> newNodes) {
        List<String> newLeavingNames = newNodes.stream()
                .map(NodeEntry::name)
                .filter(leavingNames::contains)
                .toList();
        return withMembers(newNodes, newLeavingNames, ClusterSpecs.reassignReplicas(this, newNodes));
    }

    private ClusterFile withMembers(
            List<NodeEntry> newNodes, List<String> newLeavingNames, List<InitialShard> newShards) {
        return new ClusterFile(
                path,
                clusterId,
                chunkCount,
                maxConcurrentMoves,
                stopped,
                credentialsDirectory,
                newNodes,
                newLeavingNames,
                newShards,
                allowedRepositories);
    }
}
