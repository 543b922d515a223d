# backups-9: the files of a failed merge stayed, and filled the repository

**Found by** a model testing backups.

**How it showed.** A merge ran out of space. No prune freed its files, and the next backup failed for lack of space.

**Cause.** A merge writes into the data directory of the newest backup. Nothing cleaned up after it, and a prune deletes only whole data directories.

**Fix.** The cleanup of a merge that ends before its commit deletes its directory. So does a local merge whose items fail.

**Tests.** `JobProgressTest.failedMergeIsDiscardedUnlessItHasCommitted` and `LayerMergeTest.discardedMergeLeavesNoFileAndAnotherMergeWhole`.

## Merges that no driver cleans up

The files still stayed if the leader changed between the job's end and its next tick, if no server could delete then, or if a paused merge was aborted.

**Fix.** From cluster version 9, the coordinators' state lists the latest 64 merges that ended before their commit. The plan of a prune job takes those of its repository, and the prune deletes their directories.
An entry goes once a prune has committed over a minute after the merge's end, because a server that misses the cancellation writes for 30 s more. A directory with a `layer` file is never deleted: a history that a restore of volumes has discarded may have published it.

**Rejected.** A prune that deletes every unpublished merge. It cannot know the running merges of other clusters and commands, and one of those could then publish a layer that lacks files.

**Tests.** `JobProgressTest.mergeThatWasAbortedInAPauseIsDiscardedByPrunesUntilNoServerCanWriteItsFiles`, and `LayerMergeTest.discardedMergeLeavesNoFileAndAnotherMergeWhole`.

**What remains.** The files of a killed local merge stay as long as the layer in whose directory they lie, and so do those of a merge that a restore of volumes or a recovery of the coordinators has lost. The schedule still begins another merge after each backup.
