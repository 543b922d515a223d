# A snapshot of a store that had only ingested rows lost them

## Symptom

`SpaceReclamationTest.versionsThatReachedTheLastLevelUnderASnapshotComeBackOnceItCloses` failed once on an overloaded machine: after a compaction under an open snapshot, the table files were too small to hold the snapshot's rows.
A loop of the same steps that also read the snapshot found rows missing in 31 of 66 runs. Half of the runs delete rows, and the other half overwrite them.

## Cause

An ingestion into an empty store leaves RocksDB's sequence number at 0, and so does a snapshot that follows it. A compaction into the last level uses 0 for "no earlier snapshot", and so drops a deletion together with the row that this snapshot needs.

The test usually passed because its sum of file sizes included the compaction's inputs, which wait to be unlinked. It never read the snapshot.

By reading, no node gets there: a replica commits its own record before it ingests a file. The store's contract was broken all the same, and its tests often begin with ingestions only.

A wrong guess: that the renewal of old snapshots lost the rows, since a slow run reaches it. The renewal only copied what the compaction had left.

## Fix

`StoreWriter.openView` writes one deletion of an absent key if the sequence number is 0. The loop then lost no row in 48 runs.

**Tests.** `MovedTablesTest.snapshotOfAStoreWithOnlyIngestedRowsKeepsTheRowsThatAreDeletedLater`. The test above now reads its snapshot.
