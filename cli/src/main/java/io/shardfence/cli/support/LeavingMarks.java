package io.shardfence.cli.support;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.config.ClusterFile;
import io.shardfence.protocol.wire.NodeSummary;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Keeps the cluster file's list of leaving nodes true after an aborted removal. */
public final class LeavingMarks {
    private LeavingMarks() {}

    /** Unmarks the nodes that the coordinator keeps, so that {@code local up} starts them again. */
    public static void unmarkKeptNodes(AdminClient admin, Path clusterFilePath, Duration lockTimeout)
            throws IOException, InterruptedException {
        try (ClusterFileLock unused = ClusterFileLock.acquireLock(clusterFilePath, lockTimeout)) {
            ClusterFile file = ClusterFile.load(clusterFilePath);
            List<String> names = new ArrayList<>(file.leavingNames());
            names.removeAll(listKeptNodes(admin));
            file.withLeavingNames(names).save();
        }
    }

    public static List<String> listKeptNodes(AdminClient admin) {
        return admin.getShards().getNodesList().stream()
                .filter(node -> !node.getLeaving())
                .map(NodeSummary::getName)
                .toList();
    }
}
