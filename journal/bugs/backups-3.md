# backups-3: A restore misjudges the size of a backup with large tags

**Open.** Its test is expected to fail.

**Found by** a model testing backups. A backup of 200 tags of 1 MiB was estimated at 430 MiB, and refused by a disk that had room for it. No option overrides the check. With other tags the estimate of an incremental backup is almost 0, so disks that are too small are accepted.

**Cause.** `TableSizeEstimator` reads 16 fixed windows of positions, and scales them up. A tag is one position, so the estimate depends on how many tags the windows hit.

**Proposed fix.** Use the parts' row and byte counts, and sample only the compression ratio, by blocks of the index.

**Test.** `BackupScalingTest.sizeEstimateIsIndependentOfThePositionsOfTags`, in both directions.
