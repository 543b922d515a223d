package io.shardfence.config;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;

/** Computes the memory budget of a node's state store. See docs/internals/storage.md. */
public final class StorageMemory {
    private static final long MIB = 1 << 20;
    private static final long MIN_DEFAULT_BYTES = 64 * MIB;

    /** A coordinator's state is small. */
    private static final long MAX_COORDINATOR_DEFAULT_BYTES = 512 * MIB;

    /** For the JVM itself, the network queues, the files of copies and the kernel. */
    private static final long OTHER_BYTES = 1_024 * MIB;

    private StorageMemory() {}

    /** Returns the budget of {@code node}, which must run in this process. A cgroup's limit counts as the total. */
    public static long getBudgetBytes(ClusterFile file, NodeEntry node) {
        var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        long totalBytes = Math.min(system.getTotalMemorySize(), ControlGroups.readMemoryLimitBytes(Path.of("/")));
        return computeBudgetBytes(file, node, totalBytes, Runtime.getRuntime().maxMemory());
    }

    static long computeBudgetBytes(ClusterFile file, NodeEntry node, long totalBytes, long maxHeapBytes) {
        if (node.storageMemoryMib() != NodeEntry.AUTOMATIC_STORAGE_MEMORY_MIB) {
            return node.storageMemoryMib() * MIB;
        }
        long otherNodeCount = file.nodes().stream()
                .filter(other -> other.id() != node.id() && isSameMachine(other.host(), node.host()))
                .count();
        long shareBytes = totalBytes / (1 + otherNodeCount);
        long spareBytes = Math.min(shareBytes / 2, shareBytes - maxHeapBytes - OTHER_BYTES);
        // A small share cannot hold a full heap, but a node rarely needs one.
        long budgetBytes = Math.max(spareBytes, Math.max(shareBytes / 4, MIN_DEFAULT_BYTES));
        return node.role() == NodeEntry.Role.SERVER
                ? budgetBytes
                : Math.min(budgetBytes, MAX_COORDINATOR_DEFAULT_BYTES);
    }

    private static boolean isSameMachine(String host, String otherHost) {
        return host.equalsIgnoreCase(otherHost) || (isLoopback(host) && isLoopback(otherHost));
    }

    private static boolean isLoopback(String host) {
        return host.equals("localhost") || host.startsWith("127.") || host.equals("::1");
    }
}
