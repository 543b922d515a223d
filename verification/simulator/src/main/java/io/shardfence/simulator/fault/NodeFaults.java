package io.shardfence.simulator.fault;

import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakeProcess;
import io.shardfence.fakes.FakeTableFiles;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/** Begins faults of processes and disks. Each method returns the action that ends its fault. */
public final class NodeFaults {
    private NodeFaults() {}

    public static Runnable crashNode(SimulatedNode node) {
        node.getProcess().crash();
        return node::start;
    }

    public static Runnable powerOff(List<SimulatedNode> nodes) {
        nodes.forEach(node -> node.getProcess().powerOff());
        return () -> nodes.forEach(SimulatedNode::start);
    }

    public static Runnable pauseNode(SimulatedNode node) {
        FakeProcess process = node.getProcess();
        process.pause();
        return process::resume;
    }

    public static Runnable stallDisk(SimulatedNode node, long durationMs) {
        return node.getDisk().stall(durationMs);
    }

    public static Runnable shutDown(SimulatedNode node, long exitDelayMs) {
        FakeProcess process = node.getProcess();
        if (node.isRunning()) {
            process.defer(node.getRaftHost()::handOverAll);
            if (node.isCoordinator()) {
                process.schedule(exitDelayMs / 2, () -> node.getCoordinator().sealReplica(() -> {}));
            } else {
                process.schedule(exitDelayMs / 2, () -> node.getServer().sealReplicas(() -> {}));
            }
            process.schedule(exitDelayMs, process::crash);
        }
        return () -> {
            process.crash();
            node.start();
        };
    }

    /** Turns on a fault of the node's table files, which also ends with its process. */
    static Runnable enableTableFileFault(SimulatedNode node, BiConsumer<FakeTableFiles, Boolean> setter) {
        if (!node.isRunning()) {
            return () -> {};
        }
        FakeTableFiles files = node.getStateStore().getTableFiles();
        setter.accept(files, true);
        return () -> setter.accept(files, false);
    }

    static Runnable congestDisk(SimulatedNode node) {
        FakeDisk disk = node.getDisk();
        disk.setCongested(true);
        return () -> disk.setCongested(false);
    }

    static Runnable stallWrites(SimulatedNode node) {
        FakeDisk disk = node.getDisk();
        disk.setWriteStalled(true);
        return () -> disk.setWriteStalled(false);
    }

    /** Leaves no space at all, or a little that the node uses up or gives back by itself. */
    static Runnable fillDisk(SimulatedNode node, RandomGenerator random) {
        FakeDisk disk = node.getDisk();
        long usedByteCount = disk.getUsedByteCount();
        disk.setCapacity(random.nextInt(3) == 0 ? 0 : usedByteCount + random.nextLong(1 + usedByteCount / 4));
        return () -> {
            disk.resetCapacity();
            node.start();
        };
    }
}
