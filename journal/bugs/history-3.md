# history-3: a late replica won after 64 elections between two volume snapshots

**Found by** a model testing restores of volumes, with five coordinators, one of them down, and 80 leader changes between the snapshots. The replica with the latest snapshot started last and was elected.
The others took its state, and lost a stop and an abort that they had acknowledged since the restore.

**Cause.** A replica remembers 64 [branches](../decisions/diverged-logs.md), and accepts a log whose 64 are all later than its own newest. I had assumed that a branch needs a start beside an absent member. But after one such start, every election was a branch.

**Fix.** An elector asks for no further branch once it has committed one that it voted for since its start. No disk from before that start has this branch, so the elector already refuses such a log. `branches.pml` has the same rule.

| Option | Verdict |
|---|---|
| Store every branch | The list has no bound, and a vote request would have to prove any element of it. |
| Treat a log whose window has passed the own branch as another history | An ordinary replica that was away for 64 branches could never rejoin. |
| **One branch for each start** | Chosen. Later elections beside an absent member also take one commit less. |

**Test.** `DivergenceTest.lateReplicaLosesAfterManyElectionsBesideAnAbsentMember`.

## 64 restarts

That many restarts beside an absent member still filled the window, and a scripted run with 80 lost an acknowledged command.

**Cause.** The comparison of two lists of branches has three results, and the code took "cannot tell" for "same history".

**Fix.** Such a log is *undecidable*. A replica does not vote for it, accept it as a floor, take its snapshot or confirm its reads. Matching entries decide the question, and so does a leader that commits without the replica.
`salvage` warns unless a majority has the later branches. No format changed.

**Wrong guesses.**

- This file proposed to *ignore* such a log in votes and recoveries. That loses data with one old disk: C is absent for 64 restarts, and returns while B starts on a disk from that time. Both ignore A and elect each other.
  The three disks equal those of a restore in which A is late, so no rule on these lists can go on in both cases. The group waits.
- I changed votes and snapshots first. A paused leader of the lost history then still confirmed a stale read, because a rejected append acknowledges reads too.
- With the window cut to one branch, random runs hung: a candidate's own uncommitted branch had evicted the committed one. At 64 that takes 64 elections that commit nothing, after which the group would never have
  elected anyone again. A list now has the newest 64 applied branches and all later ones, and any shared branch proves the history.

**Measured** on builds whose window was cut to one branch, in 1,500 seeds of `RandomRestoreRun`. Before, 6 lost a served command or confirmed a stale read, and 14 waited. Now none does so, and 22 wait.

**Cost.** A member that has missed 64 branches counts only once it has caught up. If it needs a snapshot, its rows stay in `diverged/` until the operator deletes them. A group that needs its vote waits for the missing voter or for the operator.
After such a restore a group of three can wait until the late node is emptied, and so can a larger one whose lost history changed its members.

**Tests.** `DivergenceTest.lateReplicaLosesAfterManyRestartsBesideAnAbsentMember` and the five tests after it, `SalvageTest.replicaWhoseBranchesBeginAfterTheOthersNeedsAMajority`, and the race `evicted-branch-matches`.
The model covers only the vote.
