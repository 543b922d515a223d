package io.shardfence.config;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Reads the memory limit of this process under cgroup v2. JDK 17 can miss it: it ignores the limits of parent groups, and
 * older builds ignore all limits from Linux 6.12 on. See journal/bugs/cgroup-limit.md.
 */
final class ControlGroups {
    private static final String UNIFIED_HIERARCHY_PREFIX = "0::/";

    private ControlGroups() {}

    /**
     * Returns the lowest {@code memory.max} of this process's group and its ancestors, or {@link Long#MAX_VALUE}.
     *
     * @param root the directory that holds {@code proc} and {@code sys}
     */
    static long readMemoryLimitBytes(Path root) {
        Path membershipPath = root.resolve("proc/self/cgroup");
        Path mountPoint = root.resolve("sys/fs/cgroup");
        long limitBytes = Long.MAX_VALUE;
        for (String line : readFile(membershipPath).lines().toList()) {
            if (line.startsWith(UNIFIED_HIERARCHY_PREFIX)) {
                // A container without a cgroup namespace sees the host's path, and has its own group at the mount
                // point.
                for (Path group = mountPoint.resolve(line.substring(UNIFIED_HIERARCHY_PREFIX.length()));
                        group != null && group.startsWith(mountPoint);
                        group = group.getParent()) {
                    String limit = readFile(group.resolve("memory.max")).strip();
                    if (!limit.isEmpty() && !limit.equals("max")) {
                        limitBytes = Math.min(limitBytes, Long.parseLong(limit));
                    }
                }
            }
        }
        return limitBytes;
    }

    /** Returns an empty string for a missing file: the root group has none, nor has a group without the memory controller. */
    private static String readFile(Path path) {
        try {
            return Files.isReadable(path) ? Files.readString(path, StandardCharsets.UTF_8) : "";
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + path + ": " + e, e);
        }
    }
}
