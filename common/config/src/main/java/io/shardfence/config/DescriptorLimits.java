package io.shardfence.config;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Divides the file descriptors of a process, so that sockets never take those that storage needs. What the shares here
 * leave is for jars, the log, transfers and compactions.
 */
public record DescriptorLimits(int totalCount) {
    public static final int MIN_TOTAL_COUNT = 1_024;

    private static final int FIXED_FILE_COUNT = 128;

    /** Reads {@code RLIMIT_NOFILE}, which the JVM raises to the hard limit when it starts. */
    public static DescriptorLimits readProcessLimits() {
        var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        return new DescriptorLimits((int) Math.min(system.getMaxFileDescriptorCount(), Integer.MAX_VALUE));
    }

    public int getMaxTableFileCount() {
        return totalCount / 4 - FIXED_FILE_COUNT;
    }

    public int getMaxSocketCount() {
        return totalCount / 8 * 5;
    }

    /** Beyond this many sockets RESP and Java clients are refused, which leaves the rest to nodes and operators. */
    public int getMaxSocketCountForClients() {
        return totalCount / 2;
    }

    public int getMaxHttpConnectionCount() {
        return totalCount / 16;
    }
}
