package io.shardfence.checker;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Checks the positions that snapshots claim. {@link KeyCheck} checks their rows. */
final class SnapshotCheck {
    private final History history;
    private final OwnershipReplay replay;
    private final Findings findings;

    SnapshotCheck(History history, OwnershipReplay replay, Findings findings) {
        this.history = history;
        this.replay = replay;
        this.findings = findings;
    }

    void checkSnapshots(List<StopWindow> windows) {
        findings.addEvidence(Promise.SNAPSHOT, "shard snapshots", history.snapshots.size());
        for (SnapshotObservation snapshot : history.snapshots) {
            checkClaims(snapshot);
            windows.stream()
                    .filter(window -> window.contains(snapshot.invokeNs(), snapshot.completeNs()))
                    .filter(window -> window.getMapVersion() != snapshot.mapVersion())
                    .forEach(window -> findings.addViolation(
                            Promise.SNAPSHOT,
                            describeSnapshot(snapshot) + " was taken during stop " + window.getId() + " at map version "
                                    + window.getMapVersion()));
        }
        history.snapshots.stream()
                .collect(Collectors.groupingBy(SnapshotObservation::mapVersion, TreeMap::new, Collectors.toList()))
                .forEach(this::checkCoverage);
    }

    static String describeSnapshot(SnapshotObservation snapshot) {
        return "the snapshot of shard " + snapshot.shard() + " at map version " + snapshot.mapVersion();
    }

    private void checkClaims(SnapshotObservation snapshot) {
        if (PositionRange.computeDigest(snapshot.ranges())
                != replay.getDigest(snapshot.mapVersion(), snapshot.shard())) {
            findings.addViolation(
                    Promise.SNAPSHOT,
                    describeSnapshot(snapshot) + " claims other positions than the map gives it, beginning with "
                            + snapshot.ranges().stream().limit(8).toList());
        }
    }

    private void checkCoverage(long mapVersion, List<SnapshotObservation> snapshots) {
        Map<Integer, SnapshotObservation> snapshotsByShard = new TreeMap<>();
        snapshots.forEach(snapshot -> snapshotsByShard.put(snapshot.shard(), snapshot));
        if (!snapshotsByShard.keySet().containsAll(replay.getOwners(mapVersion))) {
            return;
        }
        findings.addEvidence(Promise.SNAPSHOT, "complete sets checked for gaps and overlaps", 1);
        String error = OwnershipMap.findPartitionError(snapshotsByShard.values().stream()
                .flatMap(snapshot -> snapshot.ranges().stream().map(range -> new OwnedRange(range, snapshot.shard())))
                .toList());
        if (error != null) {
            findings.addViolation(Promise.SNAPSHOT, "in the snapshots at map version " + mapVersion + ", " + error);
        }
    }
}
