package io.shardfence.api.local;

import io.shardfence.config.NodeEntry;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** One node of a local cluster. {@code process} is null if the node was not running when it was listed. */
public record LocalNode(NodeEntry entry, @Nullable ProcessHandle process, Path dataDirectory, Path logFile) {
    public String getHttpAddress() {
        return entry.formatAddress(entry.httpPort());
    }

    /** Returns null for a coordinator. */
    public @Nullable String getRespAddress() {
        return entry.respPort() == 0 ? null : entry.formatAddress(entry.respPort());
    }
}
