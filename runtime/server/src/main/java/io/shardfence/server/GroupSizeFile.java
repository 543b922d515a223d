package io.shardfence.server;

import io.shardfence.config.DurableFiles;
import io.shardfence.config.NodeEntry;
import io.shardfence.coordinator.state.Membership;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The number of replicas in this node's groups. It is kept outside the stores, because it is needed when they do not open. */
final class GroupSizeFile {
    private static final Logger LOG = LoggerFactory.getLogger(GroupSizeFile.class);

    private final Path path;
    private final NodeEntry.Role role;
    private final Executor writer;
    private volatile int groupSize;
    private volatile int savedGroupSize;

    /** {@code seed} is the cluster file's topology, which counts only without the file. {@code writer} has one thread. */
    GroupSizeFile(Path dataDirectory, NodeEntry.Role role, Topology seed, Executor writer) {
        this.role = role;
        this.writer = writer;
        path = dataDirectory.resolve("group-size");
        try {
            savedGroupSize = Integer.parseInt(Files.readString(path).strip());
            groupSize = savedGroupSize;
        } catch (IOException | NumberFormatException e) {
            groupSize = computeGroupSize(seed);
        }
    }

    int getGroupSize() {
        return groupSize;
    }

    void onTopology(Topology topology) {
        if (topology.getVersion() > 0) {
            groupSize = computeGroupSize(topology);
            if (groupSize != savedGroupSize) {
                writer.execute(this::saveGroupSize);
            }
        }
    }

    /** All shards have the same count. The cluster file's lists are shorter by the servers that have left. */
    private int computeGroupSize(Topology topology) {
        return role == NodeEntry.Role.COORDINATOR
                ? Membership.getMembers(topology, NodeRole.NODE_ROLE_COORDINATOR)
                        .size()
                : topology.getShardsList().stream()
                        .mapToInt(ShardInfo::getTargetReplicasCount)
                        .max()
                        .orElse(0);
    }

    private void saveGroupSize() {
        int size = groupSize;
        try {
            DurableFiles.replaceFile(path, size + "\n");
            savedGroupSize = size;
        } catch (RuntimeException e) {
            LOG.warn("cannot write {}, which the next topology or start retries: {}", path, e.getMessage());
        }
    }
}
