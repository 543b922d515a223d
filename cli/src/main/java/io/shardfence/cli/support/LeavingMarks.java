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

    /** Unmarks the nodes that the coordinator keeps. The lock and the query share {@code timeout}. */
    public static void unmarkKeptNodes(AdminClient admin, Path clusterFilePath, Duration timeout)
            throws IOException, InterruptedException {
        long startNs = System.nanoTime();
        try (ClusterFileLock unused = ClusterFileLock.acquireLock(clusterFilePath, timeout)) {
            ClusterFile file = ClusterFile.load(clusterFilePath);
            List<String> names = new ArrayList<>(file.leavingNames());
            long remainingMs =
                    Math.max(1, timeout.minusNanos(System.nanoTime() - startNs).toMillis());
            names.removeAll(listKeptNodes(admin.withTimeout(Duration.ofMillis(remainingMs))));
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
