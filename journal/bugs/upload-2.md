# upload-2: saving a cut used the disk's reserve

**Found by** a model that attacked the second fix of [aging-1](aging-1.md), in which it was new.

**How it showed.** On a disk of 3,000 MiB, users overwrote 500 MiB under a paused backup, and another file then left 400 MiB free. Saving the cut took that to 67 MiB, below the reserve of 150 MiB,
and the server logged that it refused growth until it deleted the checkpoints again. No write failed in that run.

**Cause.** A checkpoint gets a copy of every row that has changed since the cut. The free space was checked only before the first of those copies, and after a checkpoint was complete.

**Fix.** The copies of one round share a budget of half the space beyond the margin. A cut that exceeds it stays only in memory. The budget counts uncompressed bytes, so it can refuse a cut that would have fitted.

**Test.** `ViewCheckpointsTest.snapshotIsNotSavedIfItsDifferencesExceedHalfTheSpareSpace`.
