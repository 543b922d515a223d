package io.shardfence.checker;

import java.util.ArrayList;
import java.util.List;

/** Checks that no atomic read, snapshot or backup shows a part of a write. {@link KeyCheck} checks each key by itself. */
final class AtomicityCheck {
    private AtomicityCheck() {}

    static void checkPairs(History history, Findings findings) {
        List<AtomicPair.Read> reads = new ArrayList<>(history.pairReads);
        for (AtomicPair pair : history.pairs) {
            for (SnapshotObservation snapshot : history.snapshots) {
                reads.add(new AtomicPair.Read(
                        pair,
                        getValue(snapshot, pair.firstKey()),
                        getValue(snapshot, pair.secondKey()),
                        SnapshotCheck.describeSnapshot(snapshot)));
            }
            for (BackupObservation backup : history.backups) {
                reads.add(new AtomicPair.Read(
                        pair,
                        backup.rows().getOrDefault(pair.firstKey(), OperationLog.NO_ROW),
                        backup.rows().getOrDefault(pair.secondKey(), OperationLog.NO_ROW),
                        "the backup that began at " + backup.invokeNs()));
            }
        }
        findings.addEvidence(Promise.LINEARIZABILITY, "atomic reads of several keys", history.pairReads.size());
        for (AtomicPair.Read read : reads) {
            if (read.firstValue() != read.secondValue()) {
                findings.addViolation(
                        Promise.LINEARIZABILITY,
                        read.description() + " shows a part of a write: " + read.pair() + " has the values "
                                + read.firstValue() + " and " + read.secondValue());
            }
        }
    }

    private static long getValue(SnapshotObservation snapshot, int key) {
        int index = snapshot.keys().indexOf(key);
        return index < 0 ? OperationLog.NO_ROW : snapshot.values().getLong(index);
    }
}
