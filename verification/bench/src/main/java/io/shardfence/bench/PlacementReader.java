package io.shardfence.bench;

import io.shardfence.bench.figures.Placement;
import io.shardfence.protocol.wire.ShardSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Reads where the rows are when it is created, which must be under a hold, and later where they have gone since. */
final class PlacementReader {
    private static final double POSITION_COUNT = 0x1p64;

    private final RunContext run;
    private final long mapVersion;
    private final List<ShardSummary> shards;

    PlacementReader(RunContext run) {
        this.run = run;
        mapVersion = run.control().getStatus().getMapVersion();
        shards = run.control().getShards();
    }

    /** Returns the ownership changes, and the replicas that are on other servers now, as rebuilt at {@code rebuiltNs}. */
    Placement readPlacement(long rebuiltNs) {
        List<Placement.Transfer> transfers = new ArrayList<>();
        run.control()
                .readChanges(
                        mapVersion,
                        change -> transfers.add(new Placement.Transfer(
                                TimeUnit.MICROSECONDS.toNanos(change.getTimeUs()),
                                ((change.getEnd() - change.getStart()) >>> 1) * 2.0 / POSITION_COUNT,
                                shards.get(change.getFrom()).getReplicasList(),
                                shards.get(change.getTo()).getReplicasList())));
        List<ShardSummary> current = run.control().getShards();
        int chunkCount = shards.stream().mapToInt(ShardSummary::getChunkCount).sum();
        Map<String, Double> fractions = new TreeMap<>();
        for (ShardSummary shard : shards) {
            double fraction = (double) shard.getChunkCount() / chunkCount;
            List<String> before = shard.getReplicasList();
            List<String> after = current.get(shard.getShard()).getReplicasList();
            before.forEach(server -> fractions.merge(server, fraction, Double::sum));
            if (!before.containsAll(after)) {
                transfers.add(new Placement.Transfer(
                        rebuiltNs, fraction, subtractServers(before, after), subtractServers(after, before)));
            }
        }
        return new Placement(fractions, transfers);
    }

    private static List<String> subtractServers(List<String> servers, List<String> excluded) {
        return servers.stream().filter(server -> !excluded.contains(server)).toList();
    }
}
