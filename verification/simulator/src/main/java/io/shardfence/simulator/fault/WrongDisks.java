package io.shardfence.simulator.fault;

import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakeStateStore;
import io.shardfence.fakes.FakeTableFiles;
import io.shardfence.fakes.FakeTableFiles.Damage;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.WaitingReplica;
import io.shardfence.raft.host.RaftHost;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.Draws;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** Gives nodes old, empty and corrupt disks, within the promised limit of one such disk in a group at a time. */
final class WrongDisks {
    private static final long COPY_INTERVAL_MS = 300;
    private static final long DAMAGE_READ_INTERVAL_MS = 200;
    private static final long OPERATOR_INTERVAL_MS = 2_000;
    private static final int MAX_COPY_COUNT = 4;
    private static final int MIN_GROUP_SIZE = 3;
    private static final KeyRange ALL_KEYS = new KeyRange(new byte[0], new byte[] {(byte) 0xff});

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final Map<Integer, List<FakeDisk>> oldDisks = new TreeMap<>();
    private final Map<NodeRole, SimulatedNode> damagedNodes = new TreeMap<>();

    WrongDisks(SimulatedCluster cluster) {
        this.cluster = cluster;
        random = cluster.getScheduler().createRandom();
    }

    /** Copies one disk at each interval while {@code isActive} holds. */
    void copyDisksWhile(BooleanSupplier isActive) {
        if (isActive.getAsBoolean()) {
            SimulatedNode node = Draws.pickOne(random, cluster.getMembers());
            List<FakeDisk> copies = oldDisks.computeIfAbsent(node.getId(), unused -> new ArrayList<>());
            if (copies.size() == MAX_COPY_COUNT) {
                copies.remove(random.nextInt(MAX_COPY_COUNT));
            }
            if (!node.getDisk().isCorrupt()) {
                copies.add(node.getDisk().copy());
            }
            cluster.getScheduler().schedule(random.nextLong(COPY_INTERVAL_MS), () -> copyDisksWhile(isActive));
        }
    }

    /** All shards count as one group here, because any two servers may come to share one. */
    boolean canDamage(SimulatedNode node) {
        ClusterShape shape = cluster.getShape();
        SimulatedNode damaged = damagedNodes.get(node.getInfo().getRole());
        return (node.isCoordinator() ? shape.coordinatorCount() : shape.replicaCount()) >= MIN_GROUP_SIZE
                && (damaged == null || damaged.getId() == node.getId() || isRecovered(damaged));
    }

    boolean areAllRecovered() {
        return damagedNodes.values().stream().allMatch(this::isRecovered);
    }

    Runnable installOldDisk(SimulatedNode node) {
        List<FakeDisk> copies = oldDisks.getOrDefault(node.getId(), List.of());
        return copies.isEmpty()
                ? installEmptyDisk(node)
                : installDisk(node, Draws.pickOne(random, copies).copy());
    }

    /** An operator may leave {@code --bootstrap} in a coordinator's command line. */
    Runnable installEmptyDisk(SimulatedNode node) {
        Runnable start = installDisk(node, new FakeDisk(cluster.getScheduler()));
        return node.isCoordinator() && random.nextBoolean() ? node::startWithBootstrap : start;
    }

    /** The node stops when it detects the damage. The fault ends when an operator gives it an empty disk. */
    Runnable corruptDisk(SimulatedNode node) {
        damagedNodes.put(node.getInfo().getRole(), node);
        node.getDisk().corrupt();
        return () -> {
            if (node.getDisk().isCorrupt()) {
                installEmptyDisk(node).run();
            }
        };
    }

    /** As {@link #corruptDisk}, but a node that keeps no stores yet moves its stores aside, which may be readable again. */
    Runnable corruptStores(SimulatedNode node) {
        Runnable replaceCorruptDisk = corruptDisk(node);
        return () -> {
            FakeDisk disk = node.getDisk();
            if (!disk.isCorrupt() || disk.getKeptDisk() != null) {
                replaceCorruptDisk.run();
                return;
            }
            if (random.nextBoolean()) {
                disk.clearCorruption();
            } else if (node.getId() % 2 == 0) {
                disk.corruptLogEnd();
            }
            installDisk(node, disk.moveStoresAside()).run();
        };
    }

    /** From the fault's end, the damage is read until it is gone, as a compaction would read it. */
    Runnable damageBlocks(SimulatedNode node, boolean isFileShared) {
        if (!node.isRunning() || node.getShardViews().isEmpty()) {
            return () -> {};
        }
        damagedNodes.put(node.getInfo().getRole(), node);
        KeyRange range = RaftHost.getGroupRange(
                Draws.pickOne(random, node.getShardViews()).shard());
        node.getDisk().corruptRangeForAsynchronousReads(isFileShared ? ALL_KEYS : range);
        return () -> readUntilRepaired(node, range);
    }

    Runnable flipRowBits(SimulatedNode node) {
        if (!node.isRunning() || node.isCoordinator()) {
            return () -> {};
        }
        damagedNodes.put(node.getInfo().getRole(), node);
        FakeStateStore store = node.getStateStore();
        double probability = 1.0 / Draws.drawLogUniform(random, 1, 100);
        store.setReadFault((key, value) -> WrongRows.isRowKey(key) && Draws.drawChance(random, probability)
                ? WrongRows.flipBit(value, random.nextInt(Byte.SIZE * value.length))
                : value);
        return () -> store.setReadFault(null);
    }

    private void readUntilRepaired(SimulatedNode node, KeyRange range) {
        if (node.getDisk().hasCorruptRange()) {
            node.getProcess().defer(() -> node.getStateStore().read(List.of(range.start()), 0, values -> {}));
            cluster.getScheduler().schedule(DAMAGE_READ_INTERVAL_MS, () -> readUntilRepaired(node, range));
        }
    }

    /** These files are temporary, so any number of nodes may lose them at once. */
    Runnable damageTableFiles(SimulatedNode node) {
        if (node.isRunning()) {
            FakeTableFiles files = node.getStateStore().getTableFiles();
            files.listIds().forEach(id -> files.damageFile(id, Draws.pickOne(random, List.of(Damage.values()))));
        }
        return NodeFaults.crashNode(node);
    }

    private boolean isRecovered(SimulatedNode node) {
        return !node.getDisk().isCorrupt()
                && node.isRecovered(cluster.getTopology())
                && !node.getStateStore().hasReadFault()
                && node.getRaftHost().describeRebuilds().isEmpty();
    }

    Runnable installDisk(SimulatedNode node, FakeDisk disk) {
        damagedNodes.put(node.getInfo().getRole(), node);
        node.replaceDisk(disk);
        superviseKeptStores(node, disk, false);
        return node::start;
    }

    /**
     * Acts as the operator of a node that cannot rule out an old disk beside its kept stores. No other disk is wrong here, so
     * it moves them away, and the node recovers from an empty disk without any override.
     */
    @SuppressWarnings("ReferenceEquality")
    private void superviseKeptStores(SimulatedNode node, FakeDisk disk, boolean wasBlocked) {
        if (node.getDisk() != disk || disk.getKeptDisk() == null) {
            return;
        }
        boolean isBlocked = node.isRunning()
                && node.getRaftHost().getWaitingReplicas().stream()
                        .anyMatch(waiting -> waiting.getBlockedByKeptLog() && hasUnrecoveredPeer(node, waiting));
        if (wasBlocked && isBlocked) {
            cluster.getTimeline().addLine(() -> "the operator moves the kept stores of " + node + " away");
            disk.releaseKeptDisk();
            node.replaceDisk(disk);
            node.start();
        } else {
            cluster.getScheduler().schedule(OPERATOR_INTERVAL_MS, () -> superviseKeptStores(node, disk, isBlocked));
        }
    }

    /** A wait beside peers that have all recovered is a bug, so it gets no operator and fails the liveness check. */
    private boolean hasUnrecoveredPeer(SimulatedNode node, WaitingReplica waiting) {
        return cluster.getAllNodes().stream()
                .filter(peer -> peer.getId() != node.getId())
                .anyMatch(peer -> peer.isRunning()
                        ? peer.getRaftHost().getWaitingReplicas().stream()
                                .anyMatch(replica -> replica.getGroup() == waiting.getGroup())
                        : waiting.getDisksList().stream().anyMatch(disk -> disk.getNode() == peer.getId()));
    }
}
