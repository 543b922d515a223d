# volumes-3: `recover --trust-disks` exited 0, and the shard stayed down

**Found by** a model testing volume snapshots. After a restore two servers resumed and took writes, one of them died, and the third started late with the newest volume.

**Cause.** A diverged replica yields only after a leader has committed an entry without it, which one voter of three cannot do. Trusting a disk only ended the recovery, which never compared the logs.

**Fix.** A recovery request names the sender's last committed entry, and the answer says whether the peer lacks it. Two logs conflict if the later one lacks what the other has committed, which never
happens within one history. Such a replica stays in recovery unless the others are a quorum, so `status` names it. Trusting it rebuilds it from the peer, if that peer has committed an entry of a
serving leader since its start. A restore restarts every process, so that is the history after it. Otherwise the command exits 3 and names the remedy.

**Wrong guesses.**

- "The log with a committed branch wins, automatically." A restored pair that has heard the late node's term starts no branch, and wins by its term. The two logs then look as in this bug, with the roles exchanged
  (race `restarted-peer-wins`). So the disks alone cannot decide, and after both have restarted the operator must.
- I took a replica that completes its recovery beside the conflict for a window of milliseconds. With a shutdown token it is the rule, and `recover` then found no waiting node at all.
- Blocking a replica that resumes by its token hung 11 tests: it ignores the leader that has to rebuild it. It now gives the token up when a peer serves.

## A volume from during a rebuild

The replica's log begins after a state that the earlier volumes lack. It was the best log, so it became everyone's floor, and nobody could apply it. No command helped.

A replica without state now answers no recovery until some peer's log reaches the start of its own. Peers that are enough without it go on and rebuild it. Otherwise the group waits, and trusting any of its replicas that
suffice rebuilds this one.

**Why not automatically.** The disks are the same as when the snapshot's source comes back with an old disk during an ordinary rebuild. Going on then loses acknowledged writes, which the source's right disk still has.

**A crash behind it.** Random restores that copy disks during rebuilds then failed in 2 of 2,500 seeds. A replica without state took a snapshot of the other history below its own commit index, and applied past the end of its
new log. It now refuses such a snapshot until a leader confirms the divergence. 12,000 seeds then passed, with 102 restores that needed `--trust-disks`.

**Not covered.** Two such replicas in one group do not answer each other. Their directories must be emptied.

**Cost.** Two or three entries more in each recovery message. A replica that restarts in a rebuild answers its peers one round trip later.

**Tests.** `DivergenceTest`, `RandomRestoreRun`, and `trusted-volumes` in `branches.pml`. The model has the choice of the history, but no replica without state.

**With markers.** `restore --volumes` supplies the fact that the disks lack: entries from after the window are given up. Each [marked replica](../decisions/volume-markers.md) then counts towards its own majority, so the two
others resume without the one from the rebuild, and rebuild it. The test is `DivergenceTest.restoredGroupWhoseLatestVolumeIsFromARebuildResumesByItself`, and the race is `rebuilding-volume-counts`.
If a rebuild in the window leaves no such majority, the start that ends the window exits 3.
