# history-3: a late replica won after 64 elections between two volume snapshots

**Found by** a model testing restores of volumes, with five coordinators, one of them down, and 80 leader changes between the snapshots. The replica with the latest snapshot started last and was elected.
The others took its state, and lost a stop and an abort that they had acknowledged since the restore.

**Cause.** A replica remembers 64 [branches](diverged-logs.md), and accepts a log whose 64 are all later than its own newest. I had assumed that a branch needs a start beside an absent member. But after one such start, every election was a branch.

**Fix.** An elector asks for no further branch once it has committed one that it voted for since its start. No disk from before that start has this branch, so the elector already refuses such a log. `branches.pml` has the same rule.

| Option | Verdict |
|---|---|
| Store every branch | The list has no bound, and a vote request would have to prove any element of it. |
| Refuse a log whose window has passed the own branch | An ordinary replica that was away for 64 branches could never rejoin. |
| **One branch for each start** | Chosen. Later elections beside an absent member also take one commit less. |

**Remainder.** 64 restarts in one group beside an absent member, between two snapshots, still fill the window. A scripted run with 80 loses an acknowledged command.
Not tried: applying the table's second option only to votes and recoveries, so that a leader can still bring an ordinary replica back.

**Test.** `DivergenceTest.lateReplicaLosesAfterManyElectionsBesideAnAbsentMember`.

**Expected to fail.** `DivergenceTest.lateReplicaLosesAfterManyRestartsBesideAnAbsentMember`.
