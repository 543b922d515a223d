# backups-3: A restore misjudges the size of a backup with large tags

**Found by** a model testing backups. A backup of 200 tags of 1 MiB was estimated at 430 MiB, and refused by a disk that had room for it. No option overrides the check. With other tags the estimate of an incremental backup is almost 0, so disks that are too small are accepted.

**Cause.** `TableSizeEstimator` reads 16 fixed windows of positions, and scales them up. A tag is one position, so the estimate depends on how many tags the windows hit.

**Fix.** `BlockSampler` takes about 32 blocks at even distances in the stored bytes of each layer, so a tag counts by its size. Each block is compressed as the store would, and 8 of its rows are looked up in the newer runs, to leave out what they overwrite or delete.
Scaling the old windows by the parts' row counts was rejected: the windows would still miss the tags, whose rows may have another size than the others. No option to override the check was added.

**Cost.** Three requests for each sample, and up to three for each newer layer. It is still an estimate: rows that later layers overwrite in a pattern that 8 adjacent rows do not show count wrongly, by a 32nd of the backup's bytes for each such block.

**Tests.** `BackupScalingTest.sizeEstimateIsIndependentOfThePositionsOfTags`, in both directions, which was expected to fail, and `sizeEstimateLeavesOutOverwrittenRows`.
