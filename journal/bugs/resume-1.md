# resume-1: a volume that is put back a second time loses acknowledged writes

Fixed from cluster version 9. 0.7.0 does it too.

**Found by** a model [checking the fixes of old disks](../decisions/check-0.8-old-disks.md), on real processes. [known-35](known-35.md) had named the case by reading.

**How it shows.** Server 3 misses `restore --volumes`. Servers 1 and 2 acknowledge writes, and stop. Server 1 gets its volume a second time, and starts with server 3. The two form a majority, and 20 of 20 writes are lost for good,
although server 2 returns with them. `health` passes.

It needs the deletion of server 1's marker not to be logged yet. That usually takes less than a second, but two faults prolong it without a bound:

| Fault | Why the marker stays |
|---|---|
| Another shard of that server loses its quorum during the restore | `MarkerKeeper` deletes nothing while any replica recovers. |
| The coordinators pause just after their verdicts | Nothing can be logged, and the shards serve without them. |

The restore command had not ended in those runs. Without either fault the shards wait for server 2, and lose nothing.

**Cause.** Until then `VolumeActions.isOutdated` was false, so the second start counted as restored too, and its replicas counted towards their own majorities.

**Fix.** A restored server starts no replica until the log has made every other copy of its volume outdated.

1. The leader's first verdict is `requires_claim`. The server saves its marker as `claimed`, stays parked, and asks again.
2. The leader logs the existing action `cleared` for the marker's window W. The oldest marker that this node may have is then W + 1, so the snapshot is outdated.
3. A claimed marker counts as one of W + 1, and gets the verdict "restored" until its own deletion is logged. The restore's own window id is a later cluster time, so no real window has that id in between.

The disk has the claim before the log does. So a power cut at any step leaves that disk restored, and the restore ends by itself as in [known-35](known-35.md). The leader needs no shard to log the action.

| Option | Result |
|---|---|
| A random id in the marker, which the coordinators log | The first proposal, not built. It needs a new action and a new field of the checkpoint. One bit suffices, because only one disk of a node runs at a time, and none serves before a claim is logged. |
| Delete the marker, and serve once that is logged | Rejected by reading. After a power cut the disk would not count towards its majority, and a group with a late node would wait. |
| Recover, but acknowledge nothing until the deletion is logged | Rejected by reading. A marker stays while any replica of its server recovers, so one shard without a quorum would stop the server's other shards. |
| **A claim, logged with the existing action** | Built. |

**Cost.** Each server of a restore makes one more synced write and one more round trip, and the coordinators log one action for it. A volume that comes back a second time is outdated slightly earlier, even if the first copy has served nothing.

**Limits, by reading.**

- Snapshots of a cluster at version 8 restore as before, because a leader of 0.7.0 would take a claimed disk for outdated.
- Coordinators make no claim, because there may be no log without them. A coordinator's volume that comes back a second time, beside a coordinator that missed the restore, is released by the third one, and counts as restored until its deletion is logged.
- A copy of a disk that is taken between its claim and the deletion of its marker has the claim too. A random id would not tell those apart either.

**Tests.** `volumes.pml` now lets the volume come back at any step after its node has joined the new history, and its race `release-precedes-claim` is this bug.
`MissedVolumeRestoreTest.volumeThatComesBackAgainBeforeItsMarkersDeletionIsLoggedLosesNoWrite` was the expected failure, and `powerCutAfterAClaimLeavesTheDiskRestored` cuts the power around the claim.

On real processes both faults now make the shards wait for server 2, and lose no write. None of 350 simulated power cuts after a restore waited once all nodes had started, and 60 more seeds of `VolumeRestoreRun` passed.
With the late server still down, a power cut needs that server only once a peer has deleted its marker, like any cold start.
