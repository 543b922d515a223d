package io.shardfence.coordinator.space;

import io.shardfence.coordinator.context.DriverRecords;
import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.DiskReport;
import io.shardfence.protocol.wire.DiskSize;
import io.shardfence.protocol.wire.DriverRecord;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.Topology;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Decides when the topology's disk sizes are recorded anew. Logs, files in transit and garbage only ever lower a disk's
 * usable space, and moves produce them. So a larger measurement counts at once, and a smaller one only after a period
 * without moves. See journal/decisions/lasting-gain.md.
 */
public final class DiskSizes {
    public static final long QUIET_PERIOD_MS = 600_000;

    /** A disk counts with its full capacity while this share of it is usable, so that a growing log changes nothing. */
    private static final double MIN_USABLE_SHARE = 0.8;

    /** The factors by which a disk must grow or shrink before its size is recorded anew. */
    private static final double MIN_GROWTH = 1.1;

    private static final double MIN_SHRINKAGE = 1.25;

    /** With the disk, which has measured at most the record's number since the record began. */
    private static final String SHRINKAGE_RECORD_PREFIX = "shrunk-disk-";

    private final LeaderContext context;

    /** Servers that agree in these probably share a file system. */
    private record Disk(String host, long capacityBytes) {
        String getRecordId() {
            return SHRINKAGE_RECORD_PREFIX + host + "-" + capacityBytes;
        }
    }

    public DiskSizes(LeaderContext context) {
        this.context = context;
    }

    /** Returns the sizes to record, or nothing if the recorded ones still hold. */
    public List<DiskSize> planUpdate() {
        Topology topology = context.state().getTopology();
        Map<Disk, List<Integer>> serversByDisk = groupServersByDisk();
        boolean isQuiet = context.state().getMovesInFlight() == 0
                && context.state().membership.getTransitionalShards().stream()
                        .noneMatch(Topologies::isChangingReplicas);
        Set<String> reportedIds =
                serversByDisk.keySet().stream().map(Disk::getRecordId).collect(Collectors.toCollection(TreeSet::new));
        // A leader that has just started may have no report of a disk yet.
        context.timers()
                .removeRecords(record -> record.getId().startsWith(SHRINKAGE_RECORD_PREFIX)
                        && !(isQuiet
                                && (reportedIds.contains(record.getId())
                                        || context.liveness().isStarting())));
        Map<Integer, DiskSize> recorded = new LinkedHashMap<>();
        topology.getDiskSizesList().stream()
                .filter(size -> context.state().membership.findNode(size.getNode()) != null)
                .forEach(size -> recorded.put(size.getNode(), size));
        Map<Integer, DiskSize> updated = new LinkedHashMap<>(recorded);
        serversByDisk.forEach((disk, servers) -> {
            long recordedSize = servers.stream()
                    .map(server -> recorded.getOrDefault(server, DiskSize.getDefaultInstance()))
                    .filter(size -> isSameCapacity(size.getCapacityBytes(), disk.capacityBytes()))
                    .mapToLong(DiskSize::getByteCount)
                    .max()
                    .orElse(0);
            long size = chooseSize(disk, recordedSize, measureSize(disk, servers), isQuiet);
            servers.stream()
                    .filter(server -> recordedSize == 0
                            || recorded.getOrDefault(server, DiskSize.getDefaultInstance())
                                            .getByteCount()
                                    != size)
                    .forEach(server -> updated.put(
                            server,
                            DiskSize.newBuilder()
                                    .setNode(server)
                                    .setByteCount(size)
                                    .setCapacityBytes(disk.capacityBytes())
                                    .build()));
        });
        return updated.equals(recorded) ? List.of() : List.copyOf(updated.values());
    }

    /** The capacity of a file system in a pool, as on ZFS, changes with every write to another one. */
    private static boolean isSameCapacity(long recordedBytes, long capacityBytes) {
        return (double) Math.max(recordedBytes, capacityBytes)
                <= MIN_GROWTH * (double) Math.min(recordedBytes, capacityBytes);
    }

    private long chooseSize(Disk disk, long recordedSize, long measuredSize, boolean isQuiet) {
        DriverRecords timers = context.timers();
        if (MIN_SHRINKAGE * (double) measuredSize >= (double) recordedSize) {
            timers.removeRecord(disk.getRecordId());
            return (double) measuredSize > MIN_GROWTH * (double) recordedSize ? measuredSize : recordedSize;
        } else if (!isQuiet) {
            return recordedSize;
        }
        DriverRecord.Builder shrinkage = timers.editRecord(disk.getRecordId());
        timers.putRecord(shrinkage.setNumber(Math.max(shrinkage.getNumber(), measuredSize)));
        return timers.getElapsedMs(disk.getRecordId()) >= QUIET_PERIOD_MS ? shrinkage.getNumber() : recordedSize;
    }

    private Map<Disk, List<Integer>> groupServersByDisk() {
        Map<Disk, List<Integer>> serversByDisk = new LinkedHashMap<>();
        for (NodeInfo node : context.state().getTopology().getNodesList()) {
            long capacityBytes = getReport(node.getId()).getCapacityBytes();
            if (capacityBytes > 0) {
                serversByDisk
                        .computeIfAbsent(new Disk(node.getHost(), capacityBytes), disk -> new ArrayList<>())
                        .add(node.getId());
            }
        }
        return serversByDisk;
    }

    private long measureSize(Disk disk, List<Integer> servers) {
        double usableBytes = servers.stream()
                .mapToLong(server -> DiskSpace.getUsableBytes(getReport(server)))
                .average()
                .orElseThrow();
        // The lower bound keeps a disk that is all but full from being recorded at every change of its last bytes.
        return Math.max(1 + disk.capacityBytes() / 100, Math.min(disk.capacityBytes(), (long)
                (usableBytes / MIN_USABLE_SHARE)));
    }

    private DiskReport getReport(int server) {
        return context.liveness().getRecentHeartbeat(server).getDisk();
    }
}
