package io.shardfence.server;

import io.shardfence.config.ClusterFile;
import io.shardfence.protocol.wire.NodeInfo;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports the nodes of the cluster file whenever that changes. A node that has missed the replacement of the coordinators has no
 * other source for the new ones' addresses. See journal/bugs/drain-1.md.
 */
final class ClusterFileWatcher {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterFileWatcher.class);
    private static final long POLL_INTERVAL_SECONDS = 2;

    private final ClusterFile file;
    private final Consumer<List<NodeInfo>> listener;
    private byte[] reportedContent = new byte[0];

    ClusterFileWatcher(ClusterFile file, Consumer<List<NodeInfo>> listener) {
        this.file = file;
        this.listener = listener;
    }

    /** Polls on its own thread, because the file system may hang. */
    void startThread() {
        var unused = Executors.newSingleThreadScheduledExecutor(task -> new Thread(task, "shardfence-cluster-file"))
                .scheduleWithFixedDelay(this::pollFile, POLL_INTERVAL_SECONDS, POLL_INTERVAL_SECONDS, TimeUnit.SECONDS);
    }

    /** Ignores a file that is missing, invalid or of another cluster. */
    @SuppressWarnings("ReferenceEquality") // reloadFile returns its receiver if it fails.
    void pollFile() {
        try (InputStream input = Files.newInputStream(file.path())) {
            byte[] content = input.readNBytes(ClusterFile.MAX_FILE_BYTES + 1);
            ClusterFile current = Arrays.equals(content, reportedContent) ? file : file.reloadFile();
            if (current != file) {
                listener.accept(current.toSpec().getTopology().getNodesList());
                reportedContent = content;
            }
        } catch (IOException | RuntimeException e) {
            LOG.debug("cannot reload {}", file.path(), e);
        }
    }
}
