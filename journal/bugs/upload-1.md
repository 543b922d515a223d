# upload-1: a replica reported a resumed cut whose checkpoints were deleted

**Found by** a model that attacked the second fix of [aging-1](aging-1.md), in which it was new.

**How it showed.** Two replicas restarted with a saved cut, and their disks then ran short of space for some seconds. The backup stalled for 147 s before it took a new cut, which 0.7.0 takes at once.
In another run, after an earlier S3 error, it failed. With one replica it had not ended after 240 s.

**Cause.** The store deletes checkpoints when it needs their space. The process that saved one still has its view, but a later process has only the files. Its reads then logged a warning and never called back, while its heartbeats still reported the cut.

**Fix.** `StoreSnapshot.isUnreadable` tells of a deletion or a failed read, and the replica drops such a cut at its next tick. The same run then ended 9 s after it was resumed.

**Tests.** `CheckpointsTest` for the store, and `CrashedCutTest.backupTakesANewCutIfTheStoresDeleteItsResumedCheckpoints`.
