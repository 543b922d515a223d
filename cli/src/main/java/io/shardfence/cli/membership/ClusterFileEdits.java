package io.shardfence.cli.membership;

import io.shardfence.config.ClusterFile;
import io.shardfence.config.NodeEntry;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Applies a membership change to a cluster file. Applying it twice changes nothing more, so a retry is safe. */
final class ClusterFileEdits {
    private ClusterFileEdits() {}

    static @Nullable NodeEntry findNode(ClusterFile file, String name) {
        return file.nodes().stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElse(null);
    }

    /** Returns the validated result without saving it. {@code removedName} is empty if no node leaves. */
    static ClusterFile applyChange(ClusterFile file, @Nullable NodeEntry added, String removedName) {
        ClusterFile result = findNode(file, removedName) == null ? file : file.withLeavingNode(removedName);
        return added == null || findNode(result, added.name()) != null ? result : result.withNode(added);
    }

    /** Refuses a data directory that is another node's on that host, however it is spelled, or contains or lies in one. */
    static void requireOwnDirectory(ClusterFile file, NodeEntry added) {
        Path directory = file.getDataDirectory(added);
        for (NodeEntry other : file.nodes()) {
            Path otherDirectory = file.getDataDirectory(other);
            if (!other.name().equals(added.name())
                    && other.host().equalsIgnoreCase(added.host())
                    && (directory.startsWith(otherDirectory) || otherDirectory.startsWith(directory))) {
                throw new IllegalArgumentException(
                        "data directory " + directory + " overlaps " + otherDirectory + " of " + other.name());
            }
        }
    }

    /** Returns {@code file} without the entries of {@code names}, which need not be listed. */
    static ClusterFile dropNodes(ClusterFile file, List<String> names) {
        ClusterFile result = file;
        for (String name : names) {
            result = findNode(result, name) == null ? result : result.withoutNode(name);
        }
        return result;
    }

    /** The topology has no data directories, so the entries that an outdated copy lacks cannot be written from it. */
    static Optional<String> describeMissingNodes(ClusterFile file, List<NodeEntry> members) {
        List<String> names = members.stream()
                .map(NodeEntry::name)
                .filter(name -> findNode(file, name) == null)
                .toList();
        return names.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "warning: " + file.path() + " lacks " + String.join(", ", names)
                                + ", which the cluster still lists; unless they are leaving, copy their entries from a newer file before you distribute this one");
    }

    /** Gives {@code nodes} consecutive ids from {@code firstId}. */
    static List<NodeEntry> assignIds(List<NodeEntry> nodes, int firstId) {
        return IntStream.range(0, nodes.size())
                .mapToObj(index -> withId(nodes.get(index), firstId + index))
                .toList();
    }

    static ClusterFile addNodes(ClusterFile file, List<NodeEntry> nodes) {
        ClusterFile result = file;
        for (NodeEntry node : nodes) {
            result = result.withNode(node);
        }
        return result;
    }

    static NodeEntry withId(NodeEntry node, int id) {
        return new NodeEntry(
                id,
                node.name(),
                node.role(),
                node.host(),
                node.listenHost(),
                node.peerPort(),
                node.httpPort(),
                node.respPort(),
                node.zone(),
                node.dataDirectory(),
                node.storageMemoryMib());
    }
}
