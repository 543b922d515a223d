package io.shardfence.checker;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;

/** Presents each snapshot as a read of every key in the ranges that it claims. */
final class SnapshotReads {
    private static final long NO_ROW = 0;

    /** The snapshots at one map version, indexed by position. One range can occur in several of them. */
    private final Map<Long, TreeMap<Long, List<Claim>>> claimsByVersion = new TreeMap<>();

    private final IntToLongFunction keyPositions;

    private record Claim(PositionRange range, SnapshotObservation snapshot, Int2LongMap rows) {}

    SnapshotReads(History history, Findings findings) {
        keyPositions = history.keyPositions;
        BitSet knownKeys = history.snapshots.isEmpty()
                ? new BitSet()
                : history.getOperations().getKeys();
        for (SnapshotObservation snapshot : history.snapshots) {
            Int2LongMap rows = indexRows(snapshot, knownKeys, findings);
            TreeMap<Long, List<Claim>> claims = claimsByVersion.computeIfAbsent(
                    snapshot.mapVersion(), unused -> new TreeMap<>(Long::compareUnsigned));
            for (PositionRange range : snapshot.ranges()) {
                claims.computeIfAbsent(range.start(), unused -> new ArrayList<>(1))
                        .add(new Claim(range, snapshot, rows));
            }
        }
    }

    /** Appends one SNAPSHOT_GET for each snapshot that claims the position of {@code key}. */
    void appendReads(int key, List<Operation> operations) {
        if (claimsByVersion.isEmpty()) {
            return;
        }
        long position = keyPositions.applyAsLong(key);
        for (TreeMap<Long, List<Claim>> claims : claimsByVersion.values()) {
            Map.Entry<Long, List<Claim>> entry = claims.floorEntry(position);
            for (Claim claim : entry == null ? List.<Claim>of() : entry.getValue()) {
                if (claim.range().contains(position)) {
                    operations.add(new Operation(
                            OperationType.SNAPSHOT_GET,
                            claim.rows().containsKey(key) ? OperationResult.OK : OperationResult.NO_MATCH,
                            claim.rows().getOrDefault(key, NO_ROW),
                            claim.snapshot().invokeNs(),
                            claim.snapshot().completeNs()));
                }
            }
        }
    }

    private Int2LongMap indexRows(SnapshotObservation snapshot, BitSet knownKeys, Findings findings) {
        TreeMap<Long, PositionRange> ranges = new TreeMap<>(Long::compareUnsigned);
        snapshot.ranges().forEach(range -> ranges.put(range.start(), range));
        Int2LongMap rows = new Int2LongOpenHashMap(snapshot.keys().size());
        for (int index = 0; index < snapshot.keys().size(); index++) {
            int key = snapshot.keys().getInt(index);
            String error = null;
            if (key < 0 || !knownKeys.get(key)) {
                error = "which no client wrote";
            } else if (rows.containsKey(key)) {
                error = "twice";
            } else if (!containsPosition(ranges, keyPositions.applyAsLong(key))) {
                error = "outside the ranges that it claims";
            }
            if (error != null) {
                findings.addViolation(
                        Promise.SNAPSHOT,
                        SnapshotCheck.describeSnapshot(snapshot) + " holds key " + key + ", " + error);
            }
            rows.put(key, snapshot.values().getLong(index));
        }
        findings.addEvidence(
                Promise.SNAPSHOT,
                "rows compared with the writes",
                snapshot.keys().size());
        return rows;
    }

    private static boolean containsPosition(NavigableMap<Long, PositionRange> ranges, long position) {
        Map.Entry<Long, PositionRange> entry = ranges.floorEntry(position);
        return entry != null && entry.getValue().contains(position);
    }
}
