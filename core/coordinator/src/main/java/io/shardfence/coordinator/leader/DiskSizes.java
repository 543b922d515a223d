package io.shardfence.coordinator.leader;

import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.DiskReport;
import io.shardfence.protocol.wire.DiskSize;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.Topology;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;

/** Decides when the topology's disk sizes are recorded anew. Placement follows the recorded ones, so noise moves nothing. */
final class DiskSizes {
    /** A disk counts with its full capacity while this share of it is usable, so that a growing log changes nothing. */
    private static final double MIN_USABLE_SHARE = 0.8;
    /** The largest quotient of two servers' errors that leaves the recorded sizes as they are. */
    private static final double MAX_DRIFT = 1.1;

    /** Servers that agree in these probably share a file system. */
    private record Disk(String host, long capacityBytes) {}

    private DiskSizes() {}

    /** Returns the sizes to record, or nothing if the recorded ones are still in proportion. */
    static List<DiskSize> planUpdate(LeaderContext context) {
        Topology topology = context.state().getTopology();
        Map<Integer, Long> sizes = measureSizes(context);
        IntToDoubleFunction weights = Topologies.getDiskWeights(topology);
        double[] errors = sizes.entrySet().stream()
                .mapToDouble(size -> (double) size.getValue() / weights.applyAsDouble(size.getKey()))
                .sorted()
                .toArray();
        if (errors.length == 0 || errors[errors.length - 1] <= MAX_DRIFT * errors[0]) {
            return List.of();
        }
        topology.getDiskSizesList().stream()
                .filter(silent -> context.state().membership.findNode(silent.getNode()) != null)
                .forEach(silent -> sizes.putIfAbsent(silent.getNode(), silent.getByteCount()));
        return sizes.entrySet().stream()
                .map(size -> DiskSize.newBuilder()
                        .setNode(size.getKey())
                        .setByteCount(size.getValue())
                        .build())
                .toList();
    }

    private static Map<Integer, Long> measureSizes(LeaderContext context) {
        Map<Disk, List<Integer>> serversByDisk = new LinkedHashMap<>();
        for (NodeInfo node : context.state().getTopology().getNodesList()) {
            long capacityBytes = getReport(context, node.getId()).getCapacityBytes();
            if (capacityBytes > 0) {
                serversByDisk
                        .computeIfAbsent(new Disk(node.getHost(), capacityBytes), disk -> new ArrayList<>())
                        .add(node.getId());
            }
        }
        Map<Integer, Long> sizes = new LinkedHashMap<>();
        serversByDisk.forEach((disk, servers) -> {
            double usableBytes = servers.stream()
                    .mapToLong(server -> DiskSpace.getUsableBytes(getReport(context, server)))
                    .average()
                    .orElseThrow();
            // The lower bound keeps a disk that is all but full from being recorded at every change of its last bytes.
            long size = Math.max(1 + disk.capacityBytes() / 100, Math.min(disk.capacityBytes(), (long)
                    (usableBytes / MIN_USABLE_SHARE)));
            servers.forEach(server -> sizes.put(server, size));
        });
        return sizes;
    }

    private static DiskReport getReport(LeaderContext context, int server) {
        return context.liveness().getRecentHeartbeat(server).getDisk();
    }
}
