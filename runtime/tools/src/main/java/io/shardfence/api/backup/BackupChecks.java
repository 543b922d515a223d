package io.shardfence.api.backup;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Histories;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.ShardCut;
import io.shardfence.routing.SnapshotSink.Header;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Checks that intact snapshots form one backup. */
final class BackupChecks {
    private BackupChecks() {}

    /** What all the snapshots of one backup have in common. */
    private record Origin(
            String clusterId,
            int chunkCount,
            long mapVersion,
            long restoreVersion,
            long historyId,
            String stopId,
            long stopTimeUs) {
        String describeOrigin() {
            return "map version " + mapVersion + ", stop '" + stopId + "', cluster " + clusterId + ", restore version "
                    + restoreVersion
                    + (historyId == 0
                            ? ", file format 1"
                            : ", history " + Histories.formatId(historyId) + ", stop time " + stopTimeUs + " us");
        }
    }

    private record Claim(int start, int end, int shard) {}

    /** {@code stopId} is the stop that every snapshot must name, or null to infer it. */
    static List<String> findProblems(List<SnapshotInfo> snapshots, @Nullable String stopId) {
        if (snapshots.isEmpty()) {
            return List.of("it holds no intact snapshot");
        }
        List<String> problems = new ArrayList<>(findForeignSnapshots(snapshots, origin -> true));
        if (problems.isEmpty()) {
            problems.addAll(
                    stopId == null ? findSuccessiveStops(snapshots) : findSnapshotsWithoutStop(snapshots, stopId));
        }
        if (problems.isEmpty() && stopId != null) {
            // The files may share only a longer hold, under which a rollback let stopId be used twice.
            problems.addAll(
                    findForeignSnapshots(snapshots, origin -> origin.stopId().equals(stopId)));
        }
        problems.addAll(findMissingOrRepeatedShards(snapshots));
        // Any problem above would show again as one gap or overlap for each range of the shard.
        return problems.isEmpty()
                ? findGapsAndOverlaps(
                        new ChunkSpace(snapshots.get(0).header().chunkCount()),
                        snapshots.stream()
                                .map(snapshot -> ShardCut.newBuilder()
                                        .setShard(snapshot.header().shard())
                                        .addAllChunks(snapshot.header().chunks())
                                        .build())
                                .toList())
                : problems;
    }

    /** Compares with the most common origin, so that the report names the odd shards rather than all the others. */
    private static List<String> findForeignSnapshots(List<SnapshotInfo> snapshots, Predicate<Origin> isEligible) {
        Map<Origin, Integer> counts = new LinkedHashMap<>();
        snapshots.forEach(snapshot -> getOrigins(snapshot).stream()
                .filter(isEligible)
                .forEach(origin -> counts.merge(origin, 1, Integer::sum)));
        Origin expected =
                Collections.max(counts.entrySet(), Map.Entry.comparingByValue()).getKey();
        return snapshots.stream()
                .filter(snapshot -> !getOrigins(snapshot).contains(expected))
                .map(snapshot -> "shard " + snapshot.header().shard() + " ("
                        + snapshot.path().getFileName()
                        + ") is from another backup: it has "
                        + getOrigins(snapshot).get(0).describeOrigin() + ", but others have "
                        + expected.describeOrigin())
                .toList();
    }

    /**
     * A header names every stop in effect, and not the one for which the snapshot was taken. If each of two snapshots has a
     * stop that the other lacks, the stop that they share may be a longer hold that spans two backups.
     */
    private static List<String> findSuccessiveStops(List<SnapshotInfo> snapshots) {
        List<SnapshotInfo> byStopCount = snapshots.stream()
                .sorted(Comparator.comparingInt(
                        snapshot -> snapshot.header().stopIds().size()))
                .toList();
        for (int index = 1; index < byStopCount.size(); index++) {
            SnapshotInfo first = byStopCount.get(index - 1);
            SnapshotInfo second = byStopCount.get(index);
            if (!getOrigins(second).containsAll(getOrigins(first))) {
                return List.of(
                        describeStops(first) + ", but " + describeStops(second)
                                + ", so one may be from another backup; pass --stop-id with the stop for which the backup was taken");
            }
        }
        return List.of();
    }

    private static List<String> findSnapshotsWithoutStop(List<SnapshotInfo> snapshots, String stopId) {
        return snapshots.stream()
                .filter(snapshot -> !snapshot.header().stopIds().contains(stopId))
                .map(snapshot -> describeStops(snapshot) + ", not under '" + stopId + "'")
                .toList();
    }

    private static String describeStops(SnapshotInfo snapshot) {
        return "shard " + snapshot.header().shard() + " (" + snapshot.path().getFileName()
                + ") was taken under the stops " + snapshot.header().stopIds();
    }

    private static List<Origin> getOrigins(SnapshotInfo snapshot) {
        Header header = snapshot.header();
        return IntStream.range(0, header.stopIds().size())
                .mapToObj(index -> new Origin(
                        header.clusterId(),
                        header.chunkCount(),
                        header.mapVersion(),
                        header.restoreVersion(),
                        header.historyId(),
                        header.stopIds().get(index),
                        header.stopTimesUs().get(index)))
                .toList();
    }

    private static List<String> findMissingOrRepeatedShards(List<SnapshotInfo> snapshots) {
        List<String> problems = new ArrayList<>();
        Map<Integer, SnapshotInfo> byShard = new TreeMap<>();
        // A shard that was added during the stop owns nothing, so its snapshot is optional.
        int shardCount = Integer.MAX_VALUE;
        for (SnapshotInfo snapshot : snapshots) {
            shardCount = Math.min(shardCount, snapshot.header().shardCount());
            SnapshotInfo other = byShard.put(snapshot.header().shard(), snapshot);
            if (other != null) {
                problems.add("shard " + snapshot.header().shard() + " has two snapshots, "
                        + other.path().getFileName() + " and " + snapshot.path().getFileName());
            }
        }
        for (int shard = 0; shard < shardCount; shard++) {
            if (!byShard.containsKey(shard)) {
                problems.add("an intact snapshot of shard " + shard + " is missing");
            }
        }
        return problems;
    }

    static List<String> findGapsAndOverlaps(ChunkSpace space, List<ShardCut> cuts) {
        List<Claim> claims = cuts.stream()
                .flatMap(cut -> cut.getChunksList().stream()
                        .map(range -> new Claim(range.getStart(), range.getEnd(), cut.getShard())))
                .sorted(Comparator.comparingInt(Claim::start))
                .toList();
        List<String> problems = new ArrayList<>();
        Claim furthest = new Claim(0, 0, -1);
        for (Claim claim : claims) {
            if (claim.start() > furthest.end()) {
                problems.add("no shard claims " + describePositions(space, furthest.end(), claim.start()));
            } else if (claim.start() < furthest.end()) {
                problems.add("shard " + furthest.shard() + " and shard " + claim.shard() + " both claim "
                        + describePositions(space, claim.start(), Math.min(claim.end(), furthest.end())));
            }
            furthest = claim.end() > furthest.end() ? claim : furthest;
        }
        if (furthest.end() < space.chunkCount()) {
            problems.add("no shard claims " + describePositions(space, furthest.end(), space.chunkCount()));
        }
        return problems;
    }

    private static String describePositions(ChunkSpace space, int startChunk, int endChunk) {
        return "positions " + Positions.formatHex(space.getFirstPosition(startChunk)) + " to "
                + Positions.formatHex(space.getLastPosition(endChunk - 1));
    }
}
