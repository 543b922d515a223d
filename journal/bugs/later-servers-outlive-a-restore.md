# Later servers that missed a restore went on serving

Found on real processes, before any release had `restore --volumes`.

## What happened

Two servers had joined after the snapshots, and held a quorum of one shard. They were paused, not stopped, while the volumes were restored, so the command could not hear them, and exited 0.
They resumed as verified nodes of the old history, and acknowledged writes that the restored cluster did not have. Nothing would have ended that, although their handshakes with the restored nodes showed the new history about once a second.

## Fix

A server that meets a verified node of a child history from a restore, and has heard no coordinator leader of its own for 3 s, becomes unverified. It asks no peer for verification, because two such servers would verify
each other in turn. A heartbeat of a leader of its own history ends that, so the restore can still be undone. The rule only removes verification, so the safety properties of `verification.pml` need no change; the rule itself is not modelled.

| Option | Verdict |
|---|---|
| React to any node of a child history | A restored clone is such a node, and would stop its original. With the 3 s it can do so only while the original has no coordinator leader. |
| Exit, or store the fact | A mistaken restore could not be undone without touching each such server. A restart already leaves it unverified. |
| Let verification expire | Servers could not serve through an outage of the coordinators. |

## What remains

Such servers serve while they are cut off, and from the link's return until their next handshake. They cannot tell that time from an outage of the coordinators.

Tests: `VolumeMarkerTest.laterServersThatRunCutOffDuringTheRestoreServeOnlyBesideTheirOwnCoordinators`, which failed before the fix, and `guarantees/volume_restore_faults.py`.
