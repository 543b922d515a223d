package io.shardfence.checker;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Replays the ownership history from the initial map, checking each change and each observed map on the way. */
final class OwnershipReplay {
    private final OwnershipMap map = new OwnershipMap();
    private final Map<Long, Int2LongMap> digestsByVersion = new TreeMap<>();
    private final List<CommittedChange> changes;
    private final Findings findings;
    private int appliedCount;
    private long version;
    private long timeUs;

    private OwnershipReplay(History history, Findings findings) {
        this.changes = history.changes;
        this.findings = findings;
        this.version = history.initialMap.mapVersion();
    }

    static OwnershipReplay replayHistory(History history, List<StopWindow> windows, Findings findings) {
        OwnershipReplay replay = new OwnershipReplay(history, findings);
        Map<Long, List<MapObservation>> checkpoints = history.maps.stream()
                .collect(Collectors.groupingBy(MapObservation::mapVersion, TreeMap::new, Collectors.toList()));
        windows.forEach(window -> checkpoints.putIfAbsent(window.getMapVersion(), List.of()));
        history.snapshots.forEach(snapshot -> checkpoints.putIfAbsent(snapshot.mapVersion(), List.of()));
        if (!checkpoints.isEmpty() || !history.changes.isEmpty()) {
            replay.loadInitialMap(history.initialMap);
            checkpoints.forEach(replay::checkVersion);
            replay.applyChanges(Long.MAX_VALUE);
            findings.addEvidence(Promise.OWNERSHIP, "ownership changes replayed", history.changes.size());
        }
        return replay;
    }

    /** Returns the digest of the positions that {@code shard} owns at the version of a stop or snapshot. */
    long getDigest(long mapVersion, int shard) {
        return Objects.requireNonNull(digestsByVersion.get(mapVersion)).get(shard);
    }

    /** Returns the shards that own a position at the version of a stop or snapshot. */
    List<Integer> getOwners(long mapVersion) {
        Int2LongMap digests = Objects.requireNonNull(digestsByVersion.get(mapVersion));
        return digests.keySet()
                .intStream()
                .filter(shard -> shard >= 0 && digests.get(shard) != 0)
                .sorted()
                .boxed()
                .toList();
    }

    private void loadInitialMap(MapObservation initialMap) {
        String error = OwnershipMap.findPartitionError(initialMap.ranges());
        if (error != null) {
            findings.addViolation(Promise.OWNERSHIP, "in the initial map, " + error);
        }
        initialMap.ranges().forEach(map::assignRange);
    }

    private void checkVersion(long observedVersion, List<MapObservation> observations) {
        applyChanges(observedVersion);
        digestsByVersion.put(observedVersion, map.copyDigests());
        if (version != observedVersion) {
            findings.addViolation(
                    Promise.OWNERSHIP,
                    "a client saw map version " + observedVersion + ", but the history has only version " + version);
            return;
        }
        for (MapObservation observation : observations) {
            findings.addEvidence(
                    Promise.OWNERSHIP,
                    "map ranges compared with the replay",
                    observation.ranges().size());
            observation.ranges().stream()
                    .filter(owned -> !map.isOwnedBy(owned.range(), owned.owner()))
                    .findFirst()
                    .ifPresent(owned -> findings.addViolation(
                            Promise.OWNERSHIP, "map version " + version + " has " + owned + ", unlike the history"));
        }
    }

    private void applyChanges(long lastVersion) {
        while (appliedCount < changes.size() && changes.get(appliedCount).mapVersion() <= lastVersion) {
            CommittedChange change = changes.get(appliedCount++);
            boolean isSameCommit = appliedCount > 1 && change.mapVersion() == version && change.timeUs() == timeUs;
            boolean isNextCommit = change.mapVersion() == version + 1 && change.timeUs() >= timeUs;
            if (!isSameCommit && !isNextCommit) {
                findings.addViolation(
                        Promise.OWNERSHIP, change + " follows version " + version + " at time_us " + timeUs);
            }
            if (change.from() == change.to() || !map.isOwnedBy(change.range(), change.from())) {
                findings.addViolation(
                        Promise.OWNERSHIP,
                        change + " is not a transfer from the sole owner; the first position belongs to shard "
                                + map.getOwner(change.range().start()));
            }
            map.transferRange(change.range(), change.from(), change.to());
            version = change.mapVersion();
            timeUs = change.timeUs();
        }
    }
}
