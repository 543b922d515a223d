# resume-1: a volume that is put back a second time loses acknowledged writes

Open. 0.7.0 does it too.

**Found by** a model [checking the fixes of old disks](../decisions/check-0.8-old-disks.md), on real processes. [known-35](known-35.md) had named the case by reading.

**How it shows.** Server 3 misses `restore --volumes`. Servers 1 and 2 acknowledge writes, and stop. Server 1 gets its volume a second time, and starts with server 3. The two form a majority, and 20 of 20 writes are lost for good,
although server 2 returns with them. `health` passes.

It needs the deletion of server 1's marker not to be logged yet. That usually takes less than a second, but two faults prolong it without a bound:

| Fault | Why the marker stays |
|---|---|
| Another shard of that server loses its quorum during the restore | `MarkerKeeper` deletes nothing while any replica recovers. |
| The coordinators pause just after their verdicts | Nothing can be logged, and the shards serve without them. |

The restore command had not ended in those runs. Without either fault the shards wait for server 2, and lose nothing.

**Cause.** Until then `VolumeActions.isOutdated` is false, so the second start counts as restored too, and its replicas count towards their own majorities.

**Proposed fix, not attempted.** A parked node saves a random id in its marker, and the coordinators log that id before their verdict. A marker with another id is outdated. That needs a log action at cluster version 9,
and `canRestoreAgain` in `volumes.pml` without its exception. It was found less than an hour before the code of 0.8.0 was frozen.

**Way out.** Never put back a single volume. To repeat a restore, put back all of them.

**Test.** `MissedVolumeRestoreTest.volumeThatComesBackAgainBeforeItsMarkersDeletionIsLoggedLosesNoWrite` is expected to fail.
