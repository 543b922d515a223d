# `snapshot` denied an acknowledged stop after a failover

**Found** by the recorder of the [final check](../decisions/final-check-0.7.0.md): `status` showed a hold as not acknowledged, seconds after its `stop` had returned OK.
That is intended, because a new leader cannot know that it has every stop until most witness shards have accepted it.

`snapshot` read the same field. Under an unbroken hold it exited 3, with `no acknowledged stop is in effect`, or with `stop X was released` if the leader changed during its cut.
Both are false, and exit 3 tells a nightly script not to retry. No file was wrong. 0.6.2 has no witness shards, and so not this bug.

The window lasts from an election until most witness shards have committed one directive. On an idle cluster, 75 snapshots and 896 reads of `status` beside step-downs never met it.
With two of three servers paused for 4 s, the first attempt did.

**Fix.** A hold in `status` has `awaits_witnesses`. `snapshot` polls while that is all that is missing, and exits 75 after `--timeout`. A stop that still drains, or coordinators that have logged a rollback, give exit 3 at once, as before.
Waiting for every unacknowledged hold would have needed no field, but would have turned both of those into a timeout.

`ParallelSnapshotsTest` and `SnapshotStreamTest` fail without the fix.
