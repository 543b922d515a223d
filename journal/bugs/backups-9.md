# backups-9: the files of a failed merge stayed, and filled the repository

**Found by** a model testing backups.

**How it showed.** A merge ran out of space. No prune freed its files, and the next backup failed for lack of space.

**Cause.** A merge writes into the data directory of the newest backup. Nothing cleaned up after it, and a prune deletes only whole data directories.

**Fix.** The cleanup of a merge that ends before its commit deletes its directory. So does a local merge whose items fail.

**Tests.** `JobProgressTest.failedMergeIsDiscardedUnlessItHasCommitted` and `LayerMergeTest.discardedMergeLeavesNoFileAndAnotherMergeWhole`.

**Not fixed.** The files still stay if the leader changes between the job's end and its next tick, if no server can delete then, or if a paused merge is aborted. After a later change of the leader, the server deletes for 30 s more.
A prune could delete them only if it knew the running merges of every cluster and command. The schedule still begins another merge after each backup.
